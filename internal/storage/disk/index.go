package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/wire"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/pagecache"
)

// index is a Pebble instance whose faults take only its own device offline.
type index struct {
	db                 *pebble.DB
	options            *pebble.Options
	device             *device
	logger             *slog.Logger
	damagedPath        string
	minArchivedChanges int64
	openSnapshots      sync.WaitGroup

	newTablesMutex sync.Mutex
	// newTableKeys holds the first key of each table that openNewTables has not opened.
	newTableKeys [][]byte
}

func (s *Store) openIndex() (*index, error) {
	x := &index{
		device:             s.device,
		logger:             s.options.Logger,
		damagedPath:        s.resolvePath(indexDamagedFile),
		minArchivedChanges: s.options.MinArchivedChanges,
	}
	options := &pebble.Options{
		FS:                 &indexFS{FS: hookfs.Wrap(s.device.maintenanceFS, x.containCall), device: s.device, memory: vfs.NewMem()},
		Cache:              s.options.Cache,
		Logger:             x,
		DisableWAL:         true,
		FormatMajorVersion: pebble.FormatTableFormatV6, // the first with a footer checksum
		// The overlay is the write buffer. A batch larger than this bypasses the memtable.
		MemTableSize:          64 << 10,
		L0CompactionThreshold: 8,
		L0StopWritesThreshold: 32,
		MaxManifestFileSize:   4 << 20,
		BytesPerSync:          maintenanceWriteSize,
		MaxOpenFiles:          s.options.MaxOpenFiles - s.options.getHandleCapacity(),
		EventListener: &pebble.EventListener{
			DataCorruption:  func(info pebble.DataCorruptionInfo) { x.reportDamage(info.Details) },
			BackgroundError: func(err error) { _ = x.checkError(err) },
			FlushEnd:        func(info pebble.FlushInfo) { x.addNewTables(info.Output) },
			CompactionEnd:   func(info pebble.CompactionInfo) { x.addNewTables(info.Output.Tables) },
		},
	}
	options.Experimental.FileCacheShards = 1
	options.Experimental.EnableColumnarBlocks = func() bool { return true }
	// The default scheduler polls every 100 ms for a change of the concurrency limit, which is
	// constant here.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
		// With these sizes the index blocks of 50 million records fit in the block cache.
		options.Levels[level].BlockSize, options.Levels[level].IndexBlockSize = 16<<10, 64<<10
		options.TargetFileSizes[level] = 8 << 20 // a cache miss reads a table's whole filter
	}
	options.EnsureDefaults()
	x.options = options
	var err error
	if x.db, err = pebble.Open(s.resolvePath(indexDirectory), options); err != nil {
		return nil, err
	}
	return x, nil
}

func (x *index) close() {
	x.openSnapshots.Wait()
	if err := x.db.Close(); err != nil {
		x.logger.Warn("cannot close the index", "error", err)
	}
}

func (x *index) addNewTables(tables []pebble.TableInfo) {
	x.newTablesMutex.Lock()
	defer x.newTablesMutex.Unlock()
	for _, table := range tables {
		x.newTableKeys = append(x.newTableKeys, bytes.Clone(table.Smallest.UserKey))
	}
}

func (x *index) takeNewTableKeys() [][]byte {
	x.newTablesMutex.Lock()
	defer x.newTablesMutex.Unlock()
	keys := x.newTableKeys
	x.newTableKeys = nil
	return keys
}

// openNewTables reads one key of each new table. Pebble opens a table at its first read, and every
// lookup in its key range would fail if no descriptor were available then.
func (x *index) openNewTables() error {
	for _, key := range x.takeNewTableKeys() {
		iterator, err := x.db.NewIter(&pebble.IterOptions{LowerBound: key, UpperBound: append(key, 0)})
		if err == nil {
			iterator.First()
			err = iterator.Close()
		}
		if err != nil {
			return x.checkError(err)
		}
	}
	return nil
}

// getValue returns a copy of the value of key, or nil if key is absent.
func getValue(reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}

// checkError takes the device offline unless err is nil or a lack of resources. It returns the
// device's error even if err is nil, because indexFS conceals failures from Pebble.
func (x *index) checkError(err error) error {
	if err == nil {
		return x.device.getError()
	}
	if isResourceExhausted(err) {
		return fmt.Errorf("%w: %w", ErrBusy, err)
	}
	if pebble.IsCorruptionError(err) || errors.Is(err, wire.ErrMalformed) {
		x.reportDamage(err)
	}
	return x.device.stop(fmt.Errorf("index: %w", err))
}

