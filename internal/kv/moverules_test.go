package kv_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/kv/replica"
	"skerry/internal/server"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// These tests cover the rules of moves that another rule masks in nearly all schedules of the simulation.
// test/simulation/README.md names the mutation that each must detect.

// highToken exceeds every token that a test's cluster allocates by itself.
const highToken = 1 << 50

func ignoreDrop(string, revisioned.Record) {}

// completeMove publishes the end of the import without running it, and without a fence.
func (m *slotMove) completeMove(tokenFloor uint64) {
	m.publishLayout(func(draft *topology.Topology) error {
		return draft.CompleteMove(draft.Moves[0].Number, tokenFloor, time.Now())
	})
	m.waitForStoredLayout()
}

func (m *slotMove) removeMove() {
	m.publishLayout(func(draft *topology.Topology) error { return draft.RemoveMove(draft.Moves[0].Number) })
	m.waitForStoredLayout()
}

func (m *slotMove) waitForStoredLayout() {
	for _, node := range m.Nodes {
		node.Disks.WaitForStoredEpoch(m.t.Context(), node.Layout.Current().Epoch, time.Minute)
	}
}

func (m *slotMove) countFencedDisks(set int) (count int) {
	for _, node := range m.Nodes {
		if node.Replicas.View(set).State().LayoutEpoch >= m.layout.Epoch {
			count++
		}
	}
	return count
}

func (m *slotMove) hasRecord(server, set int) bool {
	records, err := m.Nodes[server].Replicas.Store(set).Get(m.key.Name)
	require.NoError(m.t, err)
	return len(records) > 0
}

func (m *slotMove) countRecordCopies(set int) (count int) {
	for server := range m.Nodes {
		if m.hasRecord(server, set) {
			count++
		}
	}
	return count
}

// runSlotMoveWithSlowDisks provides a function that blocks every fsync of a log until its result is called.
func runSlotMoveWithSlowDisks(t *testing.T, test func(t *testing.T, m *slotMove, blockFsyncs func() (unblock func()))) {
	virtualtime.Test(t, func(t *testing.T) {
		var filesystems []*faultfs.FS
		c := testnode.Start(t, testnode.Options{ServerCount: 4, DisksPerServer: 2, Configure: func(options *server.NodeOptions) {
			fs := faultfs.New(options.Store.FS)
			filesystems = append(filesystems, fs)
			options.Store.FS = fs
		}})
		test(t, newSlotMove(t, c), func() func() {
			var clearFunctions []func()
			for _, fs := range filesystems {
				clearFunctions = append(clearFunctions, fs.Inject(faultfs.Fault{Operations: hookfs.Sync, PathContains: ".log", Hang: true}))
			}
			return func() {
				for _, clearFault := range clearFunctions {
					clearFault()
				}
			}
		})
	})
}

func TestImportFencesBothSets(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		m.startMove(0, 1)
		_, err := m.Nodes[0].Records.Get(t.Context(), m.key, false)
		require.ErrorIs(t, err, record.ErrNotFound)
		for _, set := range []int{0, 1} {
			require.GreaterOrEqual(t, m.countFencedDisks(set), m.layout.Geometry.WriteQuorum(), "set=%d", set)
		}
	})
}

func TestFenceNeedsAnFsync(t *testing.T) {
	runSlotMoveWithSlowDisks(t, func(t *testing.T, m *slotMove, blockFsyncs func() func()) {
		m.startMove(0, 1)
		m.waitForStoredLayout()
		unblock := blockFsyncs()
		defer unblock()
		_, err := m.Nodes[0].Replicas.FenceMove(t.Context(), &m.layout.Moves[0], m.layout.Epoch)
		require.Error(t, err)
	})
}

func TestTokensOfAnImportExceedThoseOfTheSource(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		for _, node := range m.Nodes {
			node.Replicas.View(0).ObserveToken(highToken)
		}
		writeText(t, m.Nodes[0].Records, m.key, "text")
		m.startMove(0, 1)
		imported, err := m.Nodes[0].Records.Rewrite(t.Context(), m.key)
		require.NoError(t, err)
		require.Greater(t, imported.Revision.Token, uint64(highToken))
	})
}

