package diskcopy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"skerry/internal/cluster/topology"
	"skerry/internal/storage/volume"
)

const (
	// Passes over open disks end with one that is shorter than shortPassDuration, or not much shorter than its predecessor.
	shortPassDuration = 5 * time.Second
	minPassSpeedup    = 1.5
	// resumeTimeout bounds the request that ends a suspension, which is sent after a cancellation too.
	resumeTimeout = 30 * time.Second
	// stallTimeout detects a disk that hangs while it is closed, which no status shows. The suspension has expired by then.
	stallTimeout = 2 * suspensionTimeout
)

// Remote reaches the Source.
type Remote interface {
	ListDiskFiles(ctx context.Context, index int) ([]File, error)
	// OpenDiskFile returns an error that matches os.ErrNotExist for an absent file.
	OpenDiskFile(ctx context.Context, index int, name string) (io.ReadCloser, error)
	SuspendDisks(context.Context, SuspendRequest) (Suspension, error)
	ResumeDisks(context.Context, ResumeRequest) error
}

// Target copies disks to the machine on which it runs.
type Target struct {
	remote  Remote
	machine topology.Machine
	images  []*image

	passNumber, copiedBytes, totalBytes atomic.Int64
}

// Progress describes the current pass.
type Progress struct {
	PassNumber, CopiedBytes, TotalBytes int64
}

// NewTarget prepares to copy the disks with the given indexes to their paths in machine, which must not hold a disk.
func NewTarget(remote Remote, machine topology.Machine, indexes []int) (*Target, error) {
	t := &Target{remote: remote, machine: machine}
	if err := t.addImages(indexes); err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

// addImages skips the indexes that already have an image.
func (t *Target) addImages(indexes []int) error {
	for _, index := range indexes {
		if slices.ContainsFunc(t.images, func(i *image) bool { return i.index == index }) {
			continue
		}
		if err := t.addImage(index); err != nil {
			return fmt.Errorf("%s cannot receive a copy: %w", t.machine.Disks[index], err)
		}
	}
	return nil
}

func (t *Target) addImage(index int) error {
	directory := t.machine.Disks[index]
	if err := volume.PrepareImage(vfs.Default, directory); err != nil {
		return err
	}
	lock, err := volume.LockImage(vfs.Default, directory)
	if err != nil {
		return fmt.Errorf("exclude other copies: %w", err)
	}
	t.images = append(t.images, &image{remote: t.remote, index: index, directory: directory, lock: lock, copiedBytes: &t.copiedBytes})
	return nil
}

// Close unlocks the copies.
func (t *Target) Close() {
	for _, image := range t.images {
		_ = image.lock.Close() // The lock file has no content.
	}
	t.images = nil
}

// GetProgress may be called concurrently with the other methods.
func (t *Target) GetProgress() Progress {
	return Progress{PassNumber: t.passNumber.Load(), CopiedBytes: t.copiedBytes.Load(), TotalBytes: t.totalBytes.Load()}
}

// CopyOpenDisks copies the disks while they serve, until little remains for ReplaceDisks.
func (t *Target) CopyOpenDisks(ctx context.Context) error {
	var previousDuration time.Duration
	for {
		start := time.Now()
		if err := t.runPass(ctx, false); err != nil {
			return err
		}
		duration := time.Since(start)
		hasConverged := previousDuration > 0 && minPassSpeedup*duration.Seconds() > previousDuration.Seconds()
		if duration < shortPassDuration || hasConverged {
			return nil
		}
		previousDuration = duration
	}
}

func (t *Target) runPass(ctx context.Context, isSourceClosed bool) error {
	t.copiedBytes.Store(0)
	t.totalBytes.Store(0)
	t.passNumber.Add(1)
	copies, ctx := errgroup.WithContext(ctx)
	for _, image := range t.images {
		copies.Go(func() error {
			files, err := image.listOutdatedFiles(ctx)
			if err != nil {
				return err
			}
			for _, file := range files {
				t.totalBytes.Add(file.Size)
			}
			return image.copyFiles(ctx, files, isSourceClosed)
		})
	}
	return copies.Wait()
}

// ReplaceDisks closes the source's disks, completes the copies, and binds the positions to them.
// Even after an error that may have happened, so ActivateCopies must follow in any case.
func (t *Target) ReplaceDisks(ctx context.Context) error {
	return t.replaceDisksAfterCheck(ctx, func() error { return nil })
}

// replaceDisksAfterCheck returns the disks to service instead if check, which follows the last pass, fails.
func (t *Target) replaceDisksAfterCheck(ctx context.Context, check func() error) error {
	var request SuspendRequest
	for _, image := range t.images {
		request.Disks = append(request.Disks, image.index)
	}
	var suspension Suspension
	if err := t.runUnlessStalled(ctx, func(ctx context.Context) (err error) {
		suspension, err = t.remote.SuspendDisks(ctx, request)
		return err
	}); err != nil {
		return err
	}
	replacements, err := t.completeImages(ctx, suspension)
	if err == nil {
		err = check()
	}
	if err != nil {
		replacements = nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), resumeTimeout)
	defer cancel()
	return errors.Join(err, t.remote.ResumeDisks(ctx, ResumeRequest{Token: suspension.Token, Machine: t.machine, Replacements: replacements}))
}

