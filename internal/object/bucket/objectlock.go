package bucket

import (
	"context"
	"errors"
	"fmt"

	"skerry/internal/kv/protocol"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

// SetObjectLock enables object lock for good, and replaces the default retention. Every write
// that begins after it has returned obeys lock. It needs a quorum in every set.
func (c *Catalog) SetObjectLock(ctx context.Context, name string, lock protocol.ObjectLock) error {
	if !lock.IsEnabled {
		return fmt.Errorf("%w: object lock cannot be disabled", s3error.ErrInvalidArgument)
	}
	return c.changeObjectLock(ctx, name, func(protocol.ObjectLock) protocol.ObjectLock { return lock })
}

func (c *Catalog) changeObjectLock(ctx context.Context, name string, change func(protocol.ObjectLock) protocol.ObjectLock) error {
	return c.runVersioningChange(ctx, name, func(bucket *codec.BucketRecord) error {
		// A set that is still suspended could replace a null version after another request has protected it.
		if bucket.IsVersioningPending && !bucket.Lock.IsEnabled {
			if err := c.settleVersioning(ctx, name, bucket); err != nil {
				return err
			}
		}
		if bucket.Versioning != protocol.VersioningEnabled {
			return fmt.Errorf("%w: object lock needs enabled versioning", s3error.ErrInvalidBucketState)
		}
		return c.changeVersioning(ctx, name, bucket, protocol.VersioningEnabled, change(bucket.Lock))
	})
}

// CreateBucketWithLock is CreateBucket with versioning and object lock. An interruption can leave an empty bucket
// without them, which a repetition completes. A bucket that has objects is never locked this way.
func (c *Catalog) CreateBucketWithLock(ctx context.Context, name string, tags ...codec.Pair) error {
	if err := c.RequireVersionSupport(); err != nil {
		return err
	}
	existing, err := c.readBucket(ctx, name)
	if err == nil && !existing.Lock.IsEnabled {
		err = c.checkBucketEmpty(ctx, name, false)
	}
	if errors.Is(err, s3error.ErrBucketNotEmpty) {
		return fmt.Errorf("%w without object lock; use PutObjectLockConfiguration", s3error.ErrBucketExists)
	}
	if err != nil && !errors.Is(err, s3error.ErrNoSuchBucket) {
		return err
	}
	isLocked := false
	err = c.createBucket(ctx, name, tags, func(created codec.BucketRecord) { isLocked = c.lockNewBucket(ctx, name, &created) == nil })
	if err != nil || isLocked {
		return err
	}
	if err := c.SetVersioning(ctx, name, protocol.VersioningEnabled); err != nil {
		return err
	}
	return c.changeObjectLock(ctx, name, func(lock protocol.ObjectLock) protocol.ObjectLock {
		lock.IsEnabled = true
		return lock
	})
}

// lockNewBucket replaces only the revisions that its request has written, so a slow request is not too late for its own steps.
func (c *Catalog) lockNewBucket(ctx context.Context, name string, created *codec.BucketRecord) error {
	for _, mode := range []protocol.VersioningMode{protocol.VersioningPreparing, protocol.VersioningEnabled} {
		if err := c.changeVersioning(ctx, name, created, mode, protocol.ObjectLock{}); err != nil {
			return err
		}
	}
	return c.changeVersioning(ctx, name, created, protocol.VersioningEnabled, protocol.ObjectLock{IsEnabled: true})
}

// GetObjectLock is GetVersioning for the object lock.
func (c *Catalog) GetObjectLock(ctx context.Context, name string) (protocol.ObjectLock, error) {
	versioning, err := c.readSettledVersioning(ctx, name)
	return versioning.Lock, err
}

// RequireObjectLock fails unless the bucket has object lock. It normally depends on the set of key alone.
func (c *Catalog) RequireObjectLock(ctx context.Context, name, key string) error {
	versioning, err := c.ReadVersioning(ctx, name, key)
	if err != nil {
		return err
	}
	if c.rememberVersioning(name, versioning); !versioning.Lock.IsEnabled {
		return fmt.Errorf("%w: bucket %q has no object lock configuration", s3error.ErrInvalidRequest, name)
	}
	return nil
}

// AdmitProtection is RequireObjectLock for a write with protection. It trusts the state that this server knows, which the disks check at the commit.
func (c *Catalog) AdmitProtection(ctx context.Context, name, key string, protection protocol.Protection) error {
	if protection == (protocol.Protection{}) || c.PeekVersioning(name).Lock.IsEnabled {
		return nil
	}
	return c.RequireObjectLock(ctx, name, key)
}
