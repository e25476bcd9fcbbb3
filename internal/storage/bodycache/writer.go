package bodycache

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"skerry/internal/storage/device"
)

const (
	// tickInterval bounds how long a body is pending, and how late the cache yields space.
	tickInterval = time.Second
	// retryInterval follows an error of the device.
	retryInterval = time.Minute
	// The cache leaves 1/freeDivisor of the device free beyond its reserve. The indexes and logs cannot fill that
	// within tickInterval, and it lowers the device's write amplification.
	freeDivisor = 4
	// The index has a slot for each deviceBytesPerSlot. That suits bodies of 16 KiB on up to two thirds of the device.
	deviceBytesPerSlot = 24 << 10
	// A segment is sealed at 1/segmentDivisor of the device, or at maxSegmentSize. With one more batch, its offsets fit into a slot.
	segmentDivisor = 256
	maxSegmentSize = 128 << 20
	// A segment is sealed after 1/ageDivisor of MaxAge, and deleted twice that before MaxAge, which allows for errors of the clock.
	ageDivisor = 32
)

// writer is the only goroutine that modifies the directory. After any error it loads the directory again.
type writer struct {
	*Cache
	directory string
	isLoaded  bool
	retryTime time.Time
	// active is the newest segment if it has no trailer yet.
	active        *segment
	activeEntries []entryReference
}

func newWriter(c *Cache) *writer {
	return &writer{Cache: c, directory: path.Join(c.options.FlashDirectory, DirectoryName)}
}

func (w *writer) run() {
	defer close(w.closed)
	defer w.unload()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		w.runStep(w.updateFiles)
		select {
		case <-ticker.C:
		case <-w.batchIsFull:
		case result := <-w.clearRequests:
			result <- w.removeAllFiles()
		case <-w.closing:
			if w.isLoaded {
				w.runStep(w.updateFiles)
				w.runStep(w.sealActiveSegment)
			}
			return
		}
	}
}

func (w *writer) runStep(step func() error) {
	if time.Now().Before(w.retryTime) {
		w.takePending() // A body that waited here could outlast MaxAge.
		return
	}
	if err := step(); err != nil {
		w.options.Logger.Warn("the body cache is unavailable", "directory", w.directory, "retry_in", retryInterval, "cause", err)
		w.unload()
		w.retryTime = time.Now().Add(retryInterval)
	}
}

func (w *writer) unload() {
	w.useIndex((*index).release)
	w.storedBytes.Store(0)
	w.isLoaded, w.active, w.activeEntries = false, nil, nil
}

// updateFiles deletes the segments that are too old or whose space is needed, and writes the pending bodies.
func (w *writer) updateFiles() error {
	if !w.isLoaded {
		if err := w.createDirectory(); err != nil {
			return err
		}
	}
	usage, err := w.options.FS.GetDiskUsage(w.directory)
	if err != nil {
		return err
	}
	deviceBytes := int64(usage.TotalBytes)
	if !w.isLoaded {
		return w.load(deviceBytes) // It frees space, so usage is then outdated.
	}
	bodies, size := w.takePending()
	missingBytes := deviceBytes/freeDivisor + w.options.GetReservedBytes() + int64(size) - int64(usage.AvailBytes)
	hasSpace, err := w.trimSegments(missingBytes)
	if err == nil && hasSpace && len(bodies) > 0 {
		err = w.writeBodies(bodies, size)
	}
	if err != nil || w.active == nil {
		return err
	}
	if w.active.size >= min(deviceBytes/segmentDivisor, maxSegmentSize) || time.Since(w.active.creationTime) >= w.options.MaxAge/ageDivisor {
		return w.sealActiveSegment()
	}
	return nil
}

// createDirectory does not create the flash directory, whose absence means that the device is not mounted.
func (w *writer) createDirectory() error {
	if _, err := w.options.FS.Stat(w.options.FlashDirectory); err != nil {
		return err
	}
	return w.options.FS.MkdirAll(w.directory, 0o700)
}

func (w *writer) listPaths() ([]string, error) {
	names, err := w.options.FS.List(w.directory)
	slices.Sort(names)
	for index, name := range names {
		names[index] = path.Join(w.directory, name)
	}
	return names, device.IgnoreNotExist(err)
}

// load indexes the sealed segments, and deletes all other files.
func (w *writer) load(deviceBytes int64) (err error) {
	w.useIndex(func(x *index) {
		err = x.allocate(min(deviceBytes/deviceBytesPerSlot*slotSize, w.options.MaxIndexBytes))
	})
	if err != nil {
		return err
	}
	paths, err := w.listPaths()
	if err != nil {
		return err
	}
	var unusablePaths []string
	for _, segmentPath := range paths {
		select {
		case <-w.closing:
			return nil
		default:
		}
		if err := w.loadSegment(segmentPath); device.IsResourceExhausted(err) {
			return err
		} else if err != nil {
			w.options.Logger.Debug("deleting a file of the body cache", "cause", err)
			unusablePaths = append(unusablePaths, segmentPath)
		}
	}
	w.isLoaded = true
	return w.removeFiles(unusablePaths)
}

