package tablestore_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/device"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/tablestore"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

func TestScanMergesIndexAndOverlay(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		for _, keys := range []string{"a b/1 b/3 c e g", "b/2 b/4 c d f h"} {
			f.Reopen()
			for key := range strings.FieldsSeq(keys) {
				_, err := f.Put(key, revisioned.Record{}, nil, nil)
				require.NoError(t, err)
			}
		}
		require.NoError(t, f.Remove("e", revisioned.Revision{}))
		listKeys := func(start, end, last string) string {
			var keys []string
			require.NoError(t, f.Scan(start, end, func(key string, _ []revisioned.Record) (string, bool) {
				keys = append(keys, key)
				return map[string]string{"b/1": "b0", "d": "a"}[key], key != last
			}))
			return strings.Join(keys, " ")
		}
		require.Equal(t, "a b/1 c d f g h", listKeys("", "", ""))
		require.Equal(t, "b/2 b/3 b/4 c d", listKeys("b/2", "f", ""))
		require.Equal(t, "d f", listKeys("c0", "g", ""))
		require.Equal(t, "c d", listKeys("c", "", "d"))
		require.Empty(t, listKeys("g", "a", ""))
	})
}

func TestSequentialReads(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutAdjacentKeys(100, 1)
		var refs []disk.ShardRef
		for position, done := uint64(0), false; !done; {
			var keys []string
			var err error
			keys, position, done, err = f.ScanLog(f.T.Context(), position, 7, disk.Heal)
			require.NoError(t, err)
			for _, key := range keys {
				require.Equal(t, testdisk.FormatKey(len(refs)), key)
				refs = append(refs, disk.ShardRef{Key: key, Record: f.GetRecord(len(refs))})
			}
		}
		readCount, visitedCount := f.Stats().Reads, 0
		f.ReadShards(f.T.Context(), refs, disk.Heal, func(index int, shard []byte, err error) {
			require.NoError(t, err)
			require.Equal(t, testdisk.GenerateShard(index, 1), shard)
			visitedCount++
		})
		require.Equal(t, 100, visitedCount)
		require.Equal(t, readCount+4, f.Stats().Reads, "expected one read per segment")
	})
}

func TestDiscardRecords(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(100, 5)
		require.NoError(t, f.SetState("name", []byte("value")))
		require.NoError(t, f.PutExtent(disk.ExtentID{1}, nil, []byte("shard"), disk.Client))
		require.NoError(t, f.DiscardRecords())
		f.PutKeys(10, 1)
		for range 2 {
			testdisk.WaitForMaintenance()
			f.RequireKeys(10, 1)
			f.RequireExtent(disk.ExtentID{1}, []byte("shard"))
			require.EqualValues(t, 10, f.Stats().RecordCount)
			require.Equal(t, "value", string(f.State("name")))
			f.OpenImageWithout(f.Volume.ResolvePath(volume.IndexDirectory))
		}
	})
}

func TestResolveCursor(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(3, 1)
		image, imageEnd, earlyCursor := f.CloneDurableFiles(), f.Log.FindSegment(0).End, f.Head()
		f.PutKeys(10, 2)
		lostCursor := f.Head()
		f.Reopen()
		unknownCursor := f.Head()
		f.OpenImage(image)
		f.PutKeys(20, 3)

		for cursor, expected := range map[disk.Cursor]uint64{earlyCursor: earlyCursor.Position, lostCursor: imageEnd} {
			position, ok := f.Resolve(cursor)
			require.True(t, ok)
			require.Equal(t, expected, position)
			changes, next, err := f.ReadChanges(f.T.Context(), position, 100)
			require.NoError(t, err)
			require.Len(t, changes, 20)
			require.Equal(t, f.Head().Position, next)
		}
		for _, cursor := range []disk.Cursor{{}, unknownCursor} {
			_, ok := f.Resolve(cursor)
			require.False(t, ok)
		}
	})
}

func TestRotatingDiskPostponesOnlySmallCheckpoints(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.UseDefaultThresholds()
		checkpointCount := f.CountRotatingCalls(hookfs.Sync, volume.CatalogFile)
		options := f.GetOptions()
		time.Sleep(options.CheckpointInterval * tablestore.MaxPostponedIntervals / 2)
		require.Zero(t, checkpointCount.Load())
		time.Sleep(options.CheckpointInterval * tablestore.MaxPostponedIntervals * 2 / 3)
		require.EqualValues(t, 1, checkpointCount.Load())

		for index := range options.CheckpointKeyCount / tablestore.PostponedBacklogDivisor {
			require.NoError(t, f.Remove(testdisk.FormatKey(index), revisioned.Revision{Token: 1}))
		}
		time.Sleep(5 * options.CheckpointInterval)
		require.EqualValues(t, 2, checkpointCount.Load())
	})
}

func TestReadErrors(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(1, 1)
		record := f.GetRecord(0)
		// The first read error would start a compaction, whose reads meet the faults too.
		f.PostponeCompaction(f.Log.FindSegment(record.Location.Position).Start)
		synctest.Wait()
		for _, fault := range []faultfs.Fault{faultfs.NewIOError(hookfs.Read), {FlipsBit: true}} {
			clearFault := f.Faults.Inject(fault)
			_, err := f.ReadShard(f.T.Context(), testdisk.FormatKey(0), record, disk.Client)
			require.ErrorIs(t, err, disk.ErrCorrupt)
			clearFault()
			f.RequireKeys(1, 1)
		}
		require.EqualValues(t, 2, f.Stats().CorruptCount)

		f.Faults.Inject(faultfs.NewIOError(hookfs.Read))
		for range device.MaxConsecutiveReadErrors {
			require.NoError(t, f.Err())
			_, err := f.ReadShard(f.T.Context(), testdisk.FormatKey(0), record, disk.Client)
			require.Error(t, err)
		}
		require.ErrorIs(t, f.Err(), disk.ErrOffline)
	})
}
