package bucket

import (
	"context"
	"errors"
	"time"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/s3error"
)

func (c *Catalog) locateConfiguration(bucket string, kind recordname.Kind) record.Key {
	return record.Key{Set: c.locateBucket(bucket).Set, Name: recordname.FormatBucketRecord(kind, bucket)}
}

// readConfiguration returns the stored record, and the bucket's generation at a later time. In this
// order the record cannot belong to a newer generation than the one returned.
func (c *Catalog) readConfiguration(ctx context.Context, bucket string, kind recordname.Kind) (stored codec.ConfigurationRecord, bucketGeneration uint64, err error) {
	if !codec.HasBucketSyntax(bucket) {
		return stored, 0, s3error.ErrNoSuchBucket
	}
	value, err := c.records.Get(ctx, c.locateConfiguration(bucket, kind), true)
	if err == nil {
		stored, err = codec.DecodeConfiguration(kind, value)
	}
	if err != nil && !errors.Is(err, record.ErrNotFound) {
		return stored, 0, err
	}
	current, err := c.readBucket(ctx, bucket)
	return stored, current.Generation, err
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
	key := c.locateConfiguration(bucket, kind)
	write := c.records.BeginWrite(ctx, client.WriteRules{
		Key: key, FindChangeTime: func(ctx context.Context, _ record.Value) (time.Time, error) {
			return c.findRecreationTime(ctx, bucket, "")
		},
	})
	return recordio.RetryOnConflict(ctx, func() error {
		stored, generation, err := c.readConfiguration(ctx, bucket, kind)
		switch {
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
	for entry, err := range recordio.Scan(ctx, c.records, record.ScanRequest{Prefix: kind.FormatPrefix(), Limit: codec.MaxPageEntries}) {
		if err != nil {
			return nil, err
		}
		name, _ := recordname.Parse(entry.Key.Name)
		revisions[name.Bucket] = entry.Value.ETag
	}
	return revisions, nil
}
