package object

import (
	"context"
	"slices"
)

// RepeatExtents makes o a concatenation of count copies of itself, which gives a long layout with little data.
func (o *Object) RepeatExtents(count int) error {
	extents, err := o.layout.decodeGroups(0, o.layout.groupCount)
	if err == nil {
		o.layout, err = parseLayout(encodeLayout(nil, ChecksumNone, slices.Repeat(extents, count)), 0, ChecksumNone)
	}
	return err
}

// BeginCompletion runs a completion until the upload has left the open state, as
// on a server that then stalls. commit continues it up to the object's write.
func (s *Service) BeginCompletion(ctx context.Context, request CompleteRequest) (commit func() error, err error) {
	etag, err := request.computeETag()
	if err != nil {
		return nil, err
	}
	upload, err := s.getOpenUpload(ctx, request.UploadRef)
	if err != nil {
		return nil, err
	}
	return func() error {
		_, _, err := s.commitParts(ctx, &upload, &request, etag)
		return err
	}, s.changeUploadState(ctx, &upload, uploadCompleting)
}

// BeginDeletion runs a bucket's deletion until its scopes are closed, as on a
// server that then stalls. finish runs the rest.
func (s *Service) BeginDeletion(ctx context.Context, name string) (finish func() error, err error) {
	bucket, err := s.readBucket(ctx, name)
	if err == nil {
		err = s.changeBucketState(ctx, name, &bucket, bucketDeleting)
	}
	if err == nil {
		err = s.closeScopes(ctx, name, bucket)
	}
	return func() error { return s.finishDeletion(ctx, name, bucket) }, err
}
