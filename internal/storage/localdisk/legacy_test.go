package localdisk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/volume"
)

// prepareOlderCluster gives f the older disks /a0 and /b0, and an empty filesystem at /c0.
func (f *fixture) prepareOlderCluster() {
	f.server.Gate = format.NewGate(format.Version3)
	for _, path := range f.server.Paths {
		require.NoError(f.t, f.fs.RemoveAll(path))
	}
	_, err := f.server.FormatDisks(f.fs)
	require.NoError(f.t, err)
	require.NoError(f.t, f.fs.RemoveAll("/c0"))
	require.NoError(f.t, f.fs.MkdirAll("/c0", 0o700))
	f.configure = func(options *Options) {
		options.RaiseVersions = func(versions format.Versions) { f.server.Gate.Raise(versions.Cluster) }
	}
}

func TestDisksStayClosedUntilAPeerShowsTheMigration(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		f.prepareOlderCluster()
		// Another cluster's disk shows nothing.
		require.NoError(t, f.fs.RemoveAll("/b0"))
		require.NoError(t, disk.Format(f.fs, "/b0", disk.Identity{ClusterID: "other"}, format.Newest))
		f.startManager(true)
		time.Sleep(time.Minute)
		f.requireStates(Opening, Opening, Opening)
		require.ErrorIs(t, f.ListDisks()[0].Cause, format.ErrNotMigrated)
		_, err := f.Replace(t.Context(), "/c0")
		require.ErrorIs(t, err, format.ErrNotMigrated)
		require.NoError(t, volume.CheckEmpty(f.fs, "/c0"))

		f.server.Gate.Raise(format.OldestWritable)
		time.Sleep(5 * time.Second)
		f.requireStates(Open, Foreign, Open)
	})
}

func TestOneMigratedDiskOpensTheOthers(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		f.prepareOlderCluster()
		require.NoError(t, MigrateDisk(f.fs, "/b0"))
		plan := f.server.PlanMigration(f.fs)
		require.Equal(t, []string{"/a0"}, plan.OlderPaths)
		require.Len(t, plan.AbsentPaths, 1)
		require.ErrorIs(t, plan.AbsentPaths["/c0"], disk.ErrUnformatted)

		f.startManager(true)
		time.Sleep(5 * time.Second)
		f.requireStates(Open, Open, Open)
	})
}
