package tablestore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/fair"
	"skerry/internal/format/errcode"
	"skerry/internal/storage/device"
	"skerry/internal/storage/scheduler"
	"skerry/internal/storage/volume"
)

// ListIndexTables returns the paths of the index's table files.
func (s *Store) ListIndexTables() (paths []string, err error) {
	v, err := s.acquireView()
	if err != nil {
		return nil, err
	}
	defer v.Release()
	levels, err := v.Index.DB.SSTables()
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, s.device.FS.PathJoin(s.volume.ResolvePath(volume.IndexDirectory), fmt.Sprintf("%s.sst", table.BackingSSTNum)))
	}
	return paths, v.Index.CheckError(err)
}

// VerifyIndexTable reads every block of a table, bypassing all caches. It repairs damage from the page
// cache, which normally holds the whole index. If that fails, the disk is offline until Open has rebuilt
// the index. A table that has been compacted is skipped.
func (s *Store) VerifyIndexTable(path string) error {
	v, err := s.acquireView()
	if err != nil {
		return err
	}
	defer v.Release()
	defer s.device.Handles.Evict(path) // Pebble deletes its tables without the handle cache
	err = s.verifyAndRepairTable(path, v.Index.Options.MakeReaderOptions())
	if errors.Is(err, errcode.ShardCorrupt) {
		v.Index.ReportDamage(fmt.Errorf("verify path=%q: %w", path, err))
		return s.device.GetError()
	}
	return device.IgnoreNotFound(err)
}

func (s *Store) verifyAndRepairTable(path string, options sstable.ReaderOptions) error {
	info, err := s.device.FS.Stat(path)
	if err != nil {
		return s.device.ClassifyReadError(path, err)
	}
	data := make([]byte, info.Size())
	readAndValidate := func(priority scheduler.Class) error {
		if err := s.device.ReadFileAt(fair.WithOwner(context.Background(), fair.Sweep), path, data, 0, priority); err != nil {
			return err
		}
		return validateTable(data, options)
	}
	damage := readAndValidate(scheduler.Sweep)
	if !errors.Is(damage, errcode.ShardCorrupt) {
		return damage
	}
	// Only this class always reads through the page cache.
	if err := readAndValidate(scheduler.Client); err != nil {
		return err
	}
	s.volume.Logger.Warn("rewriting a damaged index table from the page cache", "path", path, "cause", damage)
	if err := s.device.RunCritical("rewrite index table", func() error { return s.rewriteTable(path, data) }); err != nil {
		return err
	}
	return readAndValidate(scheduler.Sweep)
}

func validateTable(data []byte, options sstable.ReaderOptions) error {
	reader, err := sstable.NewMemReader(data, options)
	if err == nil {
		err = errors.Join(reader.ValidateBlockChecksums(), reader.Close())
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errcode.ShardCorrupt, err)
	}
	return nil
}

// rewriteTable writes a table's own content over it, which makes the drive remap its bad sectors.
// No byte changes, so a concurrent reader sees no difference. A power loss may destroy a sector, but the
// table on the medium is damaged already, and the index is then rebuilt in either case.
func (s *Store) rewriteTable(path string, data []byte) (err error) {
	file, err := s.device.MaintenanceFS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.Size() == 0 {
		return s.device.RemoveFile(path) // Pebble had deleted the table, and opening has created this file
	}
	for offset := 0; offset < len(data); offset += device.MaintenanceWriteSize {
		end := min(offset+device.MaintenanceWriteSize, len(data))
		if _, err := file.WriteAt(data[offset:end], int64(offset)); err != nil {
			return err
		}
		if err := file.SyncData(); err != nil {
			return err
		}
	}
	return nil
}
