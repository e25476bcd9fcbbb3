package localdisk

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
)

func TestHungDiskIsReplacedWithoutRestart(t *testing.T) {
	for name, hungOperation := range map[string]hookfs.Operation{"sync": hookfs.Sync, "read": hookfs.Read} {
		t.Run(name, func(t *testing.T) {
			runWithDisks(t, func(t *testing.T, f *fixture) {
				f.server.Paths = []string{t.TempDir(), t.TempDir(), t.TempDir()}
				path := f.server.Paths[1]
				var isHung atomic.Bool
				var hungCount atomic.Int64
				resumed := make(chan struct{})
				f.fs = faultfs.New(hookfs.Wrap(vfs.Default, func(call hookfs.Call) (int, error) {
					if isHung.Load() && call.Operation == hungOperation && strings.HasPrefix(call.Path, path) {
						hungCount.Add(1)
						<-resumed
					}
					return call.Run()
				}))
				f.startManager(true)
				isHung.Store(true)
				f.putRecord(1)
				time.Sleep(time.Minute)
				hungCount.Store(0)
				time.Sleep(time.Minute)
				f.requireStates(Open, Failed, Open)
				require.Zero(t, hungCount.Load(), "each further call for a hung disk occupies a thread")

				isHung.Store(false)
				require.NoError(t, os.Rename(path, filepath.Join(t.TempDir(), "unmounted")))
				require.NoError(t, os.Mkdir(path, 0o700))
				time.Sleep(2 * maxReopenDelay)
				f.requireStates(Open, Open, Open)
				store := f.ListDisks()[1].Store
				close(resumed)
				time.Sleep(2 * probeInterval)
				require.NoError(t, store.Err())
			})
		})
	}
}

func TestHungFlashIsReplacedWithoutRestart(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		f.server.Paths = []string{t.TempDir(), t.TempDir(), t.TempDir()}
		flashPath := t.TempDir()
		f.configure = func(options *Options) { options.Store.FlashDirectory = flashPath }
		var isHung atomic.Bool
		resumed := make(chan struct{})
		resume := sync.OnceFunc(func() { close(resumed) })
		defer resume()
		f.fs = faultfs.New(hookfs.Wrap(vfs.Default, func(call hookfs.Call) (int, error) {
			if isHung.Load() && call.Operation == hookfs.Sync && strings.HasPrefix(call.Path, flashPath+"/set1") {
				<-resumed
			}
			return call.Run()
		}))
		_, err := f.server.FormatDisks(f.fs)
		require.NoError(t, err)
		f.startManager(true)
		previous := f.ListDisks()[1].Store
		isHung.Store(true)
		f.putRecord(1)
		time.Sleep(time.Minute)
		_, err = f.Replace(t.Context(), f.server.Paths[1])
		require.ErrorContains(t, err, "unfinished call", "the hung flash is still mounted")

		isHung.Store(false)
		require.NoError(t, os.Rename(flashPath, filepath.Join(t.TempDir(), "unmounted")))
		require.NoError(t, os.Mkdir(flashPath, 0o700))
		status, err := f.Replace(t.Context(), f.server.Paths[1])
		require.NoError(t, err)
		resume()
		<-previous.Released()
		time.Sleep(2 * probeInterval)
		require.NoError(t, status.Store.Err())
	})
}
