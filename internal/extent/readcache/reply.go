package readcache

import (
	"slices"

	"skerry/internal/base/buffer"
	"skerry/internal/extent/message"
)

// spareBytesPerRead is the capacity that localshard.Disk.ReadRanges leaves for the status of each read.
const spareBytesPerRead = 8

// reply collects the bytes of one request's reads, which arrive in any order.
type reply struct {
	reads []message.RangeRead
	// offsets has the start of each read in data, and then the end of the last.
	offsets        []int
	missingIndexes []int
	// data is nil until the first bytes arrive, so that a request takes no memory while it waits for its disk.
	data []byte
}

func newReply(reads []message.RangeRead) *reply {
	r := &reply{reads: reads, offsets: make([]int, len(reads)+1), missingIndexes: make([]int, len(reads))}
	for index, read := range reads {
		r.offsets[index+1] = r.offsets[index] + read.Length
		r.missingIndexes[index] = index
	}
	return r
}

func (r *reply) getSize() int { return r.offsets[len(r.reads)] }

// copyOverlap copies the part of source, the bytes of a shard from shardOffset on, that the read at index selects.
func (r *reply) copyOverlap(index, shardOffset int, source []byte) {
	if r.data == nil {
		r.data = buffer.Get(r.getSize() + spareBytesPerRead*len(r.reads))[:r.getSize()]
	}
	destination := r.data[r.offsets[index]:r.offsets[index+1]]
	lead := shardOffset - r.reads[index].Offset
	copy(destination[max(lead, 0):], source[max(-lead, 0):])
}

// addLoad takes the errors of finished, and the ownership of its data.
func (r *reply) addLoad(finished *load, data []byte) {
	isExact := len(finished.reads) == len(r.reads)
	for loadIndex, index := range finished.readIndexes {
		loaded := &finished.reads[loadIndex]
		r.reads[index].Err = loaded.Err
		isExact = isExact && loaded.Err == nil && loaded.ShardRange == r.reads[index].ShardRange
	}
	r.missingIndexes = slices.DeleteFunc(r.missingIndexes, func(index int) bool {
		_, isLoaded := slices.BinarySearch(finished.readIndexes, index)
		return isLoaded
	})
	if isExact {
		buffer.Put(r.data)
		r.data = data
		return
	}
	for loadIndex, rangeData := range finished.splitData(data) {
		r.copyOverlap(finished.readIndexes[loadIndex], finished.reads[loadIndex].Offset, rangeData)
	}
	buffer.Put(data)
}

func (r *reply) failMissingRanges(err error) {
	for _, index := range r.missingIndexes {
		r.reads[index].Err = err
	}
}

// removeFailedRanges returns the bytes of the reads that have succeeded.
func (r *reply) removeFailedRanges() []byte {
	size := 0
	for index, read := range r.reads {
		if read.Err != nil {
			continue
		}
		if size < r.offsets[index] {
			copy(r.data[size:], r.data[r.offsets[index]:r.offsets[index+1]])
		}
		size += read.Length
	}
	return r.data[:size]
}
