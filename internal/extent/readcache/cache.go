// Package readcache combines and caches clients' reads of the extent shards on one server's disks.
//
// Extents are immutable, so no entry is ever invalidated. A gateway asks only for the extents of a
// record that it has validated. The cache is on the disks' side, where a popular file takes memory
// once in its set instead of once at each gateway.
//
// A range enters the cache at its second read, so a scan displaces nothing.
package readcache

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/storage/disk"
)

// maxWaitCount bounds how often a read waits for the load of another, which may fail, be canceled or be evicted.
const maxWaitCount = 2

// LoadFunc reads from a disk, like localshard.Disk.ReadRanges.
type LoadFunc func(reads []message.RangeRead) []byte

// Cache is safe for concurrent use.
type Cache struct {
	blocks blockStore

	mutex sync.Mutex
	loads map[loadKey]*load
	// recentHashes is a direct-mapped table of the blocks that were loaded last, about as many as the cache holds.
	recentHashes []uint64

	hitBytes, missBytes atomic.Uint64
}

// loadKey includes the priority, because a small read must not wait in the queue of the downloads.
type loadKey struct {
	blockKey
	priority disk.Priority
}

// load is one call of a LoadFunc.
type load struct {
	reads []message.RangeRead // widened to whole blocks
	// readIndexes has the index in the request of each of reads.
	readIndexes []int
	done        chan struct{}
	// repeated holds the blocks that another read has needed shortly before or meanwhile. The Cache's mutex guards it.
	repeated map[blockKey]bool
}

// New returns a Cache of at most sizeBytes, which needs Close. Memory is allocated as it is used.
func New(sizeBytes int64) *Cache {
	slotCount := int(sizeBytes / extent.BlockSize)
	return &Cache{blocks: newBlockStore(slotCount), loads: map[loadKey]*load{}, recentHashes: make([]uint64, 2*slotCount)}
}

// Close releases the memory. Later reads miss.
func (c *Cache) Close() { c.blocks.releaseMemory() }

// ReadRanges has the result of loadRanges(reads), and calls that only for the ranges that neither the cache nor a concurrent call supplies.
func (c *Cache) ReadRanges(ctx context.Context, reads []message.RangeRead, priority disk.Priority, loadRanges LoadFunc) []byte {
	if len(c.recentHashes) == 0 {
		return loadRanges(reads)
	}
	output := newReply(reads)
	for waitCount := 0; ; waitCount++ {
		output.missingIndexes = slices.DeleteFunc(output.missingIndexes, func(index int) bool { return c.copyRange(output, index) })
		own, awaited := c.claimRanges(output, priority, waitCount < maxWaitCount)
		if own != nil {
			// Every call finishes its own load before it waits, so the waits form no cycle.
			data := loadRanges(own.reads)
			c.finishLoad(own, priority, data)
			output.addLoad(own, data)
		}
		if len(output.missingIndexes) == 0 {
			return output.removeFailedRanges()
		}
		for _, other := range awaited {
			select {
			case <-other.done:
			case <-ctx.Done():
				output.failMissingRanges(ctx.Err())
				return output.removeFailedRanges()
			}
		}
	}
}

// listBlocks yields the key and the range of each block that read covers.
func listBlocks(read *message.RangeRead) iter.Seq2[blockKey, extent.ShardRange] {
	return func(yield func(blockKey, extent.ShardRange) bool) {
		shardSize := read.Extent.ShardSize()
		for offset := read.Offset / extent.BlockSize * extent.BlockSize; offset < read.End(); offset += extent.BlockSize {
			key := blockKey{extentID: read.Extent.ID, shardIndex: uint32(read.Index), offset: uint32(offset)}
			if !yield(key, extent.ShardRange{Index: read.Index, Offset: offset, Length: min(extent.BlockSize, shardSize-offset)}) {
				return
			}
		}
	}
}

// copyRange reports whether the cache has supplied the whole read at index.
func (c *Cache) copyRange(output *reply, index int) bool {
	read := &output.reads[index]
	for key, block := range listBlocks(read) {
		if !c.blocks.visitBlock(key, block.Length, func(data []byte) { output.copyOverlap(index, block.Offset, data) }) {
			return false
		}
	}
	c.hitBytes.Add(uint64(read.Length))
	return true
}

