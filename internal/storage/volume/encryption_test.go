package volume_test

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
	"skerry/internal/storage/encryption"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/virtualtime"
)

var (
	previousMasterKey = make([]byte, encryption.KeySize)
	rotatedMasterKey  = bytes.Repeat([]byte{1}, encryption.KeySize)
)

// requireOnlyOldDataReadable writes key 1 to a disk that has key 0. It checks that previousMasterKey and
// an earlier identity file decrypt only the segment of key 0.
func requireOnlyOldDataReadable(f *testdisk.Fixture, earlierIdentity []byte) {
	require.NoError(f.T, f.PutKey(1, 1))
	f.Reopen()
	f.RequireKeys(2, 1)
	image := f.CloneDurableFiles()
	testdisk.WriteTestFile(f.T, image, f.Volume.ResolvePath(volume.IdentityFile), earlierIdentity)
	decrypted, err := volume.DecryptFiles(image, f.Options.Directory, [][]byte{previousMasterKey})
	require.NoError(f.T, err)
	data, err := testdisk.ReadFile(decrypted, f.Log.FindSegment(f.GetRecord(0).Location.Position).Path)
	require.NoError(f.T, err)
	require.Contains(f.T, string(data), testdisk.FormatKey(0))
	_, err = testdisk.ReadFile(decrypted, f.Log.FindSegment(f.GetRecord(1).Location.Position).Path)
	require.ErrorContains(f.T, err, "needs data key index=1")
}

// replaceByImage closes the disk, and gives it the identity of a copy.
func replaceByImage(f *testdisk.Fixture) {
	require.NoError(f.T, f.Close())
	encoded, _, err := volume.NewImageIdentity(f.Memory, f.Options.Directory)
	require.NoError(f.T, err)
	require.NoError(f.T, volume.StageImageIdentity(f.Memory, f.Options.Directory, encoded))
	require.NoError(f.T, volume.ActivateImage(f.Memory, f.Options.Directory))
}

func TestEarlierIdentityDoesNotDecryptLaterData(t *testing.T) {
	rotate := func(f *testdisk.Fixture) {
		f.Options.MasterKeys = [][]byte{rotatedMasterKey, previousMasterKey}
		f.Reopen()
		f.Options.MasterKeys = [][]byte{rotatedMasterKey}
	}
	for name, change := range map[string]func(*testdisk.Fixture){"rotation": rotate, "copy": replaceByImage} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) {
				disableCompaction := func(options *disk.Options) { options.SegmentSize = 1 << 20 }
				f := testdisk.New(t, testdisk.UseMasterKey, disableCompaction)
				f.PutKeys(1, 1)
				earlierIdentity, err := testdisk.ReadFile(f.Memory, f.Volume.ResolvePath(volume.IdentityFile))
				require.NoError(t, err)
				change(f)
				f.Reopen()
				requireOnlyOldDataReadable(f, earlierIdentity)
			})
		})
	}
}

func TestInterruptedRotationStillErasesThePreviousIdentity(t *testing.T) {
	fault := faultfs.NewIOError(hookfs.Write | hookfs.Sync | hookfs.Modify | hookfs.Remove)
	for ; fault.SkipCount < 15; fault.SkipCount++ {
		testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
			f.PutKeys(1, 1)
			require.NoError(t, f.Close())
			// The handle shows the file's blocks after their release.
			previous, err := f.Memory.Open(f.Volume.ResolvePath(volume.IdentityFile))
			require.NoError(t, err)
			defer previous.Close()

			f.Options.MasterKeys = [][]byte{rotatedMasterKey, previousMasterKey}
			clearFault := f.Faults.Inject(fault)
			_, err = disk.Open(f.Options)
			require.ErrorIs(t, err, fault.Err)
			clearFault()
			f.Open()
			f.RequireKeys(1, 1)
			data, err := io.ReadAll(previous)
			require.NoError(t, err)
			require.Zero(t, slices.Max(data), "SkipCount=%d", fault.SkipCount)
		}, testdisk.UseMasterKey)
	}
}

func TestOneBadSectorLosesNoDataKey(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(1, 1)
		path := f.Volume.ResolvePath(volume.IdentityFile)
		unaligned, err := volume.ReadUnalignedIdentity(f.Memory, path)
		require.NoError(t, err)
		testdisk.WriteTestFile(t, f.Memory, path, unaligned)
		f.Reopen()
		for _, offset := range []int64{0, faultfs.SectorSize} {
			require.NoError(t, f.Close())
			f.BadSectors.Add(path, offset)
			f.Open()
			f.RequireKeys(1, 1)
			require.Empty(t, f.BadSectors.List())
		}
	}, testdisk.UseMasterKey)
}
