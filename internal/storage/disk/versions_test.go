package disk

import (
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/virtualtime"
)

func TestPowerLossWhileRaisingVersionsLeavesTheOldOrNewOnes(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newFixtureWithFormat(t, format.Oldest)
		initial := f.Versions()
		raised := format.Versions{Disk: format.Newest, Cluster: format.Oldest}

		var mutex sync.Mutex
		var images []*vfs.MemFS
		crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 2))}
		f.options.FS = hookfs.Wrap(f.memory, func(call hookfs.Call) (int, error) {
			if strings.Contains(call.Path, identityFile) || call.Path == f.options.Directory {
				mutex.Lock()
				defer mutex.Unlock()
				for range 10 {
					images = append(images, f.memory.CrashClone(crash))
				}
			}
			return call.Run()
		})
		f.reopen()
		require.NoError(t, f.RaiseVersions(raised))
		require.NoError(t, f.RaiseVersions(initial))
		f.openImage(f.cloneDurableFiles())
		require.Equal(t, raised, f.Versions())

		observed := map[format.Versions]bool{}
		for _, image := range images {
			versions, err := ReadVersions(image, f.options.Directory)
			require.NoError(t, err)
			observed[versions] = true
		}
		require.Equal(t, map[format.Versions]bool{initial: true, raised: true}, observed)
	})
}

func TestDiskOfANewerReleaseIsRefusedWithoutAWrite(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newFixture(t)
		newer := format.Versions{Disk: format.Newest + 1, Cluster: format.Newest}
		require.ErrorIs(t, f.RaiseVersions(newer), format.ErrUnsupported)
		require.NoError(t, f.writeIdentity(&identityContent{label: f.label, versions: newer}))
		require.NoError(t, f.Close())

		var operations hookfs.Operation
		f.options.FS = hookfs.Wrap(f.memory, func(call hookfs.Call) (int, error) {
			operations |= call.Operation
			return call.Run()
		})
		_, err := Open(f.options)
		require.ErrorIs(t, err, format.ErrUnsupported)
		require.Equal(t, hookfs.Lookup|hookfs.Read, operations)
	})
}