// claimRanges divides the missing ranges between a new load, which may be nil, and the running ones of other calls.
func (c *Cache) claimRanges(output *reply, priority disk.Priority, mayWait bool) (own *load, awaited []*load) {
	if len(output.missingIndexes) == 0 {
		return nil, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	own = &load{done: make(chan struct{}), repeated: map[blockKey]bool{}}
	for _, index := range output.missingIndexes {
		read := output.reads[index]
		if suppliers := c.joinLoadsLocked(&read, priority, own); mayWait && suppliers != nil {
			awaited = append(awaited, suppliers...)
		} else {
			c.addRangeLocked(own, priority, read, index)
		}
	}
	if len(own.reads) == 0 {
		return nil, awaited
	}
	return own, awaited
}

// joinLoadsLocked makes the other loads cache the blocks that they share with read. It returns
// them if they and the cache have all of its blocks, because any further block would cost the same seek.
func (c *Cache) joinLoadsLocked(read *message.RangeRead, priority disk.Priority, own *load) (suppliers []*load) {
	for key, block := range listBlocks(read) {
		if other := c.loads[loadKey{key, priority}]; other != nil && other != own {
			other.repeated[key] = true
			suppliers = append(suppliers, other)
		} else if !c.blocks.visitBlock(key, block.Length, func([]byte) {}) {
			return nil
		}
	}
	// The result is empty, but not nil, if the last of those loads has just finished.
	return append([]*load{}, slices.Compact(suppliers)...)
}

func (c *Cache) findRecentLocked(hash uint64) *uint64 {
	return &c.recentHashes[hash>>32%uint64(len(c.recentHashes))]
}

// isRepeatedLocked reports whether half of the blocks of read were loaded recently, or are cached. The decision covers the whole
// range: two blocks that collide in recentHashes would otherwise never enter, and each missing block costs the range's seek.
func (c *Cache) isRepeatedLocked(read *message.RangeRead) bool {
	balance := 0
	for key, block := range listBlocks(read) {
		if hash := key.computeHash(); *c.findRecentLocked(hash) == hash || c.blocks.visitBlock(key, block.Length, func([]byte) {}) {
			balance++
		} else {
			balance--
		}
	}
	return balance >= 0
}

func (c *Cache) addRangeLocked(own *load, priority disk.Priority, read message.RangeRead, index int) {
	isRepeated := c.isRepeatedLocked(&read)
	widened := read
	widened.Offset = read.Offset / extent.BlockSize * extent.BlockSize
	for key, block := range listBlocks(&read) {
		widened.Length = block.End() - widened.Offset
		if c.loads[loadKey{key, priority}] == nil {
			c.loads[loadKey{key, priority}] = own
		}
		if isRepeated {
			own.repeated[key] = true
		}
		hash := key.computeHash()
		*c.findRecentLocked(hash) = hash
	}
	own.reads = append(own.reads, widened)
	own.readIndexes = append(own.readIndexes, index)
}

// finishLoad caches the repeated blocks of data, the result of finished, before it lets any other read start a load of them.
func (c *Cache) finishLoad(finished *load, priority disk.Priority, data []byte) {
	defer close(finished.done)
	c.missBytes.Add(uint64(len(data)))
	// The copies run without the mutex, so further reads can join meanwhile.
	cached := map[blockKey]bool{}
	for repeated := c.endLoadIfCached(finished, priority, cached); repeated != nil; repeated = c.endLoadIfCached(finished, priority, cached) {
		for index, rangeData := range finished.splitData(data) {
			read := &finished.reads[index]
			for key, block := range listBlocks(read) {
				if repeated[key] && !cached[key] {
					c.blocks.insertBlock(key, rangeData[block.Offset-read.Offset:][:block.Length])
				}
			}
		}
		cached = repeated
	}
}

// endLoadIfCached unregisters finished and returns nil, or returns its repeated blocks if they are more than cached.
func (c *Cache) endLoadIfCached(finished *load, priority disk.Priority, cached map[blockKey]bool) (repeated map[blockKey]bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(finished.repeated) > len(cached) {
		return maps.Clone(finished.repeated)
	}
	for index := range finished.reads {
		for key := range listBlocks(&finished.reads[index]) {
			if c.loads[loadKey{key, priority}] == finished {
				delete(c.loads, loadKey{key, priority})
			}
		}
	}
	return nil
}

// splitData yields the index and the bytes of each read that has succeeded.
func (l *load) splitData(data []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		rest := data
		for index, read := range l.reads {
			if read.Err != nil {
				continue
			}
			if !yield(index, rest[:read.Length]) {
				return
			}
			rest = rest[read.Length:]
		}
	}
}

// Stats holds a Cache's size, and its counters since its start.
type Stats struct {
	UsedBytes int64
	HitBytes  uint64 // bytes that the cache or a concurrent read has supplied
	MissBytes uint64 // bytes that the disks have supplied
}

// GetStats returns the current values.
func (c *Cache) GetStats() Stats {
	return Stats{UsedBytes: int64(c.blocks.countBlocks()) * extent.BlockSize, HitBytes: c.hitBytes.Load(), MissBytes: c.missBytes.Load()}
}
