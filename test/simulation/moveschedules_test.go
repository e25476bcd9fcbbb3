package simulation

import (
	"context"
	"crypto/md5"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/cluster/topology"
	"skerry/internal/extent"
	"skerry/internal/format/revisioned"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/multipart"
)

// moveSchedule is a directed schedule for two sets on separate servers, with no other move running.
type moveSchedule struct {
	name string
	run  func(*directedMove)
}

func listMoveSchedules() []moveSchedule {
	return []moveSchedule{
		{name: "outdatedSource", run: (*directedMove).useOutdatedSource},
		{name: "rolledBackSource", run: (*directedMove).rollBackFencedDisks},
		{name: "purgeDuringImport", run: (*directedMove).purgeDuringImport},
		{name: "unansweredWrite", run: (*directedMove).moveUnansweredWrite},
		{name: "returningSlot", run: (*directedMove).returnToOldImage},
		{name: "uploadDuringMove", run: (*directedMove).moveDuringUpload},
		{name: "completionDuringMove", run: (*directedMove).completeDuringMove},
	}
}

// directedMove moves the least popular key, so that the workload rarely overwrites a wrong result.
type directedMove struct {
	*injector
	key objectKey
	// source starts with the key's holder.
	source, destination []*host
	// operator sends its requests to the first host of destination.
	operator *client
}

func (in *injector) runMoveSchedule() {
	selected := in.plan.moves.schedule
	in.hasRandomMoves.Store(false)
	defer in.hasRandomMoves.Store(true)
	if !hasProcessClocks || in.hasViolation() || !in.waitForRecovery() || !in.waitUntilSettled() {
		return
	}
	in.superviseHosts(0, nil) // notices the hosts that have caught up
	in.logEvent("schedule %s", selected.name)
	in.addCount("schedule."+selected.name, 1)

	m := &directedMove{injector: in, key: objectKey{group: in.plan.groupCount - 1}}
	holder := in.findHolder(m.key.getBucket(), m.key.String())
	m.source = in.drawGroup(holder, in.plan.DiskCount)
	m.destination = in.listGroup(in.hosts[(holder.index+in.plan.DiskCount)%len(in.hosts)])
	m.operator = m.newClient(m.destination[0])
	if in.plan.versions != nil {
		m.hasAuditedExtent = true
		m.operator.addOlderVersions(m.key)
		defer m.operator.downloadVersionsOfKey(m.key)
	}
	m.operator.putContent(m.key, 100)
	for _, p := range in.listProcesses() {
		p.runInProcess(p.Mover.Close)
	}
	selected.run(m)
	for _, h := range in.hosts {
		h.maxEpoch.Store(0)
	}
	m.startMovers()
}

func (m *directedMove) newClient(gateway *host) *client {
	c := m.load.newClient()
	c.gateway = gateway.process.Load()
	c.timeout = 5 * time.Second
	return c
}

func (m *directedMove) startMovers() {
	for _, p := range m.listProcesses() {
		p.runInProcess(func() {
			p.Mover.Close()
			if store := p.Replicas.Store(m.listSets(p.host)[0]); store != nil {
				p.Mover.Attach(store)
			}
		})
	}
}

// awaitImport runs the movers until the key is in its new set.
func (m *directedMove) awaitImport() bool {
	m.startMovers()
	return m.superviseUntil(requestTimeout, func() bool {
		layout := m.getLayout()
		move := layout.FindMove(layout.LocateSlot(m.key.getBucket(), m.key.String()))
		return move == nil || move.Phase == topology.MoveDropping
	})
}

func (m *directedMove) withholdLayouts(hosts []*host, maxEpoch uint64) {
	for _, h := range hosts {
		h.maxEpoch.Store(maxEpoch)
	}
}

// rollBackHost does nothing if the fault model does not permit it.
func (m *directedMove) rollBackHost(h *host, image *vfs.MemFS) {
	if m.selectDamageTarget(h) != h || m.faults[h.index].hasBitRot {
		return
	}
	m.crashFor(h, 0)
	m.faults[h.index].hasLostData = true
	h.fs = image
	m.superviseHosts(time.Second, nil)
}

// useKey sends the kinds of request in random order, because the first may tell the server of the move.
func (m *directedMove) useKey(gateway *host) {
	c := m.newClient(gateway)
	c.timeout = time.Second
	requests := []func(objectKey){c.statObject, c.listOneKey, c.putObject}
	if m.plan.versions != nil {
		m.operator.removeListedVersions(m.key, 0.3)
		requests = append(requests, c.readVersion, c.listVersionsOfKey)
	}
	for _, index := range m.random.Perm(len(requests)) {
		requests[index](m.key)
	}
	m.operator.statObject(m.key)
}

// useOutdatedSource keeps the move from the key's former holder, and perhaps from a whole validation quorum.
func (m *directedMove) useOutdatedSource() {
	m.withholdLayouts(m.source[:drawElement(m.random, 1, m.plan.ValidationQuorum())], m.getLayout().Epoch)
	_ = m.operator.moveSlots(m.key)
	m.operator.putContent(m.key, 100)
	m.useKey(m.source[0])
}

// rollBackFencedDisks completes that quorum with disks that have forgotten the move.
func (m *directedMove) rollBackFencedDisks() {
	epoch := m.getLayout().Epoch
	rolledBack := m.source[1:m.plan.ValidationQuorum()]
	var images []*vfs.MemFS
	for _, h := range rolledBack {
		images = append(images, h.cloneSyncedData())
	}
	m.withholdLayouts(m.source[:1], epoch)
	_ = m.operator.moveSlots(m.key)
	m.operator.putContent(m.key, 100)
	m.withholdLayouts(rolledBack, epoch)
	for index, h := range rolledBack {
		m.rollBackHost(h, images[index])
	}
	m.useKey(m.source[0])
}

