package tablestore_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/device"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/log"
	"skerry/internal/storage/tablestore"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

func scanWholeLog(f *testdisk.Fixture) (keys []string) {
	for position, isDone := uint64(0), false; !isDone; {
		page, next, done, err := f.ScanLog(f.T.Context(), position, 100, disk.Heal)
		require.NoError(f.T, err)
		keys = append(keys, page...)
		position = next
		isDone = done
	}
	return keys
}

func TestReadersContinuePastBadSectorAndReportLostKeys(t *testing.T) {
	const keyCount, sectorOffset = 100, 2 * faultfs.SectorSize
	readers := map[string]func(*testdisk.Fixture, int){
		"ScanLog": func(f *testdisk.Fixture, _ int) {
			require.Contains(f.T, scanWholeLog(f), testdisk.FormatKey(keyCount-1))
		},
		"ReadChanges": func(f *testdisk.Fixture, _ int) {
			_, _, err := f.ReadChanges(f.T.Context(), 0, keyCount)
			require.ErrorIs(f.T, err, disk.ErrTrimmed)
		},
		"ReadShard": func(f *testdisk.Fixture, lostIndex int) {
			record := f.GetRecord(lostIndex)
			for range 10 * device.MaxConsecutiveReadErrors {
				_, err := f.ReadShard(f.T.Context(), testdisk.FormatKey(lostIndex), record, disk.Client)
				require.ErrorIs(f.T, err, disk.ErrCorrupt)
			}
		},
	}
	for name, read := range readers {
		t.Run(name, func(t *testing.T) {
			testdisk.RunInEachFormat(t, func(t *testing.T, f *testdisk.Fixture) {
				f.PutAdjacentKeys(keyCount, 1)
				f.Reopen()
				var lostIndexes []int
				var expectedKeys []string
				for index := range keyCount {
					if entry := f.GetRecord(index).Location; entry.Position < sectorOffset+faultfs.SectorSize && entry.GetEnd() > sectorOffset {
						lostIndexes = append(lostIndexes, index)
						expectedKeys = append(expectedKeys, testdisk.FormatKey(index))
					}
				}
				f.Faults.BadSectors.Add(f.Log.FindSegment(0).Path, sectorOffset)

				read(f, lostIndexes[1])
				testdisk.WaitForMaintenance()
				require.True(t, f.Stats().LogIncomplete)
				require.Equal(t, expectedKeys, f.TakeLostKeys())
				require.False(t, f.Stats().LogIncomplete)
				for _, index := range lostIndexes {
					require.NoError(t, f.PutKey(index, 1))
				}
				testdisk.WaitForMaintenance()
				testdisk.WaitForMaintenance()
				require.Empty(t, f.Faults.BadSectors.List(), "the segment must be replaced")
				f.RequireKeys(keyCount, 1)
			})
		})
	}
}

func TestTransientReadFaultsLoseNoShard(t *testing.T) {
	for name, startFault := range map[string]func(*testdisk.Fixture) (clearFault func()){
		"one sector": func(f *testdisk.Fixture) func() {
			f.BadSectors.Add(f.Log.FindSegment(0).Path, faultfs.SectorSize)
			return func() { f.BadSectors.Clear(f.Options.Directory) }
		},
		"all segments": func(f *testdisk.Fixture) func() {
			return f.Faults.Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: ".log", Err: syscall.EIO})
		},
		"flipped bits": func(f *testdisk.Fixture) func() {
			return f.Faults.Inject(faultfs.Fault{PathContains: ".log", FlipsBit: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
				f.PutKeys(100, 1)
				clearFault := startFault(f)
				f.ReportDamagedSegment(0)
				testdisk.WaitForMaintenance()
				clearFault()
				f.RequireKeys(100, 1)
				time.Sleep(time.Minute)
				require.NotZero(t, f.Log.FindSegment(0).Start, "the segment must be replaced")
				f.RequireKeys(100, 1)
			})
		})
	}
}

func TestBadSectorInEveryFileAtOpen(t *testing.T) {
	testdisk.RunInEachLogLayout(t, func(t *testing.T, f *testdisk.Fixture) {
		original, paths := f.CreateCrashImage()
		for _, path := range paths {
			info, err := original.Stat(path)
			require.NoError(t, err)
			for offset := int64(0); offset < info.Size(); offset += faultfs.SectorSize {
				f.BadSectors.Clear(f.Options.Directory)
				f.BadSectors.Add(path, offset)
				description := fmt.Sprintf("path=%s, offset=%d", path, offset)
				unreadableCount := f.OpenDamagedImage(original.CrashClone(vfs.CrashCloneCfg{}), description)
				if strings.HasSuffix(path, ".log") {
					require.LessOrEqual(t, unreadableCount, 5, description)
				} else {
					require.Zero(t, unreadableCount, description)
				}
				require.NoError(t, f.Close())
			}
		}
	})
}

