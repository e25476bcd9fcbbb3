package tablestore_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

func findShardFiles(f *testdisk.Fixture, index, token int) []string {
	synctest.Wait()
	return testdisk.FindFilesWith(f.T, f.Memory, "/mnt", testdisk.GenerateShard(index, token))
}

func eraseDirtySegments(f *testdisk.Fixture) {
	require.NoError(f.T, f.Checkpoint())
	for _, segment := range f.ListDirtySegments() {
		require.NoError(f.T, f.EraseSegment(f.T.Context(), segment.Start))
	}
}

// useLargeSegments keeps the garbage of a test below the limits of ordinary compaction.
func useLargeSegments(options *disk.Options) { options.SegmentSize = 4 << 20 }

func TestErasureRemovesExactlyTheDeadShards(t *testing.T) {
	for seed := range uint64(8) {
		configure := []func(*disk.Options){useLargeSegments, testdisk.UseFlash, testdisk.UseHardDisk}[:1+seed%3]
		if seed%2 == 1 {
			configure = configure[1:]
		}
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			testdisk.Run(t, func(_ *testing.T, f *testdisk.Fixture) { checkRandomErasures(f, rand.New(rand.NewPCG(seed, 0))) }, configure...)
		})
	}
}

func checkRandomErasures(f *testdisk.Fixture, random *rand.Rand) {
	const keyCount, lastToken = 20, 99
	liveTokens, deadShards := map[int]int{}, [][2]int{}
	killKey := func(index int) {
		if token, isLive := liveTokens[index]; isLive {
			deadShards = append(deadShards, [2]int{index, token})
			delete(liveTokens, index)
		}
	}
	for token := 1; token <= lastToken; token++ {
		switch index, choice := random.IntN(keyCount), random.IntN(100); {
		case token == lastToken || choice < 8:
			eraseDirtySegments(f)
			for _, dead := range deadShards {
				require.Empty(f.T, findShardFiles(f, dead[0], dead[1]), "key index=%d, token=%d", dead[0], dead[1])
			}
			deadShards = nil
		case choice < 65:
			killKey(index)
			require.NoError(f.T, f.PutKey(index, token))
			liveTokens[index] = token
		case choice < 75:
			killKey(index)
			require.NoError(f.T, f.PutTombstone(index, token))
		case choice < 82:
			killKey(index)
			require.NoError(f.T, f.Remove(testdisk.FormatKey(index), revisioned.Revision{Token: uint64(token)}))
		case choice < 84:
			for index := range keyCount {
				killKey(index)
			}
			require.NoError(f.T, f.DiscardRecords())
		case choice < 90:
			require.NoError(f.T, f.Checkpoint())
		case choice < 96:
			require.NoError(f.T, f.Sync(f.T.Context()))
			f.OpenImage(f.CloneDurableFiles())
		default:
			require.NoError(f.T, f.Sync(f.T.Context()))
			f.OpenImageWithout(f.Volume.ResolvePath(volume.IndexDirectory))
		}
	}
	// A copy of a record outside the compacted segment, for its mark, leaves a duplicate for the second pass.
	eraseDirtySegments(f)
	require.Empty(f.T, f.ListDirtySegments())
	require.Zero(f.T, f.Stats().DeadShardBytes)
	for index, token := range liveTokens {
		f.RequireKey(index, token)
	}
}

func TestOnlyADeadShardMakesASegmentDirty(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(10, 1)
		require.NoError(t, f.SetState("name", []byte("first")))
		require.NoError(t, f.SetState("name", []byte("second")))
		f.Reopen()
		require.Empty(t, f.ListDirtySegments(), "marks, padding and state values are no content")

		require.NoError(t, f.PutTombstone(3, 2))
		require.NoError(t, f.Checkpoint())
		require.EqualValues(t, len(testdisk.GenerateShard(3, 1)), f.Stats().DeadShardBytes)
		segments := f.ListDirtySegments()
		require.Len(t, segments, 1)
		for index, expected := range map[int]bool{3: true, 4: false} {
			mayHold, err := f.MayHoldDeadContent(t.Context(), segments[0], func(name string) bool { return name == testdisk.FormatKey(index) })
			require.NoError(t, err)
			require.Equal(t, expected, mayHold, "key index=%d", index)
		}
	}, useLargeSegments)
}

func TestAgeOfDeadShardsSurvivesRestarts(t *testing.T) {
	testdisk.RunInEachFormat(t, func(t *testing.T, f *testdisk.Fixture) {
		useLargeSegments(&f.Options)
		f.Reopen()
		f.PutKeys(10, 1)
		require.NoError(t, f.PutTombstone(0, 2))
		require.NoError(t, f.Checkpoint())
		deletionTime := time.Now()
		time.Sleep(time.Minute)
		require.NoError(t, f.PutTombstone(1, 2))
		findFirstKeys := func() disk.DirtySegment {
			for _, segment := range f.ListDirtySegments() {
				if segment.Contains(f.GetRecord(2).Location.Position) {
					return segment
				}
			}
			require.FailNow(t, "the segment of the deleted keys is not dirty")
			return disk.DirtySegment{}
		}
		f.OpenImage(f.CloneDurableFiles())
		isStored := f.Volume.FormatVersion() >= format.Version5
		require.Equal(t, !isStored, findFirstKeys().IsAgeUnknown)
		if isStored {
			require.WithinDuration(t, deletionTime, findFirstKeys().DeadSince, time.Second)
		}
		f.OpenImageWithout(f.Volume.ResolvePath(volume.IndexDirectory))
		f.Reopen()
		require.True(t, findFirstKeys().IsAgeUnknown)
	})
}

func TestErasureKeepsASegmentWithALostShard(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(2, 1)
		require.NoError(t, f.PutTombstone(0, 2))
		require.NoError(t, f.Checkpoint())
		require.NoError(t, faultfs.FlipByte(f.Memory, f.Log.FindSegment(0).Path, int64(f.GetRecord(1).Location.Position)+500))
		require.ErrorIs(t, f.EraseSegment(t.Context(), 0), errcode.ShardCorrupt)
		require.NotEmpty(t, findShardFiles(f, 0, 1))

		require.NoError(t, f.PutKey(1, 1))
		eraseDirtySegments(f)
		require.Empty(t, findShardFiles(f, 0, 1))
		f.RequireKey(1, 1)
	}, useLargeSegments)
}
