package localdisk

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplacementFormatsAnUnmountedPathOnlyOnRequest(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		f.emptyDirectory("/b0")
		f.startManager(false)
		_, err := f.ReplaceMounted(t.Context(), "/b0")
		require.ErrorContains(t, err, "no filesystem is mounted at /b0")
		f.requireStates(Open, Unformatted, Open)
		_, err = f.Replace(t.Context(), "/b0")
		require.NoError(t, err)
		f.requireStates(Open, Open, Open)
	})
}

func TestMountPointIsNotFormattedAfterAnUnmountDuringTheWaitForPeers(t *testing.T) {
	runWithDisks(t, func(_ *testing.T, f *fixture) {
		f.emptyDirectory("/a0")
		f.emptyDirectory("/b0")
		var isUnmounted atomic.Bool
		f.configure = func(options *Options) {
			options.IsMountRoot = func(path string) bool { return path == "/a0" && !isUnmounted.Load() }
			options.FetchLastPaths = func(context.Context) error {
				isUnmounted.Store(true)
				return nil
			}
		}
		f.startManager(true)
		f.requireStates(Unformatted, Unformatted, Open)
	})
}
