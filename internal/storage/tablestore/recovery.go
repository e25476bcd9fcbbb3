package tablestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"skerry/internal/storage/device"
	"skerry/internal/storage/index"
	"skerry/internal/storage/log"
	"skerry/internal/storage/scheduler"
	"skerry/internal/storage/volume"
)

const (
	maxRetainedRuns = 64
	// lostPositionCount exceeds the log that a disk writes between two checkpoints.
	lostPositionCount = 1 << 36
)

// recovery is the state of Recover.
type recovery struct {
	*Store
	catalog       catalog
	verifyExtents ExtentVerifier
	// lastGroup is the only part of the log whose write a power loss may have interrupted.
	lastGroup log.Span
}

// ExtentVerifier returns a removal for each extent whose bytes the disk lacks although the log lists it.
// The disk is known to hold everything that the log had before catalogEnd. It may read the tables.
// lacksEntries means that the index was rebuilt from an incomplete log.
type ExtentVerifier func(catalogEnd uint64, lacksEntries bool) (removals []log.Entry, err error)

// Recover loads the log, brings the index up to date with it, and starts a new run.
func (s *Store) Recover(verifyExtents ExtentVerifier) error {
	s.preloader = index.NewPreloader(s.device, s.volume.ResolvePath(volume.IndexDirectory), index.Residency{
		MaxBytes: s.options.IndexMemoryBytes, GetAccess: getRowAccess, Position: s.volume.Identity().Position,
	})
	r := &recovery{Store: s, verifyExtents: verifyExtents}
	if err := runSteps(r.loadCatalog, r.bindFlash, r.loadSegments); err != nil {
		return err
	}
	err := runSteps(r.preloadIndex, r.loadIndex, r.preloadIndex, r.discardTornTail, r.replayLog, r.dropLostExtents, r.recoverState, r.startRun)
	if device.IsOutOfSpace(err) && !s.volume.HasBallast() && s.volume.GetIndexSpace().IsLow() {
		return errors.Join(err, r.releaseIndexSpace())
	}
	return err
}

func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (r *recovery) bindFlash() error {
	return r.volume.BindFlash(volume.Catalog{
		End: r.catalog.getEnd(), IsReliable: !r.catalog.lossDetected, RecordFlashLoss: r.recordFlashLoss,
		RecordDamagedSegment: r.recordDamagedSegment,
	})
}

func (r *recovery) recordDamagedSegment(path string) error {
	if name := filepath.Base(path); !slices.Contains(r.catalog.damagedSegmentNames, name) {
		r.catalog.damagedSegmentNames = append(r.catalog.damagedSegmentNames, name)
	}
	return r.writeCatalog(&r.catalog)
}

func (r *recovery) recordFlashLoss(cause error) error {
	// Containers are named after log positions, so the lost positions must not recur.
	start := r.catalog.getEnd() + lostPositionCount
	r.catalog.spans = append(r.catalog.spans, log.Span{Start: start, End: start})
	return r.reportMissingLog(cause)
}

func (r *recovery) loadSegments() error {
	if err := r.log.LoadSegments(r.catalog.spans, r.reportMissingLog); err != nil {
		return err
	}
	for _, loaded := range r.log.ListSegments() {
		if slices.Contains(r.catalog.damagedSegmentNames, filepath.Base(loaded.Path)) {
			r.reportDamagedSegment(loaded.Start)
		}
	}
	return nil
}

// preloadIndex precedes the replay, which looks up each of its keys. The disk takes no request before, so
// its set avoids it instead of queueing lookups behind seeks. It runs twice, because only the open index
// tells which rows to keep if they exceed their memory.
func (r *recovery) preloadIndex() error {
	if r.preloader.IsRequired() && !r.catalog.rebuildingIndex {
		r.preloader.LoadTables(r.index, r.options.OnIndexLoad)
	}
	return nil
}

func (r *recovery) discardTornTail() (err error) {
	r.lastGroup, err = r.log.DiscardTornTail(max(r.catalog.getEnd(), r.summary.position))
	return err
}

// dropLostExtents removes the shards whose bytes the disk lacks. The loss deletes
// the state values, so the disk is compared with its peers before it votes, and inspected before it is healthy.
func (r *recovery) dropLostExtents() error {
	removals, err := r.verifyExtents(r.catalog.getEnd(), r.catalog.lossDetected && r.catalog.rebuildingIndex)
	if err != nil || len(removals) == 0 {
		return err
	}
	if err := r.reportLossAfter(r.log.GetEnd(), fmt.Errorf("the containers lack shardCount=%d that the log lists", len(removals))); err != nil {
		return err
	}
	// The log cannot be written yet. There, the entries of the repairs supersede those of these shards.
	for _, removal := range removals {
		r.active.addOperation(removal.Table, removal.Key, removal.Operation)
	}
	r.freezeOverlayLocked(r.log.GetEnd())
	return r.indexFrozenOverlay()
}

