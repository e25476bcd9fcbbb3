// Package object implements the semantics of S3 buckets, objects and multipart uploads, without HTTP.
package object

import (
	"context"
	"errors"
	"io"
	"time"
)

// Service is built by NewService(Options{Topology, Records, Extents, Logger}). It has no goroutines.
type Service struct{}

// Object is the result of a read. With ErrNotModified or ErrInvalidRange, Info is valid.
type Object struct {
	Info
	Offset, Length int64    // the selected bytes
	Partial        bool     // answer 206 with Content-Range
	BodyChecksum   Checksum // checksum of exactly the selected bytes, if one is stored
}

// WriteBody writes the selected bytes.
func (o *Object) WriteBody(ctx context.Context, w io.Writer) error { return errors.ErrUnsupported }

// Close must follow a successful GetObject.
func (o *Object) Close() {}

func (s *Service) CreateBucket(ctx context.Context, name string) (err error)        { return } // nil if it exists
func (s *Service) DeleteBucket(ctx context.Context, name string) (err error)        { return }
func (s *Service) GetBucket(ctx context.Context, name string) (b Bucket, err error) { return }
func (s *Service) ListBuckets(ctx context.Context, prefix, after string, limit int) (buckets []Bucket, truncated bool, err error) {
	return
}
func (s *Service) GetBucketTags(ctx context.Context, name string) (tags []Pair, err error)   { return }
func (s *Service) SetBucketTags(ctx context.Context, name string, tags []Pair) (err error)   { return }
func (s *Service) PutObject(ctx context.Context, request PutRequest) (info Info, err error)  { return }
func (s *Service) GetObject(ctx context.Context, request GetRequest) (o Object, err error)   { return }
func (s *Service) HeadObject(ctx context.Context, request GetRequest) (o Object, err error)  { return } // ErrNoSuchKey even if the bucket is absent
func (s *Service) StatObject(ctx context.Context, bucket, key string) (info Info, err error) { return } // for tagging and ACL reads; distinguishes ErrNoSuchBucket
func (s *Service) GetObjectParts(ctx context.Context, bucket, key string) (info Info, parts []Part, err error) {
	return
}
func (s *Service) SetObjectTags(ctx context.Context, bucket, key string, tags []Pair) (err error) {
	return
}
func (s *Service) DeleteObject(ctx context.Context, bucket, key string, condition Condition) (err error) {
	return
}
func (s *Service) DeleteObjects(ctx context.Context, bucket string, entries []DeleteEntry) (results []error, err error) {
	return
}
func (s *Service) CopyObject(ctx context.Context, request CopyRequest) (info Info, err error) { return }
func (s *Service) ListObjects(ctx context.Context, request ListRequest) (l Listing, err error) {
	return
}
func (s *Service) CreateUpload(ctx context.Context, request CreateUploadRequest) (u Upload, err error) {
	return
}
func (s *Service) PutPart(ctx context.Context, ref UploadRef, partNumber int, body Body) (p Part, err error) {
	return
}
func (s *Service) CopyPart(ctx context.Context, ref UploadRef, partNumber int, source CopySource, sourceRange *Range) (p Part, err error) {
	return
}
func (s *Service) CompleteUpload(ctx context.Context, request CompleteRequest) (info Info, err error) {
	return
}
func (s *Service) AbortUpload(ctx context.Context, ref UploadRef) (err error) { return }
func (s *Service) ListParts(ctx context.Context, ref UploadRef, afterNumber, limit int) (l PartListing, err error) {
	return
}
func (s *Service) ListUploads(ctx context.Context, request ListUploadsRequest) (l UploadListing, err error) {
	return
}

// UploadStats summarizes one ExpireUploads pass.
type UploadStats struct {
	OpenCount, ExpiredCount int
	OpenBytes               int64
}

func (s *Service) ExpireUploads(ctx context.Context, set int, maxIdle time.Duration) (stats UploadStats, err error) {
	return
}
