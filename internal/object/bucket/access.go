package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"skerry/internal/base/fair"
	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/s3error"
)

// Every request needs its bucket's access document: the policy, the public access block and the notification rules. So that the document's set
// is no single point of failure, the main record and with it every scope has a copy. A change applies once the
// document is written, and is acknowledged once all scopes have it. Any open scope thus has every acknowledged change.

// MaxDocumentAge is how long a server may use a cached document of a bucket.
const MaxDocumentAge = 3 * time.Second

const (
	// firstCopyDelay is how long a read waits for the document before it also asks a scope, and nextCopyDelay
	// how long it waits for each scope. A bucket in use is read a second before its document is needed.
	firstCopyDelay = 250 * time.Millisecond
	nextCopyDelay  = 100 * time.Millisecond
	// copyTimeout bounds the writes of the copies.
	copyTimeout = 10 * time.Second
)

// ErrPartlyCopied reports a change of an access document that applies, but that some set lacks.
var ErrPartlyCopied = errors.New("the change applies, but could not be stored in every set; repeat the request once all sets have a quorum")

// UpdateAccess replaces the access document of bucket, which is nil at first, by the result of update, which must not be empty.
// It calls announce once the document may have changed. It needs a quorum in every set, or returns ErrPartlyCopied.
func (c *Catalog) UpdateAccess(ctx context.Context, bucket string, update func(current []byte) ([]byte, error), announce func()) error {
	if err := c.gate.Require(format.Version5, "a bucket policy, notification rules or a change of the public access block"); err != nil {
		return err
	}
	err := c.updateConfiguration(ctx, bucket, recordname.KindAccess, func(current []byte) ([]byte, error) {
		document, err := update(current)
		if err != nil {
			return nil, err
		}
		return document, c.markAccess(ctx, bucket)
	})
	announce()
	if err != nil {
		return err
	}
	// The copies repeat a committed fact, so they depend neither on the client nor on a permission that it has just lost.
	ctx, cancel := context.WithTimeout(fair.WithOwner(context.Background(), fair.GetOwner(ctx)), copyTimeout)
	defer cancel()
	if err := c.copyAccess(ctx, bucket); err != nil {
		c.logger.Warn("some sets lack the latest bucket policy", "bucket", bucket, "error", err)
		return ErrPartlyCopied
	}
	return nil
}

// markAccess precedes the write of an access document, whose copies may never be written.
func (c *Catalog) markAccess(ctx context.Context, name string) error {
	bucket, err := c.readActiveBucket(ctx, name)
	if err != nil || bucket.MayHaveAccess {
		return err
	}
	bucket.MayHaveAccess = true
	return c.swapBucket(ctx, name, &bucket)
}

// copyAccess writes the main record even if its copy is equal, which fails the swap of any caller that has read an older document.
func (c *Catalog) copyAccess(ctx context.Context, name string) error {
	err := recordio.RetryOnConflict(ctx, func() error {
		bucket, err := c.readActiveBucket(ctx, name)
		if err != nil {
			return err
		}
		stored, err := c.readDocumentRecord(ctx, name, recordname.KindAccess)
		if err != nil || stored.Generation != bucket.Generation {
			return err
		}
		bucket.AccessCopy = string(stored.Document)
		return c.changeBucketState(ctx, name, &bucket, codec.BucketActive)
	})
	if err != nil {
		return err
	}
	// A set that this layout lacks gets its scope from a later read of the main record.
	_, refreshErr := c.layoutRecord.Refresh(ctx)
	return cmp.Or(c.openScope(ctx, name, AllKeys), refreshErr)
}

// RepairAccessCopies completes the interrupted changes of the access documents in set.
func (c *Catalog) RepairAccessCopies(ctx context.Context, set int) (firstErr error) {
	if c.gate.Version() < format.Version5 {
		return nil
	}
	scan := record.ScanRequest{Sets: []int{set}, Prefix: recordname.KindAccess.FormatPrefix(), Limit: codec.MaxPageEntries}
	for entry, err := range recordio.Scan(ctx, c.records, scan) {
		if err != nil {
			return err
		}
		name, _ := recordname.Parse(entry.Key.Name)
		if err := c.repairAccessCopy(ctx, name.Bucket); !errors.Is(err, s3error.ErrNoSuchBucket) {
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return firstErr
}

func (c *Catalog) repairAccessCopy(ctx context.Context, name string) error {
	document, err := c.GetBucketConfiguration(ctx, name, recordname.KindAccess)
	if err != nil {
		return err
	}
	for _, set := range c.listScopeSets(name, AllKeys) {
		scope, readErr := c.readBucketRecord(ctx, locateScope(name, set))
		if err = cmp.Or(err, readErr); scope.State == codec.BucketActive && scope.AccessCopy != string(document) {
			return c.copyAccess(ctx, name)
		}
	}
	return err
}

// AccessRecord is the result of ReadAccess.
type AccessRecord struct {
	codec.ConfigurationRecord
	// IsCopy means that a scope has answered, so that only Document is set.
	IsCopy bool
}

// ReadAccess returns an access document of bucket, which need not exist, that includes every acknowledged change.
// It succeeds if the document's set or a set with an open scope has a quorum.
func (c *Catalog) ReadAccess(ctx context.Context, bucket string) (AccessRecord, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		AccessRecord
		err error
	}
	sets, documentSet := c.listScopeSets(bucket, AllKeys), c.locateBucket(bucket).Set
	results := make(chan result, len(sets)+1)
	go func() {
		documents, err := c.ReadDocuments(ctx, bucket, recordname.KindAccess)
		results <- result{AccessRecord{ConfigurationRecord: documents[FindDocumentIndex(recordname.KindAccess)]}, err}
	}()
	// Sets on the same servers fail together, and neighbours in the layout often share them.
	order := rand.Perm(len(sets))
	var firstErr error
	for delay, runningCount, closedCount := firstCopyDelay, 1, 0; ; delay = nextCopyDelay {
		select {
		case next := <-results:
			if next.err == nil {
				return next.AccessRecord, nil
			}
			if errors.Is(next.err, record.ErrScopeClosed) {
				closedCount++ // The bucket probably does not exist.
			} else {
				firstErr = cmp.Or(firstErr, next.err)
			}
			runningCount--
		case <-time.After(delay):
		}
		if len(order) > 0 && sets[order[0]] == documentSet {
			order = order[1:]
		}
		if len(order) > 0 && closedCount < maxFallbackSetCount {
			set := sets[order[0]]
			order = order[1:]
			runningCount++
			go func() {
				copied, err := c.readAccessCopy(ctx, bucket, set)
				results <- result{copied, err}
			}()
		} else if runningCount == 0 {
			return AccessRecord{}, cmp.Or(firstErr, record.ErrUnavailable)
		}
	}
}

func (c *Catalog) readAccessCopy(ctx context.Context, bucket string, set int) (AccessRecord, error) {
	scope, err := c.readBucketRecord(ctx, locateScope(bucket, set))
	if err == nil && scope.State != codec.BucketActive {
		err = fmt.Errorf("set=%d: %w", set, record.ErrScopeClosed)
	}
	return AccessRecord{ConfigurationRecord: codec.ConfigurationRecord{Document: []byte(scope.AccessCopy)}, IsCopy: true}, err
}
