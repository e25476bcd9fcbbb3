package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/s3error"
)

const maxVersioningHintCount = 1 << 16

// SetVersioning enables or suspends versioning. Every write that begins after it has returned obeys mode. It needs a quorum in every set.
func (c *Catalog) SetVersioning(ctx context.Context, name string, mode protocol.VersioningMode) error {
	if !(protocol.Versioning{Mode: mode}).KeepsVersions() {
		return fmt.Errorf("%w: versioning mode=%d, expected enabled or suspended", s3error.ErrInvalidArgument, mode)
	}
	return c.runVersioningChange(ctx, name, func(bucket *codec.BucketRecord) error {
		if bucket.Lock.IsEnabled && mode != protocol.VersioningEnabled {
			return fmt.Errorf("%w: object lock forbids the suspension of versioning", s3error.ErrInvalidBucketState)
		}
		if !bucket.GetVersioning().KeepsVersions() {
			if err := c.changeVersioning(ctx, name, bucket, protocol.VersioningPreparing, bucket.Lock); err != nil {
				return err
			}
		}
		return c.changeVersioning(ctx, name, bucket, mode, bucket.Lock)
	})
}

// errUnsettled follows the commit of a new state in the main record.
var errUnsettled = errors.New("the new state is stored, but some sets may lack it")

// runVersioningChange repeats change after a conflict. Once an attempt has stored its state, no error is a refusal, because writes may already obey that.
func (c *Catalog) runVersioningChange(ctx context.Context, name string, change func(*codec.BucketRecord) error) error {
	if err := c.RequireVersionSupport(); err != nil {
		return err
	}
	isStored := false
	err := recordio.RetryOnConflict(ctx, func() error {
		bucket, err := c.readActiveBucket(ctx, name)
		if err == nil {
			err = c.checkReplacement(ctx, name, &bucket)
		}
		if err == nil {
			err = change(&bucket)
		}
		isStored = isStored || errors.Is(err, errUnsettled)
		return err
	})
	if err != nil && isStored {
		return fmt.Errorf("%w: the change of bucket %q may have applied: %v", record.ErrUnavailable, name, err)
	}
	return err
}

// RequireVersionSupport returns format.ErrNotFinalized while a server may not know versions.
func (c *Catalog) RequireVersionSupport() error { return c.gate.Require(format.Version5, "versioning") }

// changeVersioning returns once every scope has mode and lock. It writes the main record even if that has both, which makes a delayed change too late.
func (c *Catalog) changeVersioning(ctx context.Context, name string, bucket *codec.BucketRecord, mode protocol.VersioningMode, lock protocol.ObjectLock) error {
	if bucket.Versioning == mode && bucket.Lock == lock {
		return c.settleVersioning(ctx, name, bucket)
	}
	bucket.Versioning, bucket.Lock, bucket.IsVersioningPending = mode, lock, true
	if err := c.changeBucketState(ctx, name, bucket, codec.BucketActive); err != nil {
		return err
	}
	if err := c.settleVersioning(ctx, name, bucket); err != nil {
		return fmt.Errorf("%w: %w", errUnsettled, err)
	}
	return nil
}

// settleVersioning copies a pending mode to the scopes.
func (c *Catalog) settleVersioning(ctx context.Context, name string, bucket *codec.BucketRecord) error {
	if bucket.IsVersioningPending {
		// A set that this layout lacks gets its scope from a later read of the bucket.
		layout, err := c.layoutRecord.Refresh(ctx)
		if err != nil {
			return err
		}
		// The sets must be listed before the bucket is read, as writeScopes explains.
		if current, err := c.readBucket(ctx, name); err != nil || current.Revision != bucket.Revision {
			return cmp.Or(err, recordio.ErrConflict)
		}
		sets := layout.ListServingSets()
		if err := c.writeScopes(ctx, name, sets, *bucket); err != nil {
			return err
		}
		fenceSet := func(index int) error {
			return c.records.FenceVersioning(ctx, sets[index], name, bucket.GetVersioning())
		}
		if err := cmp.Or(recordio.RunConcurrently(len(sets), fenceSet)...); err != nil {
			return err
		}
	}
	bucket.IsVersioningPending = false
	return c.swapBucket(ctx, name, bucket)
}

// GetVersioning returns a mode that every later write obeys. It first completes a change that was interrupted.
func (c *Catalog) GetVersioning(ctx context.Context, name string) (protocol.VersioningMode, error) {
	versioning, err := c.readSettledVersioning(ctx, name)
	return versioning.Mode, err
}