// reportLoss durably notes that a record may have been lost, before a repair removes the evidence.
func (r *recovery) reportLoss(cause error) error { return r.reportLossAfter(0, cause) }

// reportLossAfter is reportLoss for a loss that leaves the log intact up to intactLogEnd, and includes
// no removal that a checkpoint has covered.
func (r *recovery) reportLossAfter(intactLogEnd uint64, cause error) error {
	if r.catalog.lossDetected {
		intactLogEnd = min(intactLogEnd, r.catalog.intactLogEnd)
	} else {
		r.volume.Logger.Error("disk may have lost records and must be compared with its peers", "cause", cause)
	}
	r.catalog.lossDetected = true
	r.catalog.intactLogEnd = intactLogEnd
	return r.writeCatalog(&r.catalog)
}

// reportMissingLog is reportLoss for log bytes to which the index may still refer.
func (r *recovery) reportMissingLog(cause error) error {
	r.catalog.rebuildingIndex = true
	return r.reportLoss(cause)
}

func (r *recovery) loadCatalog() error {
	path := r.volume.ResolvePath(volume.CatalogFile)
	body, err := volume.ReadMetafile(r.device.FS, path)
	if errors.Is(err, syscall.EIO) {
		// As in readOrFillBlock, an error counts as damage only while other blocks are readable.
		if err := r.device.Probe(); err != nil {
			return err
		}
		body, err = volume.ReadMetafile(r.device.FS, path)
	}
	if err == nil {
		r.catalog, err = decodeCatalog(body)
	}
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, device.ErrDamaged) || errors.Is(err, syscall.EIO) {
		r.catalog = catalog{spans: []log.Span{{}}}
		return r.reportMissingLog(fmt.Errorf("read catalog: %w", err))
	}
	r.history = r.catalog.history
	return err
}

// loadIndex opens the index, or replaces it with an empty one if it cannot be trusted.
func (r *recovery) loadIndex() error {
	cause := r.openVerifiedIndex()
	if cause == nil || r.device.GetError() != nil {
		return r.device.GetError()
	}
	if device.IsResourceExhausted(cause) {
		return cause
	}
	r.volume.Logger.Warn("rebuilding the index from the log", "cause", cause)
	r.CloseIndex()
	r.catalog.rebuildingIndex = true
	if err := r.writeCatalog(&r.catalog); err != nil {
		return err
	}
	if r.history.logIncomplete || errors.Is(cause, errLogTruncated) {
		if err := r.reportLoss(fmt.Errorf("the log does not reproduce the index: %w", cause)); err != nil {
			return err
		}
	}
	path := r.volume.ResolvePath(volume.IndexDirectory)
	if err := r.device.FS.RemoveAll(path); err != nil {
		return err
	}
	if err := volume.CreateDirectories(r.device.FS, path); err != nil {
		return err
	}
	var err error
	if r.index, err = r.openIndex(); err == nil {
		r.publishSummary(summary{recordFloor: r.history.recordFloor})
	}
	return err
}

func (r *recovery) openIndex() (*index.Index, error) {
	r.measureSpace()
	return index.Open(index.Options{
		Space:        r.volume.GetIndexSpace(),
		IsSpaceLow:   r.volume.GetIndexSpace().IsLow(),
		Device:       r.device,
		Directory:    r.volume.ResolvePath(volume.IndexDirectory),
		DamagedPath:  r.volume.ResolvePath(volume.IndexDamagedFile),
		Cache:        r.options.Cache,
		MaxOpenFiles: r.options.MaxOpenTables,
		Logger:       r.volume.Logger,
	})
}

var errLogTruncated = errors.New("log is truncated")

func (r *recovery) openVerifiedIndex() error {
	_, err := r.device.FS.Stat(r.volume.ResolvePath(volume.IndexDamagedFile))
	if err == nil || r.catalog.rebuildingIndex {
		return device.ErrDamaged
	}
	if r.index, err = r.openIndex(); err != nil {
		return err
	}
	value, err := index.GetValue(r.index.DB, []byte{summaryPrefix})
	if err != nil {
		return err
	}
	stored, err := decodeSummary(value)
	if err == nil {
		stored.repacking, err = readRepacking(r.index.DB)
	}
	if err == nil {
		err = stored.loadDeadShards(r.index.DB)
	}
	switch {
	case err != nil:
		return err
	case stored.position < r.catalog.getEnd():
		// Pebble treats a damaged MANIFEST record as the end of the file.
		return fmt.Errorf("index ends at position=%d, expected at least %d", stored.position, r.catalog.getEnd())
	case stored.position > r.log.GetEnd():
		return fmt.Errorf("%w at position=%d, expected at least %d", errLogTruncated, r.log.GetEnd(), stored.position)
	}
	r.publishSummary(stored)
	return nil
}

