package encryption

import (
	"bytes"
	"crypto/aes"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/testbytes"
)

func newTestFS(inner vfs.FS) *FS {
	fs := NewFS(inner)
	fs.Enable([][]byte{make([]byte, KeySize)}, func(path string) bool { return path == "/spare" })
	return fs
}

func writeFile(t testing.TB, fs vfs.FS, path string, content []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(bytes.Clone(content))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func readFile(t *testing.T, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return content
}

func TestUnalignedWritesAndReadsInAPrewrittenFile(t *testing.T) {
	const writtenSize, fileSize = 20 * sectorSize, 30 * sectorSize
	inner := vfs.NewMem()
	fs := newTestFS(inner)
	writeFile(t, fs, "/spare", make([]byte, fileSize))
	require.NoError(t, fs.Rename("/spare", "/1.log"))
	file, err := fs.OpenReadWrite("/1.log", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()

	expected := testbytes.Generate(1, fileSize)
	clear(expected[writtenSize/2:])
	random := rand.New(rand.NewPCG(1, 2))
	for end := writtenSize; end > 0; {
		start := max(0, end-1-random.IntN(700))
		_, err := file.WriteAt(expected[start:end], int64(start))
		require.NoError(t, err)
		end = start
	}
	for start := range writtenSize {
		actual := make([]byte, min(writtenSize-start, 1<<random.IntN(12)))
		_, err := file.ReadAt(actual, int64(start))
		require.NoError(t, err)
		require.Equal(t, expected[start:start+len(actual)], actual)
	}
	require.Equal(t, expected[:writtenSize], readFile(t, newTestFS(inner), "/1.log")[:writtenSize])
	actual := make([]byte, fileSize)
	_, err = file.ReadAt(actual, 0)
	require.NoError(t, err)
	require.Zero(t, slices.Max(actual[writtenSize+aes.BlockSize:fileSize-aes.BlockSize]))
}

func TestByteThatEncryptsToZeroBesideUnwrittenSpaceIsKept(t *testing.T) {
	fs := newTestFS(vfs.NewMem())
	opened, err := fs.Create("/1.log", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer opened.Close()
	// A write that starts with the last byte of one sector, and ends with the first byte of another.
	const start, end = 2*sectorSize - 1, 3*sectorSize + 1
	stored := make([]byte, 5*sectorSize)
	copy(stored[start+1:end-1], testbytes.Generate(1, sectorSize))
	expected := make([]byte, end-start)
	opened.(*file).applyKeyStream(expected, stored[start:end], start)
	_, err = opened.(*file).UnwrapFile().WriteAt(stored, 0)
	require.NoError(t, err)
	require.Equal(t, expected, readFile(t, fs, "/1.log")[start:end])
}

func TestRecreatedFileHasAnotherKeyStream(t *testing.T) {
	inner := vfs.NewMem()
	ciphertexts := map[string]bool{string(zeroSector[:]): true}
	for range 3 {
		fs := newTestFS(inner)
		writeFile(t, fs, "/MANIFEST-1", zeroSector[:])
		names, err := inner.List("/")
		require.NoError(t, err)
		require.Len(t, names, 1)
		ciphertexts[string(readFile(t, inner, "/"+names[0]))] = true
		require.Equal(t, zeroSector[:], readFile(t, newTestFS(inner), "/MANIFEST-1"))
	}
	require.Len(t, ciphertexts, 4)
}

func TestDeletedFileAndItsSuccessorAfterAPowerLossAreOneFile(t *testing.T) {
	inner := vfs.NewMem()
	for range 2 {
		writeFile(t, inner, insertNonce("/1.sst", generateNonce(0)), nil)
	}
	fs := newTestFS(inner)
	names, err := fs.List("/")
	require.NoError(t, err)
	require.Equal(t, []string{"1.sst"}, names)
	require.NoError(t, fs.Remove("/1.sst"))
	names, err = inner.List("/")
	require.NoError(t, err)
	require.Empty(t, names)
}

// The expected digest comes from `openssl enc -aes-256-ctr`. It fixes the stored format.
func TestKnownCiphertext(t *testing.T) {
	inner := vfs.NewMem()
	writeFile(t, inner, "/1.0123456789abcdef0123456789abcdef.log", bytes.Repeat([]byte{'x'}, 5000))
	require.Equal(t, "3c508d970eb4dd8715deb4b0c784819bc1fb35731b7134cfc663a1f91c478e7b", fmt.Sprintf("%x", sha256.Sum256(readFile(t, newTestFS(inner), "/1.log"))))
}

func BenchmarkDecrypt(b *testing.B) {
	opened, err := newTestFS(vfs.NewMem()).Create("/1.log", vfs.WriteCategoryUnspecified)
	require.NoError(b, err)
	for _, size := range []int{4 << 10, 1 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			data := testbytes.Generate(1, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				opened.(*file).decrypt(data, 24)
			}
		})
	}
}
