package rebalance_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"skerry/internal/api/admin"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	buckets "skerry/internal/object/bucket"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testnode"
)

func TestUploadThatOutlastsAMoveIsCopied(t *testing.T) {
	runWithoutMovers(t, func(f *fixture) {
		content := testbytes.Generate(1, extentSize)
		reader, writer := io.Pipe()
		var upload errgroup.Group
		upload.Go(func() error {
			_, err := f.getObjects().PutObject(f.ctx, object.PutRequest{Bucket: bucket, Key: "key", Body: object.Body{Reader: reader, Size: extentSize}})
			return err
		})
		_, err := writer.Write(content[:1])
		require.NoError(f, err)
		f.startMove("key")
		f.finishMoves()
		_, err = writer.Write(content[1:])
		writer.CloseWithError(err)
		require.NoError(f, upload.Wait())
		f.requireExtentsInServingSet("key")
		f.requireContent("key", content)
	})
}

func TestObjectInheritsPartsFromBothSets(t *testing.T) {
	runWithoutMovers(t, func(f *fixture) {
		first, last := testbytes.Generate(1, codec.MinPartBytes), testbytes.Generate(2, 1000)
		request := f.uploadParts("key", first)
		move := f.startMove("key")
		f.appendPart(&request, last)
		f.completeUpload(request)
		require.Equal(f, len(first)+len(last), f.sumWrittenBytes(), "the completion copies nothing")

		// The source heals what it still stores, and the destination does not look for it.
		shardCount := f.countShards(move.Source)
		f.ReplaceDisk(0, 0)
		f.ReplaceDisk(0, 1)
		f.stopMovers()
		f.WaitUntilHealthy()
		time.Sleep(collectionTime)
		require.Equal(f, shardCount, f.countShards(move.Source))
		f.requireContent("key", slices.Concat(first, last))

		// The source has no record of the object.
		f.finishMoves()
		f.requireExtentsInServingSet("key")
		time.Sleep(collectionTime)
		require.Zero(f, f.countShards(move.Source))
		f.requireContent("key", slices.Concat(first, last))
	})
}

func TestCompletionThatOverlapsARelocationLeavesNoExtentBehind(t *testing.T) {
	const slowServer, linkDelay = 3, 20 * time.Millisecond
	runWithoutMovers(t, func(f *fixture) {
		for peer := range slowServer {
			f.Network.SetLink(f.Address(slowServer), f.Address(peer), memnet.Link{Delay: linkDelay})
		}
		// Each round lets the completion take one more round trip before the swap.
		for round := range 24 {
			request := f.uploadParts(fmt.Sprint(round), []byte("part"))
			f.startMove(request.Key)
			parts, _, err := f.Nodes[0].Records.Scan(f.ctx, record.ScanRequest{Prefix: recordname.FormatPartPrefix(bucket, request.Key), Limit: 1})
			require.NoError(f, err)
			var completion errgroup.Group
			require.NoError(f, f.GetRunningNode().References.RelocateRecord(f.ctx, parts[0].Key.Name, func(context.Context, int64) {
				completion.Go(func() error {
					_, err := f.Nodes[slowServer].Uploads.CompleteUpload(f.ctx, request)
					return err
				})
				time.Sleep(time.Duration(round) * linkDelay)
			}, nil))
			objectName := f.getObjects().LocateObject(bucket, request.Key).Name
			_, err = f.GetRunningNode().References.ImportRecord(f.ctx, objectName, record.KnownData{})
			require.NoError(f, err)
			require.NoError(f, f.GetRunningNode().References.RelocateRecord(f.ctx, objectName, func(context.Context, int64) {}, nil))
			require.NoError(f, completion.Wait())
			f.requireExtentsInServingSet(request.Key)
		}
	})
}

func TestLocateFollowsAMove(t *testing.T) {
	runWithoutMovers(t, func(f *fixture) {
		locateKey := func() admin.ObjectLocation {
			location, err := f.Nodes[0].Admin.LocateObject(f.ctx, admin.LocateRequest{Bucket: bucket, Key: "key", Verify: true})
			require.NoError(f, err)
			require.Len(f, location.Extents, 1)
			require.Equal(f, slices.Repeat([]admin.ShardState{admin.ShardIntact}, serverCount), location.Extents[0].Shards)
			return location
		}
		f.putObject("key", testbytes.Generate(1, extentSize))
		move := f.startMove("key")
		require.Equal(f, move.Source, locateKey().Set)

		require.NoError(f, f.getObjects().SetObjectTags(f.ctx, bucket, "key", nil))
		require.Equal(f, move.Destination, locateKey().Set)
		require.Equal(f, &move.Source, locateKey().Extents[0].FormerSet)

		f.finishMoves()
		require.Nil(f, locateKey().Extents[0].FormerSet)
	})
}

func TestDownloadOutlastsAMove(t *testing.T) {
	runWithoutMovers(t, func(f *fixture) {
		content := testbytes.Generate(1, 10<<20)
		f.putObject("key", content)
		move := f.startMove("key")
		found, err := f.getObjects().GetObject(f.ctx, object.GetRequest{Bucket: bucket, Key: "key"})
		require.NoError(f, err)
		reader, writer := io.Pipe()
		go func() { writer.CloseWithError(found.WriteBody(f.ctx, writer)) }()

		f.finishMoves()
		time.Sleep(collectionTime)
		actual, err := io.ReadAll(reader)
		require.NoError(f, err)
		require.True(f, bytes.Equal(content, actual))
		time.Sleep(collectionTime)
		require.Zero(f, f.countShards(move.Source))
	})
}

