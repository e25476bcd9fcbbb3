package sparsefs

import (
	"bytes"
	"io"
	"sync"
)

const (
	maxFragmentSize = 512
	blockSize       = 64 << 10
)

var zeroBlock [blockSize]byte

// content is the data of one file. It is safe for concurrent use.
type content struct {
	mutex  sync.Mutex
	size   int64
	blocks map[int64][]fragment // by block number, oldest first
}

// fragment is a run of bytes within one block.
type fragment struct {
	offset int64
	data   []byte
}

func (c *content) getSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size
}

// visitOverlaps passes visit the part of each fragment that lies within data, and that part of data.
func (c *content) visitOverlaps(data []byte, offset int64, visit func(stored, accessed []byte)) {
	end := offset + int64(len(data))
	for block := offset / blockSize; block*blockSize < end; block++ {
		for _, f := range c.blocks[block] {
			overlapStart := max(offset, f.offset)
			overlapEnd := min(end, f.offset+int64(len(f.data)))
			if overlapStart < overlapEnd {
				visit(f.data[overlapStart-f.offset:overlapEnd-f.offset], data[overlapStart-offset:overlapEnd-offset])
			}
		}
	}
}

func (c *content) readAt(data []byte, offset int64) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(data)
	c.visitOverlaps(data, offset, func(stored, accessed []byte) { copy(accessed, stored) })
	if availableSize := int(max(0, c.size-offset)); availableSize < len(data) {
		return availableSize, io.EOF
	}
	return len(data), nil
}

func (c *content) writeAt(data []byte, offset int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.visitOverlaps(data, offset, func(stored, _ []byte) { clear(stored) })
	c.size = max(c.size, offset+int64(len(data)))
	for len(data) > 0 {
		size := min(int64(len(data)), blockSize-offset%blockSize)
		c.addFragments(data[:size], offset)
		data = data[size:]
		offset += size
	}
}

// addFragments takes data that lies within one block.
func (c *content) addFragments(data []byte, offset int64) {
	switch {
	case bytes.Equal(data, zeroBlock[:len(data)]):
	case len(data) <= maxFragmentSize:
		trimmed := bytes.TrimLeft(data, "\x00")
		added := fragment{offset: offset + int64(len(data)-len(trimmed)), data: bytes.Clone(bytes.TrimRight(trimmed, "\x00"))}
		c.blocks[offset/blockSize] = append(c.blocks[offset/blockSize], added)
	default:
		half := len(data) / 2
		c.addFragments(data[:half], offset)
		c.addFragments(data[half:], offset+int64(half))
	}
}
