// Package bucketconfig gives the requests of a gateway their bucket's configuration, without a round trip.
//
// A gateway reads a configuration once. One server, the watcher, scans the revisions of all buckets' documents,
// and each gateway polls it for the differences. A configuration is in use for as long as its read, or a scan that
// found the same revisions, began less than MaxAge ago. Without a watcher, each bucket in use is read again instead.
// To add a setting, add its kind to bucket.DocumentKinds and a field to Configuration.
package bucketconfig

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/fair"
	"skerry/internal/base/lru"
	"skerry/internal/base/stall"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/transport"
	"skerry/internal/format"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/record"
	"skerry/internal/object/bucket"
	"skerry/internal/object/codec"
)

// MaxAge bounds staleness: a configuration includes every change that was acknowledged MaxAge before it was requested.
const MaxAge = 3 * time.Second

const (
	// refreshAge leaves a second for a background read before requests must wait.
	refreshAge = MaxAge - time.Second
	// retryDelay is how long a failed read answers for its bucket.
	retryDelay = time.Second
	// maxAdvisoryWait bounds how long a read delays the responses that can do without it.
	maxAdvisoryWait = 100 * time.Millisecond
	// announceTimeout bounds how long a stalled server delays a change.
	announceTimeout = 300 * time.Millisecond

	maxCacheBytes      = 16 << 20
	entryOverheadBytes = 256
)

// Cache holds the configurations of recently used buckets. It is safe for concurrent use.
type Cache struct {
	transport *transport.Transport
	stalls    *stall.Monitor
	buckets   *bucket.Catalog
	entries   *lru.Cache[string, *entry] // by bucket
	watcher   watcher

	table atomic.Pointer[revisionTable]
	// isUsed is set by lookups, and cleared by each poll.
	isUsed   atomic.Bool
	wakeup   worker.Wakeup
	lifetime context.Context
	cancel   context.CancelFunc
	polling  sync.WaitGroup
}

// entry is the state of one bucket.
type entry struct {
	mutex     sync.Mutex
	latest    *read // nil before the first read, and after an announced change
	completed *read // the last one that has ended, or nil
}

// read is one attempt to read a configuration. Its other fields are final once done is closed.
type read struct {
	started stall.Instant
	done    chan struct{}

	configuration Configuration
	revisions     revisions
	// isConfirmable means that configuration stays current for as long as revisions do.
	isConfirmable bool
	err           error
	ended         stall.Instant
}

// NewCache registers its methods on t. It performs no I/O until it is used.
func NewCache(t *transport.Transport, buckets *bucket.Catalog) *Cache {
	c := &Cache{transport: t, stalls: t.Clock().Stalls(), buckets: buckets, entries: lru.New[string, *entry](maxCacheBytes, nil), wakeup: worker.NewWakeup()}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.watcher = watcher{stalls: c.stalls, buckets: buckets, lifetime: c.lifetime}
	c.table.Store(&revisionTable{})
	t.Handle(rpc.PollConfigurations, c.watcher.handlePoll)
	t.Handle(rpc.InvalidateConfiguration, func(caller *transport.Request) {
		c.obtainEntry(string(caller.Payload.Bytes)).invalidate()
		caller.Reply()
	})
	c.polling.Go(c.pollWhileUsed)
	return c
}

// Close stops the polls, and cancels the running reads.
func (c *Cache) Close() {
	c.cancel()
	c.polling.Wait()
}

// GetConfiguration returns the read-only configuration of bucketName, which is empty if the bucket does not exist.
// It fails rather than exceed MaxAge.
func (c *Cache) GetConfiguration(ctx context.Context, bucketName string) (Configuration, error) {
	configuration, awaited, _, err := c.findConfiguration(ctx, bucketName)
	if awaited == nil {
		return configuration, err
	}
	select {
	case <-awaited.done:
		return awaited.configuration, awaited.err
	case <-ctx.Done():
		return Configuration{}, ctx.Err()
	}
}

