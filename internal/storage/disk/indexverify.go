package disk

import (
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

// VerifyIndexTable reads every block of a table, bypassing the block cache. Damage takes the
// disk offline until Open has rebuilt the index. A table that has been compacted is skipped.
func (s *Store) VerifyIndexTable(path string) error {
	v, err := s.acquireView()
	if err != nil {
		return err
	}
	defer v.release()
	return s.device.runQueued(Scrub, func() error {
		data, err := readFile(v.index.options.FS, path)
		if err != nil {
			return v.index.checkError(ignoreNotExist(err))
		}
		reader, err := sstable.NewMemReader(data, v.index.options.MakeReaderOptions())
		if err == nil {
			err = errors.Join(reader.ValidateBlockChecksums(), reader.Close())
		}
		if err != nil && s.Err() == nil {
			v.index.reportDamage(fmt.Errorf("verify path=%q: %w", path, err))
		}
		return s.Err()
	})
}
