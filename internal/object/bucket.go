package object

import (
	"context"
	"errors"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
)

type bucketState byte

const (
	bucketDeleted bucketState = iota // also the state of a name that was never used
	bucketActive
	bucketDeleting
)

// bucketIdentity distinguishes a bucket from earlier buckets of the same name.
type bucketIdentity struct {
	generation uint64 // the epoch of its creation
	created    time.Time
}

// bucketRecord is a bucket's main record, or the copy of it in a scope record.
// Neither is ever deleted, so the epochs of a name only increase.
type bucketRecord struct {
	bucketIdentity
	state         bucketState
	epoch         uint64 // incremented by every change of state
	encodedTags   []byte // Data of the main record
	revision      string
	modTime       time.Time
	unknownFields []byte
}

// encodeMeta starts with the byte that makes a scope record open or closed.
func (b *bucketRecord) encodeMeta() []byte {
	meta := []byte{0, formatVersion, byte(b.state)}
	if b.state == bucketActive {
		meta[0] = record.ScopeOpen
	}
	meta = wire.AppendUvarint(meta, b.epoch)
	meta = wire.AppendUvarint(meta, b.generation)
	meta = appendTime(meta, b.created)
	return append(meta, b.unknownFields...)
}

func decodeBucket(value record.Value) (bucketRecord, error) {
	d := wire.NewDecoder(value.Meta)
	d.Byte()
	checkFormatVersion(d)
	b := bucketRecord{state: bucketState(d.Int(int(bucketDeleting))), epoch: d.Uvarint(), encodedTags: value.Data, revision: value.ETag}
	b.generation, b.created = d.Uvarint(), readTime(d)
	b.modTime = value.ModTime
	b.unknownFields = readTaggedFields(d, nil)
	return b, checkDecoded(d, recordname.KindBucket)
}

// readBucketRecord reads a main or scope record. An absent one is deleted, with epoch 0.
func (s *Service) readBucketRecord(ctx context.Context, key record.Key) (bucketRecord, error) {
	value, err := s.records.Get(ctx, key, true)
	if errors.Is(err, record.ErrNotFound) {
		return bucketRecord{}, nil
	}
	if err != nil {
		return bucketRecord{}, err
	}
	return decodeBucket(value)
}

// readBucket returns the main record, also together with ErrNoSuchBucket.
func (s *Service) readBucket(ctx context.Context, name string) (bucketRecord, error) {
	if !hasBucketSyntax(name) {
		return bucketRecord{}, ErrNoSuchBucket
	}
	bucket, err := s.readBucketRecord(ctx, s.locateBucket(name))
	if err == nil && bucket.state == bucketDeleted {
		err = ErrNoSuchBucket
	}
	return bucket, err
}

// readActiveBucket is readBucket that waits for a deletion in progress, and
// aborts it after takeoverTimeout, because its server may have failed.
func (s *Service) readActiveBucket(ctx context.Context, name string) (bucket bucketRecord, err error) {
	isSettled, err := waitUntil(ctx, takeoverTimeout, func() (_ bool, err error) {
		bucket, err = s.readBucket(ctx, name)
		return bucket.state != bucketDeleting, err
	})
	if err == nil && !isSettled {
		if err = s.changeBucketState(ctx, name, &bucket, bucketActive); err == nil {
			s.logger.Warn("aborted a stalled bucket deletion", "bucket", name, "epoch", bucket.epoch)
		}
	}
	return bucket, err
}

// checkReplacement follows the read of a bucket record that a client's request will replace by compare-and-swap.
func (s *Service) checkReplacement(ctx context.Context, name string, bucket *bucketRecord) error {
	return s.records.CheckReplacement(ctx, s.locateBucket(name), bucket.modTime)
}

func (s *Service) swapBucket(ctx context.Context, name string, bucket *bucketRecord) (err error) {
	bucket.revision, err = s.swapRecord(ctx, s.locateBucket(name), bucket.revision, bucket.encodeMeta(), bucket.encodedTags)
	return err
}

func (s *Service) changeBucketState(ctx context.Context, name string, bucket *bucketRecord, state bucketState) error {
	bucket.state = state
	bucket.epoch++
	return s.swapBucket(ctx, name, bucket)
}

// CreateBucket creates a bucket. It succeeds without effect if the bucket exists.
func (s *Service) CreateBucket(ctx context.Context, name string) error {
	if err := ValidateBucketName(name); err != nil {
		return err
	}
	return retryOnConflict(ctx, func() error {
		bucket, err := s.readActiveBucket(ctx, name)
		if !errors.Is(err, ErrNoSuchBucket) {
			return err
		}
		if err := s.checkReplacement(ctx, name, &bucket); err != nil {
			return err
		}
		identity := bucketIdentity{generation: bucket.epoch + 1, created: time.Now()}
		return s.activateBucket(ctx, name, bucketRecord{bucketIdentity: identity, epoch: bucket.epoch, revision: bucket.revision})
	})
}

