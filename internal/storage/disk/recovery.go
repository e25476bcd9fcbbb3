package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"

	"skerry/internal/storage/device"
	"skerry/internal/storage/index"
	"skerry/internal/storage/log"
)

const maxRetainedRuns = 64

// recovery is the state of Open.
type recovery struct {
	*Store
	catalog catalog
}

// recoverDirectory brings the index up to date with the log and starts a new run.
func (s *Store) recoverDirectory() error {
	r := &recovery{Store: s}
	for _, step := range []func() error{
		r.removeSpare, r.removeMediaProbe, r.manageSpace, r.repairIdentity, r.applyMedia,
		r.loadCatalog, r.bindFlash, r.loadSegments, r.loadIndex,
		r.discardTornTail, r.replayLog, r.dropRolledBackShards, r.recoverState, r.startRun,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// reportLoss durably notes that a record may have been lost, before a repair removes the evidence.
func (r *recovery) reportLoss(cause error) error {
	if !r.catalog.lossDetected {
		r.options.Logger.Error("disk may have lost records and must be compared with its peers", "cause", cause)
	}
	r.catalog.lossDetected = true
	return r.writeCatalog(&r.catalog)
}

// reportMissingLog is reportLoss for log bytes to which the index may still refer.
func (r *recovery) reportMissingLog(cause error) error {
	r.catalog.rebuildingIndex = true
	return r.reportLoss(cause)
}

func (r *recovery) loadCatalog() error {
	path := r.resolvePath(catalogFile)
	body, err := readMetafile(r.device.FS, path)
	if errors.Is(err, syscall.EIO) {
		// As in readOrFillBlock, an error counts as damage only while other blocks are readable.
		if err := r.device.Probe(); err != nil {
			return err
		}
		body, err = readMetafile(r.device.FS, path)
	}
	if err == nil {
		r.catalog, err = decodeCatalog(body)
	}
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrDamaged) || errors.Is(err, syscall.EIO) {
		r.catalog = catalog{spans: []log.Span{{}}}
		return r.reportMissingLog(fmt.Errorf("read catalog: %w", err))
	}
	r.history = r.catalog.history
	return err
}

// loadIndex opens the index, or replaces it with an empty one if it cannot be trusted.
func (r *recovery) loadIndex() error {
	cause := r.openVerifiedIndex()
	if cause == nil || r.Err() != nil {
		return r.Err()
	}
	if device.IsResourceExhausted(cause) {
		return cause
	}
	r.options.Logger.Warn("rebuilding the index from the log", "cause", cause)
	r.closeIndex()
	r.catalog.rebuildingIndex = true
	if err := r.writeCatalog(&r.catalog); err != nil {
		return err
	}
	if r.history.logIncomplete || errors.Is(cause, errLogTruncated) {
		if err := r.reportLoss(fmt.Errorf("the log does not reproduce the index: %w", cause)); err != nil {
			return err
		}
	}
	path := r.resolvePath(indexDirectory)
	if err := r.device.FS.RemoveAll(path); err != nil {
		return err
	}
	if err := createDirectories(r.device.FS, path); err != nil {
		return err
	}
	var err error
	if r.index, err = r.openIndex(); err == nil {
		r.publishSummary(summary{recordFloor: r.history.recordFloor})
	}
	return err
}

func (r *recovery) openIndex() (*index.Index, error) {
	return index.Open(index.Options{
		Device:       r.device,
		Directory:    r.resolvePath(indexDirectory),
		DamagedPath:  r.resolvePath(indexDamagedFile),
		Cache:        r.options.Cache,
		MaxOpenFiles: r.options.MaxOpenFiles - r.options.getHandleCapacity(),
		Logger:       r.options.Logger,
	})
}

var errLogTruncated = errors.New("log is truncated")

func (r *recovery) openVerifiedIndex() error {
	_, err := r.device.FS.Stat(r.resolvePath(indexDamagedFile))
	if err == nil || r.catalog.rebuildingIndex {
		return ErrDamaged
	}
	if r.index, err = r.openIndex(); err != nil {
		return err
	}
	value, err := index.GetValue(r.index.DB, []byte{summaryPrefix})
	if err != nil {
		return err
	}
	stored, err := decodeSummary(value)
	switch {
	case err != nil:
		return err
	case stored.position < r.catalog.getEnd():
		// Pebble treats a damaged MANIFEST record as the end of the file.
		return fmt.Errorf("index ends at position=%d, expected at least %d", stored.position, r.catalog.getEnd())
	case stored.position > r.log.getEnd():
		return fmt.Errorf("%w at position=%d, expected at least %d", errLogTruncated, r.log.getEnd(), stored.position)
	}
	r.publishSummary(stored)
	return nil
}

// replayLog moves the entries after the index's position into the index.
func (r *recovery) replayLog() error {
	start := r.summary.position
	var replayedSize int64
	for _, source := range r.log.segments {
		if r.catalog.rebuildingIndex && r.options.OnIndexRebuild != nil {
			r.options.OnIndexRebuild(float64(replayedSize) / float64(max(1, r.log.size)))
		}
		replayedSize += source.Size()
		var replayErr error
		scanErr := r.newLogReader(context.Background(), Maintenance).Scan(log.Span{Start: max(start, source.Start), End: source.End}, func(e *log.Entry) bool {
			replayErr = r.replayEntry(e)
			return replayErr == nil
		})
		if err := errors.Join(scanErr, replayErr); err != nil {
			return err
		}
	}
	r.activeStart = r.summary.position
	if r.activeStart == r.log.getEnd() {
		return nil
	}
	r.freezeOverlayLocked(r.log.getEnd())
	return r.indexFrozenOverlay()
}

func (r *recovery) replayEntry(e *log.Entry) error {
	if !e.Kind.IsValid() {
		r.reportDamagedSegment(e.Location.Position)
		if r.catalog.lossDetected {
			return nil
		}
		return r.reportLoss(fmt.Errorf("invalid log entry at position=%d, size=%d", e.Location.Position, e.Location.Size))
	}
	// A state value after a lost entry may assert that the disk holds that entry.
	followsLoss := r.catalog.lossDetected && e.Table == log.StateTable
	if e.Kind == log.KindPadding || followsLoss || r.history.isDiscarded(e) {
		return nil
	}
	e.Header = bytes.Clone(e.Header)
	r.active.add(e)
	if r.active.keyCount < 2*maxCheckpointBacklog*r.options.CheckpointKeyCount {
		return nil
	}
	r.freezeOverlayLocked(e.Location.GetEnd())
	return r.indexFrozenOverlay()
}

// startRun commits all decisions of the recovery with one catalog.
func (r *recovery) startRun() error {
	end := r.log.getEnd()
	if r.catalog.rebuildingIndex {
		r.history.changeFloor = end
		r.history.logIncomplete = false
	}
	if r.catalog.lossDetected {
		r.history.stateFloor = end
		r.history.changeFloor = end
		r.history.runs = nil
	}
	r.history.runs = append(r.history.runs[max(0, len(r.history.runs)+1-maxRetainedRuns):], run{id: r.runID, start: end})
	r.changes = recentChanges{Span: log.Span{Start: end, End: end}, capacity: r.options.CheckpointKeyCount}
	return r.writeCatalog(&catalog{history: r.history, spans: r.log.listSpans(end)})
}
