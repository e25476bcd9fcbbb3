package bucketconfig

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"skerry/internal/base/clock"
	"skerry/internal/base/stall"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/format/rpc"
	"skerry/internal/object/bucket"
	"skerry/internal/object/codec"
)

const (
	// A table is at most pollInterval plus maxScanAge old, plus the time of one poll. That stays below refreshAge.
	pollInterval = 750 * time.Millisecond
	// maxScanAge is how long before the arrival of a poll its scan may have begun. Both sides rely on it.
	maxScanAge = 750 * time.Millisecond
	// pollTimeout ends a poll whose table would be too old when it arrives.
	pollTimeout = MaxAge - maxScanAge
	// maxIdleTime is how long the polls continue after the last lookup.
	maxIdleTime = 5 * time.Minute

	// groupCount divides the buckets by hash. A reply has only the groups that have changed.
	groupCount = 128
)

// revisions has the revision of each of bucket.DocumentKinds, or "" for an absent record.
type revisions [len(bucket.DocumentKinds)]string

// revisionTable is the immutable result of a scan. It omits the buckets without documents.
type revisionTable struct {
	scanStart stall.Instant // no later than the true start
	groups    [groupCount]group
}

type group struct {
	digest  uint64 // of its encoding
	buckets map[string]revisions
	quotas  map[string]int64
}

func findGroupIndex(bucketName string) uint64 { return xxh3.HashString(bucketName) % groupCount }

// findRevisions leaves the revisions of other kinds empty.
func (t *revisionTable) findRevisions(bucketName string, kinds []recordname.Kind) (selected revisions) {
	if listed, isListed := t.groups[findGroupIndex(bucketName)].buckets[bucketName]; isListed {
		for _, kind := range kinds {
			index := bucket.FindDocumentIndex(kind)
			selected[index] = listed[index]
		}
	}
	return selected
}

func (c *Cache) pollWhileUsed() {
	for {
		select {
		case <-c.wakeup:
		case <-c.lifetime.Done():
			return
		}
		for lastUse := time.Now(); time.Since(lastUse) < maxIdleTime; {
			started := time.Now()
			if c.isUsed.Swap(false) {
				lastUse = started
			}
			_, _ = c.pollWatcher(c.lifetime) // Lookups notice that the table ages.
			if !clock.Sleep(c.lifetime, pollInterval-time.Since(started)) {
				return
			}
		}
	}
}

// pollWatcher sends the digest of each group, receives the index and encoding of those that differ, and stores the table.
func (c *Cache) pollWatcher(ctx context.Context) (*revisionTable, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	next := *c.table.Load()
	next.scanStart = c.stalls.ReadInstant().Add(-maxScanAge)
	request := make([]byte, 0, 8*groupCount)
	for _, known := range &next.groups {
		request = wire.AppendUint64(request, known.digest)
	}
	server := c.transport.SelectResponsiveServer(uint64(rpc.PollConfigurations), format.Protocol6)
	reply, err := c.transport.Call(ctx, server, transport.Small, rpc.PollConfigurations, request)
	if err != nil {
		return nil, err
	}
	d := wire.NewDecoder(reply)
	for d.Len() > 0 {
		changed := &next.groups[d.Int(groupCount-1)]
		if *changed, err = decodeGroup(d.Bytes()); err != nil {
			return nil, err
		}
	}
	if d.Err() != nil {
		return nil, d.Err()
	}
	c.table.Store(&next) // Any table is valid from its own scanStart.
	c.observeQuotas(&next)
	return &next, nil
}

// ListRevisions is bucket.Catalog.ListConfigurations, up to MaxAge old. It scans only if the watcher fails.
func (c *Cache) ListRevisions(ctx context.Context, kind recordname.Kind) (map[string]string, error) {
	table, err := c.pollWatcher(ctx)
	if err != nil {
		return c.buckets.ListConfigurations(ctx, kind)
	}
	kindIndex, byBucket := bucket.FindDocumentIndex(kind), map[string]string{}
	for _, listed := range &table.groups {
		for name, revisions := range listed.buckets {
			if revisions[kindIndex] != "" {
				byBucket[name] = revisions[kindIndex]
			}
		}
	}
	return byBucket, nil
}

