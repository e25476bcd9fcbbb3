// Package testdisk runs one disk with small thresholds and injectable faults, for the tests of the storage packages.
package testdisk

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/faultfs"
)

// Fixture is a formatted disk with small thresholds, and its current Store.
type Fixture struct {
	*disk.Store
	T       testing.TB
	Memory  *vfs.MemFS
	Faults  *faultfs.FS
	Options disk.Options
	// IsPrewriting makes every run start with slow commits and a pre-written segment.
	IsPrewriting bool
	// BadSectors outlives the replacement of the filesystem by a crash image.
	BadSectors faultfs.BadSectors
}

// New uses a crashable in-memory filesystem, unless configure replaces it.
func New(t testing.TB, configure ...func(*disk.Options)) *Fixture {
	return NewWithFormat(t, format.Newest, configure...)
}

func NewWithFormat(t testing.TB, version format.Version, configure ...func(*disk.Options)) *Fixture {
	f := &Fixture{T: t, Options: disk.Options{Directory: "/mnt/disk", SegmentSize: 32 << 10, CheckpointKeyCount: 64, CheckpointInterval: time.Second}}
	f.SetFilesystem(vfs.NewCrashableMem())
	for _, apply := range configure {
		apply(&f.Options)
	}
	var masterKey []byte
	if len(f.Options.MasterKeys) > 0 {
		masterKey = f.Options.MasterKeys[0]
	}
	require.NoError(t, disk.FormatEncrypted(f.Options.FS, f.Options.Directory, disk.Identity{ClusterID: "test", Set: 2, Position: 3}, version, masterKey))
	f.Open()
	t.Cleanup(func() { _ = f.Close() })
	return f
}

func (f *Fixture) SetFilesystem(memory *vfs.MemFS) {
	f.Memory = memory
	f.Faults = faultfs.NewWithBadSectors(memory, &f.BadSectors)
	f.Options.FS = f.Faults
}

func (f *Fixture) Open() {
	store, err := disk.Open(f.Options)
	require.NoError(f.T, err)
	f.Store = store
	if f.IsPrewriting {
		f.StartPrewriting()
	}
}

func (f *Fixture) Reopen() {
	require.NoError(f.T, f.Close())
	f.Open()
}

// OpenImage closes the Store and opens another filesystem image.
func (f *Fixture) OpenImage(image *vfs.MemFS) {
	_ = f.Close()
	f.SetFilesystem(image)
	f.Open()
}

func (f *Fixture) CloneDurableFiles() *vfs.MemFS { return f.Memory.CrashClone(vfs.CrashCloneCfg{}) }

// OpenImageWithout cuts the power and deletes path before the restart.
func (f *Fixture) OpenImageWithout(path string) {
	image := f.CloneDurableFiles()
	require.NoError(f.T, image.RemoveAll(path))
	f.OpenImage(image)
}
