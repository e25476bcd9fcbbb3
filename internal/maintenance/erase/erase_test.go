package erase_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
	"skerry/internal/maintenance/erase"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/pack"
	"skerry/internal/object"
	"skerry/internal/object/multipart"
	"skerry/internal/server"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
)

// The sizes of an inline object, and of objects whose extent shards are in the log and in containers.
const (
	inlineSize    = 4 << 10
	loggedSize    = 192 << 10
	containerSize = 1 << 20
	markerSize    = 32
)

type fixture struct{ *testobject.Fixture }

func runTest(t *testing.T, settings heal.Settings, test func(f fixture)) {
	settings.GarbageGrace = time.Second
	testobject.RunWithOptions(t, testnode.Options{
		ServerCount: 4, IsUnencrypted: true, Heal: settings,
		// Ordinary compaction tolerates garbage of an eighth of this size, which no test reaches.
		Configure: func(options *server.NodeOptions) { options.Store.SegmentSize = 64 << 20 },
	}, func(f *testobject.Fixture) { test(fixture{f}) })
}

// putMarked stores an object of which each data shard contains the returned marker.
func (f fixture) putMarked(key string, size int) (marker []byte) {
	marker = f.GenerateData(markerSize)
	f.PutObject(key, bytes.Repeat(marker, size/markerSize))
	return marker
}

func (f fixture) deleteObject(key string) {
	require.NoError(f, f.Writer.Objects.DeleteObject(f.Ctx, testobject.Bucket, key, object.Condition{}))
}

func (f fixture) findFiles(marker []byte) (paths []string) {
	synctest.Wait()
	for index := range f.Cluster.Nodes {
		paths = append(paths, testdisk.FindFilesWith(f, f.Cluster.FS(index), testnode.DiskPath(0), marker)...)
	}
	return paths
}

func (f fixture) newCommand(bucket, prefix string) erase.Command {
	return erase.Command{
		Bucket: bucket, Prefix: prefix, Advance: f.Writer.Admin.AdvanceErasure, UnreachableTimeout: 10 * time.Second,
		OnProgress: func(erase.PhaseProgress) {},
	}
}

func (f fixture) requireComplete(command erase.Command) {
	f.Helper()
	result, err := command.Run(f.Ctx)
	require.NoError(f, err)
	require.Equal(f, erase.Result{ErasedCount: len(f.Cluster.Nodes), Skipped: []erase.DiskProgress{}}, result)
}

func TestCommandErasesObjectsOfEverySize(t *testing.T) {
	runTest(t, heal.Settings{}, func(f fixture) {
		var deadMarkers [][]byte
		for _, size := range []int{inlineSize, loggedSize, containerSize} {
			deadMarkers = append(deadMarkers, f.putMarked("kept", size), f.putMarked("deleted", size))
		}
		f.deleteObject("deleted")
		kept := f.putMarked("kept", inlineSize)
		for _, marker := range deadMarkers {
			require.NotEmpty(f, f.findFiles(marker))
		}
		f.requireComplete(f.newCommand("", ""))
		for index, marker := range deadMarkers {
			require.Empty(f, f.findFiles(marker), "marker index=%d", index)
		}
		f.RequireContent("kept", bytes.Repeat(kept, inlineSize/markerSize))
		require.EqualValues(f, inlineSize, f.Cluster.GetStatus().Space.StoredBytes)
	})
}

func TestCommandErasesRemovedVersionsOnly(t *testing.T) {
	runTest(t, heal.Settings{}, func(f fixture) {
		require.NoError(f, f.Writer.Buckets.SetVersioning(f.Ctx, testobject.Bucket, protocol.VersioningEnabled))
		sizes := []int{inlineSize, loggedSize, inlineSize, loggedSize, inlineSize}
		var markers [][]byte
		for _, size := range sizes {
			markers = append(markers, f.putMarked("key", size))
		}
		listing, err := f.Reader.Objects.ListVersions(f.Ctx, object.VersionListRequest{Bucket: testobject.Bucket, Limit: len(sizes)})
		require.NoError(f, err)
		getVersionID := func(index int) string { return listing.Versions[len(sizes)-1-index].VersionID }
		removedIndexes := []int{0, 1, 4}
		for _, index := range removedIndexes {
			_, err := f.Writer.Objects.DeleteVersion(f.Ctx, testobject.Bucket, object.DeleteEntry{Key: "key", VersionID: getVersionID(index)})
			require.NoError(f, err)
		}
		f.requireComplete(f.newCommand(testobject.Bucket, "key"))
		for _, index := range removedIndexes {
			require.Empty(f, f.findFiles(markers[index]), "version index=%d", index)
		}
		for _, index := range []int{2, 3} {
			f.RequireSelection(object.GetRequest{Key: "key", VersionID: getVersionID(index)}, bytes.Repeat(markers[index], sizes[index]/markerSize))
		}
	})
}

