package server

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/maintenance/quota"
	"skerry/internal/object"
	"skerry/internal/object/bucket"
	"skerry/internal/object/bucketconfig"
	"skerry/internal/object/multipart"
	"skerry/internal/object/pack"
	"skerry/internal/object/reference"
)

// The prefixes of popular objects are on the Go heap, and save network bytes but no seeks.
const prefixCacheDivisor, maxPrefixCacheBytes = 16, 64 << 20

// createObjectLayer builds the S3 semantics on n.Records and n.Extents.
func (n *Node) createObjectLayer(initialFormatVersion format.Version, objectCacheBytes int64, logger *slog.Logger) {
	n.Quotas = quota.NewEnforcer(n.Transport, n.Sets)
	n.Buckets = bucket.NewCatalog(bucket.Options{
		Layout: n.Layout, LayoutRecord: n.LayoutRecord, Records: n.Records, Gate: n.Gate, GetVersions: n.Upgrade.GetVersions, Logger: logger,
	})
	n.Configurations = bucketconfig.NewCache(n.Transport, n.Buckets)
	writer := reference.NewWriter(reference.Options{Layout: n.Layout, Records: n.Records, Extents: n.Extents, Buckets: n.Buckets, Outbox: n.Outbox})
	n.Objects = object.NewStore(object.Options{
		Layout: n.Layout, Records: n.Records, Extents: n.Extents, Buckets: n.Buckets, Writer: writer, Outbox: n.Outbox, AdmitWrite: n.Quotas.AdmitWrite,
		InitialFormatVersion: initialFormatVersion, CacheBytes: min(objectCacheBytes/prefixCacheDivisor, maxPrefixCacheBytes),
	})
	n.Uploads = multipart.NewCoordinator(multipart.Options{
		Layout: n.Layout, Records: n.Records, Extents: n.Extents, Buckets: n.Buckets, Writer: writer, Objects: n.Objects, Outbox: n.Outbox, Logger: logger,
	})
	n.References = reference.NewTracker(writer, n.Uploads.RecoverCompletion)
	n.Packs = pack.NewStore(pack.Options{Records: n.Records, Extents: n.Extents, Writer: writer, References: n.References, Gate: n.Gate})
}

func (n *Node) listLifecycleRevisions(ctx context.Context) (map[string]string, error) {
	return n.Configurations.ListRevisions(ctx, recordname.KindLifecycle)
}

// expireUploads also completes the interrupted changes of the buckets in set.
func (n *Node) expireUploads(ctx context.Context, set int, maxIdle time.Duration) (expiredCount int, err error) {
	stats, err := n.Uploads.ExpireUploads(ctx, set, maxIdle)
	return stats.ExpiredCount, cmp.Or(err, n.Buckets.RemoveDeletedBuckets(ctx, set), n.Buckets.RepairAccessCopies(ctx, set))
}