func decodeGroup(encoded []byte) (group, error) {
	decoded := group{digest: xxh3.Hash(encoded), buckets: map[string]revisions{}, quotas: map[string]int64{}}
	d := wire.NewDecoder(encoded)
	for d.Len() > 0 {
		name, kind, revision := d.Text(), recordname.Kind(d.Byte()), d.Text()
		if kind == recordname.KindQuota {
			var err error
			if decoded.quotas[name], err = codec.DecodeQuotaMeta([]byte(revision)); err != nil {
				return decoded, err
			}
		}
		// A newer watcher may know further kinds.
		if kindIndex := bucket.FindDocumentIndex(kind); kindIndex >= 0 {
			listed := decoded.buckets[name]
			listed[kindIndex] = revision
			decoded.buckets[name] = listed
		}
	}
	return decoded, d.Err()
}

// watcher shares one scan among the polls of all gateways. It keeps no state about them, so any server can take over.
type watcher struct {
	stalls   *stall.Monitor
	buckets  *bucket.Catalog
	lifetime context.Context

	mutex  sync.Mutex
	latest *scan // nil before the first poll
}

// scan is one attempt to list the revisions. Its other fields are final once done is closed.
type scan struct {
	started stall.Instant
	done    chan struct{}
	table   *encodedTable
	err     error
}

type encodedTable [groupCount]struct {
	digest  uint64
	encoded []byte
}

func (w *watcher) handlePoll(caller *transport.Request) {
	var knownDigests [groupCount]uint64
	d := wire.NewDecoder(caller.Payload.Bytes)
	for index := range knownDigests {
		knownDigests[index] = d.Uint64()
	}
	if d.Err() != nil {
		caller.Fail(d.Err())
		return
	}
	selected := w.selectScan()
	go func() {
		<-selected.done
		if selected.err != nil {
			caller.Fail(selected.err)
			return
		}
		var reply []byte
		for index, current := range selected.table {
			if current.digest != knownDigests[index] {
				reply = wire.AppendBytes(wire.AppendInt(reply, index), current.encoded)
			}
		}
		caller.Reply(reply)
	}()
}

func (w *watcher) selectScan() *scan {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now := w.stalls.ReadInstant(); w.latest == nil || now.Sub(w.latest.started) >= maxScanAge {
		next := &scan{started: now, done: make(chan struct{})}
		w.latest = next
		go func() {
			defer close(next.done)
			next.table, next.err = w.scanRevisions()
		}()
	}
	return w.latest
}

func (w *watcher) scanRevisions() (*encodedTable, error) {
	ctx, cancel := context.WithTimeout(w.lifetime, pollTimeout)
	defer cancel()
	var byKind [len(bucket.DocumentKinds)]map[string]string
	var scans errgroup.Group
	for index, kind := range bucket.DocumentKinds {
		scans.Go(func() (err error) {
			byKind[index], err = w.buckets.ListConfigurations(ctx, kind)
			return err
		})
	}
	var limits map[string]int64
	scans.Go(func() (err error) {
		limits, err = w.buckets.ListQuotas(ctx)
		return err
	})
	if err := scans.Wait(); err != nil {
		return nil, err
	}
	var table encodedTable
	appendEntry := func(name string, kind recordname.Kind, revision string) {
		encoded := &table[findGroupIndex(name)].encoded
		*encoded = wire.AppendString(append(wire.AppendString(*encoded, name), byte(kind)), revision)
	}
	for index, byBucket := range byKind {
		for _, name := range slices.Sorted(maps.Keys(byBucket)) {
			appendEntry(name, bucket.DocumentKinds[index], byBucket[name])
		}
	}
	// A limit is as small as a revision, so it takes the place of one.
	for _, name := range slices.Sorted(maps.Keys(limits)) {
		appendEntry(name, recordname.KindQuota, string(codec.EncodeQuotaMeta(limits[name])))
	}
	for index := range table {
		table[index].digest = xxh3.Hash(table[index].encoded)
	}
	return &table, nil
}
