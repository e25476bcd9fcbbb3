package index_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/index"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/testdisk"
)

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// withIndexFiles opens the index of a closed disk without compression, as format version 4 did.
func withIndexFiles(f *testdisk.Fixture, use func(db *pebble.DB)) {
	options := index.NewTableOptions(nil)
	options.FS, options.Logger = f.Memory, quietLogger{pebble.DefaultLogger}
	for level := range options.Levels {
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
		options.TargetFileSizes[level] = 256 << 10
	}
	db, err := pebble.Open(f.Volume.ResolvePath(volume.IndexDirectory), options)
	require.NoError(f.T, err)
	use(db)
	require.NoError(f.T, db.Close())
}

// decompressIndex leaves only uncompressed tables, all of them in the last level.
func decompressIndex(f *testdisk.Fixture) {
	withIndexFiles(f, func(db *pebble.DB) {
		require.NoError(f.T, db.Delete([]byte{0}, pebble.NoSync))
		require.NoError(f.T, db.Delete([]byte{0xfe}, pebble.NoSync))
		require.NoError(f.T, db.Compact(f.T.Context(), []byte{0}, []byte{0xff}, false))
	})
}

func TestIdleDiskRecompressesTablesOfPreviousRelease(t *testing.T) {
	const rowCount = 30_000
	formatHeader := func(row int) []byte { return fmt.Appendf(nil, "%0200x", row) }
	for expectedName, isRotating := range map[string]bool{"ZSTD": true, "Fastest": false} {
		t.Run(expectedName, func(t *testing.T) {
			testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
				for row := range rowCount {
					_, err := f.Put(testdisk.FormatScatteredKey(row), revisioned.Record{Flags: revisioned.Marked, Header: formatHeader(row)}, nil, nil)
					require.NoError(t, err)
				}
				require.NoError(t, f.Checkpoint())
				require.NoError(t, f.Close())
				decompressIndex(f)
				f.Open()
				uncompressedBytes := f.Stats().IndexBytes
				require.Greater(t, uncompressedBytes, uint64(200*rowCount))

				time.Sleep(time.Minute)
				require.Less(t, f.Stats().IndexBytes, uncompressedBytes/3)
				for row := range rowCount {
					records, err := f.Get(testdisk.FormatScatteredKey(row))
					require.NoError(t, err)
					require.Equal(t, formatHeader(row), records[0].Header)
				}
				writtenBytes := f.Stats().WrittenBytes
				time.Sleep(time.Minute)
				require.Equal(t, writtenBytes, f.Stats().WrittenBytes, "expected no further rewrite")

				require.NoError(t, f.Close())
				withIndexFiles(f, func(db *pebble.DB) {
					levels, err := db.SSTables(pebble.WithProperties())
					require.NoError(t, err)
					require.Equal(t, expectedName, levels[len(levels)-1][0].Properties.CompressionName)
				})
			}, func(options *disk.Options) {
				options.CheckpointKeyCount, options.SegmentSize = 0, 0
				if isRotating {
					testdisk.UseHardDisk(options)
				}
			})
		})
	}
}
