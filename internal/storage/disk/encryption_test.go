package disk

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/storage/encryption"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/virtualtime"
)

var (
	previousMasterKey = make([]byte, encryption.KeySize)
	rotatedMasterKey  = bytes.Repeat([]byte{1}, encryption.KeySize)
)

// requireOnlyOldDataReadable writes key 1 to a disk that has key 0. It checks that previousMasterKey and
// an earlier identity file decrypt only the segment of key 0.
func (f *fixture) requireOnlyOldDataReadable(earlierIdentity []byte) {
	require.NoError(f.t, f.putKey(1, 1))
	f.reopen()
	f.requireKeys(2, 1)
	image := f.cloneDurableFiles()
	writeTestFile(f.t, image, f.resolvePath(identityFile), earlierIdentity)
	decrypted, err := DecryptFiles(image, f.options.Directory, [][]byte{previousMasterKey})
	require.NoError(f.t, err)
	data, err := readFile(decrypted, f.findSegment(f.getRecord(0).Location.Position).path)
	require.NoError(f.t, err)
	require.Contains(f.t, string(data), formatKey(0))
	_, err = readFile(decrypted, f.findSegment(f.getRecord(1).Location.Position).path)
	require.ErrorContains(f.t, err, "needs data key index=1")
}

// replaceByImage closes the disk, and gives it the identity of a copy.
func (f *fixture) replaceByImage() {
	require.NoError(f.t, f.Close())
	encoded, _, err := NewImageIdentity(f.memory, f.options.Directory)
	require.NoError(f.t, err)
	require.NoError(f.t, StageImageIdentity(f.memory, f.options.Directory, encoded))
	require.NoError(f.t, ActivateImage(f.memory, f.options.Directory))
}

func TestEarlierIdentityDoesNotDecryptLaterData(t *testing.T) {
	rotate := func(f *fixture) {
		f.options.MasterKeys = [][]byte{rotatedMasterKey, previousMasterKey}
		f.reopen()
		f.options.MasterKeys = [][]byte{rotatedMasterKey}
	}
	for name, test := range map[string]struct {
		version format.Version
		change  func(*fixture)
	}{
		"rotation": {format.Version3, rotate},
		"rotation before finalizing": {format.Version2, func(f *fixture) {
			rotate(f)
			require.NoError(f.t, f.SetState("name", nil))
			require.NoError(f.t, f.Checkpoint())
			for _, path := range f.listPaths("") {
				_, nonce := encryption.SplitNonce(path)
				require.NotContains(f.t, nonce, "-", "the previous release has one data key")
			}
			require.NoError(f.t, f.RaiseVersions(format.Versions{Disk: format.Version3}))
		}},
		"copy": {format.Version3, (*fixture).replaceByImage},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) {
				disableCompaction := func(options *Options) { options.SegmentSize = 1 << 20 }
				f := newFixtureWithFormat(t, test.version, useMasterKey, disableCompaction)
				f.putKeys(1, 1)
				earlierIdentity, err := readFile(f.memory, f.resolvePath(identityFile))
				require.NoError(t, err)
				test.change(f)
				f.reopen()
				f.requireOnlyOldDataReadable(earlierIdentity)
			})
		})
	}
}

func TestInterruptedRotationStillErasesThePreviousIdentity(t *testing.T) {
	fault := faultfs.NewIOError(hookfs.Write | hookfs.Sync | hookfs.Modify | hookfs.Remove)
	for ; fault.SkipCount < 15; fault.SkipCount++ {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.putKeys(1, 1)
			require.NoError(t, f.Close())
			// The handle shows the file's blocks after their release.
			previous, err := f.memory.Open(f.resolvePath(identityFile))
			require.NoError(t, err)
			defer previous.Close()

			f.options.MasterKeys = [][]byte{rotatedMasterKey, previousMasterKey}
			clearFault := f.faults.Inject(fault)
			_, err = Open(f.options)
			require.ErrorIs(t, err, fault.Err)
			clearFault()
			f.open()
			f.requireKeys(1, 1)
			data, err := io.ReadAll(previous)
			require.NoError(t, err)
			require.Zero(t, slices.Max(data), "SkipCount=%d", fault.SkipCount)
		}, useMasterKey)
	}
}

func TestOneBadSectorLosesNoDataKey(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys(1, 1)
		// Earlier releases wrote both copies into one sector.
		path := f.resolvePath(identityFile)
		loaded, err := loadMetafile(f.memory, path)
		require.NoError(t, err)
		writeTestFile(t, f.memory, path, encodeMetafile(loaded.version, loaded.body[:200]))
		f.reopen()
		for _, offset := range []int64{0, faultfs.SectorSize} {
			require.NoError(t, f.Close())
			f.badSectors.Add(path, offset)
			f.open()
			f.requireKeys(1, 1)
			require.Empty(t, f.badSectors.List())
		}
	}, useMasterKey)
}
