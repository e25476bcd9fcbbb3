package repairqueue

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"skerry/internal/base/wire"
	"skerry/internal/format"
	"skerry/internal/kv/repairqueue/queuepb"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/volume"
)

// stateName holds the queue: format.Version2 as one byte, then a queuepb.Queue.
const stateName = "repair/queue"

// summaryStateName holds the queue with overflows in place of its entries.
// Unlike stateName, it survives damage to the log.
const summaryStateName = "repair/queue-summary"

// Load returns the queue that Save last stored. If that is undecodable, it returns an
// error together with a usable queue, which has overflowed, so that scans find the lost entries.
func Load(store *disk.Store) (*Queue, error) {
	q := &Queue{store: store}
	for kind := range q.entries {
		q.entries[kind] = map[string]*Entry{}
	}
	stored, err := readState(store)
	if err != nil {
		stored = &queuepb.Queue{HasRecordOverflow: true, HasExtentsOverflow: true, HasCorruptShardOverflow: true}
		err = fmt.Errorf("decode the stored repair queue: %w", err)
	}
	for _, key := range stored.RecordKeys {
		q.createEntry(Item{Kind: Record, Key: string(key)})
	}
	for _, storedEntry := range stored.ExtentsEntries {
		entry := q.createEntry(Item{Kind: Extents, Key: string(storedEntry.Key)})
		entry.Verify.IncludesAll = storedEntry.VerifiesAll
		for _, storedID := range storedEntry.VerifiedIds {
			var id disk.ExtentID
			copy(id[:], storedID)
			entry.Verify.IDs = append(entry.Verify.IDs, id)
		}
	}
	for _, id := range stored.CorruptShardIds {
		q.createEntry(Item{Kind: CorruptShard, Key: string(id)})
	}
	if stored.HasCorruptShardOverflow {
		q.overflowTimes[CorruptShard] = time.Now()
	}
	if stored.HasRecordOverflow {
		q.overflowTimes[Record] = time.Now()
		q.overflowTimes[CorruptInlineShard] = time.Now()
	}
	if stored.HasExtentsOverflow {
		q.overflowTimes[Extents] = time.Now()
	}
	return q, err
}

func readState(store *disk.Store) (*queuepb.Queue, error) {
	value := store.State(stateName)
	if len(value) == 0 {
		value = store.State(summaryStateName)
	}
	if len(value) == 0 {
		return readVersion1(store)
	}
	stored := &queuepb.Queue{}
	return stored, proto.Unmarshal(value[1:], stored)
}

// Save appends the queue to the disk's log if it has changed since the last successful call.
func (q *Queue) Save() (err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isDirty {
		return nil
	}
	stored := q.encode()
	// Each value is written whole. On a full disk, scans after a restart replace a large one, which would use up the reserve.
	reserve := q.store.Volume.GetLogReserve()
	if q.store.Volume.GetAvailableLogSpace(volume.NewData) < reserve/2 && int64(proto.Size(stored)) > reserve/256 {
		stored = replaceEntriesWithOverflows(stored)
	}
	err = errors.Join(q.saveSummary(stored), q.store.SetState(stateName, encodeState(stored)))
	q.isDirty = err != nil
	return err
}

func (q *Queue) saveSummary(stored *queuepb.Queue) error {
	summary := encodeState(replaceEntriesWithOverflows(stored))
	if bytes.Equal(summary, q.store.State(summaryStateName)) {
		return nil
	}
	return q.store.SetRetainedState(summaryStateName, summary)
}

func encodeState(stored *queuepb.Queue) []byte {
	return wire.AppendMessage([]byte{byte(format.Version2)}, stored)
}

func replaceEntriesWithOverflows(stored *queuepb.Queue) *queuepb.Queue {
	verifiesShards := slices.ContainsFunc(stored.ExtentsEntries, func(entry *queuepb.ExtentsEntry) bool {
		return entry.VerifiesAll || len(entry.VerifiedIds) > 0
	})
	return &queuepb.Queue{
		HasRecordOverflow:       stored.HasRecordOverflow || len(stored.RecordKeys) > 0,
		HasExtentsOverflow:      stored.HasExtentsOverflow || len(stored.ExtentsEntries) > 0,
		HasCorruptShardOverflow: stored.HasCorruptShardOverflow || len(stored.CorruptShardIds) > 0 || verifiesShards,
	}
}

func (q *Queue) encode() *queuepb.Queue {
	stored := &queuepb.Queue{
		HasRecordOverflow:       !q.overflowTimes[Record].IsZero() || !q.overflowTimes[CorruptInlineShard].IsZero(),
		HasExtentsOverflow:      !q.overflowTimes[Extents].IsZero(),
		HasCorruptShardOverflow: !q.overflowTimes[CorruptShard].IsZero(),
	}
	for _, id := range slices.Sorted(maps.Keys(q.entries[CorruptShard])) {
		stored.CorruptShardIds = append(stored.CorruptShardIds, []byte(id))
	}
	for _, key := range slices.Sorted(maps.Keys(q.entries[Record])) {
		stored.RecordKeys = append(stored.RecordKeys, []byte(key))
	}
	for _, key := range slices.Sorted(maps.Keys(q.entries[Extents])) {
		verify := q.entries[Extents][key].Verify
		storedEntry := &queuepb.ExtentsEntry{Key: []byte(key), VerifiesAll: verify.IncludesAll}
		for _, id := range verify.IDs {
			storedEntry.VerifiedIds = append(storedEntry.VerifiedIds, id[:])
		}
		stored.ExtentsEntries = append(stored.ExtentsEntries, storedEntry)
	}
	return stored
}
