package holder

import (
	"fmt"
	"slices"
	"time"

	"skerry/internal/format/revisioned"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

const (
	// A head takes further writes until its entries reach these sizes. With the entries of one
	// more write, the current version and the request list, it then stays within the limits of a disk, also with those of its base in an import.
	maxEntryHeaderBytes = 12 << 10
	maxEntryDataBytes   = 512 << 10
	// maxRepeatedBytes bounds the entries with which a commit starts while others are in flight, each of which has them too.
	maxRepeatedBytes = 64 << 10
	// flushDelay is how long the entries of an idle key stay in its head. Usage does not count them there.
	flushDelay = time.Second
)

func (l *heldLock) drawStamp() revisioned.Revision {
	l.stampCount++
	return revisioned.Revision{Token: l.token, Sequence: l.stampCount}
}

// refuseIfOutdated spares a write that the disks would refuse its commit and its resolution.
func (k *keyState) refuseIfOutdated(op *operation) bool {
	isOutdated := op.dependsOnVersioning() && op.Write.Versioning.IsOutdatedBy(k.holder.replicas.GetVersioning(k.key))
	if isOutdated {
		op.fail(record.ErrVersioningOutdated)
	}
	return isOutdated
}

// findBase returns the newest head that is known to be committed in the key's set, or nil. An
// import has none and so drops no entry, because its recovery could not find a base of another set.
func (k *keyState) findBase(held *heldLock) *record.State {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	switch {
	case held.current != nil && held.current.Revision.Token == held.token:
		return held.current
	case held.dataSet != k.set.Index:
		return nil
	case held.current != nil:
		return held.current
	}
	return held.recoveredBase
}

// loadKeptVersions precedes applyWrites. It loads the versions that the writes of batch may keep.
func (k *keyState) loadKeptVersions(held *heldLock, batch []*operation) error {
	if held.isUndecided() || held.latest.HasData() || len(batch) == 1 && discardsAllData(batch[0], held.latest) {
		return nil
	}
	mayKeepVersion := slices.ContainsFunc(batch, func(op *operation) bool {
		return op.Kind == forward.Write && (held.latest.Head != nil || op.Write.Versioning.KeepsVersions())
	})
	if !mayKeepVersion {
		return nil
	}
	return k.loadLatest(held, batch)
}

// discardsAllData reports whether op removes the only version whose body head has. A key
// can thus be written again after that body is lost, and the removal saves a seek.
func discardsAllData(op *operation, head *record.State) bool {
	if op.Kind != forward.Write || head.GetStoredSize() != head.DataSize {
		return false
	}
	return slices.ContainsFunc(op.Write.Removals, func(removal record.Removal) bool {
		value, location := head.LocateVersion(removal.ID)
		return removal == record.Removal{ID: removal.ID} && location == record.VersionIsInHead && value.Version.ID == head.Version.ID
	})
}

// repeatsTooMuchLocked reports whether a further commit would repeat too many entries of those in flight.
func (k *keyState) repeatsTooMuchLocked() bool {
	if len(k.commits) == 0 {
		return false
	}
	last := k.commits[len(k.commits)-1]
	headerBytes, dataBytes := last.state.MeasureEntries(last.lock.current)
	return headerBytes+dataBytes >= maxRepeatedBytes || headerBytes >= maxEntryHeaderBytes/2
}

// hasRoomFor reports whether the entries of op fit in the head next, which has a write already.
func hasRoomFor(op *operation, next, base *record.State) bool {
	const maxRemovalBytes = 32
	headerBytes, dataBytes := next.MeasureEntries(base)
	return next.Head == nil || headerBytes+maxRemovalBytes*len(op.Write.Removals) < maxEntryHeaderBytes && dataBytes < maxEntryDataBytes
}

// storeResult adds the result of op to head, which may be nil and is not shared yet.
func storeResult(head *record.Head, op *operation) {
	if head == nil {
		return
	}
	stored := record.RequestResult{RequestID: op.Identity.RequestID, Result: op.result}
	if len(stored.Outcomes) > 1 {
		stored.Outcomes = nil // They would stay in every head for as long as their gateway is down.
	}
	head.Results = append(slices.Clip(head.Results), stored)
}

// newTrailer returns nil for the commit of an unversioned write, which needs none.
func (c *commit) newTrailer(rows []record.Row, hasScope bool) *message.TrailerEncoder {
	if !hasScope || len(rows) == 0 && c.lock.dependsOnVersioning && c.lock.versioning == (protocol.Versioning{}) {
		return nil
	}
	trailer := &message.TrailerEncoder{}
	if c.lock.dependsOnVersioning {
		trailer.Versioning = &c.lock.versioning
	}
	dataShards := c.key.set.InlineDataShards()
	for index := range rows {
		row := &rows[index]
		if !row.State.HasData() {
			panic(fmt.Sprintf("commit of row=%q without its data of dataSize=%d", row.Name, row.State.DataSize))
		}
		trailer.AddRow(c.key.holder.codec, row.Name, row.State.Encode(row.Name, dataShards), row.State.Data)
	}
	return trailer
}

// scheduleFlush follows the commit of state. If the holder fails first, the sweep or the next write stores the rows.
func (k *keyState) scheduleFlush(state *record.State) {
	if state.Head == nil {
		return
	}
	delay := flushDelay
	if state.Version.ID.IsZero() {
		delay = 0 // The head of a key without versions would block DeleteBucket.
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	switch {
	case len(state.Head.Entries) == 0 && k.flushTimer != nil:
		k.flushTimer.Stop()
	case len(state.Head.Entries) == 0:
	case k.flushTimer == nil:
		k.flushTimer = time.AfterFunc(delay, k.flush)
	default:
		k.flushTimer.Reset(delay)
	}
}

// flush runs on a timer, when k may have been evicted.
func (k *keyState) flush() {
	if !k.holder.isDraining.Load() {
		k.holder.getKeyState(k.set, k.key).enqueue(&operation{Request: forward.Request{Kind: forward.Flush, Key: k.key}})
	}
}
