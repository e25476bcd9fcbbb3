// Package client is a server's gateway to the records: it forwards each key's
// requests to a lock holder, fails over between holders, and merges scans.
package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"skerry/internal/base/combine"
	"skerry/internal/base/fair"
	"skerry/internal/base/growing"
	"skerry/internal/base/lru"
	"skerry/internal/base/stall"
	"skerry/internal/cluster/quorum"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/record"
	"skerry/internal/kv/sendtime"
)

const (
	// valueOverheadBytes approximates a cached value's memory apart from Meta and Data.
	valueOverheadBytes = 512
	// cachedTokenCount exceeds the number of keys that are busy enough to overflow their request lists.
	cachedTokenCount = 4096
)

// Client is safe for concurrent use.
type Client struct {
	sets         *quorum.Sets
	clock        *stall.Monitor
	refusals     *sendtime.Refusals
	tombstoneAge time.Duration

	reads      *combine.Group[readKey, readResult]
	overwrites *combine.Group[record.Key, writeResult]

	values  *lru.Cache[record.Key, record.Value]
	pending atomic.Pointer[pendingWrites]
	// A ticket starts at the first token that its key's request list is expected to cover: the absence
	// token of the set, or the entry in firstListedTokens. A wrong guess can only leave an outcome unknown.
	absenceTokens     growing.Array[atomic.Uint64] // by set
	firstListedTokens *lru.Cache[record.Key, uint64]
	tokenHistories    growing.Array[tokenHistory] // by set

	outages          growing.Array[setOutages] // by set
	lastAnswerSecond atomic.Int64              // Unix time of the latest answer of any set

	scanBudget             *fair.Semaphore
	scanLatency            quorum.LatencyEstimator
	resolutions, failovers atomic.Uint64
}

// Options are the dependencies and settings of a Client.
type Options struct {
	Sets     *quorum.Sets
	Clock    *stall.Monitor
	Refusals *sendtime.Refusals
	// CacheBytes bounds the cached values.
	CacheBytes int64
	// ScanBytes bounds the replies to the scans in progress. The default is 2 GiB, and at least 128 MiB apply.
	ScanBytes int64
	// TombstoneAge is the minimum age of a purged tombstone.
	TombstoneAge time.Duration
}

// New returns a Client. It has no goroutines.
func New(options Options) *Client {
	c := &Client{
		sets:              options.Sets,
		clock:             options.Clock,
		refusals:          options.Refusals,
		tombstoneAge:      options.TombstoneAge,
		reads:             combine.NewGroup[readKey, readResult](maxCallsPerKey, maxCombiningDelay),
		overwrites:        combine.NewGroup[record.Key, writeResult](maxCallsPerKey, maxCombiningDelay),
		values:            lru.New[record.Key, record.Value](options.CacheBytes, nil),
		firstListedTokens: lru.New[record.Key, uint64](cachedTokenCount, nil),
		scanBudget:        newScanBudget(options.ScanBytes),
	}
	c.pending.Store(newPendingWrites())
	return c
}

// Get returns the newest revision of key. It fails with record.ErrNotFound only if a quorum confirms the absence.
// A delete marker is returned together with that error.
func (c *Client) Get(ctx context.Context, key record.Key, withData bool) (record.Value, error) {
	return c.combineRead(ctx, readKey{key: key, withData: withData})
}

// GetVersion is Get for the version id of an object. The Revision of a noncurrent version is not that of the key.
func (c *Client) GetVersion(ctx context.Context, key record.Key, id record.VersionID, withData bool) (record.Value, error) {
	return c.combineRead(ctx, readKey{key: key, versionID: id, withData: withData})
}

// GetHead is Get with Value.Head, and without any Data.
func (c *Client) GetHead(ctx context.Context, key record.Key) (record.Value, error) {
	return c.combineRead(ctx, readKey{key: key, withHead: true})
}

// takeValue returns the value and the error of the reply to a read.
func takeValue(reply *forward.Reply) (record.Value, error) {
	isDeleteMarker := errors.Is(reply.Err, record.ErrNotFound) && reply.Value.HasVersions()
	if reply.Err != nil && !isDeleteMarker {
		return record.Value{}, reply.Err
	}
	return reply.Value, reply.Err
}

func (c *Client) sendRead(ctx context.Context, read readKey) (record.Value, error) {
	key, usesCache := read.key, read.withData && read.versionID.IsZero()
	var cached record.Value
	if usesCache {
		cached, _ = c.values.Get(key)
	}
	route := c.newRoute(key)
	reply := route.call(ctx, &forward.Request{
		Kind: forward.Read, Key: key, WithData: read.withData, CachedRevision: cached.Revision, VersionID: read.versionID, WithHead: read.withHead,
	})
	value, err := takeValue(&reply)
	if err != nil || !usesCache {
		return value, err
	}
	if len(value.Data) > 0 {
		c.values.Set(key, value, int64(len(value.Data)+len(value.Meta))+valueOverheadBytes)
	} else if value.Revision == cached.Revision {
		value.Data = cached.Data
	}
	return value, nil
}

// PeekCache returns the value with Data that Get last returned for key, if it is cached. It may be outdated.
func (c *Client) PeekCache(key record.Key) (value record.Value, found bool) { return c.values.Get(key) }

// Rewrite commits the newest revision of key again under a new token, and returns it with
// its Data. No write whose Confirm step ran before the call can commit afterwards.
func (c *Client) Rewrite(ctx context.Context, key record.Key) (record.Value, error) {
	return c.RewriteWithData(ctx, key, record.KnownData{})
}

// RewriteWithData is Rewrite for a caller that has read the Data of what is probably the newest revision.
func (c *Client) RewriteWithData(ctx context.Context, key record.Key, known record.KnownData) (record.Value, error) {
	route := c.newRoute(key)
	reply := route.call(ctx, &forward.Request{Kind: forward.Rewrite, Key: key, WithData: true, WithHead: true, Known: known})
	return takeValue(&reply)
}

// MajorityTime is quorum.Set.MajorityTime of set.
func (c *Client) MajorityTime(set int) (time.Time, error) { return c.sets.Get(set).MajorityTime() }

// GetSetTime returns the time that a write in set would get as its ModTime.
func (c *Client) GetSetTime(set int) time.Time { return c.sets.Get(set).Now() }

// ForwardStats holds counts since the start of the process.
type ForwardStats struct {
	SettlementCount uint64 // unanswered writes that this gateway had to resolve
	FailoverCount   uint64 // requests that this gateway sent again after a failure
}

// ForwardStats returns the current counters.
func (c *Client) ForwardStats() ForwardStats {
	return ForwardStats{SettlementCount: c.resolutions.Load(), FailoverCount: c.failovers.Load()}
}
