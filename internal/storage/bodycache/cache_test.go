package bodycache_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/bodycache"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
)

const (
	flashDirectory = "/flash"
	cacheDirectory = flashDirectory + "/" + bodycache.DirectoryName
	deviceBytes    = 32 << 20
	maxAge         = time.Hour
)

type fixture struct {
	*bodycache.Cache
	t       *testing.T
	memory  *vfs.MemFS
	device  *faultfs.LimitedFS
	options bodycache.Options
	hook    atomic.Pointer[hookfs.Hook]
}

func runWithCache(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, memory: vfs.NewMem()}
		require.NoError(t, f.memory.MkdirAll(flashDirectory, 0o700))
		f.device = faultfs.NewLimited(f.memory, flashDirectory, deviceBytes)
		f.setHook(hookfs.Call.Run)
		f.options = newOptions(hookfs.Wrap(f.device, func(call hookfs.Call) (int, error) { return (*f.hook.Load())(call) }), flashDirectory)
		f.startCache()
		defer func() { f.Close() }()
		test(t, f)
	})
}

func newOptions(fs vfs.FS, directory string) bodycache.Options {
	return bodycache.Options{
		FS: fs, FlashDirectory: directory, Secret: []byte("secret"), MaxAge: maxAge, MaxIndexBytes: 1 << 30,
		GetReservedBytes: func() int64 { return 0 }, MayWrite: func() bool { return true }, Logger: slog.New(slog.DiscardHandler),
	}
}

func (f *fixture) setHook(hook hookfs.Hook) { f.hook.Store(&hook) }

func (f *fixture) startCache() {
	f.Cache = bodycache.Start(f.options)
	synctest.Wait()
}

func (f *fixture) restartCache() {
	f.Close()
	f.startCache()
}

func waitForWrites() {
	time.Sleep(time.Second)
	synctest.Wait()
}

func formatKey(number int) []byte { return fmt.Appendf(nil, "key-%d", number) }

// computeBody returns 1 byte to 50 KiB.
func computeBody(number int) []byte {
	text := fmt.Appendf(nil, "body-%d ", number)
	size := 1 + rand.New(rand.NewPCG(uint64(number), 0)).IntN(50<<10)
	return bytes.Repeat(text, size/len(text)+1)[:size]
}

func (f *fixture) storeBodies(first, end int) {
	for number := first; number < end; number++ {
		f.Store(formatKey(number), computeBody(number))
		synctest.Wait()
	}
	waitForWrites()
}

// countHits fails the test on a wrong body.
func (f *fixture) countHits(first, end int) (hitCount int) {
	for number := first; number < end; number++ {
		expected := computeBody(number)
		if actual := f.Find(formatKey(number), len(expected)); actual != nil {
			require.True(f.t, bytes.Equal(expected, actual), "number=%d", number)
			hitCount++
		}
	}
	return hitCount
}

func (f *fixture) listPaths() (paths []string) {
	names, err := f.memory.List(cacheDirectory)
	require.NoError(f.t, err)
	for _, name := range names {
		paths = append(paths, path.Join(cacheDirectory, name))
	}
	return paths
}

