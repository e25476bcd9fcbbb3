package disk

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/storage/device"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/log"
	"skerry/internal/testutil/faultfs"
)

func (f *fixture) scanWholeLog() (keys []string) {
	for position, isDone := uint64(0), false; !isDone; {
		page, next, done, err := f.ScanLog(f.t.Context(), position, 100, Heal)
		require.NoError(f.t, err)
		keys = append(keys, page...)
		position = next
		isDone = done
	}
	return keys
}

func TestReadersContinuePastBadSectorAndReportLostKeys(t *testing.T) {
	const keyCount, sectorOffset = 100, 2 * faultfs.SectorSize
	readers := map[string]func(*fixture, int){
		"ScanLog": func(f *fixture, _ int) { require.Contains(f.t, f.scanWholeLog(), formatKey(keyCount-1)) },
		"ReadChanges": func(f *fixture, _ int) {
			_, _, err := f.ReadChanges(f.t.Context(), 0, keyCount)
			require.ErrorIs(f.t, err, ErrTrimmed)
		},
		"ReadShard": func(f *fixture, lostIndex int) {
			record := f.getRecord(lostIndex)
			for range 10 * device.MaxConsecutiveReadErrors {
				_, err := f.ReadShard(f.t.Context(), formatKey(lostIndex), record, Client)
				require.ErrorIs(f.t, err, ErrCorrupt)
			}
		},
	}
	for name, read := range readers {
		t.Run(name, func(t *testing.T) {
			runInEachFormat(t, func(t *testing.T, f *fixture) {
				f.putAdjacentKeys(keyCount, 1)
				f.reopen()
				var lostIndexes []int
				var expectedKeys []string
				for index := range keyCount {
					if entry := f.getRecord(index).Location; entry.Position < sectorOffset+faultfs.SectorSize && entry.GetEnd() > sectorOffset {
						lostIndexes = append(lostIndexes, index)
						expectedKeys = append(expectedKeys, formatKey(index))
					}
				}
				f.faults.BadSectors.Add(f.findSegment(0).path, sectorOffset)

				read(f, lostIndexes[1])
				waitForMaintenance()
				require.True(t, f.Stats().LogIncomplete)
				require.Equal(t, expectedKeys, f.TakeLostKeys())
				require.False(t, f.Stats().LogIncomplete)
				for _, index := range lostIndexes {
					require.NoError(t, f.putKey(index, 1))
				}
				waitForMaintenance()
				waitForMaintenance()
				require.Empty(t, f.faults.BadSectors.List(), "the segment must be replaced")
				f.requireKeys(keyCount, 1)
			})
		})
	}
}

func TestTransientReadFaultsLoseNoShard(t *testing.T) {
	for name, startFault := range map[string]func(*fixture) (clearFault func()){
		"one sector": func(f *fixture) func() {
			f.badSectors.Add(f.findSegment(0).path, faultfs.SectorSize)
			return func() { f.badSectors.Clear(f.options.Directory) }
		},
		"all segments": func(f *fixture) func() {
			return f.faults.Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: ".log", Err: syscall.EIO})
		},
		"flipped bits": func(f *fixture) func() { return f.faults.Inject(faultfs.Fault{PathContains: ".log", FlipsBit: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.putKeys(100, 1)
				clearFault := startFault(f)
				f.reportDamagedSegment(0)
				waitForMaintenance()
				clearFault()
				f.requireKeys(100, 1)
				time.Sleep(time.Minute)
				require.NotZero(t, f.findSegment(0).Start, "the segment must be replaced")
				f.requireKeys(100, 1)
			})
		})
	}
}