// reportDamage takes the device offline and makes the next Open rebuild the index.
func (x *index) reportDamage(cause error) {
	_ = x.device.runCritical("index", func() error {
		// The marker needs no fsync: if it is lost, the damage is detected again.
		marker, err := x.device.fs.Create(x.damagedPath, vfs.WriteCategoryUnspecified)
		if err == nil {
			err = marker.Close()
		}
		return errors.Join(fmt.Errorf("%w: %w", ErrDamaged, cause), err)
	})
}

// Infof implements pebble.Logger.
func (x *index) Infof(format string, arguments ...any) {
	x.logger.Debug("index event", "message", fmt.Sprintf(format, arguments...))
}

// Errorf implements pebble.Logger.
func (x *index) Errorf(format string, arguments ...any) {
	x.logger.Warn("index error", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf implements pebble.Logger. Pebble requires that it does not return.
func (x *index) Fatalf(format string, arguments ...any) {
	x.reportDamage(fmt.Errorf(format, arguments...))
	select {}
}

// containCall conceals write errors, on which Pebble would end the process. The first one takes
// the device offline, and every later modification is discarded.
func (x *index) containCall(call hookfs.Call) (int, error) {
	size, err := x.runCall(call)
	if isResourceExhausted(err) {
		time.Sleep(busyRetryDelay) // Pebble repeats failed background work at once
	}
	return size, err
}

func (x *index) runCall(call hookfs.Call) (int, error) {
	switch call.Operation {
	case hookfs.Read:
		x.device.indexReads.Add(1)
		size, err := x.scheduleRead(call)
		if err != nil && !errors.Is(err, io.EOF) && !isResourceExhausted(err) {
			x.reportDamage(err)
		}
		return size, err
	case hookfs.Lookup:
		_, err := call.Run()
		if !errors.Is(err, vfs.ErrUnsupported) {
			_ = x.checkError(ignoreNotExist(err))
		}
		return 0, err
	default:
		err := x.device.runCritical("write index", func() error {
			size, err := call.Run()
			if err != nil && size > 0 {
				return x.device.stop(fmt.Errorf("write index partially: %w", err)) // it cannot be repeated
			}
			if call.Operation == hookfs.Remove && errors.Is(err, os.ErrNotExist) {
				return nil
			}
			return err
		})
		if call.Operation == hookfs.Create {
			return 0, err
		}
		return len(call.Data), nil
	}
}

// scheduleRead queues a read that needs a seek. Most index reads are served by the page cache.
func (x *index) scheduleRead(call hookfs.Call) (size int, err error) {
	needsSeek := x.device.scheduler.IsRotating() && call.File.Fd() != vfs.InvalidFd &&
		!pagecache.Contains(call.File, call.Offset, len(call.Data))
	if !needsSeek {
		return call.Run()
	}
	for {
		err = x.device.runQueued(context.Background(), Client, func() (err error) {
			size, err = call.Run()
			return err
		})
		if !errors.Is(err, ErrBusy) {
			return size, err
		}
		time.Sleep(busyRetryDelay)
	}
}

// indexFile is a file that Pebble writes.
type indexFile struct {
	vfs.File
	device *device
}

// SyncTo is called after every maintenanceWriteSize bytes. On a rotating disk it syncs them,
// because commits would otherwise wait for the transfer of a whole table.
func (f indexFile) SyncTo(int64) (fullSync bool, err error) {
	if !f.device.scheduler.IsRotating() {
		return false, nil
	}
	return true, f.SyncData()
}

// indexFS creates Pebble's files in memory once the device is offline.
type indexFS struct {
	vfs.FS
	device *device
	memory *vfs.MemFS
}

func (fs *indexFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil {
		return fs.memory.Create(fs.PathBase(path), category)
	}
	// Pebble does not order this directory entry before the marker file that refers to it. If a
	// power loss kept only the marker, the index would have to be rebuilt.
	if strings.HasPrefix(fs.PathBase(path), "MANIFEST") {
		// An error takes the device offline.
		_ = fs.device.runCritical("sync index directory", func() error { return syncDirectory(fs.FS, fs.PathDir(path)) })
	}
	return indexFile{File: file, device: fs.device}, nil
}

func (fs *indexFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if file, err := fs.memory.Open(fs.PathBase(path)); err == nil {
		return file, nil
	}
	return fs.FS.Open(path, options...)
}

// Lock needs no file: the Store has locked the whole directory.
func (fs *indexFS) Lock(path string) (io.Closer, error) { return fs.memory.Lock(fs.PathBase(path)) }
