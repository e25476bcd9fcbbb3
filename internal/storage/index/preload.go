package index

import (
	"context"
	"os"
	"slices"
	"strings"
	"sync"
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
	// markInterval is short against the minutes after which proactive reclaim takes a page for idle.
	markInterval = 20 * time.Second
	// minReloadInterval bounds how long lookups miss the pages that were evicted nevertheless.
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

// Run reads x, keeps its pages recently used, and reads whatever the kernel evicts, until the device stops.
func (p *Preloader) Run(x *Index) {
	var marker sync.WaitGroup
	defer marker.Wait()
	// Reading again can take minutes on a busy disk, in which the other pages must not age.
	marker.Go(func() {
		for p.IsRequired() && p.device.SleepWhileOnline(markInterval) {
			p.markTablesUsed(x)
		}
	})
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

// markTablesUsed keeps the kernel from evicting the index. Most of its pages go hours without a lookup, so they are
// the least recently used ones, although a miss costs more there than in any other file. Unlike locked pages, they
// still yield to a shortage of memory. See journal/index-residency.md.
func (p *Preloader) markTablesUsed(x *Index) {
	sink, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		return // The next pass may have a descriptor.
	}
	defer sink.Close()
	for _, selected := range p.selectRanges(x) {
		p.visitRange(selected, func(file vfs.File, offset int64, size int) { pagecache.MarkUsed(file, offset, size, sink) })
	}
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

// visitRange calls visit for each preloadReadSize of selected, unless its table cannot be opened.
func (p *Preloader) visitRange(selected tableRange, visit func(file vfs.File, offset int64, size int)) {
	if p.device.GetError() != nil {
		return
	}
	file, err := p.device.StoredFS.Open(selected.path)
	if err != nil {
		return
	}
	defer file.Close()
	for offset := selected.start; offset < selected.end; offset += preloadReadSize {
		visit(file, offset, int(min(selected.end-offset, preloadReadSize)))
	}
}

func (p *Preloader) loadRange(selected tableRange, onRead func(completedBytes int64)) (readBytes int64) {
	p.visitRange(selected, func(file vfs.File, offset int64, size int) {
		if pagecache.NeedsDeviceRead(file, offset, size) && p.readRange(file, offset, size) == nil {
			readBytes += int64(size)
			onRead(offset + int64(size) - selected.start)
		}
	})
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