func (s *Service) activateBucket(ctx context.Context, name string, bucket bucketRecord) error {
	sets := s.listScopeSets(name, allKeys)
	if err := s.changeBucketState(ctx, name, &bucket, bucketActive); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, takeoverTimeout)
	defer cancel()
	if err := s.writeScopes(ctx, name, sets, bucket); err != nil {
		s.logger.Debug("some scopes stay closed until their first write", "bucket", name, "error", err)
	}
	return nil
}

// DeleteBucket deletes a bucket that has no objects, and thereby its open uploads. It needs a quorum in every set.
func (s *Service) DeleteBucket(ctx context.Context, name string) error {
	return retryOnConflict(ctx, func() error {
		bucket, err := s.readBucket(ctx, name)
		if err != nil {
			return err
		}
		if err := s.checkReplacement(ctx, name, &bucket); err != nil {
			return err
		}
		// The common failure must not interrupt the bucket's writers.
		if err := s.checkBucketEmpty(ctx, name, false); err != nil {
			return err
		}
		if bucket.state == bucketActive {
			if err := s.changeBucketState(ctx, name, &bucket, bucketDeleting); err != nil {
				return err
			}
		}
		return s.finishDeletion(ctx, name, bucket)
	})
}

// finishDeletion moves a bucket from bucketDeleting to bucketDeleted or back to
// bucketActive. A scope reopens only after the main record has changed, so the
// final compare-and-swap proves that all scopes stayed closed during the scan.
func (s *Service) finishDeletion(ctx context.Context, name string, bucket bucketRecord) error {
	err := s.closeScopes(ctx, name, bucket)
	if err == nil {
		err = s.checkBucketEmpty(ctx, name, true)
	}
	if err == nil {
		bucket.encodedTags = nil
		return s.changeBucketState(ctx, name, &bucket, bucketDeleted)
	}
	ctx, cancel := newCleanupContext(ctx)
	defer cancel()
	_ = s.activateBucket(ctx, name, bucket) // If this fails, the next write aborts the deletion.
	return err
}

// closeScopes reads the layout after the bucket has left bucketActive, so it
// covers every set in which any server can still open the scope.
func (s *Service) closeScopes(ctx context.Context, name string, bucket bucketRecord) error {
	layout, err := s.layoutRecord.Refresh(ctx)
	if err != nil {
		return err
	}
	return s.writeScopes(ctx, name, layout.ListServingSets(), bucket)
}

func (s *Service) checkBucketEmpty(ctx context.Context, name string, isStrict bool) error {
	entries, _, err := s.records.Scan(ctx, record.ScanRequest{Prefix: recordname.FormatObject(name, ""), Limit: 1, Strict: isStrict})
	// ErrScopeClosed means that the scan met a live version whose recovery was refused.
	if len(entries) > 0 || errors.Is(err, record.ErrScopeClosed) {
		return ErrBucketNotEmpty
	}
	return err
}

// GetBucket describes a bucket, even if the set of its main record has no quorum.
func (s *Service) GetBucket(ctx context.Context, name string) (Bucket, error) {
	identity, err := s.findBucketInAnySet(ctx, name)
	return Bucket{Name: name, Created: identity.created}, err
}

// GetBucketTags returns a bucket's tags, or nil if it has none.
func (s *Service) GetBucketTags(ctx context.Context, name string) ([]Pair, error) {
	bucket, err := s.readBucket(ctx, name)
	if err != nil || len(bucket.encodedTags) == 0 {
		return nil, err
	}
	d := wire.NewDecoder(bucket.encodedTags)
	return readPairs(d), checkDecoded(d, recordname.KindBucket)
}

// SetBucketTags replaces a bucket's tags.
func (s *Service) SetBucketTags(ctx context.Context, name string, tags []Pair) error {
	if err := validateTags(tags, maxBucketTagCount); err != nil {
		return err
	}
	var encodedTags []byte
	if len(tags) > 0 {
		encodedTags = appendPairs(nil, tags)
	}
	return retryOnConflict(ctx, func() error {
		bucket, err := s.readBucket(ctx, name)
		if err != nil {
			return err
		}
		if err := s.checkReplacement(ctx, name, &bucket); err != nil {
			return err
		}
		bucket.encodedTags = encodedTags
		return s.swapBucket(ctx, name, &bucket)
	})
}
