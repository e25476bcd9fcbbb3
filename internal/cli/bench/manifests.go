package bench

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

// manifest is a key that clients overwrite concurrently.
type manifest struct {
	key      string
	keyHash  uint64
	register *register
	outages  outageTracker
}

// manifestSet performs and verifies the operations on mutable keys.
type manifestSet struct {
	manifests []*manifest
	sizes     SizeRange
	pool      contentPool

	mutex   sync.Mutex
	counter CounterReport
	// replacedVersions is filled only if other processes share the manifests.
	replacedVersions []uint64
}

// manifestValue is the result of a read.
type manifestValue struct {
	start snapshot
	stamp stamp
	etag  string
}

func newManifestSet(options *Options, count int, sizes SizeRange, writer writerID, pool contentPool) *manifestSet {
	s := &manifestSet{sizes: sizes, pool: pool}
	for index := range count {
		key := fmt.Sprintf("%s/%s-manifests/%06d", options.Prefix, options.Workload, index)
		s.manifests = append(s.manifests, &manifest{
			key: key, keyHash: xxh3.HashString(key), register: newRegister(writer, options.ProcessCount == 1),
		})
	}
	return s
}

func (s *manifestSet) readManifest(c *client, index int) (value manifestValue, err error) {
	m := s.manifests[index]
	err = c.retry(func() error {
		value.start = m.register.beginRead()
		return c.send(&request{method: http.MethodGet, key: m.key}, func(response *http.Response, scratch []byte) (err error) {
			if value.stamp, err = s.verifyBody(m, response, scratch); err != nil {
				return err
			}
			value.etag = response.Header.Get("Etag")
			return m.register.completeRead(value.start, value.stamp, value.etag)
		})
	})
	c.outcome.byteCount += value.stamp.size
	return value, err
}

func (s *manifestSet) verifyBody(m *manifest, response *http.Response, scratch []byte) (stamp, error) {
	if _, err := checkPresence(response, mustExist, http.StatusOK); err != nil {
		return stamp{}, err
	}
	if response.ContentLength >= 0 && response.ContentLength < stampSize {
		return stamp{}, newWrongAnswer("size=%d is below that of any version", response.ContentLength)
	}
	if _, err := io.ReadFull(response.Body, scratch[:stampSize]); err != nil {
		return stamp{}, err
	}
	decoded, isValid := decodeStamp(scratch)
	if !isValid || decoded.keyHash != m.keyHash {
		return stamp{}, newWrongAnswer("content differs from every version of this key")
	}
	return decoded, s.pool.newContent(decoded).verifyToEnd(response.Body, stampSize, decoded.size, scratch)
}

func (s *manifestSet) overwriteManifest(c *client, index int) error {
	return s.writeManifest(c, s.manifests[index], nil)
}

// incrementManifest reads a manifest and replaces it with If-Match.
func (s *manifestSet) incrementManifest(c *client, index int) error {
	previous, err := s.readManifest(c, index)
	if err != nil {
		return err
	}
	readRetryCount := len(c.outcome.retriedErrors)
	err = s.writeManifest(c, s.manifests[index], &previous)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counter.Indeterminate += int64(len(c.outcome.retriedErrors) - readRetryCount)
	if err != nil {
		s.counter.Indeterminate++
	} else if !c.outcome.isConflict {
		s.counter.Acknowledged++
		if c.options.ProcessCount > 1 {
			encoded := previous.stamp.encode()
			s.replacedVersions = append(s.replacedVersions, xxh3.Hash(encoded[:]))
		}
	}
	return err
}

// writeManifest writes a new version, conditionally unless previous is nil.
func (s *manifestSet) writeManifest(c *client, m *manifest, previous *manifestValue) error {
	startTime := time.Now()
	err := c.retry(func() error { return s.attemptWrite(c, m, previous) })
	if !c.outcome.isCaught {
		m.outages.recordWrite(startTime, time.Now(), err == nil)
	}
	return err
}

func (s *manifestSet) attemptWrite(c *client, m *manifest, previous *manifestValue) error {
	start, version := m.register.beginWrite()
	written := stamp{keyHash: m.keyHash, size: s.sizes.selectSize(c.random.Uint64()), version: version}
	put := &request{method: http.MethodPut, key: m.key}
	if previous != nil {
		written.parent, written.counter = previous.stamp.version, previous.stamp.counter+1
		put.headerName, put.headerValue = "If-Match", previous.etag
	}
	put.body = s.pool.newContent(written).listSlices(0, written.size)
	return c.send(put, func(response *http.Response, _ []byte) error {
		if previous != nil && (response.StatusCode == http.StatusPreconditionFailed || response.StatusCode == http.StatusConflict) {
			c.outcome.isConflict = true
			return m.register.rejectWrite(previous.start, written)
		}
		if previous != nil && response.StatusCode == http.StatusNotFound {
			return newWrongAnswer("status=404 for If-Match on a key that exists")
		}
		if err := checkStatus(response, http.StatusOK); err != nil {
			return err
		}
		c.outcome.byteCount += written.size
		return m.register.completeWrite(start, written, response.Header.Get("Etag"))
	})
}
