package bucket

import (
	"context"
	"errors"
	"fmt"
	"time"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/s3error"
)

// NewWriteRules describes a client's change of the object key. If it is late,
// it does not enter a later bucket of the same name.
func (c *Catalog) NewWriteRules(bucket, key string) client.WriteRules {
	return client.WriteRules{
		Key: codec.LocateObject(c.layout.Current(), bucket, key),
		FindChangeTime: func(ctx context.Context, current record.Value) (time.Time, error) {
			if _, err := codec.DecodeObject(current); err == nil && !current.GetStartTime().Before(current.ModTime) {
				return time.Time{}, nil // An object's commit, unlike its start, is newer than its bucket.
			}
			return c.findRecreationTime(ctx, bucket, key)
		},
	}
}

func (c *Catalog) findRecreationTime(ctx context.Context, bucket, key string) (time.Time, error) {
	identity, err := c.FindBucket(ctx, bucket, c.layout.Current().LocateSet(bucket, key))
	return identity.GetRecreationTime(), err
}

// NewGenerationCheck returns the client.WriteRules.CheckScope of a write of key that began in generation.
// The scope of a later generation refuses every token that was taken before the check.
func (c *Catalog) NewGenerationCheck(bucket, key string, generation uint64) func(context.Context) error {
	return func(ctx context.Context) error {
		identity, err := c.FindBucket(ctx, bucket, c.layout.Current().LocateSet(bucket, key))
		if err == nil && identity.Generation != generation {
			return s3error.ErrNoSuchBucket
		}
		return err
	}
}

// ConfirmContent follows the write of an upload, a part or a rule for generation. Afterwards, a deletion
// of the bucket can succeed only if its checkContentTimes has seen that write, however long it is paused.
func (c *Catalog) ConfirmContent(ctx context.Context, name string, set int, generation uint64) error {
	return recordio.RetryOnConflict(ctx, func() error {
		bucket, err := c.readBucketRecord(ctx, locateScope(name, set))
		if err == nil && bucket.State != codec.BucketActive {
			bucket, err = c.readActiveBucket(ctx, name)
		}
		if errors.Is(err, s3error.ErrNoSuchBucket) || err == nil && bucket.Generation != generation {
			// Another request may have seen the write, so the error must not be a refusal.
			return fmt.Errorf("%w: the bucket was deleted during the request", record.ErrUnavailable)
		}
		return err
	})
}

// checkContentTimes returns record.ErrTooLate if the DeleteBucket of ctx would discard an upload, a part or a rule that is newer than itself.
func (c *Catalog) checkContentTimes(ctx context.Context, name string) error {
	key := c.locateBucket(name)
	if c.records.IsRequestFresh(ctx, key) {
		return nil
	}
	for _, kind := range recordname.ListKinds(func(p recordname.Properties) bool {
		return p.IsDiscardedWithBucket && p.Fields == recordname.BucketField
	}) {
		if c.isKindUnused(kind) {
			continue
		}
		rules, err := c.records.Get(ctx, c.locateConfiguration(name, kind), false)
		if err == nil {
			err = c.records.CheckReplacement(ctx, key, rules.ModTime)
		}
		if err != nil && !errors.Is(err, record.ErrNotFound) {
			return err
		}
	}
	for _, kind := range recordname.ListKinds(func(p recordname.Properties) bool {
		return p.IsDiscardedWithBucket && p.Fields != recordname.BucketField
	}) {
		scan := record.ScanRequest{Prefix: recordname.FormatEscapedPrefix(kind, name, ""), Limit: codec.MaxPageEntries}
		for entry, err := range recordio.Scan(ctx, c.records, scan) {
			if err == nil {
				err = c.records.CheckReplacement(ctx, key, entry.Value.ModTime)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
