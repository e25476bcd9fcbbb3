package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
)

// The workload does not use this object, so its newest version is that of the latest auditedWrite.
const auditedBucket, auditedKey = "audited", "key"

// auditedWrite is a PUT during which a disk that has stored its part is replaced and
// catches up. The acknowledgment must not count what the old disk stored.
type auditedWrite struct {
	*injector
	writer           *client
	holder, replaced *host
	others           []*host
}

// prepareAuditedWrite makes the holder, which is also the gateway, take the key's lock.
// It returns nil if that fails, or if the fault model permits only the loss of the holder's disks.
func (in *injector) prepareAuditedWrite() *auditedWrite {
	hosts := in.drawGroup(in.findHolder(auditedBucket, auditedKey), len(in.hosts))
	w := &auditedWrite{injector: in, writer: in.load.newClient(), holder: hosts[0], replaced: in.selectDamageTarget(hosts[1])}
	w.others = slices.DeleteFunc(hosts[1:], func(h *host) bool { return h == w.replaced })
	w.writer.gateway = w.holder.process.Load()
	w.writer.timeout = requestTimeout
	_, err := callServer(w.writer, "CreateBucket", func(ctx context.Context, gateway *process) (struct{}, error) {
		return struct{}{}, gateway.Objects.CreateBucket(ctx, auditedBucket)
	})
	if err != nil || w.replaced == w.holder || w.putObject(100) != nil {
		return nil
	}
	w.waitForFsyncs()
	return w
}

func (w *auditedWrite) putObject(size int) error {
	content, _ := w.writer.drawContent(size)
	_, err := callServer(w.writer, "PutObject", func(ctx context.Context, gateway *process) (object.Info, error) {
		return gateway.Objects.PutObject(ctx, object.PutRequest{Bucket: auditedBucket, Key: auditedKey, Body: newBody(content)})
	})
	return err
}

func (w *auditedWrite) waitForFsyncs() {
	w.superviseHosts(4*(w.plan.link.Delay+w.plan.link.Jitter+w.plan.maxFsyncLatency), nil)
}

// replaceDisk runs a PUT of size bytes, which cannot finish until unblock is called.
func (w *auditedWrite) replaceDisk(size int, unblock func()) {
	results := make(chan error, 1)
	go func() { results <- w.putObject(size) }()
	w.waitForFsyncs()
	w.crashFor(w.replaced, 0)
	state := &w.faults[w.replaced.index]
	state.hasLostData = true
	w.wipeHost(w.replaced, state)
	// The new disk must not copy the unfinished write from the holder.
	w.network.SetBlackhole(w.holder.address, w.replaced.address, true)
	hasCaughtUp := w.superviseUntil(3*time.Second, func() bool { return !state.hasLostData })
	wasBlocked := len(results) == 0
	unblock()
	w.network.SetBlackhole(w.holder.address, w.replaced.address, false)
	if err := <-results; err == nil && hasCaughtUp && wasBlocked {
		w.checkDurability()
	}
}

func (w *auditedWrite) checkDurability() {
	gateway := w.writer.gateway
	key := gateway.Objects.LocateObject(auditedBucket, auditedKey)
	store := gateway.Replicas.Store(key.Set)
	if store == nil || w.faults[w.holder.index].isDamaged() {
		return
	}
	records, err := store.Get(key.Name)
	require.NoError(w.t, err)
	newest := slices.MaxFunc(records, func(a, b disk.Record) int { return a.Version.Compare(b.Version) })
	w.addCount("auditedWrites", 1)
	findings := w.auditShards(map[record.Key]disk.Record{key: newest}, w.isDurable)
	if len(findings) > 0 && w.hasDurableRewrite(key, newest.Version) {
		return
	}
	for _, finding := range findings {
		w.reportViolation("durability: version=%v was acknowledged, but %s", newest.Version, finding)
	}
}

// hasDurableRewrite reports whether a version above written is durable. Another holder may have resolved
// the write by a rewrite, which the gateway's disk need not have received. Nothing else writes the key.
func (w *auditedWrite) hasDurableRewrite(key record.Key, written disk.Version) bool {
	for _, p := range w.listProcesses() {
		store := p.Replicas.Store(key.Set)
		if store == nil {
			continue
		}
		records, _ := store.Get(key.Name) // The other disks supply the versions of one that fails.
		for _, stored := range records {
			if stored.Version.Compare(written) > 0 && len(w.auditShards(map[record.Key]disk.Record{key: stored}, w.isDurable)) == 0 {
				return true
			}
		}
	}
	return false
}

// replaceDiskDuringCommit delays a record on its way to the other disks. ParityCount
// of them do not receive it, so that it has a write quorum only with the replaced disk.
func (in *injector) replaceDiskDuringCommit() {
	w := in.prepareAuditedWrite()
	if w == nil {
		return
	}
	in.changeLinks(listLinks([]*host{w.holder}, w.others), 4*time.Second, in.network.SetBlackhole)
	w.replaceDisk(100, func() {
		for _, h := range w.others[in.plan.ParityCount:] {
			in.network.SetBlackhole(w.holder.address, h.address, false)
		}
	})
}

// replaceDiskDuringUpload delays one shard of an extent by a slow fsync.
func (in *injector) replaceDiskDuringUpload() {
	w := in.prepareAuditedWrite()
	if w == nil {
		return
	}
	in.hasAuditedExtent = true
	var clearFunctions []func()
	for _, directory := range dataDirectories {
		fault := faultfs.Fault{Operations: hookfs.Sync, PathContains: directory + "/", Hang: true}
		clearFunctions = append(clearFunctions, w.writer.gateway.faults.Inject(fault))
	}
	w.replaceDisk(2<<20, func() {
		for _, clearFault := range clearFunctions {
			clearFault()
		}
	})
}
