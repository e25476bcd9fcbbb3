package wal_test

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/log"
	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/volume"
	"skerry/internal/storage/wal"
	"skerry/internal/testutil/testdisk"
)

// checkPrewrittenCommits starts pre-writing by slow commits. It requires that each write to the log
// during commit overwrites whole blocks of durable zeros, and returns their number. It ignores appends while mayAppend is set.
func checkPrewrittenCommits(t *testing.T, f *testdisk.Fixture, mayAppend *atomic.Bool, commit func()) int64 {
	var isChecking atomic.Bool
	var checkedCount atomic.Int64
	f.ObserveCalls(func(call hookfs.Call) {
		if !isChecking.Load() || call.Operation != hookfs.Write || !strings.HasSuffix(call.Path, ".log") {
			return
		}
		durable, err := testdisk.ReadFile(f.CloneDurableFiles(), call.Path)
		if mayAppend.Load() && len(durable) <= int(call.Offset) {
			return
		}
		checkedCount.Add(1)
		assert.Zero(t, call.Offset%pagecache.BlockSize)
		assert.Zero(t, len(call.Data)%pagecache.BlockSize)
		assert.NoError(t, err)
		if assert.GreaterOrEqual(t, len(durable), int(call.Offset)+len(call.Data)) {
			assert.Zero(t, slices.Max(durable[call.Offset:]))
		}
	})
	f.Faults.Inject(testdisk.SlowCommits)
	f.PutKeys(2*wal.PrewriteScore, 1)
	isChecking.Store(true)
	commit()
	isChecking.Store(false)
	return checkedCount.Load()
}

func TestSlowCommitsOverwriteWholeBlocksOfDurableZeros(t *testing.T) {
	// The log stays below the garbage limit of four segments. Compaction's copies could fill a segment
	// before its successor is pre-written, and commits then append instead of waiting.
	preventCompaction := func(options *disk.Options) { options.SegmentSize = 128 << 10 }
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		checkedCount := checkPrewrittenCommits(t, f, new(atomic.Bool), func() { f.PutKeys(40, 2) })
		require.GreaterOrEqual(t, checkedCount, int64(40))
		require.Greater(t, f.Log.FindSegment(f.GetRecord(39).Location.Position).Start, f.GetRecord(0).Location.Position)
		require.Zero(t, f.Stats().ReclaimedBytes)
	}, preventCompaction)
}

// Only compaction's own copies may outrun the spare files. The next commit of a client is in a pre-written segment again.
func TestSlowCommitsBetweenCompactionsOverwriteWholeBlocksOfDurableZeros(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		var initialReclaimedBytes uint64
		var isCompacting atomic.Bool
		checkedCount := checkPrewrittenCommits(t, f, &isCompacting, func() {
			initialReclaimedBytes = f.Stats().ReclaimedBytes
			for index := range 30 {
				isCompacting.Store(true)
				testdisk.WaitForMaintenance()
				isCompacting.Store(false)
				require.NoError(t, f.PutKey(index, 2))
			}
		})
		require.GreaterOrEqual(t, checkedCount, int64(30))
		require.Greater(t, f.Stats().ReclaimedBytes, initialReclaimedBytes)
	})
}

func TestHardDiskPrewritesInLargerStepsWhileItHeals(t *testing.T) {
	for class, expectedSize := range map[disk.Priority]int64{disk.Client: 1 << 20, disk.Heal: 3 << 20} {
		testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
			var maxSize atomic.Int64
			f.ObserveCalls(func(call hookfs.Call) {
				if call.Operation == hookfs.Write && strings.HasSuffix(call.Path, wal.SpareFile) {
					maxSize.Store(max(maxSize.Load(), int64(len(call.Data))))
				}
				if call.Operation == hookfs.Read {
					time.Sleep(10 * time.Millisecond)
				}
			})
			f.PutKeys(1, 1)
			for range 100 {
				_, err := f.ReadShard(t.Context(), testdisk.FormatKey(0), f.GetRecord(0), class)
				require.NoError(t, err)
			}
			f.StartPrewriting()
			require.Equal(t, expectedSize, maxSize.Load())
		}, testdisk.UseHardDisk, func(options *disk.Options) { options.SegmentSize = 64 << 20 })
	}
}