// replayLog moves the entries after the index's position into the index.
func (r *recovery) replayLog() error {
	start := r.summary.position
	var replayedSize int64
	for _, source := range r.log.ListSegments() {
		if r.catalog.rebuildingIndex && r.options.OnIndexRebuild != nil {
			r.options.OnIndexRebuild(float64(replayedSize) / float64(max(1, r.log.GetSize())))
		}
		replayedSize += source.Size()
		var replayErr error
		scanErr := r.log.NewReader(context.Background(), scheduler.Maintenance).Scan(log.Span{Start: max(start, source.Start), End: source.End}, func(e *log.Entry) bool {
			replayErr = r.replayEntry(e)
			return replayErr == nil
		})
		if err := errors.Join(scanErr, replayErr); err != nil {
			return err
		}
	}
	r.activeStart = r.summary.position
	if r.activeStart == r.log.GetEnd() {
		return nil
	}
	return r.indexReplayedEntries(r.log.GetEnd())
}

// indexReplayedEntries advances the index to end, after the catalog lists the entries that it omits.
func (r *recovery) indexReplayedEntries(end uint64) error {
	if len(r.history.skippedEntries) > len(r.catalog.skippedEntries) {
		r.catalog.skippedEntries = slices.Clone(r.history.skippedEntries)
		if err := r.writeCatalog(&r.catalog); err != nil {
			return err
		}
	}
	r.active.isRebuild = r.catalog.rebuildingIndex
	r.freezeOverlayLocked(end)
	return r.indexFrozenOverlay()
}

// skipDamagedEntry reports a loss even in the last group, where a sector that a power loss has destroyed
// cannot be told from later damage to an acknowledged entry.
func (r *recovery) skipDamagedEntry(e *log.Entry) error {
	r.reportDamagedSegment(e.Location.Position)
	r.active.addInvalidBytes(e)
	var intactLogEnd uint64
	if r.lastGroup.Contains(e.Location.Position) {
		r.device.CorruptCount.Add(1)
		r.history.addSkippedEntry(e)
		// No checkpoint covers the last group, so the sources of its copied removals still exist.
		intactLogEnd = e.Location.Position
	}
	if r.catalog.lossDetected && r.catalog.intactLogEnd <= intactLogEnd {
		return nil
	}
	return r.reportLossAfter(intactLogEnd, fmt.Errorf("invalid log entry at position=%d, size=%d", e.Location.Position, e.Location.Size))
}

func (r *recovery) replayEntry(e *log.Entry) error {
	if e.Kind == log.KindPadding {
		return nil
	}
	if r.history.isSkipped(e) {
		r.active.addInvalidBytes(e)
		return nil
	}
	// A disk that reported an interrupted write would count as a possible acknowledgment. With enough such
	// disks, the revision could be neither decoded nor ruled out.
	isInLastGroup := r.lastGroup.Contains(e.Location.Position)
	if !e.Kind.IsValid() || isInLastGroup && e.Kind.HasRecord() && !e.IsShardValid() {
		return r.skipDamagedEntry(e)
	}
	// A state value after a lost entry may assert that the disk holds that entry.
	followsLoss := r.catalog.lossDetected && e.Table == log.StateTable && e.Location.Position >= r.catalog.intactLogEnd
	if followsLoss && isInLastGroup {
		r.history.addSkippedEntry(e)
	}
	if followsLoss || r.history.isDiscarded(e) {
		r.active.addShard(e)
		return nil
	}
	// The entry that repaired this shard may be lost. Compaction reports the shard if it is still current.
	if r.catalog.rebuildingIndex && e.Kind.HasRecord() && !e.IsShardValid() {
		r.reportDamagedSegment(e.Location.Position)
	}
	e.Header = bytes.Clone(e.Header)
	r.active.add(e, r.options.DescribeExtent)
	if r.active.keyCount < 2*maxCheckpointBacklog*r.options.CheckpointKeyCount {
		return nil
	}
	return r.indexReplayedEntries(e.Location.GetEnd())
}

// startRun commits all decisions of the recovery with one catalog.
func (r *recovery) startRun() error {
	end := r.log.GetEnd()
	r.incompleteLogEnd, r.incompleteLogTime = end, time.Now()
	if r.catalog.rebuildingIndex {
		r.history.changeFloor = end
		r.history.logIncomplete = false
		r.compactedRowBytes = new(r.summary.replacedRowBytes)
	}
	if r.catalog.lossDetected {
		r.history.stateFloor = end
		r.history.changeFloor = end
		r.history.runs = nil
	}
	r.history.runs = append(r.history.runs[max(0, len(r.history.runs)+1-maxRetainedRuns):], run{id: r.runID, start: end})
	r.changes = recentChanges{Span: log.Span{Start: end, End: end}, capacity: r.options.CheckpointKeyCount}
	return r.writeCatalog(&catalog{history: r.history, spans: r.log.ListSpans(end), damagedSegmentNames: r.listDamagedSegmentNamesLocked()})
}
