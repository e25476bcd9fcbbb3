package diskcopy

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/testbytes"
)

// copyFixture is a Target whose Remote is a directory.
type copyFixture struct {
	Remote
	t                                *testing.T
	sourceDirectory, targetDirectory string
	target                           *Target
	openedNames                      []string
	// beforeOpen and readErr inject faults.
	beforeOpen func()
	readErr    error
}

func newCopyFixture(t *testing.T) *copyFixture {
	f := &copyFixture{t: t, sourceDirectory: t.TempDir(), targetDirectory: t.TempDir(), beforeOpen: func() {}, readErr: io.EOF}
	require.NoError(t, volume.PrepareImage(vfs.Default, f.sourceDirectory))
	var err error
	f.target, err = NewTarget(f, topology.Machine{Disks: []string{f.targetDirectory}}, []int{0})
	require.NoError(t, err)
	t.Cleanup(f.target.Close)
	return f
}

func (f *copyFixture) ListDiskFiles(context.Context, int) ([]File, error) {
	return listImageFiles(vfs.Default, f.sourceDirectory)
}

func (f *copyFixture) OpenDiskFile(_ context.Context, _ int, name string) (io.ReadCloser, error) {
	f.beforeOpen()
	f.openedNames = append(f.openedNames, name)
	content, err := os.ReadFile(filepath.Join(f.sourceDirectory, name))
	return io.NopCloser(io.MultiReader(bytes.NewReader(content), iotest.ErrReader(f.readErr))), err
}

func (f *copyFixture) writeSourceFile(name string, content []byte, modTime time.Time) {
	path := filepath.Join(f.sourceDirectory, name)
	require.NoError(f.t, os.WriteFile(path, content, 0o600))
	require.NoError(f.t, os.Chtimes(path, modTime, modTime))
}

func (f *copyFixture) runPass() (openedNames []string) {
	f.openedNames = nil
	require.NoError(f.t, f.target.runPass(f.t.Context(), false))
	return f.openedNames
}

func (f *copyFixture) requireCopy(name string, expected []byte) {
	actual, err := os.ReadFile(filepath.Join(f.targetDirectory, name))
	require.NoError(f.t, err)
	require.True(f.t, bytes.Equal(expected, actual), "name=%s", name)
}

func TestPassCopiesOnlyFilesThatMayHaveChanged(t *testing.T) {
	f := newCopyFixture(t)
	oldTime, recentTime := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	for _, name := range []string{"log/changed", "log/deleted", "log/unchanged"} {
		f.writeSourceFile(name, []byte("first"), oldTime)
	}
	f.writeSourceFile("log/recent", []byte("first"), recentTime)
	require.Len(t, f.runPass(), 4)

	f.writeSourceFile("log/changed", []byte("later"), oldTime.Add(time.Second))
	f.writeSourceFile("log/recent", []byte("later"), recentTime)
	require.NoError(t, os.Remove(filepath.Join(f.sourceDirectory, "log/deleted")))
	assert.Equal(t, []string{"log/changed", "log/recent"}, f.runPass())
	f.requireCopy("log/changed", []byte("later"))
	f.requireCopy("log/recent", []byte("later"))
	assert.NoFileExists(t, filepath.Join(f.targetDirectory, "log/deleted"))
}

func TestFailedTransferIsRepeated(t *testing.T) {
	f := newCopyFixture(t)
	f.writeSourceFile("index/table", []byte("content"), time.Now().Add(-time.Hour))
	f.readErr = io.ErrUnexpectedEOF
	require.ErrorIs(t, f.target.runPass(t.Context(), false), io.ErrUnexpectedEOF)
	f.readErr = io.EOF
	assert.Equal(t, []string{"index/table"}, f.runPass())
}

func TestOnlyAnOpenDiskMayLoseAFileDuringAPass(t *testing.T) {
	f := newCopyFixture(t)
	f.beforeOpen = func() { assert.NoError(t, os.Remove(filepath.Join(f.sourceDirectory, "index/table"))) }
	for isSourceClosed, expectedErr := range map[bool]error{false: nil, true: os.ErrNotExist} {
		f.writeSourceFile("index/table", nil, time.Now())
		assert.ErrorIs(t, f.target.runPass(t.Context(), isSourceClosed), expectedErr)
	}
}

func TestCopyKeepsHoles(t *testing.T) {
	f := newCopyFixture(t)
	data, zeros := testbytes.Generate(1, 3*holeSize+5), make([]byte, readSize+holeSize)
	for name, content := range map[string][]byte{"extents/0/a": slices.Concat(data, zeros, data), "extents/0/b": slices.Concat(zeros, data[:holeSize], zeros)} {
		f.writeSourceFile(name, content, time.Now())
		f.runPass()
		f.requireCopy(name, content)
		info, err := os.Stat(filepath.Join(f.targetDirectory, name))
		require.NoError(t, err)
		assert.Less(t, 512*info.Sys().(*syscall.Stat_t).Blocks, int64(readSize/2))
	}
}