// runUnlessStalled cancels run after a period of stallTimeout in which no byte was copied.
func (t *Target) runUnlessStalled(ctx context.Context, run func(context.Context) error) error {
	previousBytes := int64(0)
	return runWithChecks(ctx, stallTimeout, func(context.Context) error {
		copiedBytes := t.copiedBytes.Load()
		if copiedBytes == previousBytes {
			return fmt.Errorf("%w: the closed disks have sent nothing for %v", errPassInterrupted, stallTimeout)
		}
		previousBytes = copiedBytes
		return nil
	}, run)
}

func (t *Target) completeImages(ctx context.Context, suspension Suspension) (replacements []topology.DiskReplacement, err error) {
	if err := t.runUnlessStalled(ctx, func(ctx context.Context) error {
		if err := t.runPass(ctx, true); err != nil {
			return fmt.Errorf("%w: %w", errPassInterrupted, err) // The next attempt omits a disk that does not open again.
		}
		return nil
	}); err != nil {
		return nil, err
	}
	for _, closed := range suspension.Disks {
		if err := volume.StageImageIdentity(vfs.Default, t.machine.Disks[closed.Index], closed.Identity); err != nil {
			return nil, err
		}
		replacements = append(replacements, closed.DiskReplacement)
	}
	return replacements, nil
}

// ActivateCopies turns the copies at paths to which layout has bound a position of server into
// disks, and deletes the unfinished copies beside them. It returns the paths that hold such a disk, and is idempotent.
func ActivateCopies(fs vfs.FS, layout *topology.Topology, server int, paths []string) (activePaths []string, err error) {
	encoded, err := layout.Encode()
	if err != nil {
		return nil, err
	}
	isBound := func(diskID uint64, err error) bool { return err == nil && layout.Servers[server].IsCopyBound(diskID) }
	if slices.ContainsFunc(paths, func(path string) bool { return isBound(volume.ReadStagedID(fs, path)) }) {
		for _, path := range paths {
			if diskID, err := volume.ReadStagedID(fs, path); errors.Is(err, os.ErrNotExist) || err == nil && !isBound(diskID, nil) {
				// It refuses a disk. After any other error, the server reports the path as unformatted or failed.
				_ = volume.DiscardImage(fs, path)
			}
		}
	}
	for _, path := range paths {
		if isBound(volume.ReadStagedID(fs, path)) {
			if err := volume.WriteLayout(fs, path, encoded); err != nil {
				return nil, err
			}
			if err := volume.ActivateImage(fs, path); err != nil {
				return nil, err
			}
		}
		if isBound(volume.ReadID(fs, path)) {
			activePaths = append(activePaths, path)
		}
	}
	return activePaths, nil
}