func TestFastCommitsAreNotPrewritten(t *testing.T) {
	testdisk.RunInEachFormat(t, func(t *testing.T, f *testdisk.Fixture) {
		f.ObserveCalls(func(call hookfs.Call) {
			assert.False(t, call.Operation == hookfs.Write && strings.HasSuffix(call.Path, wal.SpareFile))
		})
		f.PutKeys(4*wal.PrewriteScore, 1)
	})
}

func TestLastGroupOfPrewrittenSegment(t *testing.T) {
	// The last group is one block: an entry of about 1,050 bytes, and its padding.
	for name, test := range map[string]struct {
		modify      func(block []byte)
		recordCount uint64
		isDamage    bool
	}{
		"complete":               {modify: func([]byte) {}, recordCount: 4},
		"first sector unwritten": {modify: func(b []byte) { clear(b[:log.SectorSize]) }, recordCount: 3},
		"shard sector unwritten": {modify: func(b []byte) { clear(b[log.SectorSize : 2*log.SectorSize]) }, recordCount: 3},
		"padding unwritten":      {modify: func(b []byte) { clear(b[3*log.SectorSize:]) }, recordCount: 4},
		"flipped bit in prefix":  {modify: func(b []byte) { b[1] ^= 1 }, recordCount: 3, isDamage: true},
		"flipped bit in header":  {modify: func(b []byte) { b[log.PrefixSize+3] ^= 1 }, recordCount: 3, isDamage: true},
		"overwritten block":      {modify: func(b []byte) { copy(b, bytes.Repeat([]byte{wal.UnreadableFillByte}, len(b))) }, recordCount: 3, isDamage: true},
	} {
		t.Run(name, func(t *testing.T) {
			testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
				f.StartPrewriting()
				require.NoError(t, f.SetState("name", []byte("value")))
				for index := range 4 {
					_, err := f.Put(testdisk.FormatKey(index), revisioned.Record{}, testdisk.GenerateShard(index, 0), nil)
					require.NoError(t, err)
					require.NoError(t, f.Sync(t.Context()))
					time.Sleep(time.Millisecond)
				}
				position := f.GetRecord(3).Location.Position
				image, last := f.CloneDurableFiles(), f.Log.FindSegment(position)
				require.Greater(t, last.GetFileSize(), last.Size())
				data, err := testdisk.ReadFile(image, last.Path)
				require.NoError(t, err)
				test.modify(data[position-last.Start:][:pagecache.BlockSize])
				testdisk.WriteTestFile(t, image, last.Path, data)
				f.OpenImage(image)
				require.Equal(t, test.recordCount, f.Stats().RecordCount)
				require.Equal(t, test.isDamage, f.State("name") == nil)
			})
		})
	}
}

func TestIdleDiskDoesNoIO(t *testing.T) {
	testdisk.RunInEachLogLayout(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(3, 1)
		testdisk.WaitForMaintenance()
		before := f.Stats()
		testdisk.WaitForMaintenance()
		require.Equal(t, before, f.Stats())
	})
}

func TestExt4FreesUnusedEndOfPrewrittenSegment(t *testing.T) {
	f, _ := testdisk.NewOnExt4(t)
	f.StartPrewriting()
	f.PutKeys(10, 2)
	last := f.Log.FindSegment(f.GetRecord(9).Location.Position)
	require.True(t, last.IsPrewritten())
	f.Reopen()
	f.RequireKeys(10, 2)
	require.NoError(t, f.Close())
	var fileBytes int64
	for _, path := range f.ListPaths(volume.LogDirectory) {
		info, err := vfs.Default.Stat(path)
		require.NoError(t, err)
		fileBytes += info.Size()
	}
	require.InDelta(t, f.Log.GetSize(), fileBytes, 64<<10)
}

func TestExt4KeepsPrewrittenCommitsThroughPowerLoss(t *testing.T) {
	f, filesystem := testdisk.NewOnExt4(t)
	f.Options.CheckpointInterval = time.Hour
	f.IsPrewriting = true
	f.Reopen()
	f.PutKeys(20, 2)
	last := f.Log.FindSegment(f.GetRecord(19).Location.Position)
	require.True(t, last.IsPrewritten())
	testdisk.WaitUntil(t, func() bool { return !f.Log.IsSpareRequested() })

	filesystem.CutPower(func() { require.NoError(t, f.Close()) })
	f.Open()
	f.RequireKeys(20, 2)
}