func TestPrefixLeavesOtherSegmentsAlone(t *testing.T) {
	runTest(t, heal.Settings{}, func(f fixture) {
		other := f.putMarked("other", inlineSize)
		for _, node := range f.Cluster.Nodes {
			node.Replicas.Store(0).Log.SealSegment()
		}
		selected := f.putMarked("run/sample", loggedSize)
		f.deleteObject("other")
		f.deleteObject("run/sample")
		require.NoError(f, f.Writer.Buckets.DeleteBucket(f.Ctx, testobject.Bucket))
		f.requireComplete(f.newCommand(testobject.Bucket, "run/"))
		require.Empty(f, f.findFiles(selected))
		require.NotEmpty(f, f.findFiles(other))
		require.NotZero(f, f.Cluster.GetStatus().Space.DeadLogBytes)
	})
}

func TestCommandNamesAStoppedDiskAndErasesItLater(t *testing.T) {
	runTest(t, heal.Settings{}, func(f fixture) {
		markers := [][]byte{f.putMarked("small", inlineSize), f.putMarked("large", loggedSize)}
		time.Sleep(time.Second)
		f.Cluster.Stop(0)
		f.deleteObject("small")
		f.deleteObject("large")
		result, err := f.newCommand("", "").Run(f.Ctx)
		require.NoError(f, err)
		require.False(f, result.IsComplete())
		require.Equal(f, 3, result.ErasedCount)
		require.Len(f, result.Skipped, 1)
		require.Equal(f, []string{"server0", testnode.DiskPath(0)}, []string{result.Skipped[0].Server, result.Skipped[0].Path})

		f.Cluster.Restart(0)
		f.requireComplete(f.newCommand("", ""))
		for _, marker := range markers {
			require.Empty(f, f.findFiles(marker))
		}
	})
}

func TestCommandSurvivesACrashInEachPhase(t *testing.T) {
	runTest(t, heal.Settings{}, func(f fixture) {
		markers := [][]byte{f.putMarked("key", loggedSize), f.putMarked("key", inlineSize)}
		f.deleteObject("key")
		command, crashedPhases := f.newCommand("", ""), map[erase.Phase]bool{}
		command.OnProgress = func(progress erase.PhaseProgress) {
			if !crashedPhases[progress.Phase] {
				crashedPhases[progress.Phase] = true
				f.Cluster.Crash(0)
				f.Cluster.Restart(0)
			}
		}
		f.requireComplete(command)
		for _, marker := range markers {
			require.Empty(f, f.findFiles(marker))
		}
	})
}

// loseMark gives every disk an unmarked successor of the object at key, as a power loss after its commit would.
func (f fixture) loseMark(key string) {
	name := recordname.FormatObject(testobject.Bucket, key)
	readRecords := func() (records []revisioned.Record) {
		time.Sleep(time.Second)
		for _, node := range f.Cluster.Nodes {
			revisions, err := node.Replicas.Store(0).Get(name)
			require.NoError(f, err)
			require.Len(f, revisions, 1)
			records = append(records, revisions[0])
		}
		return records
	}
	originals := readRecords()
	var shards [][]byte
	for index, node := range f.Cluster.Nodes {
		shard, err := node.Replicas.Store(0).ReadShard(f.Ctx, name, originals[index], 0)
		require.NoError(f, err)
		shards = append(shards, bytes.Clone(shard))
	}
	f.deleteObject(key)
	for index, tombstone := range readRecords() {
		store := f.Cluster.Nodes[index].Replicas.Store(0)
		require.NoError(f, store.Remove(name, tombstone.Revision))
		originals[index].Flags &^= revisioned.HasBody
		tombstone.Flags &^= revisioned.Marked
		require.NoError(f, testobject.GetError(store.Put(name, originals[index], shards[index], nil)))
		require.NoError(f, testobject.GetError(store.Put(name, tombstone, nil, nil)))
	}
}

