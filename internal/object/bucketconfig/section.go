package bucketconfig

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/fair"
	"skerry/internal/base/lru"
	"skerry/internal/base/stall"
	"skerry/internal/format/recordname"
	"skerry/internal/object/codec"
)

const (
	// refreshAge leaves a second for a background read before requests must wait.
	refreshAge = MaxAge - time.Second

	maxCacheBytes      = 16 << 20
	entryOverheadBytes = 256

	// anonymousReadsPerSecond bounds the reads of unknown names that anyone can cause while the watcher fails.
	anonymousReadsPerSecond = 50
	// maxAnonymousWait lets the first poll of an idle gateway answer the lookups beyond that rate.
	maxAnonymousWait       = 500 * time.Millisecond
	anonymousRetryInterval = 50 * time.Millisecond
)

var errTooManyReads = fmt.Errorf("%w: too many unsigned requests for unknown buckets", fair.ErrOverloaded)

// section caches the documents that are read together.
type section struct {
	kinds       []recordname.Kind
	readContent func(ctx context.Context, bucketName string) (content, error)
	// retryDelay is how long a failed read answers for its bucket.
	retryDelay time.Duration
	entries    *lru.Cache[string, *entry] // by bucket
}

func newSection(readContent func(context.Context, string) (content, error), retryDelay time.Duration, kinds ...recordname.Kind) *section {
	return &section{kinds: kinds, readContent: readContent, retryDelay: retryDelay, entries: lru.New[string, *entry](maxCacheBytes, nil)}
}

// entry is the state of one bucket.
type entry struct {
	mutex     sync.Mutex
	latest    *read // nil before the first read, and after an announced change
	completed *read // the last one that has ended, or nil
}

// read is one attempt to read a section. Its other fields are final once done is closed.
type read struct {
	started stall.Instant
	done    chan struct{}

	content
	err   error
	ended stall.Instant
}

// lookup has a result, or else the read that will have one.
type lookup struct {
	content
	// confirmed is no later than a moment at which content was current.
	confirmed stall.Instant
	err       error
	awaited   *read
	// isRetry means that the previous read has failed.
	isRetry bool
}

// insertEntry returns the entry of bucketName, which is initial unless there was one.
func (s *section) insertEntry(bucketName string, initial *entry) *entry {
	return s.entries.GetOrSet(strings.Clone(bucketName), initial, entryOverheadBytes)
}

func (s *section) invalidate(bucketName string) {
	e := s.insertEntry(bucketName, &entry{})
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.latest, e.completed = nil, nil
}

// awaitLookup completes found, so that it has a result or an error.
func (c *Cache) awaitLookup(ctx context.Context, s *section, bucketName string, found lookup) lookup {
	for waited := time.Duration(0); errors.Is(found.err, errTooManyReads) && waited < maxAnonymousWait && clock.Sleep(ctx, anonymousRetryInterval); {
		waited += anonymousRetryInterval
		found = c.lookUp(ctx, s, bucketName)
	}
	if found.awaited == nil {
		return found
	}
	select {
	case <-found.awaited.done:
		found.content, found.confirmed, found.err = found.awaited.content, found.awaited.started, found.awaited.err
	case <-ctx.Done():
		found.err = newReadError(bucketName, ctx.Err())
	}
	return found
}

func (c *Cache) lookUp(ctx context.Context, s *section, bucketName string) lookup {
	if !c.isUsed.Load() {
		c.isUsed.Store(true)
		c.wakeup.Send()
	}
	now, table := c.stalls.ReadInstant(), c.table.Load()
	listed, tableAge := table.findRevisions(bucketName, s.kinds), now.Sub(table.scanStart)
	e, found := s.entries.Get(bucketName)
	switch {
	case found:
	case listed != (revisions{}):
		e = s.insertEntry(bucketName, &entry{})
	case tableAge < refreshAge:
		return lookup{confirmed: table.scanStart}
	case !codec.HasBucketSyntax(bucketName):
		return lookup{confirmed: now}
	case fair.GetOwner(ctx) != fair.Anonymous:
		// The table is ageing, so it takes the place of a first read, which the next one refreshes in time.
		absence := &read{started: table.scanStart, content: content{isConfirmable: true}}
		e = s.insertEntry(bucketName, &entry{latest: absence, completed: absence})
	case tableAge < MaxAge:
		return lookup{confirmed: table.scanStart}
	default:
		return c.readUnknownName(s, bucketName, now)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	last := e.completed
	var confirmed stall.Instant
	if last != nil && last.err == nil {
		confirmed = last.started
		if last.isConfirmable && last.revisions == listed && tableAge < now.Sub(confirmed) {
			confirmed = table.scanStart
		}
	}
	isRetry := last != nil && last.err != nil
	if isRetry && e.latest == last && now.Sub(last.ended) < s.retryDelay {
		return lookup{err: last.err, isRetry: true}
	}
	age := now.Sub(confirmed)
	// A read can be older than its timeout after a pause of this server.
	if age >= refreshAge && (e.latest == last || now.Sub(e.latest.started) >= MaxAge) {
		e.latest = &read{started: now, done: make(chan struct{})}
		go c.refreshEntry(fair.GetOwner(ctx), s, bucketName, e, e.latest)
	}
	if age < MaxAge {
		return lookup{content: last.content, confirmed: confirmed}
	}
	return lookup{awaited: e.latest, isRetry: isRetry}
}

// readUnknownName starts a read for an anonymous request, which may have invented the name. Only a bucket with a document gets an entry.
func (c *Cache) readUnknownName(s *section, bucketName string, now stall.Instant) lookup {
	if !c.anonymousReads.Allow() {
		return lookup{err: errTooManyReads}
	}
	result := &read{started: now, done: make(chan struct{})}
	go func() {
		defer close(result.done)
		if c.runRead(fair.Anonymous, s, bucketName, result); result.byteCount > 0 {
			s.entries.GetOrSet(strings.Clone(bucketName), &entry{latest: result, completed: result}, entryOverheadBytes+int64(result.byteCount))
		}
	}()
	return lookup{awaited: result}
}

func (c *Cache) refreshEntry(owner fair.Owner, s *section, bucketName string, e *entry, result *read) {
	defer close(result.done)
	c.runRead(owner, s, bucketName, result)
	s.entries.SetCost(bucketName, entryOverheadBytes+int64(result.byteCount))
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.latest == result {
		e.completed = result
	}
}

func (c *Cache) runRead(owner fair.Owner, s *section, bucketName string, result *read) {
	ctx, cancel := context.WithTimeout(fair.WithOwner(c.lifetime, owner), MaxAge)
	defer cancel()
	result.content, result.err = s.readContent(ctx, bucketName)
	result.ended = c.stalls.ReadInstant()
}
