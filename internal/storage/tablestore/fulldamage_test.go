package tablestore_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/log"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/virtualtime"
)

var damagedSizes = recordSizes{keySize: 100, headerSize: 60, shardSize: 32 << 10}

func (r recordSizes) getRecord(f *testdisk.Fixture, index int) revisioned.Record {
	records, err := f.Get(r.formatKey(index))
	require.NoError(f.T, err)
	require.Len(f.T, records, 1, "index=%d", index)
	return records[0]
}

func (r recordSizes) requireRecords(f *testdisk.Fixture, indexes []int) {
	for _, index := range indexes {
		shard, err := f.ReadShard(f.T.Context(), r.formatKey(index), r.getRecord(f, index), disk.Client)
		require.NoError(f.T, err, "index=%d", index)
		require.Len(f.T, shard, r.shardSize)
	}
}

// fillDamagedDisk fills a disk, and flips the byte at entryOffset in the first record of each segment. It returns
// the indexes of all records in random order, and those of the damaged ones by key.
func fillDamagedDisk(f *testdisk.Fixture, entryOffset int64) (order []int, damaged map[string]int) {
	keyCount := damagedSizes.fillDisks(0, 0, f)
	testdisk.WaitForMaintenance()
	damaged = map[string]int{}
	isDamaged := map[string]bool{}
	for index := range keyCount {
		position := damagedSizes.getRecord(f, index).Location.Position
		if segment := f.Log.FindSegment(position); !isDamaged[segment.Path] {
			require.NoError(f.T, faultfs.FlipByte(f.Memory, segment.Path, int64(position-segment.Start)+entryOffset))
			isDamaged[segment.Path] = true
			damaged[damagedSizes.formatKey(index)] = index
		}
	}
	require.Greater(f.T, len(damaged), 16)
	return rand.New(rand.NewPCG(1, 2)).Perm(keyCount), damaged
}

func runWithEachDamage(t *testing.T, test func(t *testing.T, entryOffset int64)) {
	for name, entryOffset := range map[string]int64{"header": log.PrefixSize + 6, "shard": 1000} {
		t.Run(name, func(t *testing.T) { virtualtime.Test(t, func(t *testing.T) { test(t, entryOffset) }) })
	}
}

func TestFullDiskAcceptsRepairsOfItsCorruptShards(t *testing.T) {
	runWithEachDamage(t, func(t *testing.T, entryOffset int64) {
		f, fs := openLimitedDisk(t)
		order, damaged := fillDamagedDisk(f, entryOffset)
		for key, index := range damaged {
			_, err := f.ReadShard(t.Context(), key, damagedSizes.getRecord(f, index), disk.Sweep)
			require.ErrorIs(t, err, disk.ErrCorrupt)
		}
		testdisk.WaitForMaintenance()
		lostKeys := f.TakeLostKeys()
		require.Len(t, lostKeys, len(damaged))
		for _, key := range lostKeys {
			require.NoError(t, retryMutation(f, func() error { return damagedSizes.putRecord(f, damaged[key], 0) }))
		}
		require.ErrorIs(t, damagedSizes.putRecord(f, len(order), 0), disk.ErrFull)
		damagedSizes.requireRecords(f, order)
		damagedSizes.deleteRecordsAt(order, f)
		require.Zero(t, fs.CountRefusedWrites())
		require.Greater(t, f.Stats().FreeBytes, uint64(limitedCapacity/2))
	})
}

func TestUnrepairedSegmentsDoNotConsumeTheReserve(t *testing.T) {
	runWithEachDamage(t, func(t *testing.T, entryOffset int64) {
		f, _ := openLimitedDisk(t)
		order, damaged := fillDamagedDisk(f, entryOffset)
		logSize := f.Log.GetSize()
		// Compaction meets the damage by itself, once the deletions have made the segments worth copying.
		intact := slices.DeleteFunc(slices.Clone(order), func(index int) bool {
			_, isDamaged := damaged[damagedSizes.formatKey(index)]
			return isDamaged
		})
		damagedSizes.deleteRecordsAt(intact[:len(intact)/4], f)
		time.Sleep(15 * time.Minute)
		require.Less(t, f.Log.GetSize(), logSize+f.Volume.GetLogReserve()/8)

		// The deletion of a lost shard ends the wait for its repair.
		damagedSizes.deleteRecordsAt(order, f)
		require.Greater(t, f.Stats().FreeBytes, uint64(limitedCapacity/2))
	})
}

func TestExhaustedDiskStoresWhatItNeedsToVote(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f, fs := openLimitedDisk(t)
		require.NoError(t, errors.Join(f.PutKey(0, 1), f.Close()))
		fs.SetFreeBytes(300 << 10)
		f.Open()
		missed := revisioned.Record{Revision: revisioned.Revision{Token: 3}, Flags: revisioned.Tombstone | revisioned.Essential}
		_, err := f.Put(testdisk.FormatKey(0), missed, nil, func(error) {})
		require.ErrorIs(t, err, disk.ErrFull, "the deletion of a client")
		_, err = f.Put(testdisk.FormatKey(0), missed, nil, nil)
		require.NoError(t, errors.Join(err, f.Mark(testdisk.FormatKey(0), missed.Revision), f.SetRetainedState("membership", []byte("value"))))

		// The allowance ends before the filesystem is full.
		for index := 0; err == nil; index++ {
			err = errors.Join(f.SetState(fmt.Sprint(index), make([]byte, 1000)), f.Sync(t.Context()))
		}
		require.ErrorIs(t, err, disk.ErrFull)
		require.Zero(t, fs.CountRefusedWrites())
	})
}
