package wal_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/log"
	"skerry/internal/storage/pagecache"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

func TestTornTailVersusDamage(t *testing.T) {
	// The segment has three groups of one entry, each of about 1,050 bytes and padded to one block.
	const secondGroup, lastGroup = pagecache.BlockSize, 2 * pagecache.BlockSize
	for name, test := range map[string]struct {
		modify      func(segment []byte) []byte
		recordCount uint64
		isDamage    bool
	}{
		"truncated last group":      {func(b []byte) []byte { return b[:lastGroup+1000] }, 2, false},
		"truncated padding":         {func(b []byte) []byte { return b[:len(b)-1] }, 3, false},
		"hole in last group":        {func(b []byte) []byte { clear(b[lastGroup+512:][:512]); return b }, 2, false},
		"zeros after last group":    {func(b []byte) []byte { return append(b, make([]byte, 5000)...) }, 3, false},
		"hole in earlier group":     {func(b []byte) []byte { clear(b[secondGroup:][:512]); return b }, 2, true},
		"flipped bit in last group": {func(b []byte) []byte { b[lastGroup+log.PrefixSize+3] ^= 1; return b }, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
				require.NoError(t, f.SetState("name", []byte("value")))
				for index := range 3 {
					_, err := f.Put(testdisk.FormatKey(index), revisioned.Record{}, testdisk.GenerateShard(index, 0), nil)
					require.NoError(t, errors.Join(err, f.Sync(t.Context())))
				}
				image, path, cursor := f.CloneDurableFiles(), f.Log.FindSegment(0).Path, f.Head()
				data, err := testdisk.ReadFile(image, path)
				require.NoError(t, err)
				testdisk.WriteTestFile(t, image, path, test.modify(data))
				f.OpenImage(image)
				f.Reopen()
				require.Equal(t, test.recordCount, f.Stats().RecordCount)
				require.Equal(t, test.isDamage, f.State("name") == nil)
				_, ok := f.Resolve(cursor)
				require.Equal(t, test.isDamage, !ok)

				require.NoError(t, f.SetState("name", []byte("healed")))
				f.Reopen()
				require.Equal(t, "healed", string(f.State("name")))
			})
		})
	}
}

func TestUnknownEntryKindFailsOpen(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(2, 1)
		image, path := f.CloneDurableFiles(), f.Log.FindSegment(0).Path
		data, err := testdisk.ReadFile(image, path)
		require.NoError(t, err)
		const unknownKind = 0x7f
		data = log.AppendEntry(data, new(log.NewRevisionEntry(unknownKind, log.RecordTable, "key", revisioned.Revision{})), uint64(len(data)), f.Volume.Salt())
		testdisk.WriteTestFile(t, image, path, data)
		f.SetFilesystem(image)
		_, err = disk.Open(f.Options)
		require.ErrorIs(t, err, format.ErrUnsupported)
	})
}

func TestOpenWithBadSectorsAtBothEndsOfTheOnlySegment(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(20, 1)
		only := f.Log.FindSegment(0)
		f.BadSectors.Add(only.Path, 0)
		f.BadSectors.Add(only.Path, only.Size()-1)
		f.OpenImage(f.CloneDurableFiles())
		require.GreaterOrEqual(t, f.Stats().RecordCount, uint64(12))
	})
}

func TestReadOutageDuringOpenLosesNothing(t *testing.T) {
	testdisk.RunInEachLogLayout(t, func(t *testing.T, f *testdisk.Fixture) {
		original, _ := f.CreateCrashImage()
		require.NoError(t, f.Close())
		outage := faultfs.NewIOError(hookfs.Read)
		for attempt := range int64(60) {
			outage.SkipCount = attempt / 2
			outage.PathContains = []string{"", ".log"}[attempt%2]
			f.SetFilesystem(original.CrashClone(vfs.CrashCloneCfg{}))
			clearFault := f.Faults.Inject(outage)
			if store, err := disk.Open(f.Options); err == nil {
				_ = store.Close()
			}
			clearFault()
			f.Open()
			f.RequireKeys(testdisk.DamageKeyCount, 1)
			require.NotNil(t, f.State("name"))
			require.NoError(t, f.Close())
		}
	})
}
