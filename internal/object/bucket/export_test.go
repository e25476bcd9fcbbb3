package bucket

import (
	"context"

	"skerry/internal/object/codec"
)

// BeginDeletion runs a bucket's deletion until its scopes are closed, as on a
// server that then stalls. finish runs the rest.
func (c *Catalog) BeginDeletion(ctx context.Context, name string) (finish func() error, err error) {
	bucket, err := c.readBucket(ctx, name)
	if err == nil {
		err = c.changeBucketState(ctx, name, &bucket, codec.BucketDeleting)
	}
	if err == nil {
		err = c.closeScopes(ctx, name, bucket)
	}
	return func() error { return c.finishDeletion(ctx, name, bucket) }, err
}

// BeginCreation runs the creation of a bucket without a record until it has chosen its epoch. finish runs the rest.
func (c *Catalog) BeginCreation(ctx context.Context, name string) (finish func() error, err error) {
	var bucket codec.BucketRecord
	err = c.readLastEpoch(ctx, name, &bucket)
	return func() error { return c.activateBucket(ctx, name, &bucket) }, err
}
