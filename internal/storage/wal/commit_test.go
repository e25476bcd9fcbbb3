package wal_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/wal"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

func TestGroupCommit(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(1, 1)
		before := f.Stats()
		clearFault := f.Faults.Inject(faultfs.Fault{Operations: hookfs.Sync, Hang: true})
		acknowledgedCount := 0
		for index := range 20 {
			_, err := f.Put(testdisk.FormatKey(index), revisioned.Record{Revision: revisioned.Revision{Token: 2}, Flags: revisioned.Marked}, testdisk.GenerateShard(index, 2), func(err error) {
				assert.NoError(t, err)
				acknowledgedCount++
			})
			require.NoError(t, err)
			synctest.Wait()
		}
		f.RequireKeys(20, 2)
		require.Zero(t, acknowledgedCount)
		require.ErrorIs(t, f.PutKey(20, 2), disk.ErrBusy)
		clearFault()
		synctest.Wait()
		require.Equal(t, 20, acknowledgedCount)

		require.NoError(t, f.SetState("name", []byte("value")))
		synctest.Wait()
		require.Equal(t, before.Fsyncs+2, f.Stats().Fsyncs)
		require.Equal(t, before.Writes+2, f.Stats().Writes)
		time.Sleep(wal.LazyCommitDelay)
		synctest.Wait()
		f.OpenImage(f.CloneDurableFiles())
		require.Equal(t, "value", string(f.State("name")))
	}, func(options *disk.Options) { options.MaxPendingBytes = 23_500 }) // one padded entry, and 19 that share a group
}

func TestMarksShareTheCommitsOfLaterPuts(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(1, 1)
		before := f.Stats().Fsyncs
		for index := range 20 {
			require.NoError(t, f.PutKey(index, 2))
			time.Sleep(wal.LazyCommitDelay * 2 / 3)
		}
		require.Equal(t, before+20, f.Stats().Fsyncs)
		time.Sleep(wal.LazyCommitDelay / 2)
		require.Equal(t, before+21, f.Stats().Fsyncs)
	}, func(options *disk.Options) {
		options.CheckpointInterval = time.Hour
		options.SegmentSize = 1 << 20
	})
}

func TestEmptiedDirectory(t *testing.T) {
	for name, idleTime := range map[string]time.Duration{"writing": wal.PathCheckInterval, "idle": 2 * disk.HealthCheckInterval} {
		t.Run(name, func(t *testing.T) {
			testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
				f.PutKeys(1, 1)
				require.NoError(t, f.Memory.RemoveAll(f.Options.Directory))
				require.NoError(t, f.Memory.MkdirAll(f.Options.Directory, 0o700))
				time.Sleep(idleTime)
				require.Equal(t, name == "idle", f.Err() != nil)
				require.ErrorIs(t, f.PutKey(1, 1), disk.ErrOffline)
				require.NoError(t, f.Close())
				require.Empty(t, f.ListPaths(""))
			})
		})
	}
}
