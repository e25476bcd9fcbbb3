package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"skerry/internal/object/event"
	"skerry/internal/object/restore"
	"skerry/internal/object/s3error"
)

// restoreListingTime is the interval of the command's progress. The writes drain at the end of each batch, so a shorter one costs throughput.
const restoreListingTime = time.Second

// RestoreBucket runs one batch of `skerry bucket restore`. Its writes share the capacity of DeleteObjects.
func (s *CommandServer) RestoreBucket(ctx context.Context, request restore.Request) (restore.Result, error) {
	if now := s.options.Keys.GetTime(); request.Time.IsZero() || request.Time.After(now) {
		return restore.Result{}, fmt.Errorf("%w: time=%s, expected one before the cluster's time %s",
			ErrInvalidRequest, request.Time.UTC().Format(time.RFC3339Nano), now.UTC().Format(time.RFC3339Nano))
	}
	ctx = event.WithOrigin(ctx, event.Task{Type: event.Copy, Principal: "skerry:restore"})
	result, err := restore.RunBatch(ctx, restore.Options{
		Objects: s.options.Objects, Buckets: s.options.Buckets, RunStep: s.options.Admission.RunBatchStep, ListingTime: restoreListingTime,
	}, request)
	if errors.Is(err, s3error.ErrInvalidRequest) {
		err = fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return result, err
}
