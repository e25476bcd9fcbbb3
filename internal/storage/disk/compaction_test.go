package disk

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/log"
	"skerry/internal/testutil/faultfs"
)

func TestCompactionReclaimsSpace(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const keyCount = 200
		f.putKeys(keyCount, 1)
		stale := f.getRecord(0)
		for token := 2; token < 10; token++ {
			for index := 1; index < keyCount; index += 2 {
				require.NoError(t, f.putKey(index, token))
			}
			waitForMaintenance()
		}
		for index := keyCount; index < 20*keyCount; index++ {
			require.NoError(t, f.putTombstone(index, 1))
			require.NoError(t, f.Remove(formatKey(index), Version{Token: 1}))
			if index%100 == 99 {
				waitForMaintenance()
			}
		}
		_, logSize := listFiles(t, f.memory, f.resolvePath(logDirectory))
		require.Less(t, logSize, int64(1.3*keyCount*1000))
		require.EqualValues(t, keyCount, f.Stats().RecordCount)

		require.NotEqual(t, stale.Location, f.getRecord(0).Location)
		shard, err := f.ReadShard(f.t.Context(), formatKey(0), stale, Client)
		require.NoError(t, err)
		require.Equal(t, generateShard(0, 1), shard)

		f.openImageWithout(f.resolvePath(indexDirectory))
		require.EqualValues(t, keyCount, f.Stats().RecordCount, "removed keys must stay removed")
	})
}

func TestCompactionKeepsCorruptionVisible(t *testing.T) {
	for name, offset := range map[string]int64{"header": log.PrefixSize + 3, "shard": 500} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				require.NoError(t, f.putKey(99, 1))
				require.NoError(t, f.SetState("name", []byte("value")))
				path := f.findSegment(0).path
				// The converter's state value may precede the record.
				require.NoError(t, faultfs.FlipByte(f.memory, path, int64(f.getRecord(99).Location.Position)+offset))
				f.putKeys(40, 1)
				f.putKeys(40, 2)
				waitForMaintenance()
				require.Equal(t, []string{formatKey(99)}, f.TakeLostKeys())
				_, err := f.ReadShard(f.t.Context(), formatKey(99), f.getRecord(99), Client)
				require.ErrorIs(t, err, ErrCorrupt)

				f.openImageWithout(f.resolvePath(indexDirectory))
				f.requireKeys(40, 2)
				require.Equal(t, name == "header", f.State("name") == nil, "only a lost record deletes the state")
				require.NoError(t, f.putKey(99, 1))
				waitForMaintenance()
				require.NotContains(t, f.listPaths(logDirectory), path)
			})
		})
	}
}

func TestArchivedChangesAreBounded(t *testing.T) {
	const minArchivedChanges, keyCount = 100, 2000
	runWithFixture(t, func(t *testing.T, f *fixture) {
		cursor := f.Head()
		for index := range keyCount {
			_, err := f.Put(formatKey(index), Record{}, nil, nil)
			require.NoError(t, err)
			require.NoError(t, f.Mark(formatKey(index), Version{}))
		}
		waitForMaintenance()
		f.putKeys(1, 1)
		f.reopen()
		require.EqualValues(t, keyCount/recordsPerArchivedChange, f.summary.archivedChangeCount)
		_, ok := f.Resolve(cursor)
		require.False(t, ok)
		_, _, err := f.ReadChanges(f.t.Context(), cursor.Position, 10)
		require.ErrorIs(t, err, ErrTrimmed)
	}, func(options *Options) {
		options.MinArchivedChanges, options.CheckpointKeyCount = minArchivedChanges, 0
	})
}
