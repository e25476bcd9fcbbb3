// Package bucket creates, lists and deletes buckets, and stores their tags, configurations and quotas.
//
// A bucket has a main record in one set and a copy of it, its scope, in every set. Disks accept an
// object only while the scope is open, which keeps objects out of deleted buckets.
// docs/object-format.md describes the protocol.
package bucket

import (
	"log/slog"

	"skerry/internal/base/lru"
	"skerry/internal/cluster/topology"
	"skerry/internal/format"
	"skerry/internal/kv"
	"skerry/internal/kv/protocol"
)

// Options are the dependencies of a Catalog.
type Options struct {
	Layout       *topology.Tracker
	LayoutRecord topology.Updater
	Records      *kv.Store
	Gate         *format.Gate
	// GetVersions, if set, returns the format versions of this server.
	GetVersions func() format.Versions
	Logger      *slog.Logger
}

// Catalog reads and changes the cluster's buckets. It has no background goroutines.
type Catalog struct {
	layout       *topology.Tracker
	layoutRecord topology.Updater
	records      *kv.Store
	gate         *format.Gate
	getVersions  func() format.Versions
	logger       *slog.Logger
	// versioningHints has the state of each bucket for which a write was refused. The disks decide whether it is still right.
	versioningHints *lru.Cache[string, protocol.Versioning]
}

// NewCatalog returns a Catalog that is safe for concurrent use.
func NewCatalog(options Options) *Catalog {
	return &Catalog{
		layout: options.Layout, layoutRecord: options.LayoutRecord, records: options.Records, gate: options.Gate,
		getVersions: options.GetVersions, logger: options.Logger, versioningHints: lru.New[string, protocol.Versioning](maxVersioningHintCount, nil),
	}
}
