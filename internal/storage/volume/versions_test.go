package volume_test

import (
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/virtualtime"
)

func TestPowerLossWhileRaisingVersionsLeavesTheOldOrNewOnes(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := testdisk.NewWithFormat(t, format.OldestWritable)
		initial := f.Volume.Versions()
		raised := format.Versions{Disk: format.Newest, Cluster: format.OldestWritable}

		var mutex sync.Mutex
		var images []*vfs.MemFS
		crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 2))}
		f.Options.FS = hookfs.Wrap(f.Memory, func(call hookfs.Call) (int, error) {
			if strings.Contains(call.Path, volume.IdentityFile) || call.Path == f.Options.Directory {
				mutex.Lock()
				defer mutex.Unlock()
				for range 10 {
					images = append(images, f.Memory.CrashClone(crash))
				}
			}
			return call.Run()
		})
		f.Reopen()
		require.NoError(t, f.Volume.RaiseVersions(raised))
		require.NoError(t, f.Volume.RaiseVersions(initial))
		f.OpenImage(f.CloneDurableFiles())
		require.Equal(t, raised, f.Volume.Versions())

		observed := map[format.Versions]bool{}
		for _, image := range images {
			versions, err := volume.ReadVersions(image, f.Options.Directory)
			require.NoError(t, err)
			observed[versions] = true
		}
		require.Equal(t, map[format.Versions]bool{initial: true, raised: true}, observed)
	})
}

func TestDiskOfANewerReleaseIsRefusedWithoutAWrite(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := testdisk.New(t)
		newer := format.Versions{Disk: format.Newest + 1, Cluster: format.Newest}
		require.ErrorIs(t, f.Volume.RaiseVersions(newer), format.ErrUnsupported)
		require.NoError(t, f.Volume.WriteUnsupportedVersions(newer))
		require.NoError(t, f.Close())

		var operations hookfs.Operation
		f.Options.FS = hookfs.Wrap(f.Memory, func(call hookfs.Call) (int, error) {
			operations |= call.Operation
			return call.Run()
		})
		_, err := disk.Open(f.Options)
		require.ErrorIs(t, err, format.ErrUnsupported)
		require.Equal(t, hookfs.Lookup|hookfs.Read, operations)
	})
}

func TestConcurrentRaisesWaitForSpace(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := testdisk.NewWithFormat(t, format.OldestWritable)
		var isFull atomic.Bool
		f.Options.FS = hookfs.Wrap(f.Memory, func(call hookfs.Call) (int, error) {
			if call.Operation == hookfs.Write && isFull.Load() {
				return 0, syscall.ENOSPC
			}
			return call.Run()
		})
		f.Reopen()
		isFull.Store(true)
		results := make(chan error, 2)
		raised := format.Versions{Disk: format.Newest, Cluster: format.Newest}
		for _, minimum := range []format.Versions{{Disk: format.Newest, Cluster: format.OldestWritable}, raised} {
			go func() { results <- f.Volume.RaiseVersions(minimum) }()
		}
		time.Sleep(time.Second)
		require.Empty(t, results)
		isFull.Store(false)
		require.NoError(t, <-results)
		require.NoError(t, <-results)
		require.Equal(t, raised, f.Volume.Versions())
	})
}
