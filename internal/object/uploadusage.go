package object

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
)

// usageScanConcurrency bounds the sets that MeasureUploads scans at a time.
const usageScanConcurrency = 8

// UploadUsage describes the open multipart uploads of one bucket.
type UploadUsage struct {
	UploadCount int
	Bytes       int64
	Oldest      time.Time
}

func (u UploadUsage) addUsage(other UploadUsage) UploadUsage {
	if u.UploadCount == 0 || other.Oldest.Before(u.Oldest) {
		u.Oldest = other.Oldest
	}
	u.UploadCount += other.UploadCount
	u.Bytes += other.Bytes
	return u
}

// MeasureUploads returns the usage of each bucket that has open uploads. It scans each kind of record
// once, so its cost is a request for each page of records, not for each bucket or upload.
func (s *Service) MeasureUploads(ctx context.Context) (map[string]UploadUsage, error) {
	buckets, err := s.scanBucketIdentities(ctx)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	usageByBucket := make(map[string]UploadUsage)
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(usageScanConcurrency)
	for _, sets := range s.listIndependentScans() {
		scans.Go(func() error {
			uploads, err := s.measureUploadsOfSets(ctx, sets, buckets)
			mutex.Lock()
			defer mutex.Unlock()
			for ref, usage := range uploads {
				usageByBucket[ref.Bucket] = usageByBucket[ref.Bucket].addUsage(usage)
			}
			return err
		})
	}
	return usageByBucket, scans.Wait()
}

// listIndependentScans divides the sets into scans that share no key. Both sets of a move list its keys.
func (s *Service) listIndependentScans() [][]int {
	layout := s.layout.Current()
	if len(layout.Moves) > 0 {
		return [][]int{nil}
	}
	return slices.Collect(slices.Chunk(layout.ListServingSets(), 1))
}

// scanBucketIdentities returns the existing buckets by name.
func (s *Service) scanBucketIdentities(ctx context.Context) (map[string]bucketIdentity, error) {
	identities := make(map[string]bucketIdentity)
	for bucket, err := range s.scanBuckets(ctx, "", "") {
		if err != nil {
			return nil, err
		}
		if bucket.state != bucketDeleted {
			identities[bucket.name] = bucket.bucketIdentity
		}
	}
	return identities, nil
}

func (s *Service) measureUploadsOfSets(ctx context.Context, sets []int, buckets map[string]bucketIdentity) (map[UploadRef]UploadUsage, error) {
	uploads := make(map[UploadRef]UploadUsage)
	scan := record.ScanRequest{Sets: sets, Prefix: string(recordname.KindUpload), Limit: MaxPageEntries}
	for upload, err := range s.scanUploads(ctx, scan) {
		if err != nil {
			return nil, err
		}
		bucket, bucketExists := buckets[upload.Bucket]
		if bucketExists && upload.generation == bucket.generation && upload.state != uploadCompleted {
			uploads[upload.UploadRef] = UploadUsage{UploadCount: 1, Oldest: upload.Initiated}
		}
	}
	scan.Prefix = string(recordname.KindPart)
	for part, err := range decodeEntries(s.scanRecords(ctx, scan), decodePart) {
		if err != nil {
			return nil, err
		}
		if usage, isOpen := uploads[part.name.UploadRef]; isOpen {
			usage.Bytes += part.Size
			uploads[part.name.UploadRef] = usage
		}
	}
	return uploads, nil
}
