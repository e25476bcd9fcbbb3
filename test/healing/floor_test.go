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
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
)

// docs/healing.md states these rates for the default floor.
const (
	floorRecordsPerSecond = 3300
	floorBytesPerSecond   = 62e6
)

func (f *fixture) putEqualObjects(count, size int) {
	content := f.generateData(size)
	worker.RunConcurrently(make([]struct{}, count), 64, func(index int, _ struct{}) {
		_, err := f.getGateway().PutObject(f.Context(), object.PutRequest{Bucket: bucket, Key: fmt.Sprint(index), Body: newBody(content)})
		assert.NoError(f, err)
	})
}

// measureRateAtFloor rebuilds a disk whose syncs are slow. It returns the rate at
// which getDone rises from its first step to total.
func (f *fixture) measureRateAtFloor(roundTrip time.Duration, total uint64, getDone func() uint64) float64 {
	floor := pace.DefaultLimits().MinDutyCycle
	pacer := f.cluster.Nodes[damagedServer].Pacer
	require.NoError(f, pacer.SetLimits(pace.Limits{MinDutyCycle: floor, MaxDutyCycle: floor}))
	f.cluster.Network.SetDefaultLink(memnet.Link{Delay: roundTrip / 2})
	f.slowDownDisk(damagedServer)
	f.cluster.ReplaceDisk(damagedServer, 0)
	f.waitUntil(time.Minute, "the rebuild starts", func() bool { return getDone() > 0 })
	startTime := time.Now()
	f.waitUntil(time.Minute, "the rebuild ends", func() bool { return getDone() >= total })
	rate := float64(total) / time.Since(startTime).Seconds()
	f.Logf("rate=%.0f", rate)
	return rate
}

func TestRebuildOfRecordsDeliversFloorRate(t *testing.T) {
	runSimulation(t, testnode.Options{ServerCount: 4}, func(f *fixture) {
		const recordCount = 16_000
		f.putEqualObjects(recordCount, 100)
		replicas := f.cluster.Nodes[damagedServer].Replicas
		rate := f.measureRateAtFloor(100*time.Millisecond, recordCount, func() uint64 { return replicas.Status(0).RepairedCount })
		assert.GreaterOrEqual(f, rate, float64(floorRecordsPerSecond))
	})
}

func TestRebuildOfExtentsDeliversFloorRate(t *testing.T) {
	runSimulation(t, testnode.Options{ServerCount: 4}, func(f *fixture) {
		f.putEqualObjects(200, 1400<<10)
		extents := f.cluster.Nodes[damagedServer].Extents
		total := 200 * uint64(f.readLayout("0")[0].ShardSize())
		// Flow control limits the bytes in flight on a link, so a longer round trip would limit the rate.
		rate := f.measureRateAtFloor(10*time.Millisecond, total, func() uint64 { return extents.Stats().RepairedBytes })
		assert.GreaterOrEqual(f, rate, floorBytesPerSecond)
	})
}
