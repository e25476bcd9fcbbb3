// Package kv provides linearizable reads and conditional writes of single keys. Each server
// is a gateway, which forwards a key's requests to its preferred holder, and a holder, which
// keeps the key's majority lock and newest revision. docs/protocol.md describes the protocol.
package kv

import (
	"cmp"
	"time"

	"skerry/internal/cluster/transport"
	"skerry/internal/kv/client"
	"skerry/internal/kv/holder"
	"skerry/internal/kv/intent"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/replica"
	"skerry/internal/kv/sendtime"
	"skerry/internal/storage/bodycache"
)

const (
	defaultCacheBytes = 512 << 20
	// maxClientCacheBytes bounds the work of the garbage collector. That cache saves network bytes, but no seeks.
	maxClientCacheBytes = 128 << 20
)

// Options configures a Store.
type Options struct {
	Transport *transport.Transport
	Locks     *lock.Manager
	Replicas  *replica.Registry
	// CacheBytes bounds cached locks and data. The default is 512 MiB.
	CacheBytes int64
	// BodyCache is nil if the server has no flash.
	BodyCache *bodycache.Cache
	// ScanBytes is client.Options.ScanBytes.
	ScanBytes int64
	// TombstoneAge is the minimum age of a purged tombstone.
	TombstoneAge time.Duration
}

// Store is one server's gateway and holder.
type Store struct {
	*client.Client
	*holder.Holder
	*sendtime.Refusals
	Intents *intent.Registry
}

// NewStore registers the holder's methods on the transport.
func NewStore(options Options) *Store {
	cacheBytes := cmp.Or(options.CacheBytes, defaultCacheBytes)
	// Every gateway caches the same popular keys, whereas the holders' caches add up.
	clientCacheBytes := min(cacheBytes/8, maxClientCacheBytes)
	stalls := options.Transport.Clock().Stalls()
	refusals := sendtime.NewRefusals(options.Transport, stalls)
	gateway := client.New(client.Options{
		Sets: options.Replicas.Sets(), Clock: stalls, Refusals: refusals,
		CacheBytes: clientCacheBytes, ScanBytes: options.ScanBytes, TombstoneAge: options.TombstoneAge,
	})
	return &Store{
		Client:   gateway,
		Refusals: refusals,
		Intents:  intent.NewRegistry(options.Transport),
		Holder:   holder.New(options.Transport, options.Locks, options.Replicas, gateway, cacheBytes-clientCacheBytes, options.BodyCache),
	}
}

// Stats holds the counters of both roles.
type Stats struct {
	client.ForwardStats
	holder.LockStats
}

// Stats returns the current counters.
func (s *Store) Stats() Stats {
	return Stats{ForwardStats: s.ForwardStats(), LockStats: s.LockStats()}
}
