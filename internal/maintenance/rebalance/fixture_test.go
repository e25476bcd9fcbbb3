package rebalance_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/heal"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/multipart"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

const (
	bucket      = "bucket"
	serverCount = 4
	extentSize  = 2 * object.MaxInlineBytes
	// collectionTime covers the age limit, the proof and the grace period of garbage collection.
	collectionTime = 40 * time.Second
)

type fixture struct {
	*testing.T
	*testnode.Cluster
	ctx context.Context
}

func runWithCluster(t *testing.T, options testnode.Options, test func(*fixture)) {
	options.ServerCount = serverCount
	options.Heal = heal.Settings{GarbageGrace: time.Second}
	virtualtime.Test(t, func(t *testing.T) {
		f := &fixture{T: t, Cluster: testnode.Start(t, options), ctx: t.Context()}
		require.NoError(f, f.GetRunningNode().Buckets.CreateBucket(f.ctx, bucket))
		test(f)
	})
}

// runWithoutMovers provides two sets on the same servers, between which nothing moves until finishMoves.
func runWithoutMovers(t *testing.T, test func(*fixture)) {
	runWithCluster(t, testnode.Options{DisksPerServer: 2}, func(f *fixture) {
		f.stopMovers()
		test(f)
	})
}

func (f *fixture) getObjects() *object.Store { return f.GetRunningNode().Objects }

func (f *fixture) stopMovers() {
	for _, node := range f.Nodes {
		node.Mover.Close()
	}
}

func (f *fixture) startMovers() {
	for index, node := range f.Nodes {
		for _, set := range node.Layout.Current().ListServerSets(index) {
			node.Mover.Attach(node.Replicas.Store(set))
		}
	}
}

func (f *fixture) finishMoves() {
	f.startMovers()
	f.WaitUntilSettled()
}

func (f *fixture) updateLayout(edit func(draft *topology.Topology) error) *topology.Topology {
	layout, err := f.GetRunningNode().LayoutRecord.Update(f.ctx, edit)
	require.NoError(f, err)
	time.Sleep(time.Second) // for all servers to receive it
	return layout
}

// startMove moves the slots of those keys that are in the set of the first. Other slots restore the balance later.
func (f *fixture) startMove(keys ...string) topology.Move {
	layout := f.updateLayout(func(draft *topology.Topology) error {
		source := draft.LocateSet(bucket, keys[0])
		var slots []topology.Slot
		for _, key := range keys {
			if draft.LocateSet(bucket, key) == source {
				slots = append(slots, draft.LocateSlot(bucket, key))
			}
		}
		return draft.StartMove(source, 1-source, slots)
	})
	return layout.Moves[len(layout.Moves)-1]
}

func newBody(content []byte) object.Body {
	return object.Body{Reader: bytes.NewReader(content), Size: int64(len(content))}
}

func (f *fixture) putObject(key string, content []byte) {
	_, err := f.getObjects().PutObject(f.ctx, object.PutRequest{Bucket: bucket, Key: key, Body: newBody(content)})
	require.NoError(f, err)
}

func (f *fixture) uploadParts(key string, contents ...[]byte) multipart.CompleteRequest {
	upload, err := f.GetRunningNode().Uploads.CreateUpload(f.ctx, multipart.CreateUploadRequest{Bucket: bucket, Key: key})
	require.NoError(f, err)
	request := multipart.CompleteRequest{UploadRef: upload.UploadRef}
	for _, content := range contents {
		f.appendPart(&request, content)
	}
	return request
}

func (f *fixture) appendPart(request *multipart.CompleteRequest, content []byte) {
	part, err := f.GetRunningNode().Uploads.PutPart(f.ctx, request.UploadRef, len(request.Parts)+1, newBody(content))
	require.NoError(f, err)
	request.Parts = append(request.Parts, multipart.CompletedPart{Number: part.Number, ETag: part.ETag})
}

func (f *fixture) completeUpload(request multipart.CompleteRequest) {
	_, err := f.GetRunningNode().Uploads.CompleteUpload(f.ctx, request)
	require.NoError(f, err)
}

func (f *fixture) requireContent(key string, expected []byte) codec.Info {
	found, err := f.getObjects().GetObject(f.ctx, object.GetRequest{Bucket: bucket, Key: key})
	require.NoError(f, err, "key=%q", key)
	var actual bytes.Buffer
	require.NoError(f, found.WriteBody(f.ctx, &actual), "key=%q", key)
	require.True(f, bytes.Equal(expected, actual.Bytes()), "key=%q has wrong bytes", key)
	return found.Info
}

// countShards returns the number of extent shards and placeholders on all disks of set.
func (f *fixture) countShards(set int) (shardCount int) {
	for _, node := range f.Nodes {
		require.NoError(f, node.Replicas.Store(set).ScanExtentParents("", func(string, disk.ExtentID) bool {
			shardCount++
			return true
		}))
	}
	return shardCount
}

// requireExtentsInServingSet checks that the record of key references extents of its own set only.
func (f *fixture) requireExtentsInServingSet(key string) {
	located := f.getObjects().LocateObject(bucket, key)
	value, err := f.GetRunningNode().Records.Get(f.ctx, located, true)
	require.NoError(f, err)
	extents, err := codec.ListExtents(located.Name, value)
	require.NoError(f, err)
	require.NotEmpty(f, extents)
	for _, e := range extents {
		require.Equal(f, located.Set, e.Set, "set of %v", e)
	}
}
