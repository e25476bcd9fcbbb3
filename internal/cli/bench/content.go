package bench

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"

	"github.com/zeebo/xxh3"
)

const (
	stampSize   = 64
	segmentSize = 256 << 10
	// poolOffsetCount keeps the pool within the last-level cache.
	poolOffsetCount = 4 << 20
)

// versionID identifies one attempt to write a manifest. A retry gets a new ID,
// so each version takes effect at most once.
type versionID struct {
	writer   writerID
	sequence uint64
}

// writerID identifies one generator process. The processes of a run share run.
type writerID struct{ run, process uint32 }

// stamp is the start of every body, and determines all the following bytes.
type stamp struct {
	keyHash uint64
	size    int64
	version versionID // zero for an immutable object
	parent  versionID // the version named by If-Match, else zero
	counter uint64    // conditional writes since the last unconditional one
}

// encode puts the checksum first, so that bodies shorter than stampSize still
// differ between keys.
func (s stamp) encode() (encoded [stampSize]byte) {
	b := binary.LittleEndian.AppendUint64(encoded[:8], s.keyHash)
	b = binary.LittleEndian.AppendUint64(b, uint64(s.size))
	for _, id := range [...]versionID{s.version, s.parent} {
		b = binary.LittleEndian.AppendUint32(b, id.writer.run)
		b = binary.LittleEndian.AppendUint32(b, id.writer.process)
		b = binary.LittleEndian.AppendUint64(b, id.sequence)
	}
	b = binary.LittleEndian.AppendUint64(b, s.counter)
	binary.LittleEndian.PutUint64(b, xxh3.Hash(b[8:]))
	return encoded
}

func decodeStamp(b []byte) (s stamp, isValid bool) {
	order := binary.LittleEndian
	decodeVersion := func(b []byte) versionID {
		return versionID{writerID{order.Uint32(b), order.Uint32(b[4:])}, order.Uint64(b[8:])}
	}
	s = stamp{order.Uint64(b[8:]), int64(order.Uint64(b[16:])), decodeVersion(b[24:]), decodeVersion(b[40:]), order.Uint64(b[56:])}
	return s, order.Uint64(b) == xxh3.Hash(b[8:stampSize])
}

// contentPool holds the random bytes from which all bodies are cut. Its seed is
// constant, so any process can verify the objects of any other.
type contentPool []byte

func newContentPool() contentPool {
	pool := make(contentPool, poolOffsetCount+segmentSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pool) // ChaCha8.Read never fails.
	return pool
}

// content is a body: a stamp, then segments of the pool that the stamp selects.
type content struct {
	pool   contentPool
	header [stampSize]byte
	size   int64
}

func (p contentPool) newContent(s stamp) *content {
	return &content{pool: p, header: s.encode(), size: s.size}
}

// newObjectContent returns the body of an immutable object.
func (p contentPool) newObjectContent(key string, size int64) *content {
	return p.newContent(stamp{keyHash: xxh3.HashString(key), size: size})
}

// Bodies computes the bytes that Run expects in immutable objects. It is safe for concurrent use.
type Bodies struct{ pool contentPool }

// NewBodies allocates about 4 MiB.
func NewBodies() Bodies { return Bodies{pool: newContentPool()} }

// ReadAt fills b from offset in the object at key, which has size bytes.
func (bodies Bodies) ReadAt(b []byte, key string, size, offset int64) {
	for _, slice := range bodies.pool.newObjectContent(key, size).listSlices(offset, offset+int64(len(b))) {
		b = b[copy(b, slice):]
	}
}

// getSlice returns the longest contiguous prefix of the bytes in [offset, end).
func (c *content) getSlice(offset, end int64) []byte {
	if offset < stampSize {
		return c.header[offset:min(end, stampSize)]
	}
	segment := c.pool[xxh3.HashSeed(c.header[:8], uint64(offset/segmentSize))%poolOffsetCount:]
	start := offset % segmentSize
	return segment[start:min(segmentSize, start+end-offset)]
}

// listSlices returns the bytes in [offset, end) without copying them.
func (c *content) listSlices(offset, end int64) [][]byte {
	slices := make([][]byte, 0, 2)
	for offset < end {
		slice := c.getSlice(offset, end)
		slices = append(slices, slice)
		offset += int64(len(slice))
	}
	return slices
}

// verify compares the next bytes of body with the bytes in [offset, end).
func (c *content) verify(body io.Reader, offset, end int64, scratch []byte) error {
	for offset < end {
		expected := c.getSlice(offset, end)
		count, err := body.Read(scratch[:min(len(scratch), len(expected))])
		if !bytes.Equal(scratch[:count], expected[:count]) {
			return newWrongAnswer("content differs within offset=%d, length=%d", offset, count)
		}
		offset += int64(count)
		if err != nil && offset < end {
			if errors.Is(err, io.EOF) { // A broken connection gives io.ErrUnexpectedEOF instead.
				return newWrongAnswer("body ends at offset=%d, expected %d", offset, end)
			}
			return err
		}
	}
	return nil
}

// verifyToEnd is verify for a body that must also end at end.
func (c *content) verifyToEnd(body io.Reader, offset, end int64, scratch []byte) error {
	if err := c.verify(body, offset, end, scratch); err != nil {
		return err
	}
	if count, _ := body.Read(scratch[:1]); count > 0 {
		return newWrongAnswer("body continues after the expected end=%d", end)
	}
	return nil
}
