package healing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/base/fair"
	"skerry/internal/base/worker"
	"skerry/internal/kv/catchup"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/heal"
	"skerry/internal/server"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
)

// These tests bound what the copy of records and the background scans cost the disks.

func (f *fixture) writeRecordsOfSize(count, size int) {
	worker.RunConcurrently(make([]struct{}, count), 64, func(index int, _ struct{}) {
		_, err := f.cluster.Nodes[0].Records.Write(f.Context(), formatRecordKey("equal", index), record.Write{Data: make([]byte, size)})
		assert.NoError(f, err)
	})
	time.Sleep(30 * time.Second) // The writes are marked and in the index.
}

// sumPeerStats adds a counter of all disks except that of damagedServer.
func (f *fixture) sumPeerStats(getCounter func(server int) uint64) (sum uint64) {
	for server := range f.cluster.Nodes {
		if server != damagedServer {
			sum += getCounter(server)
		}
	}
	return sum
}

func (f *fixture) waitForRebuiltRecords(keyCount int) {
	f.waitUntil(2*time.Minute, "the disk votes", func() bool {
		status := f.cluster.Nodes[damagedServer].Replicas.Status(0)
		return status.Voting && status.RepairedCount > 0
	})
	f.requireStoredRecords(damagedServer, "equal", keyCount)
}

func TestCopyOfRecordsReadsNoWholeLog(t *testing.T) {
	const keyCount, size = 3000, 4000
	runWithLowCatchUpLimits(t, func(f *fixture) {
		f.writeRecordsOfSize(keyCount, size)
		getReadBytes := func(server int) uint64 { return f.getStore(server).Stats().ReadBytes }
		startBytes, logBytes := f.sumPeerStats(getReadBytes), f.getStore(0).Head().Position
		f.cluster.ReplaceDisk(damagedServer, 0)
		f.waitForRebuiltRecords(keyCount)
		readLogCount := float64(f.sumPeerStats(getReadBytes)-startBytes) / float64(logBytes)
		f.Logf("readLogCount=%.2f", readLogCount)
		dataShards := f.cluster.Nodes[0].Replicas.Sets().Get(0).InlineDataShards()
		assert.Less(f, readLogCount, float64(dataShards)+0.5)
	})
}

func TestCopyOfRecordsOutlastsAPauseOfTheListingPeer(t *testing.T) {
	const keyCount, listingServer = 4000, damagedServer + 1
	configure := func(options *server.NodeOptions) {
		options.CatchUpLimits = catchup.Limits{LogRereadTime: time.Second}
	}
	runSimulation(t, testnode.Options{ServerCount: catchUpServerCount, Configure: configure}, func(f *fixture) {
		f.writeRecordsOfSize(keyCount, 4000)
		f.cluster.Network.SetDefaultLink(memnet.Link{Delay: 100 * time.Millisecond})
		f.setDutyCycle(damagedServer, 0.01)
		getLookupCount := func(server int) int { return int(f.getStore(server).Stats().IndexLookups) }
		startCounts := map[int]int{}
		for server := range f.cluster.Nodes {
			startCounts[server] = getLookupCount(server)
		}
		f.cluster.ReplaceDisk(damagedServer, 0)
		f.waitUntil(time.Minute, "the copy has begun", func() bool {
			progress := f.getCatchUpProgress(damagedServer)
			return progress.StartedBlank && progress.RepairedCount > 0
		})
		f.cluster.Network.Pause(f.cluster.Address(listingServer))
		time.Sleep(15 * time.Second)
		f.cluster.Network.Resume(f.cluster.Address(listingServer))
		f.waitForRebuiltRecords(keyCount)
		for server, startCount := range startCounts {
			if server != damagedServer && server != listingServer {
				assert.Less(f, getLookupCount(server)-startCount, keyCount, "server=%d has listed the keys again", server)
			}
		}
	})
}

func TestSweepOfHardDisksUsesItsDutyCycleOfDiskTime(t *testing.T) {
	const dutyCycle = 0.1
	runSimulation(t, testnode.Options{ServerCount: 4, HasHardDisks: true, IsSparse: true}, func(f *fixture) {
		for index := range 150 {
			f.putObject(fmt.Sprint("large/", index), fileExtentSize)
		}
		time.Sleep(time.Minute)
		f.setDutyCycle(damagedServer, dutyCycle)
		startTime, startDiskTime := time.Now(), f.getStore(damagedServer).GetDiskTime(fair.Sweep)
		f.runSweep(damagedServer, heal.SweepRequest{})
		diskTime := f.getStore(damagedServer).GetDiskTime(fair.Sweep) - startDiskTime
		f.Logf("diskTime=%v of %v", diskTime, time.Since(startTime))
		assert.InEpsilon(f, dutyCycle, diskTime.Seconds()/time.Since(startTime).Seconds(), 0.2)
	})
}

func TestLateSweepExceedsTheDutyCycle(t *testing.T) {
	options := testnode.Options{ServerCount: 4, HasHardDisks: true, IsSparse: true, Heal: heal.Settings{SweepCycle: time.Second}}
	runSimulation(t, options, func(f *fixture) {
		for index := range 150 {
			f.putObject(fmt.Sprint("large/", index), fileExtentSize)
		}
		pacer := f.cluster.Nodes[damagedServer].Pacer
		serveClients := func(duration time.Duration) {
			for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(100 * time.Millisecond) {
				pacer.ObserveClientLatency(time.Millisecond)
			}
		}
		const duration = 20 * time.Second
		serveClients(duration)
		startDiskTime := f.getStore(damagedServer).GetDiskTime(fair.Sweep)
		serveClients(duration)
		share := (f.getStore(damagedServer).GetDiskTime(fair.Sweep) - startDiskTime).Seconds() / duration.Seconds()
		f.Logf("share=%.2f", share)
		assert.Greater(f, share, 1.5*pacer.DutyCycle(0))
		assert.Less(f, share, 3.3*pacer.DutyCycle(0))
	})
}
