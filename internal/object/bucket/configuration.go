package bucket

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/s3error"
)

// DocumentKinds are the records that hold a document of one generation of a bucket.
var DocumentKinds = [...]recordname.Kind{recordname.KindCORS, recordname.KindLifecycle, recordname.KindAccess}

// FindDocumentIndex returns the index of kind in DocumentKinds, or -1.
func FindDocumentIndex(kind recordname.Kind) int { return slices.Index(DocumentKinds[:], kind) }

// Documents has one record for each of DocumentKinds.
type Documents [len(DocumentKinds)]codec.ConfigurationRecord

func (c *Catalog) locateConfiguration(bucket string, kind recordname.Kind) record.Key {
	return record.Key{Set: c.locateBucket(bucket).Set, Name: recordname.FormatBucketRecord(kind, bucket)}
}

// readConfiguration returns the stored record, and the bucket's generation at a later time. In this
// order the record cannot belong to a newer generation than the one returned.
func (c *Catalog) readConfiguration(ctx context.Context, bucket string, kind recordname.Kind) (stored codec.ConfigurationRecord, bucketGeneration uint64, err error) {
	if !codec.HasBucketSyntax(bucket) {
		return stored, 0, s3error.ErrNoSuchBucket
	}
	if stored, err = c.readDocumentRecord(ctx, bucket, kind); err != nil {
		return stored, 0, err
	}
	current, err := c.readBucket(ctx, bucket)
	return stored, current.Generation, err
}

// readDocumentRecord returns the zero value for an absent record.
func (c *Catalog) readDocumentRecord(ctx context.Context, bucket string, kind recordname.Kind) (codec.ConfigurationRecord, error) {
	if c.isKindUnused(kind) {
		return codec.ConfigurationRecord{}, nil
	}
	value, err := c.records.Get(ctx, c.locateConfiguration(bucket, kind), true)
	if errors.Is(err, record.ErrNotFound) {
		return codec.ConfigurationRecord{}, nil
	}
	if err != nil {
		return codec.ConfigurationRecord{}, err
	}
	return codec.DecodeConfiguration(kind, value)
}

// ReadDocuments returns the records of kinds for bucket, which need not exist. The Document of an earlier bucket's record is nil.
func (c *Catalog) ReadDocuments(ctx context.Context, bucket string, kinds ...recordname.Kind) (documents Documents, err error) {
	err = cmp.Or(recordio.RunConcurrently(len(kinds), func(index int) (err error) {
		documents[FindDocumentIndex(kinds[index])], err = c.readDocumentRecord(ctx, bucket, kinds[index])
		return err
	})...)
	if err != nil || !slices.ContainsFunc(documents[:], func(stored codec.ConfigurationRecord) bool { return stored.Revision != "" }) {
		return documents, err
	}
	current, err := c.readBucketRecord(ctx, c.locateBucket(bucket))
	for index, stored := range documents {
		if current.State == codec.BucketDeleted || stored.Generation != current.Generation {
			documents[index].Document = nil
		}
	}
	return documents, err
}

// removeDocuments deletes the records of the buckets that were created up to epoch. It precedes the next
// creation, so that a document whose revision is unchanged cannot have become that of an earlier bucket.
func (c *Catalog) removeDocuments(ctx context.Context, bucket string, epoch uint64) error {
	if epoch == 0 {
		return nil
	}
	return cmp.Or(recordio.RunConcurrently(len(DocumentKinds), func(index int) error {
		return recordio.RetryOnConflict(ctx, func() error {
			stored, err := c.readDocumentRecord(ctx, bucket, DocumentKinds[index])
			if err != nil || stored.Revision == "" || stored.Generation > epoch {
				return err
			}
			return recordio.WriteIfRevision(ctx, c.records, c.locateConfiguration(bucket, DocumentKinds[index]), stored.Revision, record.Write{Delete: true})
		})
	})...)
}

// GetBucketConfiguration returns a bucket's read-only document of kind, or nil if it has none.
func (c *Catalog) GetBucketConfiguration(ctx context.Context, bucket string, kind recordname.Kind) ([]byte, error) {
	stored, generation, err := c.readConfiguration(ctx, bucket, kind)
	if err != nil || stored.Generation != generation {
		return nil, err
	}
	return stored.Document, nil
}

// SetBucketConfiguration replaces a bucket's document of kind, which the caller has validated. nil deletes it.
func (c *Catalog) SetBucketConfiguration(ctx context.Context, bucket string, kind recordname.Kind, document []byte) error {
	return c.updateConfiguration(ctx, bucket, kind, func([]byte) ([]byte, error) { return document, nil })
}

// updateConfiguration is SetBucketConfiguration for the result of update, which it may call repeatedly.
func (c *Catalog) updateConfiguration(ctx context.Context, bucket string, kind recordname.Kind, update func(current []byte) ([]byte, error)) error {
	key := c.locateConfiguration(bucket, kind)
	write := c.records.BeginWrite(ctx, client.WriteRules{
		Key: key, FindChangeTime: func(ctx context.Context, _ record.Value) (time.Time, error) {
			return c.findRecreationTime(ctx, bucket, "")
		},
	})
	return recordio.RetryOnConflict(ctx, func() error {
		stored, generation, err := c.readConfiguration(ctx, bucket, kind)
		if err != nil {
			return err
		}
		if stored.Generation != generation {
			stored.Document = nil
		}
		switch document, err := update(stored.Document); {
		case err != nil:
			return err
		case document != nil:
			meta := codec.EncodeConfigurationMeta(generation)
			if _, err := recordio.Swap(ctx, write, key, stored.Revision, meta, document); err != nil {
				return err
			}
			return c.ConfirmContent(ctx, bucket, key.Set, generation)
		default:
			// An absent document gets a tombstone too, which supersedes any unanswered write.
			return recordio.WriteIfRevision(ctx, write, key, stored.Revision, record.Write{Delete: true})
		}
	})
}

// ListConfigurations returns, by bucket, a revision that changes with the bucket's document of kind.
// The result may include deleted buckets.
func (c *Catalog) ListConfigurations(ctx context.Context, kind recordname.Kind) (map[string]string, error) {
	revisions := map[string]string{}
	if c.isKindUnused(kind) {
		return revisions, nil
	}
	for entry, err := range recordio.Scan(ctx, c.records, record.ScanRequest{Prefix: kind.FormatPrefix(), Limit: codec.MaxPageEntries}) {
		if err != nil {
			return nil, err
		}
		name, _ := recordname.Parse(entry.Key.Name)
		revisions[name.Bucket] = entry.Value.ETag
	}
	return revisions, nil
}
