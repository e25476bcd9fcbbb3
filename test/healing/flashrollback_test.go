package healing

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/server"
	"skerry/internal/storage/device"
	"skerry/internal/testutil/testnode"
)

func TestDiskRolledBackBesideCurrentFlashRegainsItsShards(t *testing.T) {
	const flashRoot = "/flash"
	configure := func(options *server.NodeOptions) {
		require.NoError(t, options.Store.FS.MkdirAll(flashRoot, 0o700))
		require.NoError(t, device.SyncDirectory(options.Store.FS, "/"))
		options.Config.Servers[options.Self].FlashDirectory = flashRoot
		options.Store.CheckpointInterval = time.Hour
	}
	runSimulation(t, testnode.Options{ServerCount: 4, Configure: configure}, func(f *fixture) {
		f.putObject("before", fileExtentSize)
		f.cluster.WaitUntilHealthy()
		older := f.cluster.FS(damagedServer).CrashClone(vfs.CrashCloneCfg{})
		f.putObject("after", fileExtentSize)
		time.Sleep(time.Minute) // The stored position of the inspection passes that record.

		f.cluster.Crash(damagedServer)
		require.NotEmpty(f, listFilesBelow(older, flashRoot))
		require.NoError(f, older.RemoveAll(flashRoot))
		_, err := vfs.Clone(f.cluster.FS(damagedServer), older, flashRoot, flashRoot)
		require.NoError(f, err)
		f.cluster.SetFS(damagedServer, older)
		f.cluster.Restart(damagedServer)
		f.requireFullRedundancy()
	})
}
