// Package object implements the semantics of S3 buckets, objects and multipart
// uploads on top of records and extents, without HTTP. docs/object-format.md
// describes the stored formats and the protocols that span several records.
package object

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/topology"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/format"
	"skerry/internal/kv"
	"skerry/internal/kv/record"
)

const (
	// maxConcurrency bounds the record operations that one request runs at once.
	maxConcurrency = 64

	// A compare-and-swap loop gives up after about 5 s of backoff.
	maxAttemptCount = 48
	maxBackoff      = 250 * time.Millisecond

	// takeoverTimeout is how long a request waits for another one's bucket deletion
	// or upload completion before it cancels that operation. It affects only liveness.
	takeoverTimeout = 2 * time.Second
	pollInterval    = 20 * time.Millisecond

	// cleanupTimeout bounds work that continues after its client has disconnected.
	cleanupTimeout = 5 * time.Second
)

// errConflict makes retryOnConflict run another attempt.
var errConflict = errors.New("record changed concurrently")

// Options are the dependencies of a Service.
type Options struct {
	Layout       *topology.Tracker
	LayoutRecord topology.Updater
	Records      *kv.Service
	Extents      *extentclient.Client
	Gate         *format.Gate
	// AdmitWrite returns ErrQuotaExceeded if bucket has no room for size more bytes.
	AdmitWrite func(ctx context.Context, bucket string, size int64) error
	Logger     *slog.Logger
}

// Service executes S3 operations. It has no state and no background goroutines.
type Service struct {
	layout       *topology.Tracker
	layoutRecord topology.Updater
	records      *kv.Service
	extents      *extentclient.Client
	gate         *format.Gate
	admitWrite   func(ctx context.Context, bucket string, size int64) error
	logger       *slog.Logger
}

// NewService returns a Service that is safe for concurrent use.
func NewService(options Options) *Service {
	return &Service{
		layout: options.Layout, layoutRecord: options.LayoutRecord, records: options.Records, extents: options.Extents,
		gate: options.Gate, admitWrite: options.AdmitWrite, logger: options.Logger,
	}
}

// retryOnConflict repeats attempt, with randomized backoff, while it returns errConflict.
func retryOnConflict(ctx context.Context, attempt func() error) error {
	backoff := clock.Backoff{Min: time.Millisecond, Max: maxBackoff, HasJitter: true}
	for attemptCount := 1; ; attemptCount++ {
		err := attempt()
		if !errors.Is(err, errConflict) {
			return err
		}
		if attemptCount == maxAttemptCount {
			return fmt.Errorf("%w: attemptCount=%d: %v", ErrOperationAborted, attemptCount, err)
		}
		if !backoff.Sleep(ctx) {
			return ctx.Err()
		}
	}
}

// waitUntil polls isDone for at most timeout and returns its last result.
func waitUntil(ctx context.Context, timeout time.Duration, isDone func() (bool, error)) (bool, error) {
	deadline := time.Now().Add(timeout)
	for {
		done, err := isDone()
		if done || err != nil || !time.Now().Before(deadline) {
			return done, err
		}
		if !clock.Sleep(ctx, pollInterval) {
			return false, ctx.Err()
		}
	}
}

// runConcurrently calls task for each index below count and returns each call's error.
func runConcurrently(count int, task func(index int) error) []error {
	results := make([]error, count)
	worker.RunConcurrently(results, maxConcurrency, func(index int, _ error) { results[index] = task(index) })
	return results
}

func newCleanupContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
}

// swapRecord replaces a bucket, scope or upload record if its revision is
// unchanged; the empty revision requires absence. A revision is a random ETag,
// which a recovery or rewrite preserves, unlike the record's version.
func (s *Service) swapRecord(ctx context.Context, key record.Key, revision string, meta, data []byte) (nextRevision string, err error) {
	write := record.Write{ETag: newRevision(), Meta: meta, Data: data}
	return write.ETag, s.writeIfRevision(ctx, key, revision, write)
}

func newRevision() string { return strconv.FormatUint(rand.Uint64(), 36) }

func (s *Service) writeIfRevision(ctx context.Context, key record.Key, revision string, write record.Write) error {
	write.Condition.IfMatch = revision
	if revision == "" {
		write.Condition.IfNoneMatch = "*"
	}
	_, err := s.records.Write(ctx, key, write)
	return convertToConflict(err)
}

// convertToConflict turns the failure of an internal write condition into errConflict.
func convertToConflict(err error) error {
	if isConditionFailure(err) {
		return errConflict
	}
	return err
}

func isConditionFailure(err error) bool {
	return errors.Is(err, record.ErrPreconditionFailed) || errors.Is(err, record.ErrNotFound)
}

// scanRecords iterates over all pages of request, which must have no delimiter. An error is the last element.
func (s *Service) scanRecords(ctx context.Context, request record.ScanRequest) iter.Seq2[record.ScanEntry, error] {
	return func(yield func(record.ScanEntry, error) bool) {
		for {
			entries, truncated, err := s.records.Scan(ctx, request)
			if err != nil {
				yield(record.ScanEntry{}, err)
				return
			}
			for _, entry := range entries {
				if !yield(entry, nil) {
					return
				}
			}
			if !truncated {
				return
			}
			request.StartAt = entries[len(entries)-1].Key.Name + "\x00"
		}
	}
}
