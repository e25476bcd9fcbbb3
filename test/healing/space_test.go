package healing

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/extent"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/format/revisioned"
	"skerry/internal/maintenance/heal"
	"skerry/internal/object"
	"skerry/internal/object/s3error"
	"skerry/internal/server"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
)

// garbageScanTimeout covers the interval of the slow scan and one collection.
const garbageScanTimeout = 4 * time.Minute

func (f *fixture) sumSpaceStatus() (sum heal.SpaceStatus) {
	for member := range f.cluster.GetStatus().AllDisks() {
		sum.PendingExtents += member.Heal.Space.PendingExtents
		sum.RemovedExtents += member.Heal.Space.RemovedExtents
		sum.ExpiredUploads += member.Heal.Space.ExpiredUploads
		sum.PurgedTombstones += member.Heal.Space.PurgedTombstones
	}
	return sum
}

func (f *fixture) waitForExtentCount(timeout time.Duration, expectedCount int) {
	f.Helper()
	f.waitUntil(timeout, fmt.Sprintf("each disk has %d extents", expectedCount), func() bool { return f.hasExtentCount(expectedCount) })
}

func TestGarbageIsCollectedOnceWithinAMinute(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putObject("kept", loggedExtentSize)
		f.completeUpload(f.uploadParts("kept-multipart", longLayoutPartCount))
		f.putObject("overwritten", fileExtentSize)
		f.putObject("made-inline", loggedExtentSize)
		f.completeUpload(f.uploadParts("deleted", 2))
		aborted := f.uploadParts("kept", 1)
		time.Sleep(20 * time.Second)

		f.putObject("overwritten", loggedExtentSize)
		f.putObject("made-inline", 1)
		f.deleteObject("deleted")
		require.NoError(f, f.cluster.Nodes[0].Uploads.AbortUpload(f.Context(), aborted.UploadRef))
		const liveCount, garbageCount = longLayoutPartCount + 2, 5
		time.Sleep(29 * time.Second)
		assert.True(f, f.hasExtentCount(liveCount+garbageCount), "extents were removed within the grace period")
		f.waitForExtentCount(31*time.Second, liveCount)
		time.Sleep(garbageScanTimeout)
		assert.Equal(f, heal.SpaceStatus{RemovedExtents: garbageCount}, f.sumSpaceStatus())
		f.requireFullRedundancy()
	})
}

func TestGarbageOfDeletedBucketIsCollected(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putObject("key", loggedExtentSize)
		f.deleteObject("key")
		require.NoError(f, f.cluster.Nodes[0].Buckets.DeleteBucket(f.Context(), bucket))
		f.waitForExtentCount(time.Minute, 0)
	})
}

func TestOverwrittenObjectIsCollectedOnFullDisks(t *testing.T) {
	var isFull atomic.Bool
	configure := func(node *server.NodeOptions) { node.Store.FS = faultfs.NewFillable(node.Store.FS, &isFull) }
	runSimulation(t, testnode.Options{Configure: configure}, func(f *fixture) {
		f.putObject("key", fileExtentSize)
		f.putObject("key", fileExtentSize)
		isFull.Store(true)
		time.Sleep(2 * time.Second)
		require.Error(f, f.tryPutObject("refused", 1))
		f.waitForExtentCount(time.Minute, 1)
		f.requireExpectedObjects()
	})
}

func TestScanCollectsGarbageLeftByCrashes(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putSmallExtents(20)
		uncommitted, err := f.cluster.Nodes[0].Extents.Write(f.Context(), extentclient.WriteRequest{
			DataID: extent.NewDataID(), Parent: []byte(f.getGateway().LocateObject(bucket, "uncommitted").Name),
			Body: bytes.NewReader(f.generateData(loggedExtentSize)), Size: loggedExtentSize,
		})
		require.NoError(f, err)
		f.cluster.Crash(damagedServer)
		for key := range f.expected {
			f.deleteObject(key)
		}
		time.Sleep(25 * time.Second) // The collectors are in their grace period.
		for _, index := range []int{4, 5, 6, 7} {
			f.cluster.Restart(index)
		}
		f.waitForVotingDisks(7)
		f.waitForExtentCount(garbageScanTimeout, 0)
		f.cluster.Restart(damagedServer)
		f.cluster.WaitUntilHealthy()
		f.waitForExtentCount(garbageScanTimeout, 0)
		assert.ErrorIs(f, f.cluster.Nodes[0].Extents.Confirm(f.Context(), 0, uncommitted), extent.ErrNotDurable)
	})
}

func TestScanRemovesFenceFromReferencedPart(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		upload := f.uploadParts("key", 1)
		_, err := f.cluster.Nodes[0].Extents.Quarantine(f.Context(), 0, []disk.ExtentID{f.listExtents(0)[0].ID})
		require.NoError(f, err)
		time.Sleep(garbageScanTimeout)
		for index := range f.cluster.Nodes {
			assert.False(f, f.listExtents(index)[0].Quarantined)
		}
		f.completeUpload(upload)
		f.requireFullRedundancy()
	})
}

