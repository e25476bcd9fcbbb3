package healing

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/maintenance/heal"
	"skerry/internal/server"
	"skerry/internal/testutil/testnode"
)

// These tests count the I/O calls of background work. On a hard disk, each costs a seek.

const scatteredObjectCount = 64

// putScatteredObjects writes objects whose key order is unrelated to their physical order.
func (f *fixture) putScatteredObjects() {
	for _, index := range rand.New(rand.NewPCG(9, 10)).Perm(scatteredObjectCount) {
		f.putObject(fmt.Sprint(index), 1<<20)
	}
	time.Sleep(time.Minute)
}

func (f *fixture) countSourceReads() (readCount uint64) {
	for index := range f.cluster.Nodes {
		if index != damagedServer {
			readCount += f.getStore(index).Stats().Reads
		}
	}
	return readCount
}

func TestRebuildReadsSourcesInPhysicalOrder(t *testing.T) {
	runSimulation(t, testnode.Options{ServerCount: 4}, func(f *fixture) {
		f.putScatteredObjects()
		sourceShardCount := scatteredObjectCount * f.readLayout("0")[0].DataShards
		startCount := f.countSourceReads()
		f.cluster.ReplaceDisk(damagedServer, 0)
		f.waitUntilIdle(time.Minute)
		assert.Less(f, f.countSourceReads()-startCount, uint64(sourceShardCount/2))
		f.requireFullRedundancy()
	})
}

func TestSweepReadsShardsInPhysicalOrder(t *testing.T) {
	runSimulation(t, testnode.Options{ServerCount: 4}, func(f *fixture) {
		f.putScatteredObjects()
		before := f.getStore(damagedServer).Stats()
		f.runSweep(damagedServer, heal.SweepRequest{})
		after := f.getStore(damagedServer).Stats()
		assert.GreaterOrEqual(f, after.ReadBytes-before.ReadBytes, before.ExtentBytes)
		assert.Less(f, after.Reads-before.Reads, uint64(scatteredObjectCount/2))
	})
}

func TestCollectionSharesFlushesBetweenObjects(t *testing.T) {
	runSimulation(t, testnode.Options{ServerCount: 4}, func(f *fixture) {
		const objectCount = 400
		f.putSmallExtents(objectCount)
		time.Sleep(time.Minute)
		for key := range f.expected {
			f.deleteObject(key)
		}
		for index := range f.cluster.Nodes {
			f.slowDownDisk(index) // An instant flush would leave no time for a group to form.
		}
		startCount := f.getStore(0).Stats().Fsyncs
		f.waitForExtentCount(2*time.Minute, 0)
		assert.Less(f, f.getStore(0).Stats().Fsyncs-startCount, uint64(objectCount/4))
	})
}

func TestTwoRebuildsOfASetShareTheirReads(t *testing.T) {
	configure := func(options *server.NodeOptions) {
		options.BeforeStart = func(node *server.Node) { setLowestRate(t, node) }
	}
	runSimulation(t, testnode.Options{ServerCount: 8, ParityCount: 2, Configure: configure}, func(f *fixture) {
		const objectCount, objectSize = 24, 9 << 20
		f.putEqualObjects(objectCount, objectSize)
		time.Sleep(time.Minute)
		sumSourceBytes := func() (size uint64) {
			for _, index := range []int{0, 1, 2, 4, 5, 6} {
				size += f.getStore(index).Stats().ReadBytes
			}
			return size
		}
		startBytes := sumSourceBytes()
		f.cluster.ReplaceDisk(3, 0)
		f.cluster.ReplaceDisk(7, 0)
		f.cluster.WaitUntilHealthy()
		assert.Less(f, float64(sumSourceBytes()-startBytes), 1.3*objectCount*objectSize)
		assert.True(f, f.hasExtentCount(objectCount))
	})
}
