package diskcopy

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"skerry/internal/base/clock"
)

const (
	pollInterval = time.Second
	// maxDiskFailureCount ends a copy during which disks keep failing, which may be at the same file.
	maxDiskFailureCount = 5
	// The random delay before another attempt separates copies whose drains have blocked each other.
	minAttemptDelay = 10 * time.Second
	maxAttemptDelay = 5 * time.Minute
)

// errPostponed ends an attempt that has changed nothing, and that may succeed later.
var errPostponed = errors.New("the switch was postponed")

// DisksInService maps the index of a disk in its server's configuration to the number of its failures.
type DisksInService map[int]uint64

// ListIndexes returns them in ascending order.
func (d DisksInService) ListIndexes() []int { return slices.Sorted(maps.Keys(d)) }

// Server controls the server of the Source through its cluster.
type Server interface {
	ListDisksInService(context.Context) (DisksInService, error)
	// CanStop counts the other servers that are draining as stopped.
	CanStop(context.Context) (bool, error)
	Drain(context.Context) error
	CancelDrain(context.Context) error
}

// MoveServer copies the disks of server, and replaces them as ReplaceDisks does. It follows those that leave
// service or return meanwhile. It never waits for other servers while server is drained, because they may wait for it.
func (t *Target) MoveServer(ctx context.Context, server Server) error {
	backoff := clock.Backoff{Min: minAttemptDelay, Max: maxAttemptDelay, HasJitter: true}
	for {
		if err := t.prepareSwitch(ctx, server); err != nil {
			return err
		}
		err := t.switchDisks(ctx, server)
		if err == nil {
			return nil
		}
		if cancelErr := server.CancelDrain(ctx); cancelErr != nil || !errors.Is(err, errPostponed) {
			return errors.Join(err, cancelErr)
		}
		if !backoff.Sleep(ctx) {
			return ctx.Err()
		}
	}
}

// prepareSwitch returns once server can stop, and each of its disks in service has a copy.
func (t *Target) prepareSwitch(ctx context.Context, server Server) error {
	for failureCount := 0; ; {
		selected, err := t.selectDisks(ctx, server)
		if err != nil {
			return err
		}
		if copyErr := t.CopyOpenDisks(ctx); copyErr != nil {
			// The status may lag behind the failure of a disk.
			clock.Sleep(ctx, pollInterval)
			current, err := server.ListDisksInService(ctx)
			if failureCount++; err != nil || maps.Equal(current, selected) || failureCount > maxDiskFailureCount {
				return copyErr
			}
			continue
		}
		if err := waitUntilStoppable(ctx, server); err != nil {
			return err
		}
		if current, err := server.ListDisksInService(ctx); err != nil || maps.Equal(current, selected) {
			return err
		}
	}
}

// selectDisks waits until a disk is in service, and then has an image of exactly those that are. The files of the others stay.
func (t *Target) selectDisks(ctx context.Context, server Server) (DisksInService, error) {
	for {
		disks, err := server.ListDisksInService(ctx)
		if err != nil {
			return nil, err
		}
		if len(disks) > 0 {
			t.Close()
			return disks, t.addImages(disks.ListIndexes())
		}
		if !clock.Sleep(ctx, pollInterval) {
			return nil, ctx.Err()
		}
	}
}

func waitUntilStoppable(ctx context.Context, server Server) error {
	for {
		if canStop, err := server.CanStop(ctx); canStop || err != nil {
			return err
		}
		if !clock.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}

// addReturnedDisks returns errPostponed if it has added an image.
func (t *Target) addReturnedDisks(ctx context.Context, server Server) error {
	disks, err := server.ListDisksInService(ctx)
	if err != nil {
		return err
	}
	previousCount := len(t.images)
	if err := t.addImages(disks.ListIndexes()); err != nil || len(t.images) == previousCount {
		return err
	}
	return errPostponed
}

func (t *Target) switchDisks(ctx context.Context, server Server) error {
	if err := server.Drain(ctx); err != nil {
		return err
	}
	// The wait and the drain can be long, so further passes and another check follow them.
	if err := t.CopyOpenDisks(ctx); err != nil {
		return err
	}
	if canStop, err := server.CanStop(ctx); err != nil {
		return err
	} else if !canStop {
		return errPostponed
	}
	return t.replaceDisksAfterCheck(ctx, func() error { return t.addReturnedDisks(ctx, server) })
}
