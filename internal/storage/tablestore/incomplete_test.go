package tablestore_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/log"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

// writeSegment returns a sealed segment with the entries of mutate. Its garbage does not start a compaction.
func writeSegment(f *testdisk.Fixture, mutate func() error) log.Span {
	f.Log.SealSegment()
	start := f.Log.GetEnd()
	require.NoError(f.T, errors.Join(mutate(), f.Sync(f.T.Context())))
	return f.Log.SealForCompaction(start)
}

// runWithRetainedState checks that a retained state value survives a rebuild of the index after prepare.
func runWithRetainedState(t *testing.T, prepare, verify func(*testdisk.Fixture)) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.UseDefaultThresholds()
		f.Reopen()
		require.NoError(t, f.SetRetainedState("epoch", []byte("value")))
		prepare(f)
		f.OpenImageWithout(f.Volume.ResolvePath(volume.IndexDirectory))
		require.Equal(t, "value", string(f.State("epoch")))
		verify(f)
	})
}

func TestExtentThatIsStoredAfterItsRemovalKeepsTheLogComplete(t *testing.T) {
	shard := testdisk.GenerateExtentShard(0, 1000)
	for _, isQuarantined := range []bool{false, true} {
		t.Run(fmt.Sprint("isQuarantined=", isQuarantined), func(t *testing.T) {
			runWithRetainedState(t, func(f *testdisk.Fixture) {
				storeShard := func(isQuarantined bool) error {
					return errors.Join(f.PutExtents(disk.Heal, shard), f.SetQuarantine(isQuarantined, shard.ID))
				}
				writeSegment(f, func() error { return storeShard(true) })
				removal := writeSegment(f, func() error { return f.RemoveExtents(shard.ID) })
				require.NoError(f.T, errors.Join(storeShard(isQuarantined), f.CompactSegment(removal)))
			}, func(f *testdisk.Fixture) {
				f.RequireExtent(shard.ID, shard.Data)
				info, err := f.StatExtent(shard.ID)
				require.NoError(f.T, err)
				require.Equal(f.T, isQuarantined, info.Quarantined)
			})
		})
	}
}

func TestRevisionThatIsStoredAfterItsRemovalKeepsTheLogComplete(t *testing.T) {
	runWithRetainedState(t, func(f *testdisk.Fixture) {
		writeSegment(f, func() error { return f.PutKey(0, 1) })
		removal := writeSegment(f, func() error {
			return errors.Join(f.PutTombstone(0, 2), f.Remove(testdisk.FormatKey(0), revisioned.Revision{Token: 2}))
		})
		require.NoError(f.T, errors.Join(f.PutTombstone(0, 2), f.CompactSegment(removal)))
	}, func(f *testdisk.Fixture) {
		require.NotZero(f.T, f.GetRecord(0).Flags&revisioned.Tombstone)
	})
}

func TestIdleDiskRewritesALogThatHasLostARemoval(t *testing.T) {
	runWithRetainedState(t, func(f *testdisk.Fixture) {
		writeSegment(f, func() error { return errors.Join(f.PutKey(0, 1), f.PutKey(1, 1)) })
		removal := writeSegment(f, func() error { return f.Remove(testdisk.FormatKey(0), revisioned.Revision{Token: 1}) })
		require.NoError(f.T, errors.Join(f.Checkpoint(), faultfs.FlipByte(f.Memory, f.Log.FindSegment(removal.Start).Path, log.PrefixSize)))
		require.NoError(f.T, f.CompactSegment(removal))
		f.Reopen()
		require.False(f.T, f.GetUsage().LogReproducesIndex)
		time.Sleep(2 * time.Minute)
	}, func(f *testdisk.Fixture) {
		records, err := f.Get(testdisk.FormatKey(0))
		require.NoError(f.T, err)
		require.Empty(f.T, records)
		f.RequireKey(1, 1)
	})
}
