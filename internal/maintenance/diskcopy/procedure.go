package diskcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"skerry/internal/base/clock"
)

const (
	pollInterval = time.Second
	// diskPollInterval separates the checks of the disks during a pass, which can last for hours.
	diskPollInterval = 5 * time.Second
	// maxDiskFailureCount ends a copy during which disks keep failing, which may be at the same file.
	maxDiskFailureCount = 5
	// The random delay before another attempt separates copies whose drains have blocked each other.
	minAttemptDelay = 10 * time.Second
	maxAttemptDelay = 5 * time.Minute
)

// errPostponed ends an attempt that has changed nothing, and that may succeed later.
var errPostponed = errors.New("the switch was postponed")

// errPassInterrupted ends an attempt that may succeed without a disk that has failed.
var errPassInterrupted = errors.New("a pass over the disks was interrupted")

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
	for failureCount := 0; ; {
		selected, err := t.prepareSwitch(ctx, server)
		isPrepared := err == nil
		if isPrepared {
			if err = t.switchDisks(ctx, server, selected); err == nil {
				return nil
			}
			if cancelErr := server.CancelDrain(ctx); cancelErr != nil {
				return errors.Join(err, cancelErr)
			}
		}
		if errors.Is(err, errPassInterrupted) && failureCount < maxDiskFailureCount {
			failureCount++
		} else if !errors.Is(err, errPostponed) {
			return err
		}
		if isPrepared && !backoff.Sleep(ctx) {
			return ctx.Err()
		}
	}
}

// prepareSwitch returns the disks in service once server can stop, and each of them has a copy.
func (t *Target) prepareSwitch(ctx context.Context, server Server) (DisksInService, error) {
	for {
		selected, err := t.selectDisks(ctx, server)
		if err != nil {
			return nil, err
		}
		if err := t.copySelectedDisks(ctx, server, selected); err != nil {
			return nil, err
		}
		if err := waitUntilStoppable(ctx, server); err != nil {
			return nil, err
		}
		if current, err := server.ListDisksInService(ctx); err != nil || maps.Equal(current, selected) {
			return selected, err
		}
	}
}

// copySelectedDisks is CopyOpenDisks, but returns errPassInterrupted if one of selected fails. A read from a hung disk never returns.
func (t *Target) copySelectedDisks(ctx context.Context, server Server, selected DisksInService) error {
	checkDisks := func(ctx context.Context) error {
		current, err := server.ListDisksInService(ctx)
		for index, previousCount := range selected {
			if failureCount, isInService := current[index]; err == nil && (!isInService || failureCount != previousCount) {
				return fmt.Errorf("%w: the disk with index=%d has failed", errPassInterrupted, index)
			}
		}
		return nil
	}
	err := runWithChecks(ctx, diskPollInterval, checkDisks, t.CopyOpenDisks)
	if err == nil || errors.Is(err, errPassInterrupted) {
		return err
	}
	// The status may lag behind the failure of a disk.
	clock.Sleep(ctx, pollInterval)
	return errors.Join(err, checkDisks(ctx))
}

// runWithChecks calls check after each interval until run returns. An error of check cancels run, and replaces its error.
func runWithChecks(ctx context.Context, interval time.Duration, check, run func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var checkErr error
	var checks sync.WaitGroup
	checks.Go(func() {
		defer cancel()
		for checkErr == nil && clock.Sleep(ctx, interval) {
			checkErr = check(ctx)
		}
	})
	err := run(ctx)
	cancel()
	checks.Wait()
	if err == nil {
		return nil
	}
	return cmp.Or(checkErr, err)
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

func (t *Target) switchDisks(ctx context.Context, server Server, selected DisksInService) error {
	if err := server.Drain(ctx); err != nil {
		return err
	}
	// The wait and the drain can be long, so further passes and another check follow them.
	if err := t.copySelectedDisks(ctx, server, selected); err != nil {
		return err
	}
	if canStop, err := server.CanStop(ctx); err != nil {
		return err
	} else if !canStop {
		return errPostponed
	}
	return t.replaceDisksAfterCheck(ctx, func() error { return t.addReturnedDisks(ctx, server) })
}