func TestReadOutageKeepsTheIndex(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		cursor := f.Head()
		f.PutKeys(3000, 1)
		f.Reopen()
		clearFault := f.Faults.Inject(faultfs.NewIOError(hookfs.Read))
		_, err := f.Get(testdisk.FormatKey(1500))
		require.ErrorIs(t, err, disk.ErrOffline)
		clearFault()
		f.Reopen()
		_, isRetained := f.Resolve(cursor)
		require.True(t, isRetained, "a rebuild of the index trims the change log")
	})
}

func TestRetainedStatePrecedesTheFirstLostEntry(t *testing.T) {
	for name, test := range map[string]struct {
		damagedKeyIndex int
		losesIndex      bool
		expected        string
	}{
		"damage after the last value":  {damagedKeyIndex: 2, expected: "after key 1"},
		"damage before the last value": {damagedKeyIndex: 1, expected: "after key 0"},
		"damage and an index rebuild":  {damagedKeyIndex: 2, losesIndex: true},
	} {
		t.Run(name, func(t *testing.T) {
			testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
				require.NoError(t, f.SetState("cursor", []byte("value")))
				require.NoError(t, f.PutKey(0, 1))
				require.NoError(t, f.SetRetainedState("epoch", []byte("after key 0")))
				require.NoError(t, f.Checkpoint())
				require.NoError(t, f.PutKey(1, 1))
				require.NoError(t, f.SetRetainedState("epoch", []byte("after key 1")))
				require.NoError(t, f.PutKey(2, 1))
				if test.losesIndex {
					require.NoError(t, f.Sync(t.Context())) // The damaged entry then precedes the last group.
				}

				image := f.CloneDurableFiles()
				position := f.GetRecord(test.damagedKeyIndex).Location.Position
				require.NoError(t, faultfs.FlipByte(image, f.Log.FindSegment(0).Path, int64(position)+log.PrefixSize))
				if test.losesIndex {
					require.NoError(t, image.RemoveAll(f.Volume.ResolvePath(volume.IndexDirectory)))
				}
				f.OpenImage(image)
				for range 2 {
					require.Equal(t, test.expected, string(f.State("epoch")))
					require.Nil(t, f.State("cursor"))
					require.EqualValues(t, 2, f.Stats().RecordCount)
					testdisk.WaitForMaintenance()
					f.Reopen()
				}
			})
		})
	}
}

func TestRetainedStateSurvivesDamageToItsEntry(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		require.NoError(t, f.SetRetainedState("epoch", []byte("value")))
		require.NoError(t, f.Sync(t.Context()))
		f.BadSectors.Add(f.Log.FindSegment(0).Path, 0)
		f.Reopen()
		require.Equal(t, "value", string(f.State("epoch")))
	})
}

func TestReadChangesReadsBoundedBytes(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		for index := range 20 {
			require.NoError(t, f.SetState(fmt.Sprint(index), make([]byte, 1<<20)))
		}
		f.PutKeys(1, 1)
		f.Reopen()
		synctest.Wait()
		var changes []revisioned.Change
		for position := uint64(0); position < f.Head().Position; {
			before := f.Stats().ReadBytes
			page, next, err := f.ReadChanges(f.T.Context(), position, 1000)
			require.NoError(t, err)
			require.Greater(t, next, position)
			require.LessOrEqual(t, f.Stats().ReadBytes-before, uint64(tablestore.MaxLogScanSize+log.ScanWindowSize))
			changes = append(changes, page...)
			position = next
		}
		require.Len(t, changes, 1)
	})
}

func TestScanContinuesAfterManyUnreadableSegments(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		const unreadableCount = 6
		for index := range unreadableCount + 1 {
			f.Reopen() // starts a segment
			require.NoError(t, f.PutKey(index, 1))
		}
		for index := range unreadableCount {
			f.BadSectors.Add(f.Log.FindSegment(f.GetRecord(index).Location.Position).Path, 0)
		}
		require.Contains(t, scanWholeLog(f), testdisk.FormatKey(unreadableCount))
	})
}
