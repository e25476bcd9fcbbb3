package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"skerry/internal/format/revisioned"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
)

// The workload does not use this object, so its newest revision is that of the latest auditedWrite.
const auditedBucket, auditedKey = "audited", "key"

// auditedWrite is a PUT during which a disk that has stored its part is replaced and
// catches up. The acknowledgment must not count what the old disk stored.
type auditedWrite struct {
	*injector
	writer           *client
	holder, replaced *host
	others           []*host
	// etag is that of the latest PUT.
	etag string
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
		return struct{}{}, gateway.Buckets.CreateBucket(ctx, auditedBucket)
	})
	if err != nil || w.replaced == w.holder || w.putObject(100) != nil {
		return nil
	}
	w.waitForFsyncs()
	return w
}

func (w *auditedWrite) putObject(size int) error {
	content, etag := w.writer.drawContent(size)
	w.etag = etag
	_, err := callServer(w.writer, "PutObject", func(ctx context.Context, gateway *process) (codec.Info, error) {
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

// checkDurability requires a durable revision with the acknowledged ETag, and no higher one with another. That need not be the
// gateway's newest: another holder may have committed or rewritten the write, and a rewrite by the gateway may have failed.
func (w *auditedWrite) checkDurability() {
	gateway := w.writer.gateway
	key := gateway.Objects.LocateObject(auditedBucket, auditedKey)
	if gateway.Replicas.Store(key.Set) == nil || w.faults[w.holder.index].isDamaged() {
		return
	}
	w.addCount("auditedWrites", 1)
	var findings []string
	for _, stored := range w.listRevisions(key) {
		if value, err := record.ParseValue(stored); err != nil || stored.Flags&revisioned.Tombstone != 0 || value.ETag != w.etag {
			findings = append(findings, fmt.Sprintf("revision=%v has other content", stored.Revision))
			break
		}
		finding := w.auditShards(map[record.Key]revisioned.Record{key: stored}, w.isDurable)[key]
		if finding == "" {
			return
		}
		findings = append(findings, fmt.Sprintf("for revision=%v %s", stored.Revision, finding))
	}
	w.reportViolation("durability: etag=%s was acknowledged, but %s", w.etag, strings.Join(findings, "; "))
}

// listRevisions returns the revisions of key on all open disks, newest first.
func (w *auditedWrite) listRevisions(key record.Key) (revisions []revisioned.Record) {
	for _, p := range w.listProcesses() {
		if store := p.Replicas.Store(key.Set); store != nil {
			records, _ := store.Get(key.Name) // The other disks supply the revisions of one that fails.
			revisions = append(revisions, records...)
		}
	}
	slices.SortFunc(revisions, func(a, b revisioned.Record) int { return b.Revision.Compare(a.Revision) })
	return slices.CompactFunc(revisions, func(a, b revisioned.Record) bool { return a.Revision == b.Revision })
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
