// Package multipart implements S3 multipart uploads, from their creation to their completion, abort or expiry.
//
// An upload has one record, whose state changes only by compare-and-swap, and one record for each part.
// A completion writes an object that references the parts' extents, and moves no data.
// docs/object-format.md describes the protocol.
package multipart

import (
	"context"
	"log/slog"

	"golang.org/x/sync/semaphore"

	"skerry/internal/cluster/topology"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/kv"
	"skerry/internal/object"
	"skerry/internal/object/bucket"
	"skerry/internal/object/outbox"
	"skerry/internal/object/reference"
)

// Options are the dependencies of a Coordinator.
type Options struct {
	Layout  *topology.Tracker
	Records *kv.Store
	Extents *extentclient.Client
	Buckets *bucket.Catalog
	Writer  *reference.Writer
	Objects *object.Store
	Outbox  *outbox.Outbox
	Logger  *slog.Logger
}

// Coordinator executes the operations on uploads. It keeps no state about them,
// so any server can continue an upload that another one began.
type Coordinator struct {
	layout  *topology.Tracker
	records *kv.Store
	extents *extentclient.Client
	buckets *bucket.Catalog
	writer  *reference.Writer
	objects *object.Store
	outbox  *outbox.Outbox
	logger  *slog.Logger

	// These fields cover the deletion of part records, which may outlast its request.
	lifetime     context.Context
	cancel       context.CancelFunc
	cleanupSlots *semaphore.Weighted
}

// NewCoordinator returns a Coordinator that is safe for concurrent use.
func NewCoordinator(options Options) *Coordinator {
	lifetime, cancel := context.WithCancel(context.Background())
	return &Coordinator{
		lifetime: lifetime, cancel: cancel, cleanupSlots: semaphore.NewWeighted(maxCleanupCount),
		layout: options.Layout, records: options.Records, extents: options.Extents,
		buckets: options.Buckets, writer: options.Writer, objects: options.Objects, outbox: options.Outbox, logger: options.Logger,
	}
}