func (f *fixture) readFile(filePath string) []byte {
	file, err := f.memory.Open(filePath)
	require.NoError(f.t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(f.t, err)
	return content
}

func (f *fixture) getFreeBytes() int64 {
	usage, err := f.device.GetDiskUsage(flashDirectory)
	require.NoError(f.t, err)
	return int64(usage.AvailBytes)
}

func TestBodiesOutlastARestartButNotAChangeOfTheSecret(t *testing.T) {
	runWithCache(t, func(t *testing.T, f *fixture) {
		f.storeBodies(0, 200)
		require.Equal(t, 200, f.countHits(0, 400))
		require.Nil(t, f.Find(formatKey(0), len(computeBody(0))+1))
		f.Store(formatKey(200), computeBody(200)) // Close writes it.
		f.restartCache()
		require.Equal(t, 201, f.countHits(0, 400))
		f.storeBodies(0, 201)
		require.Equal(t, bodycache.Stats{StoredBytes: deviceBytes - f.getFreeBytes(), HitCount: 201, MissCount: 199}, f.GetStats())
		for _, filePath := range f.listPaths() {
			require.NotRegexp(t, "body-[0-9]+ body|key-[0-9]", string(f.readFile(filePath)))
		}
		f.options.Secret = []byte("rotated")
		f.restartCache()
		require.Zero(t, f.countHits(0, 400))
		require.Empty(t, f.listPaths())
	})
}

func TestCacheKeepsTheNewestBodiesAndYieldsItsSpace(t *testing.T) {
	runWithCache(t, func(t *testing.T, f *fixture) {
		var reservedBytes atomic.Int64
		f.options.GetReservedBytes = reservedBytes.Load
		f.restartCache()
		f.storeBodies(0, 2000)
		require.InDelta(t, deviceBytes/4+1<<20, f.getFreeBytes(), 1<<20+8<<10)
		require.Zero(t, f.countHits(0, 900))
		require.Equal(t, 300, f.countHits(1700, 2000))

		reservedBytes.Store(deviceBytes / 2)
		waitForWrites()
		require.GreaterOrEqual(t, f.getFreeBytes(), int64(deviceBytes*3/4))
		require.Equal(t, 200, f.countHits(1800, 2000))

		f.device.SetFreeBytes(0)
		f.storeBodies(2000, 2100)
		require.Empty(t, f.listPaths())
		require.Zero(t, f.device.CountRefusedWrites())
	})
}

func TestSmallIndexKeepsTheNewestBodies(t *testing.T) {
	runWithCache(t, func(t *testing.T, f *fixture) {
		const slotCount = 256
		f.options.MaxIndexBytes = slotCount * 8
		f.restartCache()
		f.storeBodies(0, 800)
		require.Equal(t, slotCount, f.countHits(0, 800))
		require.Equal(t, 80, f.countHits(720, 800))
	})
}

func TestBodiesLeaveTheDeviceBeforeMaxAge(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		runWithCache(t, func(t *testing.T, f *fixture) {
			f.storeBodies(0, 1)
			time.Sleep(maxAge / 2)
			f.storeBodies(1, 2)
			require.Equal(t, 2, f.countHits(0, 2))
			if isStopped {
				f.Close()
			}
			time.Sleep(maxAge/2 - time.Minute)
			if isStopped {
				f.startCache()
			}
			require.Zero(t, f.countHits(0, 1))
			require.Equal(t, 1, f.countHits(1, 2))
			require.Len(t, f.listPaths(), 1)
		})
	}
}

func TestClearDeletesStoredAndPendingBodies(t *testing.T) {
	runWithCache(t, func(t *testing.T, f *fixture) {
		f.storeBodies(0, 100)
		f.Store(formatKey(100), computeBody(100))
		require.NoError(t, f.Clear(t.Context()))
		waitForWrites()
		require.Empty(t, f.listPaths())
		require.Zero(t, f.countHits(0, 101))
		f.storeBodies(0, 100)
		require.Equal(t, 100, f.countHits(0, 101))

		f.setHook(func(call hookfs.Call) (int, error) {
			if call.Operation == hookfs.Remove {
				return 0, syscall.EROFS
			}
			return call.Run()
		})
		require.ErrorIs(t, f.Clear(t.Context()), syscall.EROFS)
	})
}

func TestNothingIsWrittenUnlessPermitted(t *testing.T) {
	runWithCache(t, func(t *testing.T, f *fixture) {
		f.Store(formatKey(0), make([]byte, bodycache.MaxBodySize+1))
		f.options.MayWrite = func() bool { return false }
		f.restartCache()
		f.storeBodies(0, 100)
		require.Empty(t, f.listPaths())
	})
}