func TestCollectorRelocatesAnExtentThatTheMoveMissed(t *testing.T) {
	runWithoutMovers(t, func(f *fixture) {
		content := testbytes.Generate(1, extentSize)
		f.putObject("key", content)
		move := f.startMove("key")
		needsRelocation, err := f.GetRunningNode().References.ImportRecord(f.ctx, f.getObjects().LocateObject(bucket, "key").Name, record.KnownData{})
		require.NoError(f, err)
		require.True(f, needsRelocation)
		token, err := f.Nodes[0].Replicas.FenceMove(f.ctx, &move, move.Number)
		require.NoError(f, err)
		f.updateLayout(func(draft *topology.Topology) error { return draft.CompleteMove(move.Number, token+1, time.Now()) })

		time.Sleep(collectionTime)
		f.requireExtentsInServingSet("key")
		f.requireContent("key", content)
	})
}

func TestRelocationKeepsConcurrentChanges(t *testing.T) {
	runWithoutMovers(t, func(f *fixture) {
		content := testbytes.Generate(1, extentSize)
		tags := []codec.Pair{{Name: "stage", Value: "aligned"}}
		relocateDuring := func(key string, change func()) {
			f.putObject(key, content)
			f.startMove(key)
			name := f.getObjects().LocateObject(bucket, key).Name
			require.NoError(f, f.GetRunningNode().References.RelocateRecord(f.ctx, name, func(context.Context, int64) { change() }, nil))
		}
		relocateDuring("tagged", func() { require.NoError(f, f.getObjects().SetObjectTags(f.ctx, bucket, "tagged", tags)) })
		require.Equal(f, tags, f.requireContent("tagged", content).Tags)
		require.Equal(f, 2*extentSize, f.sumWrittenBytes(), "the conflict repeats no copy")
		f.requireExtentsInServingSet("tagged")

		relocateDuring("replaced", func() { f.putObject("replaced", []byte("new")) })
		f.requireContent("replaced", []byte("new"))
	})
}

func TestBucketDeletionByAnOutdatedServerCoversNewSets(t *testing.T) {
	runWithCluster(t, testnode.Options{DisksPerServer: 1}, func(f *fixture) {
		const deleted = "deleted"
		node := f.Nodes[0]
		outdated := buckets.NewCatalog(buckets.Options{
			Layout: topology.NewTracker(node.Layout.Current()), LayoutRecord: node.LayoutRecord,
			Records: node.Records, Gate: node.Gate, Logger: slog.New(slog.DiscardHandler),
		})
		f.AddServers(serverCount, 1)
		f.WaitUntilSettled()
		require.NoError(f, node.Buckets.CreateBucket(f.ctx, deleted))
		require.NoError(f, outdated.DeleteBucket(f.ctx, deleted))

		key := "key"
		for node.Objects.LocateObject(deleted, key).Set == 0 {
			key += "x"
		}
		_, err := node.Objects.PutObject(f.ctx, object.PutRequest{Bucket: deleted, Key: key, Body: newBody(nil)})
		require.ErrorIs(f, err, s3error.ErrNoSuchBucket)
	})
}

func TestInterruptedCompletionDoesNotDelayEachPartOfAMove(t *testing.T) {
	const gateway, partCount = 3, 40
	runWithoutMovers(t, func(f *fixture) {
		request := f.uploadParts("key", slices.Repeat([][]byte{[]byte("part")}, partCount)...)
		request.Parts = request.Parts[:1]
		isCompleting := func() bool {
			key := codec.LocateUpload(f.Nodes[0].Layout.Current(), request.UploadRef)
			value, err := f.Nodes[0].Records.Get(f.ctx, key, false)
			require.NoError(f, err)
			upload, err := codec.DecodeUpload(key, value)
			require.NoError(f, err)
			return upload.State == codec.UploadCompleting
		}
		f.Network.SetDefaultLink(memnet.Link{Delay: 10 * time.Millisecond})
		var completion errgroup.Group
		completion.Go(func() error {
			_, err := f.Nodes[gateway].Uploads.CompleteUpload(f.ctx, request)
			return err
		})
		for !isCompleting() {
			time.Sleep(time.Millisecond)
		}
		f.Crash(gateway)
		require.Error(f, completion.Wait())
		f.Network.SetDefaultLink(memnet.Link{})
		f.Restart(gateway)
		f.WaitUntilHealthy()
		f.stopMovers()
		require.True(f, isCompleting())

		move := f.startMove("key")
		startTime := time.Now()
		f.startMovers()
		f.waitForLayout(func(layout *topology.Topology) bool { return layout.FindMove(move.Slots[0]) == nil })
		require.Less(f, time.Since(startTime), 30*time.Second)
		f.completeUpload(request)
		f.requireContent("key", []byte("part"))
	})
}

// Until the mover has copied an extent, the source has its only shards.
func TestSourceHealsTheExtentsOfAnImportingSlot(t *testing.T) {
	runWithoutMovers(t, func(f *fixture) {
		content := testbytes.Generate(1, extentSize)
		f.putObject("key", content)
		move := f.startMove("key")
		time.Sleep(time.Second)
		f.ReplaceDisk(0, move.Source)
		f.stopMovers()
		f.WaitUntilHealthy()
		require.Equal(f, len(f.Nodes), f.countShards(move.Source), "destinationShardCount=%d", f.countShards(move.Destination))
		f.Stop(1)
		f.requireContent("key", content)
	})
}
