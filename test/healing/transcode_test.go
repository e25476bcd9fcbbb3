package healing

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/extent"
	"skerry/internal/kv/protocol"
	"skerry/internal/maintenance/local"
	"skerry/internal/maintenance/transcode"
	"skerry/internal/object"
	"skerry/internal/server"
	"skerry/internal/testutil/testnode"
)

// removeSpareParity transcodes an object, so that it survives the loss of only ParityCount shards.
func (f *fixture) removeSpareParity(key string) {
	name := f.getGateway().LocateObject(bucket, key).Name
	require.NoError(f, f.cluster.Nodes[0].References.TranscodeObject(f.Context(), name, func(context.Context, int64) {}))
}

func (f *fixture) newLocalDisk(node *server.Node) *local.Disk {
	services := local.Services{
		Replicas: node.Replicas, Records: node.Records, References: node.References, Pacer: node.Pacer,
		Logger: slog.New(slog.NewTextHandler(f.Output(), nil)),
	}
	return local.NewDisk(services, node.Replicas.Store(0))
}

// runTranscoders runs one pass on each running server.
func (f *fixture) runTranscoders(policy transcode.Policy) {
	for _, node := range f.cluster.Nodes {
		if node == nil {
			continue
		}
		_, err := transcode.New(f.newLocalDisk(node), policy).RunStep(f.Context())
		require.NoError(f, err)
	}
}

// measureSpaceRatio returns the stored extent bytes per object byte.
func (f *fixture) measureSpaceRatio() float64 {
	var storedBytes, objectBytes float64
	for index := range f.cluster.Nodes {
		for _, info := range f.listExtents(index) {
			storedBytes += float64(info.Size)
		}
	}
	for _, data := range f.expected {
		objectBytes += float64(len(data))
	}
	return storedBytes / objectBytes
}

// partlyFullFS reports that usedPercent of it is in use.
type partlyFullFS struct {
	vfs.FS
	usedPercent *atomic.Uint64
}

func (fs partlyFullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: (100 - fs.usedPercent.Load()) << 30}, nil
}

func TestTranscodingShrinksOldObjectsOfAFullSet(t *testing.T) {
	var usedPercent atomic.Uint64
	configure := func(node *server.NodeOptions) { node.Store.FS = partlyFullFS{node.Store.FS, &usedPercent} }
	setUsage := func(percent uint64) {
		usedPercent.Store(percent)
		time.Sleep(15 * time.Second)
	}
	anyAge := transcode.Policy{MinUsedRatio: transcode.DefaultPolicy().MinUsedRatio}
	runSimulation(t, testnode.Options{ServerCount: 16, Configure: configure}, func(f *fixture) {
		f.completeUpload(f.uploadParts("multipart", 3))
		f.cluster.Stop(damagedServer)
		time.Sleep(3 * time.Second)
		f.putObject("degraded", 2*fileExtentSize)
		listExtents := func() []extent.Extent { return slices.Concat(f.readLayout("multipart"), f.readLayout("degraded")) }
		original := listExtents()
		f.runTranscoders(anyAge)
		require.Equal(f, original, listExtents(), "a disk is away")

		f.cluster.Restart(damagedServer)
		f.cluster.WaitUntilHealthy()
		setUsage(60)
		f.runTranscoders(anyAge)
		require.Equal(f, original, listExtents(), "the set has enough space")
		setUsage(72)
		f.runTranscoders(transcode.DefaultPolicy())
		require.Equal(f, original, listExtents(), "the objects are new")
		require.Greater(f, f.measureSpaceRatio(), 1.45)

		request := object.GetRequest{Bucket: bucket, Key: "multipart"}
		before, err := f.getGateway().GetObject(f.Context(), request)
		require.NoError(f, err)
		f.runTranscoders(anyAge)
		transcoded := listExtents()
		f.runTranscoders(anyAge)
		require.Equal(f, transcoded, listExtents(), "a second pass")
		f.waitUntil(2*time.Minute, "the originals are collected", func() bool { return f.measureSpaceRatio() <= 1.36 })
		after, err := f.getGateway().GetObject(f.Context(), request)
		require.NoError(f, err)
		require.Equal(f, before.Info, after.Info)
		f.requireFullRedundancy()
	})
}

func TestCrashDuringTranscodingLosesNoDataAndLeavesNoGarbage(t *testing.T) {
	t.Parallel()
	for name, crashesBeforeSwap := range map[string]bool{"before the swap": true, "after the swap": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, testnode.Options{}, func(f *fixture) {
				const partCount = 3
				f.completeUpload(f.uploadParts("key", partCount))
				original := f.readLayout("key")
				// These objects put the copies and the originals on different pages of the garbage scan.
				otherCount := 520
				if crashesBeforeSwap {
					otherCount = 0
				}
				for index := range otherCount {
					f.putObject(fmt.Sprint("another", index), loggedExtentSize)
				}
				ctx, cancel := context.WithCancel(f.Context())
				defer cancel()
				var copiedBytes int64
				name := f.getGateway().LocateObject(bucket, "key").Name
				_ = f.cluster.Nodes[0].References.TranscodeObject(ctx, name, func(_ context.Context, size int64) {
					copiedBytes += size
					if crashesBeforeSwap && copiedBytes > original[0].Size {
						cancel()
					}
				})
				time.Sleep(12 * time.Second) // The disks save their positions in the change log, so only the scan remains.
				require.Greater(f, len(f.listExtents(1)), partCount+otherCount)
				for index := range f.cluster.Nodes {
					f.cluster.Crash(index)
				}
				for index := range f.cluster.Nodes {
					f.cluster.Restart(index)
				}
				f.cluster.WaitUntilHealthy()
				require.Equal(f, crashesBeforeSwap, slices.Equal(original, f.readLayout("key")))
				f.waitForExtentCount(garbageScanTimeout, partCount+otherCount)
				f.requireFullRedundancy()
			})
		})
	}
}

