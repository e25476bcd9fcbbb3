package modeldisk

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/pagecache"
	"skerry/internal/testutil/drivemodel"
	"skerry/internal/testutil/virtualtime"
)

func TestRandomReadRateMatchesTheDataSheet(t *testing.T) {
	for queueDepth, expectedRate := range map[int]float64{1: 80, 16: 168} {
		virtualtime.Test(t, func(t *testing.T) {
			const readsPerClient = 1000
			disk, startTime := New(), time.Now()
			var clients sync.WaitGroup
			for index := range queueDepth {
				clients.Go(func() {
					random := rand.New(rand.NewPCG(1, uint64(index)))
					for range readsPerClient {
						offset := random.Int64N(20e12)
						disk.executeCommand(disk.model.AcceptRead(time.Now(), drivemodel.Range{Start: offset, End: offset + 4096}))
					}
				})
			}
			clients.Wait()
			assert.InEpsilon(t, expectedRate, float64(queueDepth*readsPerClient)/time.Since(startTime).Seconds(), 0.1)
		})
	}
}

func TestOnlyTheIndexIsCachedUntilAReboot(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		disk := New()
		fs := Mount(vfs.NewMem(), map[string]*Disk{"/disk": disk})
		require.NoError(t, fs.MkdirAll("/disk/index", 0o700))
		for path, isCacheable := range map[string]bool{"/disk/index/table": true, "/disk/log": false} {
			file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			data, writeTime := make([]byte, 100), time.Now()
			_, err = file.Write(data)
			require.NoError(t, err)
			assert.Zero(t, time.Since(writeTime))
			require.NoError(t, file.Sync())
			assert.Positive(t, time.Since(writeTime))
			expectCached := func(expected bool) {
				readTime := time.Now()
				assert.Equal(t, expected, pagecache.Contains(file, 0, len(data)), path)
				_, err := file.ReadAt(data, 0)
				require.NoError(t, err)
				assert.Equal(t, expected, time.Since(readTime) == 0, path)
			}
			expectCached(isCacheable)
			disk.DropPageCache()
			expectCached(false)
			expectCached(isCacheable)
		}
	})
}
