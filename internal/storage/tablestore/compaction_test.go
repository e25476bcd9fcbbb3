package tablestore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/log"
	"skerry/internal/storage/tablestore"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

func TestCompactionReclaimsSpace(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		const keyCount = 200
		f.PutKeys(keyCount, 1)
		stale := f.GetRecord(0)
		for token := 2; token < 10; token++ {
			for index := 1; index < keyCount; index += 2 {
				require.NoError(t, f.PutKey(index, token))
			}
			testdisk.WaitForMaintenance()
		}
		for index := keyCount; index < 20*keyCount; index++ {
			require.NoError(t, f.PutTombstone(index, 1))
			require.NoError(t, f.Remove(testdisk.FormatKey(index), revisioned.Revision{Token: 1}))
			if index%100 == 99 {
				testdisk.WaitForMaintenance()
			}
		}
		_, logSize := testdisk.ListFiles(t, f.Memory, f.Volume.ResolvePath(volume.LogDirectory))
		require.Less(t, logSize, int64(1.3*keyCount*1000))
		require.EqualValues(t, keyCount, f.Stats().RecordCount)

		require.NotEqual(t, stale.Location, f.GetRecord(0).Location)
		shard, err := f.ReadShard(f.T.Context(), testdisk.FormatKey(0), stale, disk.Client)
		require.NoError(t, err)
		require.Equal(t, testdisk.GenerateShard(0, 1), shard)

		f.OpenImageWithout(f.Volume.ResolvePath(volume.IndexDirectory))
		require.EqualValues(t, keyCount, f.Stats().RecordCount, "removed keys must stay removed")
	})
}

func TestCompactionKeepsCorruptionVisible(t *testing.T) {
	for name, offset := range map[string]int64{"header": log.PrefixSize + 3, "shard": 500} {
		t.Run(name, func(t *testing.T) {
			testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
				require.NoError(t, f.PutKey(99, 1))
				require.NoError(t, f.SetState("name", []byte("value")))
				path := f.Log.FindSegment(0).Path
				// The converter's state value may precede the record.
				require.NoError(t, faultfs.FlipByte(f.Memory, path, int64(f.GetRecord(99).Location.Position)+offset))
				f.PutKeys(40, 1)
				f.PutKeys(40, 2)
				testdisk.WaitForMaintenance()
				require.Equal(t, []string{testdisk.FormatKey(99)}, f.TakeLostKeys())
				_, err := f.ReadShard(f.T.Context(), testdisk.FormatKey(99), f.GetRecord(99), disk.Client)
				require.ErrorIs(t, err, disk.ErrCorrupt)

				f.OpenImageWithout(f.Volume.ResolvePath(volume.IndexDirectory))
				f.RequireKeys(40, 2)
				require.Equal(t, name == "header", f.State("name") == nil, "only a lost record deletes the state")
				require.NoError(t, f.PutKey(99, 1))
				testdisk.WaitForMaintenance()
				require.NotContains(t, f.ListPaths(volume.LogDirectory), path)
			})
		})
	}
}

func TestArchivedChangesAreBounded(t *testing.T) {
	const minArchivedChanges, keyCount = 10, 2000
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		cursor := f.Head()
		for index := range keyCount {
			_, err := f.Put(testdisk.FormatKey(index), revisioned.Record{}, nil, nil)
			require.NoError(t, err)
			require.NoError(t, f.Mark(testdisk.FormatKey(index), revisioned.Revision{}))
			require.NoError(t, f.SetState("garbage", make([]byte, 1000)))
		}
		testdisk.WaitForMaintenance()
		f.PutKeys(1, 1)
		f.Reopen()
		require.EqualValues(t, keyCount/tablestore.RecordsPerArchivedChange, f.CountArchivedChanges())
		_, ok := f.Resolve(cursor)
		require.False(t, ok)
		_, _, err := f.ReadChanges(f.T.Context(), cursor.Position, 10)
		require.ErrorIs(t, err, disk.ErrTrimmed)
	}, func(options *disk.Options) {
		options.MinArchivedChanges, options.CheckpointKeyCount = minArchivedChanges, 0
	})
}

func TestBulkLoadOfTinyRecordsIsNotCompacted(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		const keyCount, groupSize = 4000, 40
		revision := revisioned.Revision{Token: 1}
		for index := range keyCount {
			_, err := f.Put(testdisk.FormatKey(index), revisioned.Record{Revision: revision}, make([]byte, 20), nil)
			require.NoError(t, err)
			require.NoError(t, f.Mark(testdisk.FormatKey(index), revision))
			if index%groupSize == groupSize-1 {
				require.NoError(t, f.Sync(t.Context()))
			}
		}
		testdisk.WaitForMaintenance()
		require.Zero(t, f.Stats().ReclaimedBytes)

		for index := range keyCount {
			require.NoError(t, f.Remove(testdisk.FormatKey(index), revision))
			if index%groupSize == groupSize-1 {
				testdisk.WaitForMaintenance()
			}
		}
		require.Less(t, f.Log.GetSize(), 2*f.Options.SegmentSize, "the allowance must end with its records")
	}, func(options *disk.Options) { options.CheckpointKeyCount = 0 })
}
