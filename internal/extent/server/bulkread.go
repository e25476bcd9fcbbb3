package server

import (
	"context"
	"slices"

	"skerry/internal/base/fair"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/storage/disk"
)

const (
	// maxBulkReads bounds one disk's read buffers, and keeps downloads from
	// filling the disk's queue ahead of small requests.
	maxBulkReads = 8
	// rotatingReadWeight admits two reads to a hard disk, which serves one at a time. The others wait where they can be combined.
	rotatingReadWeight = maxBulkReads / 2
	// maxCombinedReadSize bounds the bytes of the requests that are served as one read.
	maxCombinedReadSize = 8 << 20
)

// objectReader selects the requests that a hard disk serves together. Most clients download a file as
// concurrent ranges of one part each, whose shards are adjacent on the disk. See journal/download-seeks.md.
type objectReader struct {
	dataID extent.DataID
	owner  fair.Owner
}

// bulkRead is a request that waits for its disk.
type bulkRead struct {
	ranges []message.RangeRead
	size   int
	// stopWaiting is called by the request that serves this one, which then closes served.
	stopWaiting context.CancelFunc
	served      chan struct{}
	output      []byte
}

// readBulkRanges is localshard.Disk.ReadRanges within the limit of maxBulkReads.
func (r diskRequest) readBulkRanges(ranges []message.RangeRead) []byte {
	waiting, stopWaiting := context.WithCancel(r.Context())
	defer stopWaiting()
	own := &bulkRead{ranges: ranges, stopWaiting: stopWaiting, served: make(chan struct{})}
	for _, read := range ranges {
		own.size += read.Length
	}
	key, weight, maxSize := objectReader{owner: r.Owner}, int64(1), 0
	if r.Store.IsRotating() && len(ranges) > 0 {
		key.dataID, weight, maxSize = extent.GetDataID(ranges[0].Extent.ID), rotatingReadWeight, maxCombinedReadSize
	}
	r.state.addWaitingRead(key, own)
	if err := r.state.bulkReads.Acquire(waiting, weight); err == nil {
		r.serveBulkReads(r.state.takeWaitingReads(key, own, maxSize))
		r.state.bulkReads.Release(weight)
	} else if r.state.takeWaitingReads(key, own, 0) != nil {
		return failRanges(ranges, err)
	}
	<-own.served
	return own.output
}

func (r diskRequest) serveBulkReads(batch []*bulkRead) {
	ctx := r.Context()
	if len(batch) > 1 {
		ctx = context.WithoutCancel(ctx) // The other clients still wait.
	}
	lists := make([][]message.RangeRead, len(batch))
	for index, read := range batch {
		lists[index] = read.ranges
		read.stopWaiting()
	}
	for index, output := range r.ReadRangeLists(ctx, lists, disk.Bulk) {
		batch[index].output = output
		close(batch[index].served)
	}
}

func (d *diskState) addWaitingRead(key objectReader, added *bulkRead) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.waitingReads[key] = append(d.waitingReads[key], added)
}

// takeWaitingReads removes first, and the other reads of key that fit with it in maxSize bytes. It returns nil if first has been taken.
func (d *diskState) takeWaitingReads(key objectReader, first *bulkRead, maxSize int) []*bulkRead {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !slices.Contains(d.waitingReads[key], first) {
		return nil
	}
	batch, size := []*bulkRead{first}, first.size
	d.waitingReads[key] = slices.DeleteFunc(d.waitingReads[key], func(other *bulkRead) bool {
		if other == first || size+other.size > maxSize {
			return other == first
		}
		batch, size = append(batch, other), size+other.size
		return true
	})
	if len(d.waitingReads[key]) == 0 {
		delete(d.waitingReads, key)
	}
	return batch
}