func TestUnmountedDeviceIsNeitherCreatedNorReportedAsCleared(t *testing.T) {
	runWithCache(t, func(t *testing.T, f *fixture) {
		f.storeBodies(0, 100)
		f.Close()
		require.NoError(t, f.memory.Rename(flashDirectory, "/unmounted"))
		f.startCache()
		f.storeBodies(100, 200)
		require.Error(t, f.Clear(t.Context()))
		_, err := f.memory.Stat(flashDirectory)
		require.Error(t, err)
		require.NoError(t, f.memory.Rename("/unmounted", flashDirectory))
		time.Sleep(2 * time.Minute)
		require.Equal(t, 100, f.countHits(0, 200))
	})
}

func TestHungDeviceCausesOnlyMisses(t *testing.T) {
	runWithCache(t, func(t *testing.T, f *fixture) {
		f.storeBodies(0, 100)
		resume := make(chan struct{})
		f.setHook(func(call hookfs.Call) (int, error) {
			<-resume
			return call.Run()
		})
		f.storeBodies(100, 1000)
		startTime := time.Now()
		require.Zero(t, f.countHits(0, 100))
		require.Equal(t, 100*50*time.Millisecond, time.Since(startTime))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, f.Clear(ctx), context.DeadlineExceeded)
		f.Close()
		close(resume)
		synctest.Wait()
		f.startCache()
		require.Equal(t, 100, f.countHits(600, 700))
		require.Zero(t, f.countHits(900, 1000), "the pending bodies must be bounded")
	})
}

// Each seed stores and finds bodies among errors, torn writes, damage and restarts.
func TestFaultsNeverYieldAWrongBodyOrReuseAnOffset(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithCache(t, func(t *testing.T, f *fixture) {
				random, writeEnds := rand.New(rand.NewPCG(seed, 1)), map[string]int64{}
				var callCount, failingCall atomic.Int64
				f.setHook(func(call hookfs.Call) (int, error) {
					isFailing := callCount.Add(1) == failingCall.Load()
					if call.Operation == hookfs.Write {
						if call.Offset < writeEnds[call.Path] {
							t.Errorf("path=%q is written again at offset=%d", call.Path, call.Offset)
						}
						writeEnds[call.Path] = call.Offset + int64(len(call.Data))
						if isFailing {
							call.Data = call.Data[:len(call.Data)/2]
							_, _ = call.Run()
						}
					}
					if isFailing {
						return 0, syscall.EIO
					}
					return call.Run()
				})
				for range 30 {
					first := random.IntN(300)
					failingCall.Store(callCount.Load() + random.Int64N(12))
					f.storeBodies(first, first+random.IntN(60))
					switch paths := f.listPaths(); random.IntN(4) {
					case 0:
						f.restartCache()
					case 1:
						for _, filePath := range paths {
							if size := int64(len(f.readFile(filePath))); size > 0 && random.IntN(4) == 0 {
								offsets := []int64{random.Int64N(size), size - 1 - random.Int64N(8)}
								require.NoError(t, faultfs.FlipByte(f.memory, filePath, offsets[random.IntN(2)]))
							}
						}
					default:
						time.Sleep(time.Minute)
					}
					f.countHits(first, first+40)
				}
				failingCall.Store(0)
				time.Sleep(2 * time.Minute)
				f.countHits(0, 200) // finds the damaged entries
				f.storeBodies(0, 200)
				require.Equal(t, 200, f.countHits(0, 200))
			})
		})
	}
}

// BenchmarkFind uses the filesystem of TMPDIR.
func BenchmarkFind(b *testing.B) {
	for _, size := range []int{1 << 10, 16 << 10, 128 << 10} {
		b.Run(fmt.Sprint("size=", size), func(b *testing.B) {
			const count = 100
			options := newOptions(vfs.Default, b.TempDir())
			options.FS = faultfs.WithDiskUsage(vfs.Default, func() vfs.DiskUsage { return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30} })
			cache := bodycache.Start(options)
			defer cache.Close()
			for number := range count {
				cache.Store(formatKey(number), make([]byte, size))
			}
			for cache.Find(formatKey(count-1), size) == nil {
				time.Sleep(time.Millisecond)
			}
			for number := 0; b.Loop(); number++ {
				cache.Find(formatKey(number%count), size)
			}
		})
	}
}
