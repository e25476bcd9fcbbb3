// Package rulecache keeps the buckets' lifecycle rules on each gateway, so that a response can
// announce an object's expiry without reading them. Deletions and permissions never use it.
package rulecache

import (
	"context"
	"strings"
	"sync"
	"time"

	"skerry/internal/base/fair"
	"skerry/internal/base/lru"
	"skerry/internal/cluster/transport"
	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/format/rpc"
	"skerry/internal/object/bucket"
	"skerry/internal/object/lifecycle"
)

const (
	// maxAge bounds how long a server that has missed an announcement uses outdated rules.
	maxAge = 5 * time.Minute
	// retryDelay replaces maxAge after a read has failed. It is also the timeout of a read.
	retryDelay = 5 * time.Second
	// maxWait bounds how long a read of the rules delays responses.
	maxWait = 100 * time.Millisecond
	// announceTimeout bounds how long a stalled server delays a change of the rules.
	announceTimeout = 300 * time.Millisecond

	maxCacheBytes      = 16 << 20
	entryOverheadBytes = 256
)

// Cache holds the rules of recently used buckets. It is safe for concurrent use.
type Cache struct {
	transport *transport.Transport
	buckets   *bucket.Catalog
	entries   *lru.Cache[string, *entry] // by bucket
}

// Rules are the rules of one bucket.
type Rules struct {
	*lifecycle.Configuration
	// Author is the result of lifecycle.FindAuthor.
	Author string
}

// entry is the state of one bucket.
type entry struct {
	mutex  sync.Mutex
	latest *read // nil before the first read, and after a change of the rules
}

// read is one attempt to read a bucket's rules. Its other fields are final once done is closed.
type read struct {
	started time.Time
	done    chan struct{}

	rules     *Rules
	expiresAt time.Time
}

// New registers its method on t.
func New(t *transport.Transport, buckets *bucket.Catalog) *Cache {
	c := &Cache{transport: t, buckets: buckets, entries: lru.New[string, *entry](maxCacheBytes, nil)}
	t.Handle(rpc.InvalidateRules, func(caller *transport.Request) {
		c.invalidateRules(string(caller.Payload.Bytes))
		caller.Reply()
	})
	return c
}

// GetRules returns the read-only rules of bucketName, or nil if it has none or they cannot be read within maxWait.
func (c *Cache) GetRules(ctx context.Context, bucketName string) *Rules {
	latest := c.getOrStartRead(ctx, bucketName)
	if latest.isDone() {
		return latest.rules
	}
	select {
	case <-latest.done:
		return latest.rules
	case <-time.After(maxWait - time.Since(latest.started)):
		return nil
	}
}

func (r *read) isDone() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

func (c *Cache) getOrStartRead(ctx context.Context, bucketName string) *read {
	e, found := c.entries.Get(bucketName)
	if !found {
		e = c.entries.GetOrSet(strings.Clone(bucketName), &entry{}, entryOverheadBytes)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.latest == nil || e.latest.isDone() && time.Now().After(e.latest.expiresAt) {
		e.latest = &read{started: time.Now(), done: make(chan struct{})}
		go c.readRules(fair.GetOwner(ctx), bucketName, e.latest)
	}
	return e.latest
}

func (c *Cache) readRules(owner fair.Owner, bucketName string, result *read) {
	defer close(result.done)
	ctx, cancel := context.WithTimeout(fair.WithOwner(context.Background(), owner), retryDelay)
	defer cancel()
	document, err := c.buckets.GetBucketConfiguration(ctx, bucketName, recordname.KindLifecycle)
	if document != nil {
		var configuration *lifecycle.Configuration
		if configuration, err = lifecycle.ParseStored(document); err == nil {
			result.rules = &Rules{Configuration: configuration, Author: lifecycle.FindAuthor(document)}
		}
	}
	if err != nil {
		result.expiresAt = time.Now().Add(retryDelay)
		return
	}
	result.expiresAt = result.started.Add(maxAge)
	c.entries.SetCost(bucketName, entryOverheadBytes+int64(len(document)))
}

// AnnounceChange makes every responsive server read the rules of bucketName again.
func (c *Cache) AnnounceChange(ctx context.Context, bucketName string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), announceTimeout)
	defer cancel()
	c.transport.CallResponsiveServers(ctx, format.OldestProtocol, rpc.InvalidateRules, []byte(bucketName))
}

func (c *Cache) invalidateRules(bucketName string) {
	if e, found := c.entries.Get(bucketName); found {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.latest = nil
	}
}