func TestCommandErasesARevisionThatALostMarkHasKept(t *testing.T) {
	runTest(t, heal.Settings{}, func(f fixture) {
		marker := f.putMarked("key", inlineSize)
		f.loseMark("key")
		f.requireComplete(f.newCommand(testobject.Bucket, ""))
		require.Empty(f, f.findFiles(marker))
		f.RequireAbsent("key")
	})
}

func TestScheduleMeetsTheLimitAcrossRestarts(t *testing.T) {
	const limit = 3 * time.Minute
	runTest(t, heal.Settings{ErasureLimit: limit}, func(f fixture) {
		kept, deleted := f.putMarked("kept", inlineSize), f.putMarked("deleted", inlineSize)
		f.deleteObject("deleted")
		deadline := time.Now().Add(limit)
		time.Sleep(limit / 2)
		require.NotEmpty(f, f.findFiles(deleted), "a segment must wait for further deletions")
		require.Greater(f, f.Cluster.GetStatus().Space.DeadAge, limit/3)
		for index := range f.Cluster.Nodes {
			f.Cluster.Crash(index)
			f.Cluster.Restart(index)
		}
		time.Sleep(time.Until(deadline))
		require.Empty(f, f.findFiles(deleted))
		f.Reader = f.Cluster.Nodes[0]
		f.RequireContent("kept", bytes.Repeat(kept, inlineSize/markerSize))
	})
}

const memberSize = object.MaxInlineBytes + markerSize

// packObjects stores keyCount objects that the server holder packs together, and returns their keys and markers.
func (f fixture) packObjects(prefix string, holder, keyCount int) (keys []string, markers [][]byte) {
	expectedBytes := f.Cluster.GetStatus().Space.Packs.PackedBytes + int64(keyCount*memberSize)
	for index := 0; len(keys) < keyCount; index++ {
		if key := fmt.Sprint(prefix, index); f.Writer.Records.FindHolder(f.Writer.Objects.LocateObject(testobject.Bucket, key)) == holder {
			keys, markers = append(keys, key), append(markers, f.putMarked(key, memberSize))
		}
	}
	f.Cluster.WaitForStatus(func(status *health.ClusterStatus) bool { return status.Space.Packs.PackedBytes == expectedBytes })
	return keys, markers
}

// checkErasureOfMembers deletes members of a pack in containers and of one in the log. They are too few for an ordinary compaction of packs.
func checkErasureOfMembers(t *testing.T, limit time.Duration, eraseMembers func(fixture)) {
	runTest(t, heal.Settings{ErasureLimit: limit, Packs: pack.Policy{MinAge: 5 * time.Second, MinMemberCount: 1}}, func(f fixture) {
		largeKeys, largeMarkers := f.packObjects("large", 0, 21)
		smallKeys, smallMarkers := f.packObjects("small", 0, 3)
		f.deleteObject(largeKeys[0])
		f.deleteObject(smallKeys[0])
		eraseMembers(f)
		require.Empty(f, f.findFiles(largeMarkers[0]))
		require.Empty(f, f.findFiles(smallMarkers[0]))
		f.RequireContent(largeKeys[1], bytes.Repeat(largeMarkers[1], memberSize/markerSize))
		f.RequireContent(smallKeys[1], bytes.Repeat(smallMarkers[1], memberSize/markerSize))
	})
}

func TestCommandErasesMembersOfPacks(t *testing.T) {
	checkErasureOfMembers(t, 0, func(f fixture) { f.requireComplete(f.newCommand(testobject.Bucket, "")) })
}

