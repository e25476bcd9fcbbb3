// Package bucketconfig gives the requests of a gateway their bucket's configuration, without a round trip.
//
// A gateway reads a configuration once. One server, the watcher, scans the revisions of all buckets' documents, and their quotas,
// and each gateway polls it for the differences. A configuration is in use for as long as its read, or a scan that
// found the same revisions, began less than MaxAge ago. Without a watcher, each bucket in use is read again instead.
// To add a rule, add its kind to bucket.DocumentKinds and to the rules section, and a field to Configuration.
package bucketconfig

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"skerry/internal/base/clock"
	"skerry/internal/base/stall"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/transport"
	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/format/rpc"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/bucket"
)

// MaxAge bounds staleness: a configuration includes every change that was acknowledged MaxAge before it was requested.
const MaxAge = bucket.MaxDocumentAge

const (
	// maxAdvisoryWait bounds how long a read delays the responses that can do without it.
	maxAdvisoryWait = 100 * time.Millisecond
	// announceTimeout bounds how long a stalled server delays a change.
	announceTimeout = 300 * time.Millisecond
	// accessRetryDelay is short, because every request of a bucket waits for it after an outage.
	accessRetryDelay = 50 * time.Millisecond
	// maxAccessWait is how long GetAccess waits. Package kv retries an operation for as long.
	maxAccessWait = 4 * time.Second
)

// Cache holds the configurations of recently used buckets. It is safe for concurrent use.
type Cache struct {
	transport *transport.Transport
	stalls    *stall.Monitor
	buckets   *bucket.Catalog
	// The sections are read separately, because only access can be read while the set of the documents has no quorum.
	rules, access  *section
	anonymousReads *rate.Limiter
	quotas         quotaState
	watcher        watcher

	table atomic.Pointer[revisionTable]
	// isUsed is set by lookups, and cleared by each poll.
	isUsed   atomic.Bool
	wakeup   worker.Wakeup
	lifetime context.Context
	cancel   context.CancelFunc
	polling  sync.WaitGroup
}

// NewCache registers its methods on t. It performs no I/O until it is used.
func NewCache(t *transport.Transport, buckets *bucket.Catalog) *Cache {
	c := &Cache{
		transport: t, stalls: t.Clock().Stalls(), buckets: buckets, wakeup: worker.NewWakeup(),
		anonymousReads: rate.NewLimiter(anonymousReadsPerSecond, anonymousReadsPerSecond),
	}
	c.rules = newSection(c.readRules, time.Second, recordname.KindCORS, recordname.KindLifecycle)
	c.access = newSection(c.readAccess, accessRetryDelay, recordname.KindAccess)
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.watcher = watcher{stalls: c.stalls, buckets: buckets, lifetime: c.lifetime}
	c.table.Store(&revisionTable{})
	t.Handle(rpc.PollConfigurations, c.watcher.handlePoll)
	t.Handle(rpc.InvalidateConfiguration, func(caller *transport.Request) {
		c.rules.invalidate(string(caller.Payload.Bytes))
		c.access.invalidate(string(caller.Payload.Bytes))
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

// GetConfiguration returns the read-only rules of bucketName, which are empty if the bucket does not exist.
// It fails rather than exceed MaxAge.
func (c *Cache) GetConfiguration(ctx context.Context, bucketName string) (Configuration, error) {
	found := c.awaitLookup(ctx, c.rules, bucketName, c.lookUp(ctx, c.rules, bucketName))
	return found.configuration, found.err
}

// GetAdvisoryConfiguration is GetConfiguration, but returns an empty configuration instead of an error or a long wait.
func (c *Cache) GetAdvisoryConfiguration(ctx context.Context, bucketName string) Configuration {
	configuration, _ := c.TryGetConfiguration(ctx, bucketName)
	return configuration
}

// TryGetConfiguration is GetAdvisoryConfiguration, and also reports whether the result is the bucket's configuration.
func (c *Cache) TryGetConfiguration(ctx context.Context, bucketName string) (configuration Configuration, isKnown bool) {
	found := c.lookUp(ctx, c.rules, bucketName)
	if found.awaited == nil || found.isRetry {
		return found.configuration, found.awaited == nil && found.err == nil
	}
	select {
	case <-found.awaited.done:
		return found.awaited.configuration, found.awaited.err == nil
	case <-time.After(maxAdvisoryWait - c.stalls.ReadInstant().Sub(found.awaited.started)):
		return Configuration{}, false
	}
}

// GetAccess returns the read-only policy and public access block of bucketName, which need not exist.
// They include every change that is acknowledged MaxAge before validUntil, a value of stall.Monitor.Now.
func (c *Cache) GetAccess(ctx context.Context, bucketName string) (access *policy.BucketAccess, validUntil time.Duration, err error) {
	found := c.lookUp(ctx, c.access, bucketName)
	if found.awaited != nil || found.err != nil {
		found = c.awaitAccess(ctx, bucketName, found)
	}
	return found.access, found.confirmed.GetMonitorTime() + MaxAge, found.err
}

// awaitAccess repeats a failed read, so that a request outlasts a short outage as it would without this lookup.
func (c *Cache) awaitAccess(ctx context.Context, bucketName string, found lookup) lookup {
	ctx, cancel := context.WithTimeout(ctx, maxAccessWait)
	defer cancel()
	for {
		found = c.awaitLookup(ctx, c.access, bucketName, found)
		if found.err == nil || errors.Is(found.err, errTooManyReads) || !clock.Sleep(ctx, accessRetryDelay) {
			return found
		}
		found = c.lookUp(ctx, c.access, bucketName)
	}
}

// AnnounceChange makes every responsive server read the configuration of bucketName again, without waiting for MaxAge.
func (c *Cache) AnnounceChange(ctx context.Context, bucketName string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), announceTimeout)
	defer cancel()
	c.transport.CallResponsiveServers(ctx, format.OldestProtocol, rpc.InvalidateConfiguration, []byte(bucketName))
}
