package faultfs

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func openFile(t *testing.T, fs vfs.FS, path string) vfs.File {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return file
}

func writeZeros(t *testing.T, file vfs.File, offset, size int64) {
	_, err := file.WriteAt(make([]byte, size), offset)
	require.NoError(t, err)
}

func readRange(file vfs.File, offset, size int64) error {
	_, err := file.ReadAt(make([]byte, size), offset)
	return err
}

func TestBadSectorFailsOverlappingReadsUntilOverwritten(t *testing.T) {
	fs := New(vfs.NewMem())
	file := openFile(t, fs, "/file")
	writeZeros(t, file, 0, 3*SectorSize)
	fs.BadSectors.Add("/file", SectorSize+7)

	require.NoError(t, readRange(file, 0, SectorSize))
	require.NoError(t, readRange(file, 2*SectorSize, SectorSize))
	require.ErrorIs(t, readRange(file, 0, SectorSize+1), syscall.EIO)
	writeZeros(t, file, SectorSize, SectorSize-1)
	require.ErrorIs(t, readRange(file, 2*SectorSize-1, 1), syscall.EIO)
	writeZeros(t, file, SectorSize, SectorSize)
	require.NoError(t, readRange(file, 0, 3*SectorSize))
	require.Equal(t, 2, fs.BadSectors.GetFailedReadCount())
}

func TestWriteToEndOfFileOverwritesItsLastSector(t *testing.T) {
	fs := New(vfs.NewMem())
	file := openFile(t, fs, "/file")
	writeZeros(t, file, 0, SectorSize+100)
	fs.BadSectors.Add("/file", SectorSize)

	writeZeros(t, file, SectorSize, 99)
	writeZeros(t, file, SectorSize+1, 99)
	require.ErrorIs(t, readRange(file, SectorSize, 100), syscall.EIO)
	writeZeros(t, file, SectorSize, 100)
	require.NoError(t, readRange(file, SectorSize, 100))
}

func TestBadSectorFollowsItsFile(t *testing.T) {
	fs := New(vfs.NewMem())
	require.NoError(t, fs.MkdirAll("/directory", 0o700))
	writeZeros(t, openFile(t, fs, "/file"), 0, SectorSize)
	fs.BadSectors.Add("/file", 0)

	require.NoError(t, fs.Rename("/file", "/directory/file"))
	require.Equal(t, []Sector{{Path: "/directory/file"}}, fs.BadSectors.List())
	require.NoError(t, fs.RemoveAll("/directory"))
	require.Empty(t, fs.BadSectors.List())
}

func TestResourceExhaustionFailsOnlyCallsThatOpenADescriptor(t *testing.T) {
	fs := New(vfs.NewMem())
	file := openFile(t, fs, "/file")
	defer fs.Inject(NewResourceExhaustion(syscall.EMFILE))()

	_, err := fs.Open("/file")
	require.ErrorIs(t, err, syscall.EMFILE)
	_, err = fs.Create("/other", vfs.WriteCategoryUnspecified)
	require.ErrorIs(t, err, syscall.EMFILE)
	_, err = fs.List("/")
	require.ErrorIs(t, err, syscall.EMFILE)
	writeZeros(t, file, 0, 1)
	_, err = fs.Stat("/file")
	require.NoError(t, err)
	require.NoError(t, fs.Remove("/file"))
}
