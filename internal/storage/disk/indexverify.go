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
	defer v.release()
	levels, err := v.index.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, s.device.fs.PathJoin(s.resolvePath(indexDirectory), fmt.Sprintf("%s.sst", table.BackingSSTNum)))
	}
	return paths, v.index.checkError(err)
}

// VerifyIndexTable reads every block of a table, bypassing all caches. Damage takes the
// disk offline until Open has rebuilt the index. A table that has been compacted is skipped.
func (s *Store) VerifyIndexTable(path string) error {
	v, err := s.acquireView()
	if err != nil {
		return err
	}
	defer v.release()
	err = s.verifyTableChecksums(path, v.index.options.MakeReaderOptions())
	if errors.Is(err, ErrCorrupt) {
		v.index.reportDamage(fmt.Errorf("verify path=%q: %w", path, err))
		return s.Err()
	}
	return ignoreNotFound(err)
}

func (s *Store) verifyTableChecksums(path string, options sstable.ReaderOptions) error {
	info, err := s.device.fs.Stat(path)
	if err != nil {
		return s.device.classifyReadError(path, err)
	}
	defer s.handles.evict(path) // Pebble deletes its tables without the handle cache
	data := make([]byte, info.Size())
	if err := s.readFileAt(context.Background(), path, data, 0, Scrub); err != nil {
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
