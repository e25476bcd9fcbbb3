// Package restore makes the state that a versioned bucket had at an earlier time current again. It only adds versions and delete markers.
package restore

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/object/bucket"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

const (
	// maxRunningKeyCount bounds the goroutines of a batch. Options.RunStep decides how many of them write.
	maxRunningKeyCount = 512
	// maxReportedFailureCount bounds Result.Failures.
	maxReportedFailureCount = 10
)

// Options are the dependencies of RunBatch.
type Options struct {
	Objects *object.Store
	Buckets *bucket.Catalog
	RunStep object.StepRunner
	// ListingTime is how long a batch begins further pages.
	ListingTime time.Duration
}

// Request selects the keys of one batch. Keys are bytes, because earlier releases have stored some that are not UTF-8.
type Request struct {
	Bucket   string    `json:"bucket"`
	Prefix   string    `json:"prefix,omitempty"`
	Time     time.Time `json:"time"`
	IsDryRun bool      `json:"dry_run,omitempty"`
	// After is the Result.Next of the previous batch.
	After []byte `json:"after,omitempty"`
}

// Counts has the number of keys with each outcome.
type Counts struct {
	Restored  int `json:"restored"`
	Deleted   int `json:"deleted"`
	Unchanged int `json:"unchanged"`
	Failed    int `json:"failed"`
}

// Add returns the sum of c and other.
func (c Counts) Add(other Counts) Counts {
	return Counts{Restored: c.Restored + other.Restored, Deleted: c.Deleted + other.Deleted, Unchanged: c.Unchanged + other.Unchanged, Failed: c.Failed + other.Failed}
}

// Change is the restoration of a version, or the deletion of a key if VersionID is empty.
type Change struct {
	Key       string `json:"key"`
	VersionID string `json:"version_id,omitempty"`
}

// Result describes one batch.
type Result struct {
	Counts
	// Changes is set only in a dry run, in key order.
	Changes []Change `json:"changes,omitempty"`
	// Failures describes the first keys that have failed.
	Failures []string `json:"failures,omitempty"`
	// Next is empty after the last batch.
	Next []byte `json:"next,omitempty"`
}

type batch struct {
	Options
	request Request
	writes  errgroup.Group

	mutex  sync.Mutex // guards result
	result Result
}

// RunBatch restores the next keys. It keeps no state, and repeating it changes no key twice. A key that fails is no error.
func RunBatch(ctx context.Context, options Options, request Request) (Result, error) {
	mode, err := options.Buckets.GetVersioning(ctx, request.Bucket)
	if err != nil {
		return Result{}, err
	}
	if mode != protocol.VersioningEnabled {
		return Result{}, fmt.Errorf("%w: versioning is not enabled in bucket %q, so a restore would destroy objects", s3error.ErrInvalidRequest, request.Bucket)
	}
	b := &batch{Options: options, request: request}
	b.writes.SetLimit(maxRunningKeyCount)
	after, deadline := string(request.After), time.Now().Add(options.ListingTime)
	for isFirst := true; isFirst || err == nil && after != "" && time.Now().Before(deadline); isFirst = false {
		after, err = b.startPage(ctx, after)
	}
	_ = b.writes.Wait() // The writes record their failures in b.result.
	b.result.Next = []byte(after)
	return b.result, err
}

// startPage starts the changes of the keys in the page that follows the key after. It returns the last of these keys, or "" at the end.
func (b *batch) startPage(ctx context.Context, after string) (lastKey string, err error) {
	listing, err := b.Objects.ListVersions(ctx, object.VersionListRequest{
		Bucket: b.request.Bucket, Prefix: b.request.Prefix, KeyMarker: after, Limit: codec.MaxPageEntries, IncludesMetadata: true,
	})
	if err != nil {
		return "", err
	}
	groups := listing.SplitByKey()
	for groupIndex, versions := range groups {
		var target *object.VersionSummary
		if index := slices.IndexFunc(versions, b.isOldEnough); index >= 0 {
			target = &versions[index]
		} else if listing.Truncated && groupIndex == len(groups)-1 {
			if groupIndex > 0 {
				break // The next page begins with this key.
			}
			oldest := versions[len(versions)-1]
			if target, err = b.Objects.FindVersionAt(ctx, b.request.Bucket, oldest.Key, b.request.Time, oldest.Version.ID); err != nil {
				return "", err
			}
		}
		b.startKey(ctx, &versions[0], target)
		lastKey = versions[0].Key
	}
	if !listing.Truncated {
		return "", nil
	}
	return lastKey, nil
}

func (b *batch) isOldEnough(version object.VersionSummary) bool {
	return !version.ModTime.After(b.request.Time)
}

// startKey makes target, which is nil if the key did not exist, the successor of current.
func (b *batch) startKey(ctx context.Context, current, target *object.VersionSummary) {
	change, counts := Change{Key: current.Key}, Counts{Deleted: 1}
	if isObject(target) {
		change.VersionID, counts = target.VersionID, Counts{Restored: 1}
	}
	switch {
	case isEquivalent(current, target):
		b.recordOutcome(Counts{Unchanged: 1}, nil)
	case b.request.IsDryRun:
		b.result.Changes = append(b.result.Changes, change)
		b.recordOutcome(counts, nil)
	default:
		b.writes.Go(func() error {
			set := b.Objects.LocateObject(b.request.Bucket, change.Key).Set
			err := b.RunStep(ctx, set, 1, func(ctx context.Context) error { return b.applyChange(ctx, change, current) })
			if err != nil {
				counts, err = Counts{Failed: 1}, fmt.Errorf("%q: %w", change.Key, err)
			}
			b.recordOutcome(counts, err)
			return nil
		})
	}
}

func (b *batch) recordOutcome(counts Counts, failure error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.result.Counts = b.result.Add(counts)
	if failure != nil && len(b.result.Failures) < maxReportedFailureCount {
		b.result.Failures = append(b.result.Failures, failure.Error())
	}
}

var errConcurrentWrite = errors.New("the key was written during the restore; stop its writers")

// applyChange fails if listed is no longer the current version, so that a delayed batch hides no newer write.
func (b *batch) applyChange(ctx context.Context, change Change, listed *object.VersionSummary) (err error) {
	// A key's revision also changes when a noncurrent version is removed, or is moved to its row.
	const attemptCount = 4
	current := listed
	for range attemptCount {
		if change.VersionID != "" {
			_, err = b.Objects.RestoreVersion(ctx, b.request.Bucket, change.Key, change.VersionID, current.Revision)
		} else {
			err = b.Objects.RestoreAbsence(ctx, b.request.Bucket, change.Key, current.Revision)
		}
		if !errors.Is(err, s3error.ErrPreconditionFailed) && !errors.Is(err, s3error.ErrNoSuchKey) {
			return err
		}
		if current, err = b.Objects.FindNewestVersion(ctx, b.request.Bucket, change.Key, record.VersionID{}); err != nil {
			return err
		}
		if current == nil || current.VersionID != listed.VersionID || !current.ModTime.Equal(listed.ModTime) {
			break
		}
	}
	return errConcurrentWrite
}

func isObject(version *object.VersionSummary) bool { return version != nil && !version.IsDeleteMarker }

// isEquivalent reports whether clients see the same object, or none, in both states. It makes a restore repeatable.
func isEquivalent(current, target *object.VersionSummary) bool {
	if !isObject(current) || !isObject(target) {
		return isObject(current) == isObject(target)
	}
	return current == target || current.ETag == target.ETag && current.Size == target.Size &&
		reflect.DeepEqual(current.Checksum, target.Checksum) && reflect.DeepEqual(current.Metadata, target.Metadata)
}
