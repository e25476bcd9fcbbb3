package multipart

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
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
func (c *Coordinator) MeasureUploads(ctx context.Context) (map[string]UploadUsage, error) {
	buckets, err := c.buckets.ListIdentities(ctx)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	usageByBucket := make(map[string]UploadUsage)
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(usageScanConcurrency)
	for _, sets := range c.listIndependentScans() {
		scans.Go(func() error {
			uploads, err := c.measureUploadsOfSets(ctx, sets, buckets)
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
func (c *Coordinator) listIndependentScans() [][]int {
	layout := c.layout.Current()
	if len(layout.Moves) > 0 {
		return [][]int{nil}
	}
	return slices.Collect(slices.Chunk(layout.ListServingSets(), 1))
}

func (c *Coordinator) measureUploadsOfSets(ctx context.Context, sets []int, buckets map[string]codec.BucketIdentity) (map[recordname.UploadRef]UploadUsage, error) {
	uploads := make(map[recordname.UploadRef]UploadUsage)
	scan := record.ScanRequest{Sets: sets, Prefix: string(recordname.KindUpload), Limit: codec.MaxPageEntries}
	for upload, err := range c.scanUploads(ctx, scan) {
		if err != nil {
			return nil, err
		}
		bucket, bucketExists := buckets[upload.Bucket]
		if bucketExists && upload.Generation == bucket.Generation && upload.State != codec.UploadCompleted {
			uploads[upload.UploadRef] = UploadUsage{UploadCount: 1, Oldest: upload.Initiated}
		}
	}
	scan.Prefix = string(recordname.KindPart)
	for part, err := range recordio.DecodeEntries(recordio.Scan(ctx, c.records, scan), codec.DecodePart) {
		if err != nil {
			return nil, err
		}
		if usage, isOpen := uploads[part.Name.UploadRef]; isOpen {
			usage.Bytes += part.Size
			uploads[part.Name.UploadRef] = usage
		}
	}
	return uploads, nil
}