// GetAdvisoryConfiguration is GetConfiguration, but returns an empty configuration instead of an error or a long wait.
func (c *Cache) GetAdvisoryConfiguration(ctx context.Context, bucketName string) Configuration {
	configuration, awaited, isRetry, _ := c.findConfiguration(ctx, bucketName)
	if awaited == nil || isRetry {
		return configuration
	}
	select {
	case <-awaited.done:
		return awaited.configuration
	case <-time.After(maxAdvisoryWait - c.stalls.ReadInstant().Sub(awaited.started)):
		return Configuration{}
	}
}

// findConfiguration returns a result, or else the read that will have one. isRetry means that the previous read has failed.
func (c *Cache) findConfiguration(ctx context.Context, bucketName string) (configuration Configuration, awaited *read, isRetry bool, err error) {
	if !c.isUsed.Load() {
		c.isUsed.Store(true)
		c.wakeup.Send()
	}
	now, table := c.stalls.ReadInstant(), c.table.Load()
	listed, tableAge := table.findRevisions(bucketName), now.Sub(table.scanStart)
	e, found := c.entries.Get(bucketName)
	if !found {
		if listed == (revisions{}) && tableAge < MaxAge || !codec.HasBucketSyntax(bucketName) {
			return Configuration{}, nil, false, nil
		}
		e = c.obtainEntry(bucketName)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	last, age := e.completed, MaxAge
	if last != nil && last.err == nil {
		age = now.Sub(last.started)
		if last.isConfirmable && last.revisions == listed {
			age = min(age, tableAge)
		}
	}
	isRetry = last != nil && last.err != nil
	if isRetry && e.latest == last && now.Sub(last.ended) < retryDelay {
		return Configuration{}, nil, true, last.err
	}
	// A read can be older than its timeout after a pause of this server.
	if age >= refreshAge && (e.latest == last || now.Sub(e.latest.started) >= MaxAge) {
		e.latest = &read{started: now, done: make(chan struct{})}
		go c.runRead(fair.GetOwner(ctx), bucketName, e, e.latest)
	}
	if age < MaxAge {
		return last.configuration, nil, false, nil
	}
	return Configuration{}, e.latest, isRetry, nil
}

func (c *Cache) obtainEntry(bucketName string) *entry {
	return c.entries.GetOrSet(strings.Clone(bucketName), &entry{}, entryOverheadBytes)
}

func (e *entry) invalidate() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.latest, e.completed = nil, nil
}

func (c *Cache) runRead(owner fair.Owner, bucketName string, e *entry, result *read) {
	defer close(result.done)
	ctx, cancel := context.WithTimeout(fair.WithOwner(c.lifetime, owner), MaxAge)
	defer cancel()
	isFinalized := c.transport.GetFormatVersion() >= format.Version5
	documents, err := c.buckets.ReadDocuments(ctx, bucketName)
	byteCount := 0
	for index, document := range documents {
		result.revisions[index] = document.Revision
		byteCount += len(document.Document)
	}
	if err != nil {
		result.err = fmt.Errorf("%w: read the configuration of bucket %q: %w", record.ErrUnavailable, bucketName, err)
	} else {
		result.configuration, result.err = parseConfiguration(documents)
	}
	// At version 4, a server may create a bucket again without a change of its predecessor's documents.
	result.isConfirmable = isFinalized || byteCount == 0
	result.ended = c.stalls.ReadInstant()
	c.entries.SetCost(bucketName, entryOverheadBytes+int64(byteCount))
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.latest == result {
		e.completed = result
	}
}

// AnnounceChange makes every responsive server read the configuration of bucketName again, without waiting for MaxAge.
func (c *Cache) AnnounceChange(ctx context.Context, bucketName string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), announceTimeout)
	defer cancel()
	c.transport.CallResponsiveServers(ctx, format.OldestProtocol, rpc.InvalidateConfiguration, []byte(bucketName))
}