func TestScheduleErasesMembersOfPacks(t *testing.T) {
	const limit = 3 * time.Minute
	checkErasureOfMembers(t, limit, func(f fixture) {
		// A log segment may take five sixths of the limit after the pack in it is removed.
		time.Sleep(limit / 6)
		require.EqualValues(f, 1, f.Cluster.GetStatus().Space.Packs.RemovedCount)
		time.Sleep(limit - limit/6)
	})
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	testobject.RunWithOptions(t, testnode.Options{ServerCount: 4, FormatVersion: format.Version4}, func(f *testobject.Fixture) {
		advance := func(request erase.Request) error {
			return testobject.GetError(f.Writer.Admin.AdvanceErasure(context.Background(), request))
		}
		for _, request := range []erase.Request{
			{Phase: erase.PhaseLogs},
			{ID: strings.Repeat("x", 65), Phase: erase.PhaseLogs},
			{ID: "id", Phase: "other"},
			{ID: "id", Phase: erase.PhaseLogs, Prefix: "without-bucket"},
			{ID: "id", Phase: erase.PhaseLogs, Bucket: "a\x00b"},
			{ID: "id", Phase: erase.PhaseLogs, Bucket: "bucket", Prefix: strings.Repeat("x", 1025)},
		} {
			require.ErrorIs(f, advance(request), admin.ErrInvalidRequest, "request=%+v", request)
		}
		require.ErrorIs(f, advance(erase.Request{ID: "id", Phase: erase.PhaseLogs}), format.ErrNotFinalized)
	})
}

// dropShards makes the Data of the object at key unreadable, and returns the function that restores it.
func (f fixture) dropShards(key string) (restoreShards func()) {
	time.Sleep(time.Second) // The mark arrives.
	name := recordname.FormatObject(testobject.Bucket, key)
	var restoreFunctions []func()
	for _, node := range f.Cluster.Nodes {
		store := node.Replicas.Store(0)
		revisions, err := store.Get(name)
		require.NoError(f, err)
		require.Len(f, revisions, 1)
		stored := revisions[0]
		require.NotZero(f, stored.ShardSize)
		shard, err := store.ReadShard(f.Ctx, name, stored, 0)
		require.NoError(f, err)
		shard = bytes.Clone(shard)
		stored.Flags &^= revisioned.HasBody
		replaceRecord := func(flags revisioned.Flags, shard []byte) {
			replacement := stored
			replacement.Flags |= flags
			require.NoError(f, store.Remove(name, stored.Revision))
			require.NoError(f, testobject.GetError(store.Put(name, replacement, shard, nil)))
		}
		replaceRecord(revisioned.NoShard, nil)
		restoreFunctions = append(restoreFunctions, func() { replaceRecord(0, shard) })
	}
	return func() {
		for _, restoreShard := range restoreFunctions {
			restoreShard()
		}
	}
}

func TestCommandWaitsForAnUnreadableExtentMap(t *testing.T) {
	runTest(t, heal.Settings{}, func(f fixture) {
		marker := f.putMarked("key", containerSize)
		// The extent map of fewer parts would be in the index.
		upload := f.UploadParts(multipart.CreateUploadRequest{Key: "key"}, slices.Repeat([][]byte{f.GenerateData(5 << 20)}, 5)...)
		for _, node := range f.Cluster.Nodes {
			node.Healer.Detach(0) // It would find the garbage while the extent map is readable.
		}
		require.NoError(f, f.BindCompletion(f.Writer, upload)())
		restoreShards := f.dropShards("key")
		for _, node := range f.Cluster.Nodes {
			node.Healer.Attach(node.Replicas.Store(0))
		}

		command := f.newCommand(testobject.Bucket, "")
		result, err := command.Run(f.Ctx)
		require.NoError(f, err)
		require.NotEmpty(f, f.findFiles(marker))
		require.Len(f, result.Skipped, len(f.Cluster.Nodes))
		require.Contains(f, result.Skipped[0].Cause, "extent map")

		var restoration *time.Timer
		command.OnProgress = func(progress erase.PhaseProgress) {
			if progress.Phase == erase.PhaseExtents && restoration == nil {
				restoration = time.AfterFunc(5*time.Second, restoreShards)
			}
		}
		f.requireComplete(command)
		require.Empty(f, f.findFiles(marker))
	})
}
