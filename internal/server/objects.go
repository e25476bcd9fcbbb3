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
	"skerry/internal/object/reference"
)

// createObjectLayer builds the S3 semantics on n.Records and n.Extents.
func (n *Node) createObjectLayer(initialFormatVersion format.Version, logger *slog.Logger) {
	n.Quotas = quota.NewEnforcer(n.Transport, n.Sets)
	n.Buckets = bucket.NewCatalog(bucket.Options{
		Layout: n.Layout, LayoutRecord: n.LayoutRecord, Records: n.Records, Gate: n.Gate, GetVersions: n.Upgrade.GetVersions, Logger: logger,
	})
	n.Configurations = bucketconfig.NewCache(n.Transport, n.Buckets)
	writer := reference.NewWriter(reference.Options{Layout: n.Layout, Records: n.Records, Extents: n.Extents, Buckets: n.Buckets})
	n.Objects = object.NewStore(object.Options{
		Layout: n.Layout, Records: n.Records, Extents: n.Extents, Buckets: n.Buckets, Writer: writer, AdmitWrite: n.Quotas.AdmitWrite,
		InitialFormatVersion: initialFormatVersion,
	})
	n.Uploads = multipart.NewCoordinator(multipart.Options{
		Layout: n.Layout, Records: n.Records, Extents: n.Extents, Buckets: n.Buckets, Writer: writer, Objects: n.Objects, Logger: logger,
	})
	n.References = reference.NewTracker(writer, n.Uploads.RecoverCompletion)
}

func (n *Node) listLifecycleRevisions(ctx context.Context) (map[string]string, error) {
	return n.Configurations.ListRevisions(ctx, recordname.KindLifecycle)
}

// expireUploads also removes what else deleted buckets have left in set.
func (n *Node) expireUploads(ctx context.Context, set int, maxIdle time.Duration) (expiredCount int, err error) {
	stats, err := n.Uploads.ExpireUploads(ctx, set, maxIdle)
	return stats.ExpiredCount, cmp.Or(err, n.Buckets.RemoveDeletedBuckets(ctx, set))
}
