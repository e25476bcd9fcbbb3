package migrate_test

import (
	"encoding/hex"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/migrate"
	"skerry/internal/storage/shardstore"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/virtualtime"
)

func TestConversionSurvivesCrashAtAnyPoint(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := testdisk.NewWithFormat(t, format.Version1)
		shards := map[disk.ExtentID][]byte{}
		for index, size := range []int{1000, testdisk.LargeShardSize, 2500 << 10, testdisk.LargeShardSize, 0} {
			shard := testdisk.GenerateExtentShard(index, size)
			require.NoError(t, f.PutExtents(disk.Bulk, shard))
			shards[shard.ID] = shard.Data
		}
		fencedID := testdisk.GenerateExtentShard(1, 0).ID
		require.NoError(t, f.SetQuarantine(true, fencedID))
		expected, err := f.StatExtent(fencedID)
		require.NoError(t, err)

		recorder := f.RecordCrashImages(shards)
		require.NoError(t, f.Volume.RaiseVersions(format.Versions{Disk: format.Version2, Cluster: format.Version1}))
		testdisk.WaitForMaintenance()
		f.RequireRecovery(recorder)
		actual, err := f.StatExtent(fencedID)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestConversionYieldsToConcurrentChanges(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := testdisk.NewWithFormat(t, format.Version1)
		shards := f.PutShards(3, testdisk.LargeShardSize)
		unreadable := shards[2]
		paths := f.ListPaths(volume.ExtentDirectory)
		pathIndex := slices.IndexFunc(paths, func(path string) bool { return strings.Contains(path, hex.EncodeToString(unreadable.ID[:])) })
		f.Faults.BadSectors.Add(paths[pathIndex], 0)
		clearFault := f.Faults.Inject(faultfs.Fault{Operations: hookfs.Sync, PathContains: shardstore.ContainerSuffix, Hang: true})
		require.NoError(t, f.Volume.RaiseVersions(format.Versions{Disk: format.Version2, Cluster: format.Version1}))
		time.Sleep(3 * migrate.ConversionPollInterval)

		replacement := testdisk.GenerateExtentShard(1, 1000)
		require.NoError(t, f.RemoveExtents(shards[0].ID))
		require.NoError(t, f.PutExtents(disk.Heal, replacement))
		clearFault()
		testdisk.WaitForMaintenance()
		require.Equal(t, []disk.ExtentID{unreadable.ID, replacement.ID}, f.ListAllExtents())
		f.RequireExtent(replacement.ID, replacement.Data)
		require.False(t, shardstore.NewConversion(f.Shards).IsComplete())

		require.NoError(t, f.PutExtents(disk.Heal, shards[2]))
		time.Sleep(migrate.ConversionRetryDelay)
		require.True(t, shardstore.NewConversion(f.Shards).IsComplete())
	})
}

func TestSlowDirectoryListingLeavesDiskOnline(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := testdisk.NewWithFormat(t, format.Version1)
		writer, err := f.CreateExtent(disk.NewShard{ID: disk.ExtentID{1}}, testdisk.LargeShardSize, disk.Bulk)
		require.NoError(t, err)
		defer writer.Abort()
		require.NoError(t, f.Close())
		f.Faults.Inject(faultfs.Fault{Operations: hookfs.Lookup, OpensDescriptor: true, PathContains: "/extents/", Delay: time.Minute})
		f.Open()
		time.Sleep((volume.ExtentDirectoryCount + 1) * time.Minute)
		require.NoError(t, f.Err())
		paths, _ := testdisk.ListFiles(t, f.Memory, f.Volume.ResolvePath(volume.ExtentDirectory))
		require.Empty(t, paths)
	})
}

func TestStartListsNoExtentDirectory(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutShards(2, testdisk.LargeShardSize)
		testdisk.WaitForMaintenance()
		f.ObserveCalls(func(call hookfs.Call) {
			isDirectory := strings.Contains(call.Path, "/extents/") && !strings.HasSuffix(call.Path, shardstore.ContainerSuffix)
			assert.False(t, isDirectory && call.OpensDescriptor, "path=%q", call.Path)
		})
		testdisk.WaitForMaintenance()
	})
}

func TestOrphanedContainerOfAnEncryptedDiskIsFreedAfterTheLossOfItsLog(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutShards(1, testdisk.LargeShardSize)
		require.NoError(t, f.Checkpoint())
		storedPath, err := f.Volume.FindStoredPath(f.Log.FindSegment(0).Path)
		require.NoError(t, err)
		f.OpenImageWithout(storedPath)
		testdisk.WaitForMaintenance()
		require.Empty(t, f.ListPaths(volume.ExtentDirectory))
	}, testdisk.UseMasterKey, func(options *disk.Options) { options.SegmentSize = 1 << 20 })
}
