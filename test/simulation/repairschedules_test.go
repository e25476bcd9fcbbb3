package simulation

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/extent"
	"skerry/internal/testutil/testnode"
)

// These schedules disturb the server that decodes a batch for another server's rebuild.

// putContainerObjects writes objects whose shards are too large for the log.
func (in *injector) putContainerObjects() {
	in.hasAuditedExtent = true
	writer := in.load.newClient()
	writer.timeout = requestTimeout
	for _, key := range in.load.listKeys(0)[:keysPerGroup] {
		writer.putContent(key, 1<<20+in.random.IntN(1<<20))
	}
}

// startRebuild wipes target. It returns a server that has begun to decode a batch and has no
// source's reply yet, or nil if target lacks only placeholders.
func (in *injector) startRebuild(target *host) (decoder *host) {
	const linkDelay, timeout = 10 * time.Millisecond, 5 * time.Second
	others := in.drawGroup(target, in.plan.DiskCount)[1:]
	countBatches := func(h *host) uint64 {
		if p := h.process.Load(); p != nil {
			return p.Reconstructor.Stats().DecodedBatchCount
		}
		return 0
	}
	startCounts := make([]uint64, len(in.hosts))
	for _, h := range others {
		startCounts[h.index] = countBatches(h)
	}
	in.crashFor(target, 0)
	in.faults[target.index].hasLostData = true
	in.wipeHost(target, &in.faults[target.index])
	in.addDelay(listLinks(others, others), timeout, linkDelay)
	for range timeout / linkDelay {
		in.superviseHosts(linkDelay, nil)
		if index := slices.IndexFunc(others, func(h *host) bool { return countBatches(h) > startCounts[h.index] }); index >= 0 {
			in.addCount("disturbedDecoders", 1)
			return others[index]
		}
	}
	return nil
}

func (in *injector) disturbDecoder(injectFault func(decoder *host, duration time.Duration)) {
	in.putContainerObjects()
	if decoder := in.startRebuild(in.selectDamageTarget(drawElement(in.random, in.hosts...))); decoder != nil {
		injectFault(decoder, in.drawFaultDuration())
	}
	in.waitForRecovery()
}

func (in *injector) stallDecoder() { in.disturbDecoder(in.pauseFor) }

func (in *injector) crashDecoder() { in.disturbDecoder(in.crashFor) }

// corruptDecoderSource damages every block in the containers of one source. With one parity
// shard that is the only permitted damage, so the same server is then wiped.
func (in *injector) corruptDecoderSource() {
	in.putContainerObjects()
	hosts := in.drawGroup(drawElement(in.random, in.hosts...), 2)
	in.damageFiles(hosts[0], testnode.DiskPath(0)+"/extents", in.invertByte, func(fs vfs.FS, path string) (offsets []int) {
		for block := range len(in.readFile(fs, path)) / extent.BlockSize {
			offsets = append(offsets, block*extent.BlockSize+extent.BlockSize/2)
		}
		in.addCount("corruptSourceBlocks", len(offsets))
		return offsets
	})
	in.startRebuild(in.selectDamageTarget(hosts[1]))
	in.waitForRecovery()
}
