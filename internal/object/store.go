// Package object implements the semantics of S3 objects on top of records and extents, without HTTP:
// reads, writes, copies, deletions, listings and expiry by lifecycle rules.
//
// It builds on packages codec, bucket and reference, in that order, and package multipart builds on it.
// docs/object-format.md describes the stored formats and the protocols that span several records.
package object

import (
	"context"
	"time"

	"skerry/internal/cluster/topology"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/format"
	"skerry/internal/kv"
	"skerry/internal/kv/record"
	"skerry/internal/object/bucket"
	"skerry/internal/object/codec"
	"skerry/internal/object/outbox"
	"skerry/internal/object/reference"
)

// Options are the dependencies of a Store.
type Options struct {
	Layout  *topology.Tracker
	Records *kv.Store
	Extents *extentclient.Client
	Buckets *bucket.Catalog
	Writer  *reference.Writer
	Outbox  *outbox.Outbox
	// InitialFormatVersion is the format version with which the cluster was created.
	InitialFormatVersion format.Version
	// CacheBytes bounds the cached prefixes of popular objects.
	CacheBytes int64
	// AdmitWrite returns an error if the quota of bucket has no room for size more bytes. They stay reserved until endWrite,
	// unless confirmWrite fails.
	AdmitWrite func(ctx context.Context, bucket string, size int64) (confirmWrite func(context.Context) error, endWrite func(), err error)
}

// Store executes the S3 operations on objects. It has no background goroutines.
type Store struct {
	layout     *topology.Tracker
	records    *kv.Store
	extents    *extentclient.Client
	buckets    *bucket.Catalog
	writer     *reference.Writer
	outbox     *outbox.Outbox
	hot        *hotKeys
	admitWrite func(ctx context.Context, bucket string, size int64) (confirmWrite func(context.Context) error, endWrite func(), err error)

	initialFormatVersion format.Version
	createdAt            time.Time
}

// NewStore returns a Store that is safe for concurrent use.
func NewStore(options Options) *Store {
	return &Store{
		layout: options.Layout, records: options.Records, extents: options.Extents, outbox: options.Outbox,
		buckets: options.Buckets, writer: options.Writer, admitWrite: options.AdmitWrite, hot: newHotKeys(options.CacheBytes),
		initialFormatVersion: options.InitialFormatVersion, createdAt: time.Now(),
	}
}

// LocateObject returns the key of an object's record in the current layout.
func (s *Store) LocateObject(bucket, key string) record.Key {
	return codec.LocateObject(s.layout.Current(), bucket, key)
}
