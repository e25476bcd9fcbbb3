package healing

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/worker"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/catchup"
	"skerry/internal/kv/message"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/pace"
	"skerry/internal/server"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
)

// These tests count the lookups and the traffic of catch-up, with limits that a few hundred writes exceed.

const catchUpServerCount = 8

func runWithLowCatchUpLimits(t *testing.T, test func(*fixture)) {
	configure := func(options *server.NodeOptions) {
		options.CatchUpLimits = catchup.Limits{MissedWriteCount: 64, ChangePageSize: 32, DigestPageSize: 2048, MinWindowKeyCount: 500}
		options.Store.SegmentSize = 1 << 20
	}
	runSimulation(t, testnode.Options{ServerCount: catchUpServerCount, Configure: configure}, func(f *fixture) {
		f.cluster.Network.SetDefaultLink(memnet.Link{Delay: time.Millisecond})
		time.Sleep(5 * time.Second)
		test(f)
	})
}

func formatRecordKey(prefix string, index int) record.Key {
	return record.Key{Name: fmt.Sprintf("Key/%s/%06d", prefix, index)}
}

func (f *fixture) writeRecord(prefix string, index int) {
	_, err := f.cluster.Nodes[0].Records.Write(f.Context(), formatRecordKey(prefix, index), record.Write{Data: []byte(prefix)})
	assert.NoError(f, err)
}

func (f *fixture) writeRecords(prefix string, count int) {
	worker.RunConcurrently(make([]struct{}, count), 256, func(index int, _ struct{}) { f.writeRecord(prefix, index) })
}

func (f *fixture) requireStoredRecords(server int, prefix string, count int) {
	for index := range count {
		key := formatRecordKey(prefix, index).Name
		records, err := f.getStore(server).Get(key)
		require.NoError(f, err)
		require.Len(f, records, 1, "key=%q", key)
	}
}

func (f *fixture) getCatchUpProgress(server int) catchup.Progress {
	return f.cluster.Nodes[server].Replicas.Status(0).Progress
}

func (f *fixture) setDutyCycle(server int, dutyCycle float64) {
	require.NoError(f, f.cluster.Nodes[server].Pacer.SetLimits(pace.Limits{MinDutyCycle: dutyCycle, MaxDutyCycle: dutyCycle}))
}

// missWrites cuts off damagedServer while count records are written. It keeps its vote.
func (f *fixture) missWrites(prefix string, count int) {
	setBlackhole := func(isCut bool) {
		for peer := range catchUpServerCount {
			if peer != damagedServer {
				f.cluster.Network.SetBlackhole(f.cluster.Address(peer), f.cluster.Address(damagedServer), isCut)
			}
		}
	}
	setBlackhole(true)
	time.Sleep(20 * time.Second) // The connections close, so that they deliver no write later.
	f.writeRecords(prefix, count)
	setBlackhole(false)
	f.waitUntil(time.Minute, "the catch-up starts", func() bool { return f.getCatchUpProgress(damagedServer).RepairedCount > 0 })
}

func TestRestartAfterIngestCostsOnlyTheMissedWrites(t *testing.T) {
	const missedCount, acceptedCount = 4500, 3000
	runWithLowCatchUpLimits(t, func(f *fixture) {
		f.cluster.Stop(catchUpServerCount - 1)
		f.setDutyCycle(damagedServer, 0.01)
		f.missWrites("missed", missedCount)
		f.writeRecords("accepted", acceptedCount)
		time.Sleep(2 * time.Second)
		remainingCount := missedCount - int(f.getCatchUpProgress(damagedServer).RepairedCount)
		require.Positive(f, remainingCount, "the restart must interrupt the catch-up")

		for server := range catchUpServerCount - 1 {
			f.cluster.Stop(server)
		}
		for server := range catchUpServerCount - 1 {
			f.cluster.Restart(server)
		}
		f.waitForVotingDisks(catchUpServerCount - 1)
		f.requireStoredRecords(damagedServer, "missed", missedCount)
		for server := range catchUpServerCount - 1 {
			progress := f.getCatchUpProgress(server)
			f.Logf("server=%d remainingCount=%d progress=%+v", server, remainingCount, progress)
			// A missed write is looked up before and after its copy, and by the peers in the log of damagedServer.
			maxLookupCount := remainingCount + acceptedCount/4
			if server == damagedServer {
				maxLookupCount += remainingCount
			}
			assert.LessOrEqual(f, int(progress.LookupCount), maxLookupCount, "server=%d", server)
			assert.Zero(f, progress.ComparedCount, "server=%d", server)
		}
	})
}

