package index

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"skerry/internal/storage/log"
)

const (
	// firstDenseLevel and the level below it hold 99% of a large index. The levels above are rewritten too often for Zstandard.
	firstDenseLevel = 5
	// One call of RecompressTables rewrites up to maxRecompressedTables, of 8 MiB each. It ignores those below
	// minRecompressedBytes, which have nothing to gain.
	maxRecompressedTables = 16
	minRecompressedBytes  = 128 << 10
)

// denseCompression halves the rows. Without cgo, each kind of block that uses Zstandard costs a table its own encoders.
var denseCompression = func() *sstable.CompressionProfile {
	profile := *sstable.ZstdCompression
	profile.OtherBlocks = sstable.FastestCompression.OtherBlocks
	return &profile
}()

// selectCompression spends processor time on a hard disk, whose index must fit in memory. See journal/index-compression.md.
func selectCompression(level int, isRotating bool) *sstable.CompressionProfile {
	if isRotating && level >= firstDenseLevel {
		return denseCompression
	}
	return sstable.FastestCompression
}

// NewTableOptions returns the options that determine the content of an index's files. isRotating tells whether they are on a hard disk.
func NewTableOptions(isRotating func() bool) *pebble.Options {
	options := &pebble.Options{DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6} // the first with a footer checksum
	options.Experimental.EnableColumnarBlocks = func() bool { return true }
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return selectCompression(level, isRotating()) }
		// With these sizes the index blocks of 50 million records fit in the block cache.
		options.Levels[level].BlockSize, options.Levels[level].IndexBlockSize = 16<<10, 64<<10
		options.TargetFileSizes[level] = 8 << 20 // a cache miss reads a table's whole filter
	}
	return options
}

// RecompressTables rewrites some adjacent tables of the last levels that lack the compression of their level. An earlier release
// has written them, or they come from another medium, or a compaction has moved them down unchanged. It has the rules of Compact.
func (x *Index) RecompressTables() error {
	tables, err := x.selectOutdatedTables()
	if err != nil || len(tables) == 0 {
		return x.CheckError(err)
	}
	// Pebble rewrites a table only to merge it with a newer row. So each gets the deletion of a key that cannot exist.
	batch := x.DB.NewBatch()
	defer batch.Close()
	for _, table := range tables {
		if err := batch.Delete(formatImpossibleKey(table), nil); err != nil {
			return x.CheckError(err)
		}
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return x.CheckError(err)
	}
	return x.compactRange(tables[0].Smallest.UserKey, formatImpossibleKey(tables[len(tables)-1]))
}

// formatImpossibleKey returns a key that exceeds log.MaxKeySize, just after the first one of table.
func formatImpossibleKey(table pebble.SSTableInfo) []byte {
	return slices.Concat(table.Smallest.UserKey, make([]byte, log.MaxKeySize+1))
}

func (x *Index) selectOutdatedTables() (selected []pebble.SSTableInfo, err error) {
	levels, err := x.DB.SSTables()
	for level := len(levels) - 1; level >= firstDenseLevel && len(selected) == 0; level-- {
		expected := x.Options.Levels[level].Compression()
		for _, table := range levels[level] {
			actual := table.TableStats.CompressionType // nil until Pebble has read the table's properties
			isOutdated := actual != nil && actual.Name != expected.Name && table.Size >= minRecompressedBytes
			if isOutdated && bytes.Compare(formatImpossibleKey(table), table.Largest.UserKey) < 0 {
				selected = append(selected, table)
			} else if len(selected) > 0 {
				break
			}
			if len(selected) == maxRecompressedTables {
				break
			}
		}
	}
	return selected, err
}
