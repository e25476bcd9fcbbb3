package reference_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/protocol"
	"skerry/internal/object/codec"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testobject"
)

// findPartShards returns the set and the shard of the only part record.
func findPartShards(f *testobject.Fixture) (int, []disk.ExtentInfo) {
	entries := f.ScanRecords(recordname.KindPart)
	require.Len(f, entries, 1)
	extents, err := codec.ListExtents(entries[0].Key.Name, entries[0].Value)
	require.NoError(f, err)
	return entries[0].Key.Set, []disk.ExtentInfo{{ID: extents[0].ID, Parent: []byte(entries[0].Key.Name)}}
}

func TestReferenceIsVisibleThroughoutCompletion(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		for round := range testobject.RaceRoundCount {
			request := f.UploadText(fmt.Sprint(round), "data")
			_, shards := findPartShards(f)
			expected := true
			checkReference := func() error {
				isReferenced, err := f.Reader.References.CheckReferences(f.Ctx, shards, round%2 == 0)
				assert.Equal(f, []bool{expected}, isReferenced)
				return err
			}
			require.NoError(f, errors.Join(f.RunRace(testobject.RaceDelay, f.BindCompletion(f.Writer, request), checkReference, checkReference, checkReference)...))
			require.NoError(f, checkReference())
			f.PutObject(request.Key, nil)
			expected = false
			require.NoError(f, checkReference())
		}
		assert.Error(f, testobject.GetError(f.Reader.References.CheckReferences(f.Ctx, []disk.ExtentInfo{{Parent: []byte("unknown")}}, true)))
	})
}

func TestCompletionNeverReferencesFencedShards(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		request := f.UploadText("key", "data")
		set, shards := findPartShards(f)
		require.NoError(f, testobject.GetError(f.Cluster.Nodes[1].Extents.Quarantine(f.Ctx, set, []disk.ExtentID{shards[0].ID})))
		require.NoError(f, testobject.GetError(f.Writer.Uploads.CompleteUpload(f.Ctx, request)))
		f.RequireContent("key", []byte("data"))
		isReferenced, err := f.Reader.References.CheckReferences(f.Ctx, shards, true)
		require.NoError(f, err)
		assert.Equal(f, []bool{false}, isReferenced)
	})
}

func TestNoncurrentNullVersionReferencesItsExtents(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		f.PutObject("key", f.GenerateData(testobject.ExtentSize))
		entry := f.ScanRecords(recordname.KindObject)[0]
		extents, err := codec.ListExtents(entry.Key.Name, entry.Value)
		require.NoError(f, err)
		require.NoError(f, f.Writer.Buckets.SetVersioning(f.Ctx, testobject.Bucket, protocol.VersioningEnabled))
		// The null version is current, then an entry of the head, and then a row.
		for range 3 {
			isReferenced, err := f.Reader.References.CheckReferences(f.Ctx, []disk.ExtentInfo{{ID: extents[0].ID, Parent: []byte(entry.Key.Name)}}, true)
			require.NoError(f, err)
			require.Equal(f, []bool{true}, isReferenced)
			f.PutObject("key", nil)
		}
	})
}

func TestInspectionWaitsForAServerThatRequestsAvoid(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		const slowServer = 3
		f.PutObject("key", f.GenerateData(testobject.ExtentSize))
		extents, err := f.ReadStored("key", "").ListExtents()
		require.NoError(f, err)
		f.Cluster.Network.SetLink(f.Cluster.Address(slowServer), f.Cluster.Address(0), memnet.Link{Delay: 150 * time.Millisecond})
		time.Sleep(10 * time.Second)
		require.False(f, f.Writer.Transport.Health().IsResponsive(slowServer))
		for position, shard := range f.Writer.Extents.Inspect(f.Ctx, extents[0].Set, extents[0], true) {
			require.NoError(f, shard.Err, "position=%d", position)
		}
	})
}
