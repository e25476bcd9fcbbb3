package testdisk

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/shardstore"
	"skerry/internal/storage/volume"
)

// crashImage is the durable state of a disk, and the shards before and after the operation that was running.
type crashImage struct {
	fs            *vfs.MemFS
	before, after map[disk.ExtentID][]byte
}

// CrashRecorder takes a crash image before each call that makes a change durable or frees space.
type CrashRecorder struct {
	mutex         sync.Mutex
	before, after map[disk.ExtentID][]byte
	images        []crashImage
}

func (f *Fixture) RecordCrashImages(shards map[disk.ExtentID][]byte) *CrashRecorder {
	r := &CrashRecorder{before: shards, after: shards}
	memory := f.Memory
	random := rand.New(rand.NewPCG(1, 2))
	f.ObserveCalls(func(call hookfs.Call) {
		isRelevantFile := strings.Contains(call.Path, "/extents/") || strings.HasSuffix(call.Path, ".log")
		if call.Operation&(hookfs.Sync|hookfs.Modify|hookfs.Remove) == 0 || !isRelevantFile {
			return
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		image := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
		r.images = append(r.images, crashImage{fs: image, before: r.before, after: r.after})
	})
	return r
}

// Expect sets the shards that may be present from now on. Calling it twice excludes the earlier ones.
func (r *CrashRecorder) Expect(shards map[disk.ExtentID][]byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.before = r.after
	r.after = maps.Clone(shards)
}

// RequireRecovery checks that every image has exactly the expected shards, and no other space in use.
func (f *Fixture) RequireRecovery(recorder *CrashRecorder) {
	require.NoError(f.T, f.Close())
	require.Greater(f.T, len(recorder.images), 10)
	for index, image := range recorder.images {
		f.OpenImage(image.fs)
		WaitForMaintenance()
		actual := map[disk.ExtentID][]byte{}
		sectorCount := 0
		for _, id := range f.ListAllExtents() {
			info, err := f.StatExtent(id)
			require.NoError(f.T, err)
			actual[id] = make([]byte, info.Size)
			_, err = f.ReadExtent(f.T.Context(), id, actual[id], 0, disk.Client)
			require.NoError(f.T, err)
			if info.Size > shardstore.MaxLoggedExtentSize {
				sectorCount += CountSectors(int(info.Size))
			}
		}
		isExpected := maps.EqualFunc(actual, image.before, bytes.Equal) || maps.EqualFunc(actual, image.after, bytes.Equal)
		require.True(f.T, isExpected, "image index=%d", index)
		require.Equal(f.T, sectorCount, f.CountUsedSectors(), "image index=%d", index)
		require.True(f.T, shardstore.NewConversion(f.Shards).IsComplete())
		for _, path := range f.ListPaths(volume.ExtentDirectory) {
			require.True(f.T, strings.HasSuffix(path, shardstore.ContainerSuffix), "path=%q", path)
		}
	}
}
