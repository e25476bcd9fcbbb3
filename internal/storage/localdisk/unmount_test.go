package localdisk

import (
	"context"
	"sync/atomic"
	"testing"
)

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
