package bench

import (
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// Larger objects are loaded by multipart upload, as real clients do.
const maxSingleLoadSize = 64 << 20

// objectSet performs and verifies the operations on immutable objects. It has
// count loaded objects, which every run shares. A run
// creates further keys by appending a suffix to those names, and deletes only
// its own keys. The name of a key determines its size and content.
type objectSet struct {
	catalog
	prefix string
	count  int
	sizes  SizeRange
	pool   contentPool
	// ownSuffix precedes the sequence number in the keys of this process.
	ownSuffix string
	// etagHashes holds the first ETag seen for each loaded object, or 0.
	etagHashes []atomic.Uint32
	ledger     ledger
}

func newObjectSet(options *Options, count int, sizes SizeRange, writer writerID, pool contentPool) *objectSet {
	prefix := fmt.Sprintf("%s/objects-%d-%d-%d/", options.Prefix, count, sizes.min, sizes.max)
	return &objectSet{
		catalog: numberedCatalog{prefix: prefix, count: count, sizes: sizes},
		prefix:  prefix, count: count, sizes: sizes, pool: pool,
		ownSuffix:  fmt.Sprintf(".%08x-%d-", writer.run, writer.process),
		etagHashes: make([]atomic.Uint32, count),
		ledger:     ledger{byDirectory: map[int][]int{}},
	}
}

func (s *objectSet) replaceCatalog(objects catalog, count int) {
	s.catalog, s.count, s.etagHashes = objects, count, make([]atomic.Uint32, count)
}

func (s *objectSet) formatCreatedKey(sequence int) string {
	return s.formatKey(int(s.ledger.getEntry(sequence).index)) + s.ownSuffix + strconv.Itoa(sequence)
}

// formatAbsentKey returns a random key that is never written.
func (s *objectSet) formatAbsentKey(c *client) string {
	return s.formatKey(c.random.IntN(s.count)) + "-absent-" + strconv.FormatUint(uint64(c.random.Uint32()), 16)
}

func (s *objectSet) newContent(key string, index int) *content {
	return s.pool.newObjectContent(key, s.computeSize(index))
}

func (s *objectSet) loadObject(c *client, index int) error {
	key := s.formatKey(index)
	body := s.newContent(key, index)
	if body.size > maxSingleLoadSize {
		return c.putMultipart(key, body)
	}
	return c.putObject(key, body)
}

// creationMethod is the S3 operation that writes a new key.
type creationMethod uint8

const (
	createByPut creationMethod = iota
	createByMultipart
	createByCopy
)

func (s *objectSet) createObject(c *client, method creationMethod) (err error) {
	index := c.random.IntN(s.count)
	sequence := s.ledger.beginCreate(index, s.findDirectory(index), method == createByCopy)
	key := s.formatCreatedKey(sequence)
	switch method {
	case createByPut:
		err = c.putObject(key, s.newContent(key, index))
	case createByMultipart:
		err = c.putMultipart(key, s.newContent(key, index))
	case createByCopy:
		c.outcome.byteCount = s.computeSize(index)
		err = c.copyObject(key, s.formatKey(index))
	}
	if err == nil {
		s.ledger.completeCreate(sequence, len(c.outcome.retriedErrors) == 0)
	}
	return err
}

// checkLoadedHeader verifies the status and the ETag of a loaded object.
func (s *objectSet) checkLoadedHeader(response *http.Response, index, successStatus int) error {
	if _, err := checkPresence(response, mustExist, successStatus); err != nil {
		return err
	}
	etag := response.Header.Get("Etag")
	hash, known := uint32(xxh3.HashString(etag))|1, &s.etagHashes[index]
	if known.Load() == 0 {
		known.CompareAndSwap(0, hash)
	}
	if known.Load() != hash {
		return newWrongAnswer("ETag=%q differs from an earlier answer", etag)
	}
	return nil
}

func (s *objectSet) getObject(c *client, index int) error {
	key := s.formatKey(index)
	expected := s.newContent(key, index)
	c.outcome.byteCount = expected.size
	return c.sendWithRetries(&request{method: http.MethodGet, key: key}, func(response *http.Response, scratch []byte) error {
		if err := s.checkLoadedHeader(response, index, http.StatusOK); err != nil {
			return err
		}
		return expected.verifyToEnd(response.Body, 0, expected.size, scratch)
	})
}

func (s *objectSet) headObject(c *client, index int) error {
	return c.sendWithRetries(&request{method: http.MethodHead, key: s.formatKey(index)}, func(response *http.Response, _ []byte) error {
		if err := s.checkLoadedHeader(response, index, http.StatusOK); err != nil {
			return err
		}
		if expected := s.computeSize(index); response.ContentLength != expected {
			return newWrongAnswer("Content-Length=%d, expected %d", response.ContentLength, expected)
		}
		return nil
	})
}

// getRange reads Options.RangeSize bytes at a random offset. If isAbandoned, it
// requests everything from that offset and then closes the connection.
func (s *objectSet) getRange(c *client, isAbandoned bool) error {
	index := c.random.IntN(s.count)
	key := s.formatKey(index)
	expected := s.newContent(key, index)
	length := min(int64(c.options.RangeSize), expected.size)
	offset := c.random.Int64N(expected.size - length + 1)
	get := &request{method: http.MethodGet, key: key, headerName: "Range", headerValue: fmt.Sprintf("bytes=%d-", offset), isAbandoned: isAbandoned}
	lastOffset, verify := expected.size-1, expected.verify
	if !isAbandoned {
		lastOffset, verify = offset+length-1, expected.verifyToEnd
		get.headerValue += strconv.FormatInt(lastOffset, 10)
	}
	expectedRange := fmt.Sprintf("bytes %d-%d/%d", offset, lastOffset, expected.size)
	c.outcome.byteCount = length
	return c.sendWithRetries(get, func(response *http.Response, scratch []byte) error {
		if err := s.checkLoadedHeader(response, index, http.StatusPartialContent); err != nil {
			return err
		}
		if actual := response.Header.Get("Content-Range"); actual != expectedRange {
			return newWrongAnswer("Content-Range=%q, expected %q", actual, expectedRange)
		}
		return verify(response.Body, offset, offset+length, scratch)
	})
}

// headAbsent checks a deleted key or, as often, one that was never written.
func (s *objectSet) headAbsent(c *client) error {
	key := s.formatAbsentKey(c)
	if sequence, isFound := s.ledger.selectDeleted(c.random); isFound && c.random.IntN(2) == 0 {
		key = s.formatCreatedKey(sequence)
	}
	return c.sendWithRetries(&request{method: http.MethodHead, key: key}, func(response *http.Response, _ []byte) error {
		_, err := checkPresence(response, mustBeAbsent, http.StatusOK)
		return err
	})
}

// auditCreatedKey reads back a key of this process after all writes have ended.
func (s *objectSet) auditCreatedKey(c *client, sequence int) error {
	key, entry := s.formatCreatedKey(sequence), s.ledger.getEntry(sequence)
	contentKey := key
	if entry.isCopy {
		contentKey = s.formatKey(int(entry.index))
	}
	expected := s.newContent(contentKey, int(entry.index))
	return c.sendWithRetries(&request{method: http.MethodGet, key: key}, func(response *http.Response, scratch []byte) error {
		if exists, err := checkPresence(response, entry.getPresence(s.ledger.advanceClock()), http.StatusOK); !exists {
			return err
		}
		return expected.verifyToEnd(response.Body, 0, expected.size, scratch)
	})
}