func TestBadSectorInEveryFileAtOpen(t *testing.T) {
	runInEachLogLayout(t, func(t *testing.T, f *fixture) {
		original, paths := f.createCrashImage()
		for _, path := range paths {
			info, err := original.Stat(path)
			require.NoError(t, err)
			for offset := int64(0); offset < info.Size(); offset += faultfs.SectorSize {
				f.badSectors.Clear(f.options.Directory)
				f.badSectors.Add(path, offset)
				description := fmt.Sprintf("path=%s, offset=%d", path, offset)
				unreadableCount := f.openDamagedImage(original.CrashClone(vfs.CrashCloneCfg{}), description)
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

func TestUnreadableIdentityIsRewritten(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.badSectors.Add(f.resolvePath(identityFile), 0)
		waitForMaintenance()
		require.NoError(t, f.Err())
		require.Empty(t, f.badSectors.List())
	})
}

func TestReadOutageDuringOpenLosesNothing(t *testing.T) {
	runInEachLogLayout(t, func(t *testing.T, f *fixture) {
		original, _ := f.createCrashImage()
		require.NoError(t, f.Close())
		outage := faultfs.NewIOError(hookfs.Read)
		for attempt := range int64(60) {
			outage.SkipCount = attempt / 2
			outage.PathContains = []string{"", ".log"}[attempt%2]
			f.setFilesystem(original.CrashClone(vfs.CrashCloneCfg{}))
			clearFault := f.faults.Inject(outage)
			if store, err := Open(f.options); err == nil {
				_ = store.Close()
			}
			clearFault()
			f.open()
			f.requireKeys(damageKeyCount, 1)
			require.NotNil(t, f.State("name"))
			require.NoError(t, f.Close())
		}
	})
}

func TestReadOutageKeepsTheIndex(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		cursor := f.Head()
		f.putKeys(3000, 1)
		f.reopen()
		clearFault := f.faults.Inject(faultfs.NewIOError(hookfs.Read))
		_, err := f.Get(formatKey(1500))
		require.ErrorIs(t, err, ErrOffline)
		clearFault()
		f.reopen()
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
			runWithFixture(t, func(t *testing.T, f *fixture) {
				require.NoError(t, f.SetState("cursor", []byte("value")))
				require.NoError(t, f.putKey(0, 1))
				require.NoError(t, f.SetRetainedState("epoch", []byte("after key 0")))
				require.NoError(t, f.Checkpoint())
				require.NoError(t, f.putKey(1, 1))
				require.NoError(t, f.SetRetainedState("epoch", []byte("after key 1")))
				require.NoError(t, f.putKey(2, 1))

				image := f.cloneDurableFiles()
				position := f.getRecord(test.damagedKeyIndex).Location.Position
				require.NoError(t, faultfs.FlipByte(image, f.findSegment(0).path, int64(position)+log.PrefixSize))
				if test.losesIndex {
					require.NoError(t, image.RemoveAll(f.resolvePath(indexDirectory)))
				}
				f.openImage(image)
				for range 2 {
					require.Equal(t, test.expected, string(f.State("epoch")))
					require.Nil(t, f.State("cursor"))
					require.EqualValues(t, 2, f.Stats().RecordCount)
					waitForMaintenance()
					f.reopen()
				}
			})
		})
	}
}

func TestRetainedStateSurvivesDamageToItsEntry(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.SetRetainedState("epoch", []byte("value")))
		require.NoError(t, f.Sync(t.Context()))
		f.badSectors.Add(f.findSegment(0).path, 0)
		f.reopen()
		require.Equal(t, "value", string(f.State("epoch")))
	})
}

func TestUnknownEntryKindFailsOpen(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys(2, 1)
		image, path := f.cloneDurableFiles(), f.findSegment(0).path
		data, err := readFile(image, path)
		require.NoError(t, err)
		const unknownKind = 0x7f
		data = log.AppendEntry(data, new(log.NewVersionEntry(unknownKind, log.RecordTable, "key", Version{})), uint64(len(data)), f.label.salt)
		writeTestFile(t, image, path, data)
		f.setFilesystem(image)
		_, err = Open(f.options)
		require.ErrorIs(t, err, format.ErrUnsupported)
	})
}

func TestReadChangesReadsBoundedBytes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for index := range 20 {
			require.NoError(t, f.SetState(fmt.Sprint(index), make([]byte, 1<<20)))
		}
		f.putKeys(1, 1)
		f.reopen()
		synctest.Wait()
		var changes []Change
		for position := uint64(0); position < f.Head().Position; {
			before := f.Stats().ReadBytes
			page, next, err := f.ReadChanges(f.t.Context(), position, 1000)
			require.NoError(t, err)
			require.Greater(t, next, position)
			require.LessOrEqual(t, f.Stats().ReadBytes-before, uint64(maxLogScanSize+log.ScanWindowSize))
			changes = append(changes, page...)
			position = next
		}
		require.Len(t, changes, 1)
	})
}

func TestOpenWithBadSectorsAtBothEndsOfTheOnlySegment(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys(20, 1)
		only := f.findSegment(0)
		f.badSectors.Add(only.path, 0)
		f.badSectors.Add(only.path, only.Size()-1)
		f.openImage(f.cloneDurableFiles())
		require.GreaterOrEqual(t, f.Stats().RecordCount, uint64(12))
	})
}

func TestScanContinuesAfterManyUnreadableSegments(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const unreadableCount = 6
		for index := range unreadableCount + 1 {
			f.reopen() // starts a segment
			require.NoError(t, f.putKey(index, 1))
		}
		for index := range unreadableCount {
			f.badSectors.Add(f.findSegment(f.getRecord(index).Location.Position).path, 0)
		}
		require.Contains(t, f.scanWholeLog(), formatKey(unreadableCount))
	})
}