func TestDiskFollowsItsPeersAtTheRateOfTheWrites(t *testing.T) {
	const missedCount = 2000
	runWithLowCatchUpLimits(t, func(f *fixture) {
		f.setDutyCycle(damagedServer, 0.01)
		f.missWrites("missed", missedCount)
		// The pacer alone would need more than 6 s.
		deadline := time.Now().Add(3 * time.Second)
		for round := 0; f.getCatchUpProgress(damagedServer).RepairedCount < missedCount; round++ {
			require.True(f, time.Now().Before(deadline), "progress=%+v", f.getCatchUpProgress(damagedServer))
			f.writeRecords(fmt.Sprint("accepted", round), 16)
		}
		f.requireStoredRecords(damagedServer, "missed", missedCount)
		assert.LessOrEqual(f, int(f.getCatchUpProgress(damagedServer).LookupCount), 2*missedCount+100)
	})
}

func (f *fixture) countHealBytes() (size uint64) {
	for _, peer := range f.cluster.Nodes[damagedServer].Transport.PeerStats() {
		size += peer.SentBytes[transport.Heal] + peer.ReceivedBytes[transport.Heal]
	}
	return size
}

// restartWithoutCursors makes damagedServer compare all keys before it votes.
func (f *fixture) restartWithoutCursors(whileStopped func()) {
	require.NoError(f, f.getStore(damagedServer).SetState("replica/progress", nil))
	require.NoError(f, f.getStore(damagedServer).Sync(f.Context()))
	f.cluster.Stop(damagedServer)
	whileStopped()
	time.Sleep(5 * time.Second)
	f.cluster.Restart(damagedServer)
	f.waitUntil(time.Minute, "the disk votes", func() bool { return f.cluster.Nodes[damagedServer].Replicas.Status(0).Voting })
}

func TestComparisonCostsOnlyTheDifferences(t *testing.T) {
	const keyCount, missedCount = 6000, 10
	runWithLowCatchUpLimits(t, func(f *fixture) {
		f.writeRecords("equal", keyCount)
		time.Sleep(5 * time.Second)
		f.restartWithoutCursors(func() { f.writeRecords("missed", missedCount) })
		f.requireStoredRecords(damagedServer, "missed", missedCount)
		progress := f.getCatchUpProgress(damagedServer)
		assert.GreaterOrEqual(f, int(progress.ComparedCount), keyCount)
		assert.LessOrEqual(f, int(progress.LookupCount), 3*missedCount)
		assert.Less(f, int(f.countHealBytes()), 3*keyCount*(catchUpServerCount-1), "expected at most 3 bytes for each key and peer")
	})
}

func TestComparisonCopiesMoreKeysThanOneReplyHolds(t *testing.T) {
	const missedCount = 1500
	runWithLowCatchUpLimits(t, func(f *fixture) {
		f.writeRecords("equal", 100)
		time.Sleep(5 * time.Second)
		f.restartWithoutCursors(func() { f.writeRecords("missed", missedCount) })
		f.requireStoredRecords(damagedServer, "missed", missedCount)
	})
}