func TestSlowTransfersOutliveGarbageCollection(t *testing.T) {
	runSimulation(t, testnode.Options{Heal: heal.Settings{GarbageGrace: 5 * time.Second}}, func(f *fixture) {
		f.completeUpload(f.uploadParts("source", longLayoutPartCount))
		expected := f.expected["source"]
		source, err := f.getGateway().GetObject(f.Context(), object.GetRequest{Bucket: bucket, Key: "source"})
		require.NoError(f, err)
		reader, writer := io.Pipe()
		go func() { writer.CloseWithError(source.WriteBody(f.Context(), writer)) }()
		f.deleteObject("source")

		body := object.Body{Reader: &slowReader{reader, garbageScanTimeout / time.Duration(len(expected))}, Size: -1}
		_, err = f.getGateway().PutObject(f.Context(), object.PutRequest{Bucket: bucket, Key: "copy", Body: body})
		require.NoError(f, err)
		f.expected["copy"] = expected
		f.waitForExtentCount(time.Minute, 1)
		f.requireFullRedundancy()
	})
}

type slowReader struct {
	source       io.Reader
	delayPerByte time.Duration
}

func (r *slowReader) Read(b []byte) (int, error) {
	size, err := r.source.Read(b)
	time.Sleep(time.Duration(size) * r.delayPerByte)
	return size, err
}

func TestAbandonedUploadsAndTombstonesExpire(t *testing.T) {
	runSimulation(t, testnode.Options{Heal: heal.Settings{UploadExpiry: time.Minute, TombstoneAge: 30 * time.Second}}, func(f *fixture) {
		upload := f.uploadParts("abandoned", 2)
		f.putObject("deleted", inlineSize)
		f.deleteObject("deleted")
		time.Sleep(55 * time.Second)
		assert.Zero(f, f.sumSpaceStatus().ExpiredUploads)
		time.Sleep(3 * time.Minute)

		assert.EqualValues(f, 1, f.sumSpaceStatus().ExpiredUploads)
		assert.True(f, f.hasExtentCount(0))
		for index := range f.cluster.Nodes {
			require.NoError(f, f.getStore(index).Scan("", "", func(name string, revisions []revisioned.Record) (string, bool) {
				assert.Zero(f, revisions[0].Flags&revisioned.Tombstone, "server=%d name=%q", index, name)
				return "", true
			}))
		}
		_, err := f.cluster.Nodes[0].Uploads.CompleteUpload(f.Context(), upload.CompleteRequest)
		assert.ErrorIs(f, err, s3error.ErrNoSuchUpload)
		f.requireFullRedundancy()
	})
}

func TestDiskUseReturnsAfterTwoMinutesOfOverwritesAndDeletes(t *testing.T) {
	checkDiskUseAfterOverwritesAndDeletes(t, 2*time.Minute)
}

func checkDiskUseAfterOverwritesAndDeletes(t *testing.T, duration time.Duration) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		// fixedOverhead covers the index, the change log and the open log segment.
		const fixedOverhead = 512 << 10
		random := rand.New(rand.NewPCG(3, 4))
		for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
			switch key, choice := fmt.Sprint(random.IntN(200)), random.IntN(40); {
			case choice == 0:
				f.putObject(key, fileExtentSize)
			case choice < 8:
				f.deleteObject(key)
			default:
				f.putObject(key, random.IntN(2*object.MaxInlineBytes))
			}
		}
		time.Sleep(2 * time.Minute)

		geometry, liveBytes := f.cluster.Topology.Geometry, 0
		for key, data := range f.expected {
			if len(data) <= object.MaxInlineBytes {
				liveBytes += len(data) / geometry.InlineDataShards()
			} else {
				liveBytes += len(data) / f.readLayout(key)[0].DataShards
			}
		}
		for index := range f.cluster.Nodes {
			var usedBytes int64
			for _, file := range f.listFiles(index, "") {
				if strings.HasSuffix(file.path, ".container") { // a sparse file
					var err error
					file.size, err = faultfs.MeasureDataSize(f.cluster.FS(index), file.path)
					require.NoError(f, err)
				}
				usedBytes += file.size
			}
			f.Logf("server=%d usedBytes=%d liveBytes=%d", index, usedBytes, liveBytes)
			assert.LessOrEqual(f, float64(usedBytes), 1.3*float64(liveBytes)+fixedOverhead)
		}
		f.requireFullRedundancy()
	})
}

func TestGarbageIsCollectedWithinAMinuteBesideAFailedDisk(t *testing.T) {
	const objectCount = 40
	runSimulation(t, testnode.Options{ServerCount: 4}, func(f *fixture) {
		for index := range objectCount {
			f.putObject(fmt.Sprint(index), loggedExtentSize)
		}
		require.NoError(f, f.cluster.FS(damagedServer).Remove(testnode.DiskPath(0)+"/identity"))
		time.Sleep(15 * time.Second)
		for index := range objectCount {
			f.deleteObject(fmt.Sprint(index))
		}
		f.waitUntil(time.Minute, "an intact disk has no extents", func() bool { return len(f.listExtents(0)) == 0 })
	})
}