// startDownload returns after the first byte of key. finish reads the rest, and checks the content.
func (f *fixture) startDownload(key string) (finish func()) {
	found, err := f.getGateway().GetObject(f.Context(), object.GetRequest{Bucket: bucket, Key: key})
	require.NoError(f, err)
	reader, writer := io.Pipe()
	f.Cleanup(func() { reader.Close() })
	go func() { writer.CloseWithError(found.WriteBody(f.Context(), writer)) }()
	var actual bytes.Buffer
	_, err = io.CopyN(&actual, reader, 1)
	require.NoError(f, err)
	return func() {
		_, err := io.Copy(&actual, reader)
		require.NoError(f, err)
		require.True(f, bytes.Equal(f.expected[key], actual.Bytes()))
	}
}

func TestOnlyEarlierDownloadsRetainATranscodedOriginal(t *testing.T) {
	runSimulation(t, testnode.Options{ServerCount: 8}, func(f *fixture) {
		const partCount = 3 // The last part is too small to shrink.
		f.completeUpload(f.uploadParts("key", partCount))
		finishEarlier := f.startDownload("key")
		f.removeSpareParity("key")
		finishLater := f.startDownload("key")
		time.Sleep(2 * time.Minute)
		finishEarlier()
		f.waitForExtentCount(2*time.Minute, partCount)
		finishLater()
	})
}

// smallFS reports 60 MiB of free space.
type smallFS struct{ vfs.FS }

func (smallFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 400 << 20, AvailBytes: 60 << 20}, nil
}

func TestTranscodingOnSmallDisksWaitsForTheCollectionOfOriginals(t *testing.T) {
	configure := func(node *server.NodeOptions) { node.Store.FS = smallFS{node.Store.FS} }
	runSimulation(t, testnode.Options{ServerCount: 8, Configure: configure}, func(f *fixture) {
		d := f.newLocalDisk(f.cluster.Nodes[0])
		var keys []string
		for index := 0; len(keys) < 3; index++ {
			key := fmt.Sprint(index)
			if protocol.FindPartition(0, f.getGateway().LocateObject(bucket, key).Name, d.Set.AllPositions()) == d.Set.Position {
				f.putObject(key, 8<<20)
				keys = append(keys, key)
			}
		}
		countTranscoded := func() int {
			return len(slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return f.readLayout(key)[0].DataShards < d.Set.WriteQuorum() }))
		}
		for index := range 1024 {
			f.putObject(fmt.Sprint("second-page/", index), 1)
		}
		time.Sleep(15 * time.Second)
		policy := transcode.Policy{GarbageGrace: time.Minute}
		ctx, cancel := context.WithTimeout(f.Context(), policy.GarbageGrace)
		defer cancel()
		_, err := transcode.New(d, policy).RunStep(ctx)
		require.Equal(f, 1, countTranscoded(), "two copies by each disk would take over half of the free space")
		require.ErrorIs(f, err, context.DeadlineExceeded)

		_, err = transcode.New(d, policy).RunStep(f.Context())
		require.NoError(f, err)
		require.Equal(f, len(keys), countTranscoded(), "a restart repeats the interrupted page")
	})
}

func TestTranscodingLeavesTheSpaceOfSmallerDisksToClients(t *testing.T) {
	configure := func(node *server.NodeOptions) {
		if node.Self == damagedServer {
			node.Store.FS = smallFS{node.Store.FS}
		} else {
			node.Store.FS = partlyFullFS{node.Store.FS, &atomic.Uint64{}}
		}
	}
	runSimulation(t, testnode.Options{ServerCount: 8, Configure: configure}, func(f *fixture) {
		d := f.newLocalDisk(f.cluster.Nodes[0])
		for index := 0; len(f.expected) == 0; index++ {
			if protocol.FindPartition(0, f.getGateway().LocateObject(bucket, fmt.Sprint(index)).Name, d.Set.AllPositions()) == d.Set.Position {
				f.putObject(fmt.Sprint(index), 24<<20)
			}
		}
		time.Sleep(15 * time.Second)
		writtenBytes := f.cluster.Nodes[0].Extents.Stats().WrittenBytes
		_, err := transcode.New(d, transcode.Policy{}).RunStep(f.Context())
		require.NoError(f, err)
		require.Equal(f, writtenBytes, f.cluster.Nodes[0].Extents.Stats().WrittenBytes)
	})
}
