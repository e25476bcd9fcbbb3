package disk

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

	"skerry/internal/format"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/log"
	"skerry/internal/storage/pagecache"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/virtualtime"
)

var slowCommits = faultfs.Fault{Operations: hookfs.Sync, PathContains: ".log", Delay: minSlowCommitDuration}

// startPrewriting has the effect of a history of slow commits.
func (f *fixture) startPrewriting() {
	f.faults.Inject(slowCommits)
	f.mutex.Lock()
	for range 2 * prewriteScore {
		f.observeCommitLocked(0, minSlowCommitDuration)
	}
	f.mutex.Unlock()
	for f.getSpareState() == spareRequested {
		time.Sleep(time.Microsecond)
	}
}

func (f *fixture) getSpareState() spareState {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.log.spare.state
}

func runInEachLogLayout(t *testing.T, test func(*testing.T, *fixture), configure ...func(*Options)) {
	configure = append(configure, func(options *Options) { options.SegmentSize *= 4 }) // 32 padded groups
	t.Run("appended", func(t *testing.T) {
		virtualtime.Test(t, func(t *testing.T) { test(t, newFixtureWithFormat(t, format.Version1, configure...)) })
	})
	t.Run("pre-written", func(t *testing.T) {
		virtualtime.Test(t, func(t *testing.T) {
			f := newFixture(t, configure...)
			f.isPrewriting = true
			f.reopen()
			test(t, f)
		})
	})
}

func TestSlowCommitsOverwriteWholeBlocksOfDurableZeros(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var isChecking atomic.Bool
		var checkedCount atomic.Int64
		f.observeCalls(func(call hookfs.Call) {
			if !isChecking.Load() || call.Operation != hookfs.Write || !strings.HasSuffix(call.Path, ".log") {
				return
			}
			checkedCount.Add(1)
			assert.Zero(t, call.Offset%pagecache.BlockSize)
			assert.Zero(t, len(call.Data)%pagecache.BlockSize)
			durable, err := readFile(f.cloneDurableFiles(), call.Path)
			assert.NoError(t, err)
			if assert.GreaterOrEqual(t, len(durable), int(call.Offset)+len(call.Data)) {
				assert.Zero(t, slices.Max(durable[call.Offset:]))
			}
		})
		f.faults.Inject(slowCommits)
		f.putKeys(2*prewriteScore, 1)
		isChecking.Store(true)
		f.putKeys(30, 2)
		isChecking.Store(false)
		require.GreaterOrEqual(t, checkedCount.Load(), int64(30))
	})
}

func TestFastCommitsAndFormatVersion1AreNotPrewritten(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, f *fixture) {
		if f.FormatVersion() == format.Version1 {
			f.faults.Inject(slowCommits)
		}
		f.observeCalls(func(call hookfs.Call) {
			assert.False(t, call.Operation == hookfs.Write && strings.HasSuffix(call.Path, spareFile))
		})
		f.putKeys(4*prewriteScore, 1)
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
		"overwritten block":      {modify: func(b []byte) { copy(b, bytes.Repeat([]byte{unreadableFillByte}, len(b))) }, recordCount: 3, isDamage: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.startPrewriting()
				require.NoError(t, f.SetState("name", []byte("value")))
				for index := range 4 {
					_, err := f.Put(formatKey(index), Record{}, generateShard(index, 0), nil)
					require.NoError(t, err)
					require.NoError(t, f.Sync(t.Context()))
					time.Sleep(time.Millisecond)
				}
				position := f.getRecord(3).Location.Position
				image, last := f.cloneDurableFiles(), f.findSegment(position)
				require.Greater(t, last.fileSize, last.Size())
				data, err := readFile(image, last.path)
				require.NoError(t, err)
				test.modify(data[position-last.Start:][:pagecache.BlockSize])
				writeTestFile(t, image, last.path, data)
				f.openImage(image)
				require.Equal(t, test.recordCount, f.Stats().RecordCount)
				require.Equal(t, test.isDamage, f.State("name") == nil)
			})
		})
	}
}

func TestIdleDiskDoesNoIO(t *testing.T) {
	runInEachLogLayout(t, func(t *testing.T, f *fixture) {
		f.putKeys(3, 1)
		waitForMaintenance()
		before := f.Stats()
		waitForMaintenance()
		require.Equal(t, before, f.Stats())
	})
}

func TestMarksShareTheCommitsOfLaterPuts(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys(1, 1)
		before := f.Stats().Fsyncs
		for index := range 20 {
			require.NoError(t, f.putKey(index, 2))
			time.Sleep(lazyCommitDelay * 2 / 3)
		}
		require.Equal(t, before+20, f.Stats().Fsyncs)
		time.Sleep(lazyCommitDelay / 2)
		require.Equal(t, before+21, f.Stats().Fsyncs)
	}, func(options *Options) {
		options.CheckpointInterval = time.Hour
		options.SegmentSize = 1 << 20
	})
}

func TestExt4FreesUnusedEndOfPrewrittenSegment(t *testing.T) {
	f, _ := newLoopFixture(t)
	f.startPrewriting()
	f.putKeys(10, 2)
	last := f.findSegment(f.getRecord(9).Location.Position)
	require.True(t, last.isPrewritten())
	f.reopen()
	f.requireKeys(10, 2)
	require.NoError(t, f.Close())
	var fileBytes int64
	for _, path := range f.listPaths(logDirectory) {
		info, err := vfs.Default.Stat(path)
		require.NoError(t, err)
		fileBytes += info.Size()
	}
	require.InDelta(t, f.log.size, fileBytes, 64<<10)
}

func TestExt4KeepsPrewrittenCommitsThroughPowerLoss(t *testing.T) {
	f, filesystem := newLoopFixture(t)
	f.options.CheckpointInterval = time.Hour
	f.isPrewriting = true
	f.reopen()
	f.putKeys(20, 2)
	last := f.findSegment(f.getRecord(19).Location.Position)
	require.True(t, last.isPrewritten())
	waitUntil(t, func() bool { return f.getSpareState() != spareRequested })

	filesystem.CutPower(func() { require.NoError(t, f.Close()) })
	f.open()
	f.requireKeys(20, 2)
}