func (w *writer) loadSegment(segmentPath string) error {
	loaded, err := newSegment(segmentPath, w.options.Secret)
	if err != nil {
		return err
	}
	if w.isExpired(loaded) {
		return fmt.Errorf("path=%q has expired", segmentPath)
	}
	entries, err := loaded.readTrailer(w.options.FS)
	if err != nil {
		return err
	}
	w.storedBytes.Add(loaded.size)
	w.useIndex(func(x *index) {
		x.segments = append(x.segments, loaded)
		x.insert(entries)
	})
	return nil
}

// isExpired also holds for a segment from the future, whose age is unknown.
func (w *writer) isExpired(s *segment) bool {
	age, margin := time.Since(s.creationTime), w.options.MaxAge/ageDivisor
	return age >= w.options.MaxAge-2*margin || age < -margin
}

// trimSegments deletes the oldest segments until none has expired and missingBytes are freed. It reports whether they were.
func (w *writer) trimSegments(missingBytes int64) (hasSpace bool, err error) {
	removedCount := max(len(w.index.segments)-maxSegmentCount, 0)
	for index, candidate := range w.index.segments {
		if w.isExpired(candidate) {
			removedCount = max(removedCount, index+1)
		}
	}
	var paths []string
	for len(w.index.segments) > 0 && (len(paths) < removedCount || missingBytes > 0) {
		oldest := w.index.segments[0]
		w.useIndex((*index).removeOldestSegment)
		if oldest == w.active {
			w.active, w.activeEntries = nil, nil
		}
		w.storedBytes.Add(-oldest.size)
		missingBytes -= oldest.size
		paths = append(paths, oldest.path)
	}
	return missingBytes <= 0, w.removeFiles(paths)
}

func (w *writer) removeFiles(paths []string) (err error) {
	if len(paths) == 0 {
		return nil
	}
	for _, filePath := range paths {
		err = errors.Join(err, device.IgnoreNotExist(w.options.FS.Remove(filePath)))
	}
	return errors.Join(err, device.IgnoreNotExist(device.SyncDirectory(w.options.FS, w.directory)))
}

func (w *writer) removeAllFiles() error {
	w.takePending()
	w.unload()
	// A device that is not mounted may still have the files.
	if _, err := w.options.FS.Stat(w.options.FlashDirectory); err != nil {
		return fmt.Errorf("clear the body cache: %w", err)
	}
	paths, err := w.listPaths()
	if err = errors.Join(err, w.removeFiles(paths)); err != nil {
		return fmt.Errorf("clear the body cache: %w", err)
	}
	return nil
}

func (w *writer) createSegment() error {
	created, err := newSegment(path.Join(w.directory, formatSegmentName(time.Now())), w.options.Secret)
	if err != nil {
		return err
	}
	w.active = created
	w.useIndex(func(x *index) { x.segments = append(x.segments, created) })
	return nil
}

func (w *writer) writeBodies(bodies map[string][]byte, size int) error {
	if w.active == nil {
		if err := w.createSegment(); err != nil {
			return err
		}
	}
	batch, firstIndex := make([]byte, 0, size), len(w.activeEntries)
	for _, key := range slices.Sorted(maps.Keys(bodies)) {
		w.activeEntries = append(w.activeEntries, entryReference{hash: w.hashKey([]byte(key)), offset: uint32(w.active.size) + uint32(len(batch))})
		batch = w.active.appendEntry(batch, []byte(key), bodies[key])
	}
	if err := w.countGrowth(w.active, func() error { return w.active.writeBatch(w.options.FS, batch, nil) }); err != nil {
		return err
	}
	w.useIndex(func(x *index) { x.insert(w.activeEntries[firstIndex:]) })
	return nil
}

func (w *writer) sealActiveSegment() error {
	sealed, entries := w.active, w.activeEntries
	if sealed == nil {
		return nil
	}
	w.active, w.activeEntries = nil, nil
	return w.countGrowth(sealed, func() error { return sealed.writeTrailer(w.options.FS, entries) })
}

func (w *writer) countGrowth(s *segment, write func() error) error {
	previousSize := s.size
	err := write()
	w.storedBytes.Add(s.size - previousSize)
	w.writtenBytes.Add(uint64(s.size - previousSize))
	return err
}