func TestFenceTokenCoversEarlierSourcesOfASlot(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		m.startMove(0, 1)
		m.completeMove(highToken)
		slots := m.layout.Moves[0].Slots
		require.ErrorContains(t, m.layout.NewDraft().StartMove(1, 0, slots), "still part of move")
		m.removeMove()
		m.startMove(1, 0)
		token, err := m.Nodes[0].Replicas.FenceMove(t.Context(), &m.layout.Moves[0], m.layout.Epoch)
		require.NoError(t, err)
		require.GreaterOrEqual(t, token, uint64(highToken))
	})
}

func TestDiskWithoutTheFencedLayoutGrantsNoLock(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		for _, node := range m.Nodes {
			node.Replicas.View(0).Merge(diskset.SetState{LayoutEpoch: m.layout.Epoch + 1})
		}
		set := m.Nodes[0].Replicas.Sets().Get(0)
		plan := quorum.Plan{Class: transport.Control, Method: rpc.GrantLock, Initial: set.DiskCount, Minimum: 1}
		request := message.GrantRequest{Key: m.key.Name, Detail: message.DetailRevisions}
		var round quorum.Round
		err := round.Run(set, plan, quorum.Broadcast(request.Append(nil))).Err
		require.Equal(t, set.DiskCount, quorum.CountCauses(err, errcode.LayoutOutdated))
	})
}

// The disks grant the lock, because the slot is returning to set 0. In the holder's layout it has never left.
func TestHolderThatMissedTwoMovesAsksTheSource(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		holder := m.Nodes[0].Records.FindHolder(m.key)
		m.outdatedServer = holder
		m.startMove(0, 1)
		m.publishLayout(func(draft *topology.Topology) error {
			number := draft.Moves[0].Number
			return errors.Join(draft.CompleteMove(number, 0, time.Now()), draft.RemoveMove(number))
		})
		m.startMove(1, 0)
		// No message has been delivered since the first move, so only the grants can reveal this fence.
		for _, node := range slices.Delete(slices.Clone(m.Nodes), holder, holder+1) {
			node.Replicas.View(0).Merge(diskset.SetState{LayoutEpoch: m.layout.Epoch})
		}
		_, err := m.Nodes[holder].Records.Get(t.Context(), m.key, false)
		require.ErrorIs(t, err, record.ErrNotFound)
		require.Positive(t, m.countFencedDisks(1), "the holder has not asked the source")
	})
}

func TestSourceExportsNothingAfterTheImport(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		writeText(t, m.Nodes[0].Records, m.key, "text")
		m.startMove(0, 1)
		move := m.layout.Moves[0]
		m.finishMove()
		_, _, err := m.Nodes[0].Records.ScanMove(t.Context(), &move, "", 10)
		require.Error(t, err, "an empty page would mean that the key is absent")
	})
}

func TestHedgedReadDoesNotMissAnExportedKey(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		writeText(t, m.Nodes[0].Records, m.key, "text")
		m.startMove(0, 1)
		request := forward.Request{Kind: forward.Read, Key: m.key.Relocate(m.layout), SilentHolder: diskset.MaskOf(1)}
		reply := forward.Send(t.Context(), m.Nodes[0].Replicas.Sets().Get(1), 2, &request)
		require.Error(t, reply.Err)
		require.NotErrorIs(t, reply.Err, record.ErrNotFound)
	})
}

func TestWriteUnderAPartitionLockImportsItsKey(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		write := newForwardedWrite(t, m.Cluster, m.key)
		require.Equal(t, protocol.Applied, write.send(forward.Write, 1).Outcome)
		write.request.Key.Set = 1
		holder := m.Nodes[m.Nodes[0].Records.FindHolder(write.request.Key)]
		initialCount := holder.Records.Stats().SpeculativeWriteCount
		for index := 0; holder.Records.Stats().SpeculativeWriteCount == initialCount; index++ {
			if other := holder.Objects.LocateObject(moveBucket, fmt.Sprint("other", index)); other.Set == 1 {
				writeText(t, holder.Records, other, "text")
			}
		}
		m.startMove(0, 1)
		writeText(t, holder.Records, m.key, "text")
		require.Equal(t, protocol.Applied, write.send(forward.Resolve, 2).Outcome)
	})
}

