package disk

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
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
		paths = append(paths, s.device.FS.PathJoin(s.resolvePath(indexDirectory), fmt.Sprintf("%s.sst", table.BackingSSTNum)))
	}
	return paths, v.Index.CheckError(err)
}

// VerifyIndexTable reads every block of a table, bypassing all caches. Damage takes the
// disk offline until Open has rebuilt the index. A table that has been compacted is skipped.
func (s *Store) VerifyIndexTable(path string) error {
	v, err := s.acquireView()
	if err != nil {
		return err
	}
	defer v.Release()
	err = s.verifyTableChecksums(path, v.Index.Options.MakeReaderOptions())
	if errors.Is(err, ErrCorrupt) {
		v.Index.ReportDamage(fmt.Errorf("verify path=%q: %w", path, err))
		return s.Err()
	}
	return ignoreNotFound(err)
}

func (s *Store) verifyTableChecksums(path string, options sstable.ReaderOptions) error {
	info, err := s.device.FS.Stat(path)
	if err != nil {
		return s.device.ClassifyReadError(path, err)
	}
	defer s.device.Handles.Evict(path) // Pebble deletes its tables without the handle cache
	data := make([]byte, info.Size())
	if err := s.device.ReadFileAt(context.Background(), path, data, 0, Scrub); err != nil {
		return err
	}
	reader, err := sstable.NewMemReader(data, options)
	if err == nil {
		err = errors.Join(reader.ValidateBlockChecksums(), reader.Close())
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}