func (m *directedMove) purgeDuringImport() {
	_ = m.operator.moveSlots(m.key)
	m.operator.deleteKey(m.key)
	m.superviseHosts(100*time.Millisecond, nil)
	_, _ = callServer(m.operator, "Purge", func(ctx context.Context, gateway *process) (int, error) {
		return gateway.Replicas.Purge(ctx, m.listSets(gateway.host)[0], func(revisioned.Record) bool { return true })
	})
	if m.plan.versions != nil {
		m.operator.listVersionsOfKey(m.key)
	}
	m.operator.listOneKey(m.key)
	m.operator.statObject(m.key)
}

// moveUnansweredWrite lets a gateway resolve a write only after its key has moved and has been written or deleted.
func (m *directedMove) moveUnansweredWrite() {
	const isolationTime = 2500 * time.Millisecond
	gateway := m.destination[1]
	others := slices.DeleteFunc(slices.Clone(m.hosts), func(h *host) bool { return h == gateway })
	writer := m.newClient(gateway)
	writer.statObject(m.key) // brings its ticket up to date
	m.changeLinks(listLinks(others, []*host{gateway}), isolationTime, m.network.SetBlackhole)
	m.load.clients.Go(func() { writer.putContent(m.key, 100) })
	m.superviseHosts(100*time.Millisecond, nil)
	m.operator.statObject(m.key)
	m.operator.deleteKey(m.key)
	_ = m.operator.moveSlots(m.key)
	if m.random.drawBool(0.5) {
		m.awaitImport()
	}
	m.superviseHosts(isolationTime+time.Second, nil)
	m.operator.statObject(m.key)
}

// returnToOldImage restores an image with a key that was deleted while its slot was in another set.
func (m *directedMove) returnToOldImage() {
	m.superviseHosts(time.Second, nil)
	image := m.source[0].cloneSyncedData()
	_ = m.operator.moveSlots(m.key)
	m.startMovers()
	m.waitUntilSettled()
	m.operator.deleteKey(m.key)
	_ = m.operator.moveSlots(m.key)
	m.waitUntilSettled()
	m.rollBackHost(m.source[0], image)
	m.operator.statObject(m.key)
}

func (m *directedMove) moveDuringUpload() {
	m.hasAuditedExtent = true
	writer := m.newClient(m.source[0])
	writer.bodyDelay = 3 * time.Second
	finished := make(chan struct{})
	m.load.clients.Go(func() {
		defer close(finished)
		writer.putContent(m.key, 2*object.MaxInlineBytes)
	})
	isImported := m.operator.moveSlots(m.key) == nil && m.awaitImport()
	<-finished
	if isImported {
		m.checkExtentsInOwner()
	}
}

// completeDuringMove creates an object, of which the source has no record, from a part in the source.
func (m *directedMove) completeDuringMove() {
	m.hasAuditedExtent = true
	m.operator.deleteKey(m.key)
	content, partETag := m.operator.drawContent(100)
	upload, err := callServer(m.operator, "PutPart", func(ctx context.Context, gateway *process) (codec.Upload, error) {
		upload, err := gateway.Uploads.CreateUpload(ctx, multipart.CreateUploadRequest{Bucket: m.key.getBucket(), Key: m.key.String()})
		if err == nil {
			_, err = gateway.Uploads.PutPart(ctx, upload.UploadRef, 1, newBody(content))
		}
		return upload, err
	})
	if err != nil || m.operator.moveSlots(m.key) != nil {
		return
	}
	partSum := md5.Sum(content)
	op := operation{kind: writeObject, key: m.key, etag: fmt.Sprintf("%x-1", md5.Sum(partSum[:]))}
	op.uploadCreation = m.load.takeInstant()
	m.load.setContent(op.etag, content)
	m.operator.completeUpload(op, multipart.CompleteRequest{UploadRef: upload.UploadRef, Parts: []multipart.CompletedPart{{Number: 1, ETag: partETag}}})
	if m.awaitImport() {
		m.checkExtentsInOwner()
	}
}

// checkExtentsInOwner requires that the key was imported. Nothing heals an extent in its former set.
func (m *directedMove) checkExtentsInOwner() {
	m.checkExtentsOfVersion("")
	if m.plan.versions != nil {
		for _, listed := range m.operator.listAllVersions(m.key, m.key.String(), maxPageSize) {
			m.checkExtentsOfVersion(listed.VersionID)
		}
	}
}

func (m *directedMove) checkExtentsOfVersion(versionID string) {
	_, _ = callServer(m.operator, "ListExtents", func(ctx context.Context, gateway *process) ([]extent.Extent, error) {
		key := gateway.Objects.LocateObject(m.key.getBucket(), m.key.String())
		value, err := gateway.Objects.ReadVersion(ctx, m.key.getBucket(), m.key.String(), versionID, true)
		if err != nil {
			return nil, err
		}
		extents, err := codec.ListExtents(key.Name, value)
		// The slot may already be on its way back.
		isMoved := slices.Contains(m.listSets(m.destination[0]), key.Relocate(m.getLayout()).Set)
		if isMoved && slices.ContainsFunc(extents, func(e extent.Extent) bool { return e.Set != key.Set }) {
			m.reportViolation("redundancy: key=%q is in set=%d, but has extents=%+v", key.Name, key.Set, extents)
		}
		return extents, err
	})
}