// runAfterInterruptedWrite starts a move while every disk of the source syncs a write, which thus stays unmarked.
func runAfterInterruptedWrite(t *testing.T, test func(*testing.T, *slotMove, protocol.Outcome)) {
	runSlotMoveWithSlowDisks(t, func(t *testing.T, m *slotMove, blockFsyncs func() func()) {
		m.WaitUntilHealthy() // Every disk has the scope of the bucket.
		write := newForwardedWrite(t, m.Cluster, m.key)
		require.NoError(t, write.send(forward.Prepare, 1).Err)
		unblock := blockFsyncs()
		outcomes := make(chan protocol.Outcome, 1)
		go func() { outcomes <- write.send(forward.Write, 1).Outcome }()
		for m.countRecordCopies(0) < len(m.Nodes) {
			time.Sleep(time.Millisecond)
		}
		m.startMove(0, 1)
		unblock()
		test(t, m, <-outcomes)
	})
}

func TestSourceAcknowledgesNoWriteAfterItsSlotHasMoved(t *testing.T) {
	runAfterInterruptedWrite(t, func(t *testing.T, _ *slotMove, outcome protocol.Outcome) {
		require.NotEqual(t, protocol.Applied, outcome)
	})
}

func TestReadCommitsAnUnmarkedRevisionOfTheSource(t *testing.T) {
	runAfterInterruptedWrite(t, func(t *testing.T, m *slotMove, _ protocol.Outcome) {
		requireText(t, m.Cluster, m.key, "forwarded")
		require.GreaterOrEqual(t, m.countRecordCopies(1), m.layout.Geometry.WriteQuorum())
	})
}

func TestUnmarkedRevisionIsNotImportedFromAClosedScope(t *testing.T) {
	runAfterInterruptedWrite(t, func(t *testing.T, m *slotMove, _ protocol.Outcome) {
		records := m.Nodes[0].Records
		_, err := records.Write(t.Context(), record.Key{Name: recordname.FormatScope(moveBucket)}, record.Write{Meta: []byte{record.ScopeOpen + 1}})
		require.NoError(t, err)
		_, err = records.Rewrite(t.Context(), m.key)
		require.ErrorIs(t, err, record.ErrScopeClosed)
	})
}

func TestDiskAdoptsTheEpochBeforeItHidesAKey(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		writeText(t, m.Nodes[0].Records, m.key, "text")
		m.startMove(0, 1)
		m.completeMove(0)
		m.requireETags()
		require.Positive(t, m.countFencedDisks(0))
	})
}

func TestDiskAdoptsTheEpochBeforeItDropsAKey(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		m.startMove(0, 1)
		m.completeMove(0)
		require.NoError(t, m.Nodes[0].Replicas.DropForeignRecords(t.Context(), 0, ignoreDrop))
		require.Positive(t, m.countFencedDisks(0))
	})
}

func TestPurgeEpochOfADropIsANewToken(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		view := m.Nodes[0].Replicas.View(0)
		view.ObserveToken(highToken)
		m.startMove(0, 1)
		m.finishMove()
		require.Greater(t, view.State().PurgeFloor, uint64(highToken))
	})
}

func TestDiskDropsBeforeItAdoptsAPurgeEpoch(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		const lateServer = 3
		writeText(t, m.Nodes[0].Records, m.key, "text")
		m.WaitUntilHealthy()
		m.startMove(0, 1)
		m.completeMove(0)
		for _, node := range m.Nodes[:lateServer] {
			require.NoError(t, node.Replicas.DropForeignRecords(t.Context(), 0, ignoreDrop))
		}
		// The other disks keep the epoch of this purge, as if the late one had confirmed it and was then rolled back.
		require.Error(t, m.Nodes[0].Replicas.ConfirmDrop(t.Context(), 0, m.layout.Epoch))
		m.removeMove()
		require.True(t, m.hasRecord(lateServer, 0))
		m.Restart(lateServer)
		m.WaitUntilHealthy()
		require.False(t, m.hasRecord(lateServer, 0))
	})
}

func TestListingReadsExportedKeysWithoutTheirHolders(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		writeText(t, m.Nodes[0].Records, m.key, "text")
		isMarked := func(stored replica.Copy) bool {
			return len(stored.Records) == 1 && stored.Records[0].Flags&revisioned.Marked != 0
		}
		require.Eventually(t, func() bool {
			return len(slices.DeleteFunc(m.Nodes[0].Replicas.Inspect(t.Context(), 0, m.key.Name), isMarked)) == 0
		}, time.Minute, 100*time.Millisecond)
		m.startMove(0, 1)
		m.requireETags("text")
		require.Zero(t, m.countFencedDisks(0), "a holder would have fenced the source")
	})
}