// readSettledVersioning returns the zero value for a bucket that keeps no versions.
func (c *Catalog) readSettledVersioning(ctx context.Context, name string) (versioning protocol.Versioning, err error) {
	err = recordio.RetryOnConflict(ctx, func() error {
		versioning = protocol.Versioning{}
		bucket, err := c.readBucket(ctx, name)
		if err != nil || !bucket.GetVersioning().KeepsVersions() {
			return err
		}
		if versioning = bucket.GetVersioning(); !bucket.IsVersioningPending {
			return nil
		}
		if bucket, err = c.readActiveBucket(ctx, name); err != nil || bucket.GetVersioning() != versioning {
			return cmp.Or(err, recordio.ErrConflict)
		}
		return c.settleVersioning(ctx, name, &bucket)
	})
	return versioning, err
}

// PeekVersioning returns the state under which this server writes the objects of a bucket now. It may be outdated.
func (c *Catalog) PeekVersioning(name string) protocol.Versioning {
	versioning, _ := c.versioningHints.Get(name)
	return versioning
}

// ReadVersioning returns the state that applies to key. It normally depends on the set of key alone.
func (c *Catalog) ReadVersioning(ctx context.Context, name, key string) (protocol.Versioning, error) {
	bucket, err := c.readScopeOrBucket(ctx, name, c.layout.Current().LocateSet(name, key))
	return bucket.GetVersioning(), err
}

// RunVersioned is RunInScope for a write that needs the bucket's versioning state. It repeats one that is refused for an outdated state.
func (c *Catalog) RunVersioned(ctx context.Context, name, key string, write func(protocol.Versioning) error) error {
	versioning := c.PeekVersioning(name)
	attempt := func() error { return c.RunInScope(ctx, name, key, func() error { return write(versioning) }) }
	if err := attempt(); !errors.Is(err, record.ErrVersioningOutdated) {
		return err
	}
	return recordio.RetryOnConflict(ctx, func() (err error) {
		if versioning, err = c.refreshVersioning(ctx, name, key, versioning); err != nil {
			return err
		}
		if err = attempt(); errors.Is(err, record.ErrVersioningOutdated) {
			return fmt.Errorf("%w: %v", recordio.ErrConflict, err)
		}
		return err
	})
}

// RequireEnabled returns an error that makes RunVersioned check versioning and finally fail, unless a write under it keeps every version.
func RequireEnabled(versioning protocol.Versioning) error {
	if versioning.Mode != protocol.VersioningEnabled {
		return fmt.Errorf("%w: mode=%d, expected enabled", record.ErrVersioningOutdated, versioning.Mode)
	}
	return nil
}

// refreshVersioning prefers the scope of key, so that a write still depends on its own set alone.
func (c *Catalog) refreshVersioning(ctx context.Context, name, key string, refused protocol.Versioning) (protocol.Versioning, error) {
	bucket, err := c.readBucketRecord(ctx, locateScope(name, c.layout.Current().LocateSet(name, key)))
	if err == nil && (bucket.State != codec.BucketActive || !refused.IsOutdatedBy(bucket.GetVersioning())) {
		bucket, err = c.readBucket(ctx, name)
	}
	if err != nil {
		return refused, err
	}
	return c.rememberVersioning(name, bucket.GetVersioning()), nil
}

// rememberVersioning returns the newest state that this server knows afterwards.
func (c *Catalog) rememberVersioning(name string, read protocol.Versioning) protocol.Versioning {
	versioning := read.SelectNewer(c.PeekVersioning(name))
	c.versioningHints.Set(name, versioning, 1)
	return versioning
}

// readAndRememberBucket is readBucket before a deletion. In a set without a scope, no disk would refuse one that lacks its marker.
func (c *Catalog) readAndRememberBucket(ctx context.Context, name string) (codec.BucketRecord, error) {
	bucket, err := c.readBucket(ctx, name)
	if err == nil && bucket.GetVersioning().KeepsVersions() {
		c.rememberVersioning(name, bucket.GetVersioning())
	}
	return bucket, err
}

// findFirstObject returns at most one record of the bucket's objects. It first turns into tombstones the heads that only await that.
func (c *Catalog) findFirstObject(ctx context.Context, name string, isStrict bool) ([]record.ScanEntry, error) {
	request := record.ScanRequest{Prefix: recordname.FormatObject(name, ""), Limit: 1, Strict: isStrict}
	for range recordio.MaxAttemptCount {
		entries, _, err := c.records.Scan(ctx, request)
		if err != nil || len(entries) == 0 || entries[0].Value.Head == nil || !entries[0].Value.Version.ID.IsZero() {
			return entries, err
		}
		if err := c.records.Flush(ctx, entries[0].Key); err != nil {
			return nil, err
		}
		request.StartAt = entries[0].Key.Name
	}
	return nil, fmt.Errorf("%w: the bucket's last versions are still being removed", s3error.ErrOperationAborted)
}