func TestRebuildAsksOnlyTheSourcesOfTheShards(t *testing.T) {
	const keyCount = 4000
	runWithLowCatchUpLimits(t, func(f *fixture) {
		f.writeRecords("equal", keyCount)
		time.Sleep(5 * time.Second)
		startBytes, startLookupCount := f.countHealBytes(), f.getCatchUpProgress(0).LookupCount
		f.cluster.ReplaceDisk(damagedServer, 0)
		f.cluster.WaitUntilHealthy()
		f.requireStoredRecords(damagedServer, "equal", keyCount)
		assert.Zero(f, f.getCatchUpProgress(damagedServer).LookupCount, "the comparison must find no difference")
		assert.Equal(f, startLookupCount, f.getCatchUpProgress(0).LookupCount, "the peers must not check the copies")

		records, err := f.getStore(0).Get(formatRecordKey("equal", 0).Name)
		require.NoError(f, err)
		recordBytes := len(formatRecordKey("equal", 0).Name) + len(records[0].Header) + message.RecordOverheadBytes
		sourceCount := 1 + int(records[0].DataShards)
		assert.Less(f, int(f.countHealBytes()-startBytes), keyCount*sourceCount*recordBytes)
	})
}

func TestRebuildCopiesWhatTheLogOfOnePeerLacks(t *testing.T) {
	const keyCount = 100
	runWithLowCatchUpLimits(t, func(f *fixture) {
		f.writeRecords("equal", keyCount)
		time.Sleep(5 * time.Second)
		// The rebuild follows the log of the next position.
		key := formatRecordKey("equal", 0).Name
		require.NoError(f, f.getStore(damagedServer+1).Remove(key, revisioned.Revision{Token: math.MaxUint64}))
		f.cluster.ReplaceDisk(damagedServer, 0)
		f.waitUntil(time.Minute, "the disk votes", func() bool {
			status := f.cluster.Nodes[damagedServer].Replicas.Status(0)
			return status.Voting && status.RepairedCount > 0
		})
		f.requireStoredRecords(damagedServer, "equal", keyCount)
	})
}

func TestTrimmedCursorContinuesInLogOrder(t *testing.T) {
	const missedCount, overwritesPerKeptRecord = 1500, 32
	configure := func(options *server.NodeOptions) { options.Store.MinArchivedChanges = 1 }
	runSimulation(t, testnode.Options{ServerCount: 4, Configure: configure}, func(f *fixture) {
		f.writeRecords("equal", 100)
		time.Sleep(5 * time.Second)
		f.cluster.Stop(damagedServer)
		var cursors []disk.Cursor
		for peer := range damagedServer {
			cursors = append(cursors, f.getStore(peer).Head())
		}
		isAnyRetained := func() bool {
			for peer, cursor := range cursors {
				if _, isRetained := f.getStore(peer).Resolve(cursor); isRetained {
					return true
				}
			}
			return false
		}
		// The overwrites make the peers compact their logs. Only live changes are archived and then trimmed,
		// so every segment also gets records that are never overwritten.
		for round := 0; round < 4 || isAnyRetained(); round++ {
			require.Less(f, round, 20, "the peers must trim their changes")
			worker.RunConcurrently(make([]struct{}, missedCount), 256, func(index int, _ struct{}) {
				f.writeRecord("missed", index)
				if index%overwritesPerKeptRecord == 0 {
					f.writeRecord(fmt.Sprint("kept", round), index)
				}
			})
			time.Sleep(30 * time.Second)
		}
		for peer := range damagedServer {
			f.cluster.Restart(peer) // It forgets which writes were missed.
			f.waitForVotingDisks(damagedServer)
		}
		f.cluster.Restart(damagedServer)
		f.waitForVotingDisks(4)
		f.requireStoredRecords(damagedServer, "missed", missedCount)
		progress := f.getCatchUpProgress(damagedServer)
		require.Positive(f, progress.ComparedCount, "the cursors must have been trimmed")
		assert.Zero(f, progress.LookupCount, "the pass in key order must find no difference")
	})
}
