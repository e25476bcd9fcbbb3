package migrate_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/device"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/log"
	"skerry/internal/storage/migrate"
	"skerry/internal/storage/shardstore"
	"skerry/internal/storage/tablestore"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/virtualtime"
)

// openVersion1Disk returns a disk with shards as format version 1 stored them. Its next start converts them.
func openVersion1Disk(t *testing.T, shards ...disk.WholeShard) *testdisk.Fixture {
	f := testdisk.New(t)
	synctest.Wait() // for the conversion of the empty disk
	require.NoError(t, f.SetState("extents/converted", nil))
	for index, shard := range shards {
		var run, nonce uint64
		loggedData := shard.Data
		if len(shard.Data) > shardstore.MaxLoggedExtentSize {
			run, nonce, loggedData = 1, uint64(index), nil
			writeShardFile(f, shard, nonce)
		}
		header := wire.AppendUint64(log.AppendCounts(nil, int64(len(shard.Data))), uint64(time.Now().UnixNano()))
		header = wire.AppendBytes(wire.AppendUvarint(wire.AppendUvarint(header, run), nonce), shard.Parent)
		put := log.NewPutEntry(log.ExtentTable, string(shard.ID[:]), revisioned.Record{Flags: revisioned.Marked, Header: header}, loggedData)
		require.NoError(t, tablestore.NewTables(f.Tables).Mutate(func(mutation tablestore.Mutation) error {
			put.Revision = mutation.GetNextRevision()
			return mutation.Append(&put)
		}))
	}
	require.NoError(t, f.Log.Sync(t.Context()))
	return f
}

func writeShardFile(f *testdisk.Fixture, shard disk.WholeShard, nonce uint64) {
	directory := f.Volume.ResolvePath(volume.FormatExtentDirectory(int(nonce % volume.ExtentDirectoryCount)))
	file, err := f.Memory.Create(fmt.Sprintf("%s/%x-%016x-%016x", directory, shard.ID[:], 1, nonce), vfs.WriteCategoryUnspecified)
	require.NoError(f.T, err)
	_, err = file.Write(slices.Clone(shard.Data))
	require.NoError(f.T, errors.Join(err, file.Sync(), file.Close(), device.SyncDirectory(f.Memory, directory)))
}

func TestConversionSurvivesCrashAtAnyPoint(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		var stored []disk.WholeShard
		shards := map[disk.ExtentID][]byte{}
		for index, size := range []int{1000, testdisk.LargeShardSize, 2500 << 10, testdisk.LargeShardSize, 0} {
			shard := testdisk.GenerateExtentShard(index, size)
			stored = append(stored, shard)
			shards[shard.ID] = shard.Data
		}
		f := openVersion1Disk(t, stored...)
		fencedID := testdisk.GenerateExtentShard(1, 0).ID
		require.NoError(t, f.SetQuarantine(true, fencedID))
		expected, err := f.StatExtent(fencedID)
		require.NoError(t, err)

		recorder := f.RecordCrashImages(shards)
		testdisk.WaitForMaintenance()
		f.RequireRecovery(recorder)
		actual, err := f.StatExtent(fencedID)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestConversionYieldsToConcurrentChanges(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		var shards []disk.WholeShard
		for index := range 3 {
			shards = append(shards, testdisk.GenerateExtentShard(index, testdisk.LargeShardSize))
		}
		f := openVersion1Disk(t, shards...)
		unreadable := shards[2]
		paths := f.ListPaths(volume.ExtentDirectory)
		pathIndex := slices.IndexFunc(paths, func(path string) bool { return strings.Contains(path, hex.EncodeToString(unreadable.ID[:])) })
		f.Faults.BadSectors.Add(paths[pathIndex], 0)
		clearFault := f.Faults.Inject(faultfs.Fault{Operations: hookfs.Sync, PathContains: shardstore.ContainerSuffix, Hang: true})
		f.Reopen()
		time.Sleep(2 * time.Second)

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
		f := openVersion1Disk(t)
		writeShardFile(f, testdisk.GenerateExtentShard(1, testdisk.LargeShardSize), 0)
		require.NoError(t, f.Close())
		clearFault := f.Faults.Inject(faultfs.Fault{Operations: hookfs.Lookup, OpensDescriptor: true, PathContains: "/extents/", Delay: time.Minute})
		f.Open()
		time.Sleep(volume.ExtentDirectoryCount*time.Minute - time.Second)
		clearFault() // The last listing has begun. The fault would also delay the final sync of each directory, which lists nothing.
		time.Sleep(time.Minute)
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
