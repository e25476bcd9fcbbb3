package index

import (
	"context"
	"slices"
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
	device       *device.Device
	directory    string
	residency    Residency
	evictedBytes atomic.Int64
}

// NewPreloader returns a Preloader for the index in directory.
func NewPreloader(d *device.Device, directory string, residency Residency) *Preloader {
	return &Preloader{device: d, directory: directory, residency: residency}
}

// IsRequired reports whether the index is on a hard disk.
func (p *Preloader) IsRequired() bool { return p.device.IsFileRotating(p.directory) }

// GetEvictedBytes returns how much of the index the kernel had evicted between the last two passes of Run.
func (p *Preloader) GetEvictedBytes() int64 { return p.evictedBytes.Load() }

// Run reads x, and then whatever the kernel evicts, until the device stops.
func (p *Preloader) Run(x *Index) {
	ignoreProgress := func(float64) {}
	p.LoadTables(x, ignoreProgress)
	for delay := minReloadInterval; p.device.SleepWhileOnline(delay); {
		startTime := time.Now()
		p.evictedBytes.Store(p.LoadTables(x, ignoreProgress))
		delay = max(minReloadInterval, reloadPauseFactor*time.Since(startTime))
	}
}

// LoadTables reads the ranges that are not entirely cached, and returns their size. After each read,
// it passes the completed fraction to reportProgress. x is nil while the index is not open.
//
// Errors are left to the lookups that meet them, because a compaction may delete any table meanwhile.
func (p *Preloader) LoadTables(x *Index, reportProgress func(fraction float64)) (readBytes int64) {
	ranges := p.selectRanges(x)
	totalBytes := sumSizes(ranges)
	var completedBytes int64
	for _, selected := range ranges {
		readBytes += p.loadRange(selected, func(size int64) { reportProgress(float64(completedBytes+size) / float64(totalBytes)) })
		completedBytes += selected.end - selected.start
	}
	return readBytes
}

// tableRange is a part of the table at a path of device.Device.StoredFS.
type tableRange struct {
	path       string
	start, end int64
}

func sumSizes(ranges []tableRange) (size int64) {
	for _, selected := range ranges {
		size += selected.end - selected.start
	}
	return size
}

// listTables also has the tables that a running compaction writes, or that only a reader still uses.
func (p *Preloader) listTables() (tables []tableRange) {
	fs := p.device.StoredFS
	names, _ := fs.List(p.directory) // an error selects nothing
	slices.Sort(names)
	for _, name := range names {
		if path := fs.PathJoin(p.directory, name); strings.HasSuffix(name, ".sst") {
			if info, err := fs.Stat(path); err == nil {
				tables = append(tables, tableRange{path: path, end: info.Size()})
			}
		}
	}
	return tables
}

// selectRanges returns all tables if they fit. Otherwise it returns their tails, which spare absent keys their
// seeks, and then rows in the order of the Residency. That order is known only for an open index.
func (p *Preloader) selectRanges(x *Index) (selected []tableRange) {
	tables := p.listTables()
	isOversized := sumSizes(tables) > p.residency.MaxBytes
	if x != nil {
		x.isOversized.Store(isOversized)
	}
	if !isOversized {
		return tables
	}
	remainingBytes := p.residency.MaxBytes
	addRange := func(path string, start, end int64) {
		if size := min(end-start, remainingBytes); size > 0 {
			selected = append(selected, tableRange{path: path, start: start, end: start + size})
			remainingBytes -= size
		}
	}
	for _, table := range tables {
		addRange(table.path, findTailOffset(table.end), table.end)
	}
	if x != nil {
		levels, _ := x.DB.SSTables() // It fails only with options.
		for _, rows := range p.residency.orderRows(tables, levels) {
			addRange(rows.path, rows.start, rows.end)
		}
	}
	return selected
}

func (p *Preloader) loadRange(selected tableRange, onRead func(completedBytes int64)) (readBytes int64) {
	if p.device.GetError() != nil {
		return 0
	}
	file, err := p.device.StoredFS.Open(selected.path)
	if err != nil {
		return 0
	}
	defer file.Close()
	for offset := selected.start; offset < selected.end; offset += preloadReadSize {
		size := int(min(selected.end-offset, preloadReadSize))
		if pagecache.NeedsDeviceRead(file, offset, size) && p.readRange(file, offset, size) == nil {
			readBytes += int64(size)
			onRead(offset + int64(size) - selected.start)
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
