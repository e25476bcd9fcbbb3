package index

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/buffer"
	"skerry/internal/storage/device"
	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/scheduler"
)

const (
	// preloadReadSize is transferred by a hard disk in about the time of a seek.
	preloadReadSize = 2 << 20
	// minReloadInterval is short against the hour in which the log's traffic turns over the page cache.
	minReloadInterval = 30 * time.Second
	// reloadPauseFactor keeps a disk four fifths idle if the kernel evicts the index as fast as it is read.
	reloadPauseFactor = 4
)

// Preloader keeps the tables of an index in the kernel's page cache.
//
// A lookup that misses the cache costs a seek on every disk of a set, and brings back only 16 KiB. After a
// reboot, lookups would overload hard disks for hours, whereas a sequential read takes half a minute.
type Preloader struct {
	device    *device.Device
	directory string
	// maxBytes keeps an oversized index from evicting what was just read, and the indexes of other disks.
	maxBytes     int64
	evictedBytes atomic.Int64
}

// NewPreloader returns a Preloader for up to maxBytes of the index in directory.
func NewPreloader(d *device.Device, directory string, maxBytes int64) *Preloader {
	return &Preloader{device: d, directory: directory, maxBytes: maxBytes}
}

// IsRequired reports whether the index is on a hard disk.
func (p *Preloader) IsRequired() bool { return p.device.IsFileRotating(p.directory) }

// GetEvictedBytes returns how much of the index the kernel had evicted between the last two passes of Run.
func (p *Preloader) GetEvictedBytes() int64 { return p.evictedBytes.Load() }

// Run reads the index, and then whatever the kernel evicts, until the device stops.
func (p *Preloader) Run() {
	ignoreProgress := func(float64) {}
	p.LoadTables(ignoreProgress)
	for delay := minReloadInterval; p.device.SleepWhileOnline(delay); {
		startTime := time.Now()
		p.evictedBytes.Store(p.LoadTables(ignoreProgress))
		delay = max(minReloadInterval, reloadPauseFactor*time.Since(startTime))
	}
}

// LoadTables reads the ranges that are not entirely cached, and returns their size. After each read,
// it passes the completed fraction to reportProgress. The index need not be open.
//
// Errors are left to the lookups that meet them, because a compaction may delete any table meanwhile.
func (p *Preloader) LoadTables(reportProgress func(fraction float64)) (readBytes int64) {
	tables, totalBytes := p.selectTables()
	var completedBytes int64
	for _, table := range tables {
		readBytes += p.loadTable(table, func(end int64) { reportProgress(float64(completedBytes+end) / float64(totalBytes)) })
		completedBytes += table.size
	}
	return readBytes
}

// tableFile is the first size bytes of the table at a path of device.Device.StoredFS.
type tableFile struct {
	path string
	size int64
}

// selectTables prefers the newest tables, because every lookup searches the upper levels.
func (p *Preloader) selectTables() (tables []tableFile, totalBytes int64) {
	fs := p.device.StoredFS
	names, _ := fs.List(p.directory) // an error selects nothing
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(parseTableNumber(b), parseTableNumber(a)) })
	for _, name := range names {
		path := fs.PathJoin(p.directory, name)
		if info, err := fs.Stat(path); err == nil && totalBytes < p.maxBytes {
			size := min(info.Size(), p.maxBytes-totalBytes)
			tables = append(tables, tableFile{path: path, size: size})
			totalBytes += size
		}
	}
	return tables, totalBytes
}

func parseTableNumber(name string) uint64 {
	digits, _, _ := strings.Cut(name, ".")
	number, _ := strconv.ParseUint(digits, 10, 64) // 0 for a foreign file
	return number
}

func (p *Preloader) loadTable(table tableFile, onRead func(end int64)) (readBytes int64) {
	if p.device.GetError() != nil {
		return 0
	}
	file, err := p.device.StoredFS.Open(table.path)
	if err != nil {
		return 0
	}
	defer file.Close()
	for offset := int64(0); offset < table.size; offset += preloadReadSize {
		size := int(min(table.size-offset, preloadReadSize))
		if pagecache.NeedsDeviceRead(file, offset, size) && p.readRange(file, offset, size) == nil {
			readBytes += int64(size)
			onRead(offset + int64(size))
		}
	}
	return readBytes
}

func (p *Preloader) readRange(file vfs.File, offset int64, size int) error {
	discarded := buffer.Get(size)
	defer buffer.Put(discarded)
	return p.device.RunQueuedForFile(context.Background(), p.directory, scheduler.Maintenance, func() error {
		_, err := file.ReadAt(discarded, offset)
		return err
	})
}
