package readcache

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"skerry/internal/extent"
	"skerry/internal/storage/disk"
)

const (
	// minPartitionSlotCount keeps the partitions of a small cache from filling unevenly.
	minPartitionSlotCount = 256
	maxPartitionCount     = 64
)

// blockKey names the same bytes on every disk and at all times, like the block's checksum.
type blockKey struct {
	extentID           disk.ExtentID
	shardIndex, offset uint32
}

func (k blockKey) computeHash() uint64 {
	return xxh3.HashSeed(binary.LittleEndian.AppendUint32(k.extentID[:], k.offset), uint64(k.shardIndex))
}

// blockStore holds verified blocks outside the Go heap. It is safe for concurrent use.
type blockStore struct{ partitions []partition }

// partition replaces its blocks by the CLOCK algorithm, so that hits need no exclusive lock.
type partition struct {
	mutex sync.RWMutex
	// memory is mapped at the first insertion, and has extent.BlockSize bytes for each of slotCount slots.
	memory      []byte
	slotCount   int
	slots       []slot
	slotIndexes map[blockKey]int32
	clockIndex  int
}

type slot struct {
	key          blockKey
	size         int
	isReferenced atomic.Bool
}

func newBlockStore(slotCount int) blockStore {
	partitions := make([]partition, min(max(slotCount/minPartitionSlotCount, 1), maxPartitionCount))
	for index := range partitions {
		partitions[index].slotCount = slotCount / len(partitions)
	}
	return blockStore{partitions: partitions}
}

func (s blockStore) findPartition(key blockKey) *partition {
	return &s.partitions[key.computeHash()%uint64(len(s.partitions))]
}

// visitBlock calls visit with the block of key if it is cached with size bytes. visit must not keep the block.
func (s blockStore) visitBlock(key blockKey, size int, visit func(block []byte)) (found bool) {
	p := s.findPartition(key)
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	index, found := p.slotIndexes[key]
	if !found || p.slots[index].size != size {
		return false
	}
	p.slots[index].isReferenced.Store(true)
	visit(p.memory[int(index)*extent.BlockSize:][:size])
	return true
}

// insertBlock copies block. It does nothing if the kernel refuses the memory.
func (s blockStore) insertBlock(key blockKey, block []byte) {
	p := s.findPartition(key)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, found := p.slotIndexes[key]; found || !p.allocateLocked() {
		return
	}
	for p.slots[p.clockIndex].isReferenced.Swap(false) {
		p.clockIndex = (p.clockIndex + 1) % p.slotCount
	}
	replaced := &p.slots[p.clockIndex]
	if replaced.size > 0 {
		delete(p.slotIndexes, replaced.key)
	}
	replaced.key = key
	replaced.size = copy(p.memory[p.clockIndex*extent.BlockSize:][:extent.BlockSize], block)
	p.slotIndexes[key] = int32(p.clockIndex)
	p.clockIndex = (p.clockIndex + 1) % p.slotCount
}

func (p *partition) allocateLocked() (isAllocated bool) {
	if p.memory != nil || p.slotCount == 0 {
		return p.slotCount > 0
	}
	memory, err := unix.Mmap(-1, 0, p.slotCount*extent.BlockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return false
	}
	p.memory, p.slots, p.slotIndexes = memory, make([]slot, p.slotCount), map[blockKey]int32{}
	return true
}

// countBlocks returns the number of cached blocks.
func (s blockStore) countBlocks() (blockCount int) {
	for index := range s.partitions {
		p := &s.partitions[index]
		p.mutex.RLock()
		blockCount += len(p.slotIndexes)
		p.mutex.RUnlock()
	}
	return blockCount
}

// releaseMemory leaves s empty, and without room for any block.
func (s blockStore) releaseMemory() {
	for index := range s.partitions {
		p := &s.partitions[index]
		p.mutex.Lock()
		if p.memory != nil {
			_ = unix.Munmap(p.memory) // It fails only for a range that is not mapped.
		}
		p.memory, p.slots, p.slotIndexes, p.slotCount = nil, nil, nil, 0
		p.mutex.Unlock()
	}
}
