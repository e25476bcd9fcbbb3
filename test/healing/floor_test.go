package healing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/worker"
	"skerry/internal/maintenance/pace"
	"skerry/internal/object"
	"skerry/internal/server"
	"skerry/internal/testutil/knownbug"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
)

// docs/healing.md states these rates for the default floor.
const (
	floorRecordsPerSecond = 3300
	floorBytesPerSecond   = 62e6
)

// With the fixture's small segments, the slow syncs that create segments and containers would limit the rate.
func runWithLargeSegments(t *testing.T, test func(*fixture)) {
	configure := func(options *server.NodeOptions) { options.Store.SegmentSize = 2 << 20 }
	runSimulation(t, testnode.Options{ServerCount: 4, Configure: configure}, test)
}

func (f *fixture) putEqualObjects(count, size int) {
	content := f.generateData(size)
	worker.RunConcurrently(make([]struct{}, count), 64, func(index int, _ struct{}) {
		_, err := f.getGateway().PutObject(f.Context(), object.PutRequest{Bucket: bucket, Key: fmt.Sprint(index), Body: newBody(content)})
		assert.NoError(f, err)
	})
}

// measureRateAtFloor rebuilds a disk with slow syncs. It returns the rate at which
// getDone rises to total, from the copy of the first record on.
func (f *fixture) measureRateAtFloor(total uint64, getDone func() uint64) float64 {
	floor := pace.DefaultLimits().MinDutyCycle
	pacer := f.cluster.Nodes[damagedServer].Pacer
	require.NoError(f, pacer.SetLimits(pace.Limits{MinDutyCycle: floor, MaxDutyCycle: floor}))
	f.slowDownDisk(damagedServer)
	f.cluster.ReplaceDisk(damagedServer, 0)
	f.waitUntil(time.Minute, "the rebuild starts", func() bool { return f.getHealStatus(damagedServer).RepairedObjects > 0 })
	startTime := time.Now()
	f.waitUntil(time.Minute, "the rebuild ends", func() bool { return getDone() >= total })
	rate := float64(total) / time.Since(startTime).Seconds()
	f.Logf("rate=%.0f", rate)
	return rate
}

// measureRecordRateAtFloor raises the round trip to 100 ms, and starts a rebuild after delay.
func (f *fixture) measureRecordRateAtFloor(delay time.Duration, objectSize int) float64 {
	const recordCount = 21_000 // lasts beyond a poll, and long enough to make up for it
	f.putEqualObjects(recordCount, objectSize)
	f.cluster.Network.SetDefaultLink(memnet.Link{Delay: 50 * time.Millisecond})
	time.Sleep(delay)
	replicas := f.cluster.Nodes[damagedServer].Replicas
	return f.measureRateAtFloor(recordCount, func() uint64 { return replicas.Status(0).RepairedCount })
}

func TestRebuildOfRecordsDeliversFloorRate(t *testing.T) {
	runWithLargeSegments(t, func(f *fixture) {
		// After 15 s, the links' flow control has measured the new round trip.
		assert.GreaterOrEqual(f, f.measureRecordRateAtFloor(15*time.Second, 100), float64(floorRecordsPerSecond))
	})
}

func TestRebuildDeliversFloorRateJustAfterTheRoundTripRises(t *testing.T) {
	runWithLargeSegments(t, func(f *fixture) {
		var violation error
		// With smaller objects, the bulk copy sends so few bytes that it sometimes reaches the rate.
		if rate := f.measureRecordRateAtFloor(0, 600); rate < floorRecordsPerSecond {
			violation = fmt.Errorf("rate=%.0f records/s, expected at least %d", rate, floorRecordsPerSecond)
		}
		knownbug.Expect(f, "for 10 s, the send window takes a higher round trip for a queue", violation)
	})
}

func TestRebuildOfExtentsDeliversFloorRate(t *testing.T) {
	runWithLargeSegments(t, func(f *fixture) {
		f.putEqualObjects(200, 1400<<10)
		f.cluster.Network.SetDefaultLink(memnet.Link{Delay: 5 * time.Millisecond})
		time.Sleep(15 * time.Second) // The links' flow control has then measured the new round trip.
		extents := f.cluster.Nodes[damagedServer].Reconstructor
		total := 200 * uint64(f.readLayout("0")[0].ShardSize())
		rate := f.measureRateAtFloor(total, func() uint64 { return extents.Stats().RepairedBytes })
		assert.GreaterOrEqual(f, rate, floorBytesPerSecond)
	})
}
