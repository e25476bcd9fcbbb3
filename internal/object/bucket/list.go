package bucket

import (
	"context"
	"iter"
	"strings"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
)

// ListBuckets returns, in order, up to limit buckets whose names start with prefix and sort after after.
func (c *Catalog) ListBuckets(ctx context.Context, prefix, after string, limit int) (buckets []Info, truncated bool, err error) {
	for bucket, err := range c.scanBuckets(ctx, nil, prefix, after) {
		if err != nil {
			return nil, false, err
		}
		if bucket.State == codec.BucketDeleted {
			continue
		}
		if len(buckets) >= limit {
			return buckets, true, nil
		}
		buckets = append(buckets, Info{Name: bucket.name, Created: bucket.Created})
	}
	return buckets, false, nil
}

type namedBucket struct {
	name string
	codec.BucketRecord
}

// scanBuckets yields the records, also of deleted buckets, of sets, or of all if that is nil, whose names start with prefix and sort after after.
func (c *Catalog) scanBuckets(ctx context.Context, sets []int, prefix, after string) iter.Seq2[namedBucket, error] {
	const namePrefix = string(recordname.KindBucket)
	entries := recordio.Scan(ctx, c.records, record.ScanRequest{Sets: sets, Prefix: namePrefix + prefix, StartAt: namePrefix + after + "\x00", Limit: codec.MaxPageEntries})
	return recordio.DecodeEntries(entries, func(key record.Key, value record.Value) (namedBucket, error) {
		bucket, err := codec.DecodeBucket(value)
		return namedBucket{name: strings.TrimPrefix(key.Name, namePrefix), BucketRecord: bucket}, err
	})
}

// ListIdentities returns the existing buckets by name.
func (c *Catalog) ListIdentities(ctx context.Context) (map[string]codec.BucketIdentity, error) {
	identities := make(map[string]codec.BucketIdentity)
	for bucket, err := range c.scanBuckets(ctx, nil, "", "") {
		if err != nil {
			return nil, err
		}
		if bucket.State != codec.BucketDeleted {
			identities[bucket.name] = bucket.BucketIdentity
		}
	}
	return identities, nil
}
