// Package index runs the Pebble database of one disk, and keeps its faults from ending the process.
package index

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/wire"
	"skerry/internal/format/errcode"
	"skerry/internal/storage/device"
	"skerry/internal/storage/scheduler"
)

// Index is a Pebble instance whose faults take only its own device offline.
type Index struct {
	DB            *pebble.DB
	Options       *pebble.Options
	device        *device.Device
	logger        *slog.Logger
	damagedPath   string
	openSnapshots sync.WaitGroup
	compactions   *compactionFiles
	// isOversized is set by the Preloader while the tables exceed their memory.
	isOversized atomic.Bool

	newTablesMutex sync.Mutex
	// newTableKeys holds the first key of each table that OpenNewTables has not opened.
	newTableKeys [][]byte
}

// Options configures Open. All fields except Cache and IsSpaceLow are required.
type Options struct {
	Device    *device.Device
	Directory string
	Space     Space
	// IsSpaceLow makes Open delete unused tables before it writes.
	IsSpaceLow bool
	// DamagedPath is the file that is created when the index is found damaged.
	DamagedPath  string
	Cache        *pebble.Cache
	MaxOpenFiles int
	Logger       *slog.Logger
}

// Open opens or creates the index in settings.Directory.
func Open(settings Options) (*Index, error) {
	x := &Index{device: settings.Device, logger: settings.Logger, damagedPath: settings.DamagedPath}
	x.compactions = &compactionFiles{space: settings.Space, outputSizes: map[string]int64{}, obsoleteSizes: map[string]int64{}}
	options := NewTableOptions(func() bool { return x.device.IsFileRotating(settings.Directory) })
	options.FS = &indexFS{
		FS: x.newContainedFS(scheduler.Client), sequentialFS: x.newContainedFS(scheduler.Maintenance),
		device: x.device, compactions: x.compactions, memory: vfs.NewMem(),
	}
	options.Cache = settings.Cache
	options.Logger = x
	options.MemTableSize = 64 << 10 // The overlay is the write buffer. A batch larger than this bypasses the memtable.
	options.L0CompactionThreshold = 8
	options.L0StopWritesThreshold = math.MaxInt32 // WaitForCompactions replaces it
	options.MaxManifestFileSize = 4 << 20
	options.BytesPerSync = device.MaintenanceWriteSize
	options.MaxOpenFiles = settings.MaxOpenFiles
	options.EventListener = &pebble.EventListener{
		DataCorruption:  func(info pebble.DataCorruptionInfo) { x.ReportDamage(info.Details) },
		BackgroundError: func(err error) { _ = x.CheckError(err) },
		FlushEnd:        func(info pebble.FlushInfo) { x.addNewTables(info.Output) },
		CompactionEnd: func(info pebble.CompactionInfo) {
			x.compactions.finish(info)
			x.addNewTables(info.Output.Tables)
		},
	}
	options.Experimental.FileCacheShards = 1
	options.Experimental.CompactionScheduler = newCompactionScheduler()
	options.EnsureDefaults()
	x.Options = options
	if settings.IsSpaceLow {
		removeUnlistedTables(settings.Directory, options)
	}
	var err error
	if x.DB, err = pebble.Open(settings.Directory, options); err != nil {
		return nil, err
	}
	return x, nil
}

// Close waits until every snapshot is released.
func (x *Index) Close() {
	x.openSnapshots.Wait()
	if err := x.DB.Close(); err != nil {
		x.logger.Warn("cannot close the index", "error", err)
	}
	x.compactions.releaseAll()
}

func (x *Index) addNewTables(tables []pebble.TableInfo) {
	x.newTablesMutex.Lock()
	defer x.newTablesMutex.Unlock()
	for _, table := range tables {
		x.newTableKeys = append(x.newTableKeys, bytes.Clone(table.Smallest.UserKey))
	}
}

func (x *Index) takeNewTableKeys() [][]byte {
	x.newTablesMutex.Lock()
	defer x.newTablesMutex.Unlock()
	keys := x.newTableKeys
	x.newTableKeys = nil
	return keys
}

// OpenNewTables reads one key of each new table. Pebble opens a table at its first read, and every
// lookup in its key range would fail if no descriptor were available then.
func (x *Index) OpenNewTables() error {
	for _, key := range x.takeNewTableKeys() {
		iterator, err := x.DB.NewIter(&pebble.IterOptions{LowerBound: key, UpperBound: append(key, 0)})
		if err == nil {
			iterator.First()
			err = iterator.Close()
		}
		if err != nil {
			return x.CheckError(err)
		}
	}
	return nil
}

// GetValue returns a copy of the value of key, or nil if key is absent.
func GetValue(reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}

// CheckError takes the device offline unless err is nil or a lack of resources. It returns the
// device's error even if err is nil, because indexFS conceals failures from Pebble.
func (x *Index) CheckError(err error) error {
	if err == nil {
		return x.device.GetError()
	}
	if errors.Is(err, errcode.DiskFull) {
		return err // Only a compaction gets this error, and Pebble repeats it.
	}
	if errors.Is(err, errcode.IndexNotCached) {
		return errcode.IndexNotCached
	}
	if device.IsResourceExhausted(err) {
		return fmt.Errorf("%w: %w", errcode.DiskBusy, err)
	}
	if pebble.IsCorruptionError(err) || errors.Is(err, wire.ErrMalformed) {
		x.ReportDamage(err)
	}
	return x.device.Stop(fmt.Errorf("index: %w", err))
}

// ReportDamage takes the device offline and makes the next Open rebuild the index.
func (x *Index) ReportDamage(cause error) {
	_ = x.device.RunCritical("index", func() error {
		// The marker needs no fsync: if it is lost, the damage is detected again.
		marker, err := x.device.FS.Create(x.damagedPath, vfs.WriteCategoryUnspecified)
		if err == nil {
			err = marker.Close()
		}
		return errors.Join(fmt.Errorf("%w: %w", device.ErrDamaged, cause), err)
	})
}

// Infof implements pebble.Logger.
func (x *Index) Infof(format string, arguments ...any) {
	x.logger.Debug("index event", "message", fmt.Sprintf(format, arguments...))
}

// Errorf implements pebble.Logger.
func (x *Index) Errorf(format string, arguments ...any) {
	x.logger.Warn("index error", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf implements pebble.Logger. Pebble requires that it does not return, and may hold its mutex. No I/O error
// reaches it, only a broken invariant. So it ends the process, after it has made the next Open rebuild the index.
func (x *Index) Fatalf(format string, arguments ...any) {
	cause := fmt.Errorf(format, arguments...)
	x.ReportDamage(cause)
	panic(fmt.Sprintf("fatal error in the index: %v", cause))
}
