package kv_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/testutil/testnode"
)

const moveBucket = "bucket"

// slotMove performs the steps of moves of one key's slot, which starts in set 0.
type slotMove struct {
	*testnode.Cluster
	t      *testing.T
	key    record.Key
	layout *topology.Topology
	// outdatedServer receives no layouts, unless it is -1.
	outdatedServer int
}

func runSlotMove(t *testing.T, test func(*testing.T, *slotMove)) {
	t.Helper()
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) { test(t, newSlotMove(t, c)) })
}

func newSlotMove(t *testing.T, c *testnode.Cluster) *slotMove {
	t.Helper()
	require.NoError(t, c.Nodes[0].Buckets.CreateBucket(t.Context(), moveBucket))
	for _, node := range c.Nodes {
		node.Mover.Close() // The tests take each step themselves.
	}
	m := &slotMove{Cluster: c, t: t, layout: c.Nodes[0].Layout.Current(), outdatedServer: -1}
	for index := 0; m.key.Name == "" || m.key.Set != 0 || c.Nodes[0].Records.FindHolder(m.key) == 0; index++ {
		m.key = c.Nodes[0].Objects.LocateObject(moveBucket, fmt.Sprint(index))
	}
	return m
}

func (m *slotMove) publishLayout(edit func(*topology.Topology) error) {
	m.t.Helper()
	m.layout = m.layout.NewDraft()
	require.NoError(m.t, edit(m.layout))
	for server, node := range m.Nodes {
		if server != m.outdatedServer {
			node.Layout.Install(m.layout)
		}
	}
}

func (m *slotMove) startMove(source, destination int) {
	m.t.Helper()
	slot, _ := record.FindSlot(m.layout, m.key.Name)
	m.publishLayout(func(draft *topology.Topology) error {
		return draft.StartMove(source, destination, []topology.Slot{slot})
	})
}

func (m *slotMove) finishMove() {
	t, ctx, node, move := m.t, m.t.Context(), m.Nodes[0], m.layout.Moves[0]
	t.Helper()
	highestToken, err := node.Replicas.FenceMove(ctx, &move, move.Number)
	require.NoError(t, err)
	entries, next, err := node.Records.ScanMove(ctx, &move, "", 100)
	require.NoError(t, err)
	require.Empty(t, next)
	for _, entry := range entries {
		if _, err := node.Records.Rewrite(ctx, entry.Key); err != nil {
			require.ErrorIs(t, err, record.ErrNotFound)
		}
	}
	m.publishLayout(func(draft *topology.Topology) error {
		return draft.CompleteMove(move.Number, highestToken+1, time.Now())
	})
	require.Error(t, node.Replicas.ConfirmDrop(ctx, move.Source, m.layout.Epoch))
	for _, node := range m.Nodes {
		require.NoError(t, node.Replicas.DropForeignRecords(ctx, move.Source, func(string, revisioned.Record) {}))
	}
	require.NoError(t, node.Replicas.ConfirmDrop(ctx, move.Source, m.layout.Epoch))
	m.publishLayout(func(draft *topology.Topology) error { return draft.RemoveMove(move.Number) })
	for _, stored := range node.Replicas.Inspect(ctx, move.Source, m.key.Name) {
		require.NoError(t, stored.Err)
		require.Empty(t, stored.Records)
	}
}

// requireETags checks the listing of the bucket.
func (m *slotMove) requireETags(expected ...string) {
	m.t.Helper()
	entries, _, err := m.Nodes[0].Records.Scan(m.t.Context(), record.ScanRequest{Prefix: recordname.KindObject.FormatPrefix(), Limit: 10})
	require.NoError(m.t, err)
	var actual []string
	for _, entry := range entries {
		actual = append(actual, entry.Value.ETag)
	}
	require.Equal(m.t, expected, actual)
}

func TestKeyFollowsItsSlotAwayAndBack(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		writeText(t, m.Nodes[0].Records, m.key, "first")
		m.startMove(0, 1)
		requireText(t, m.Cluster, m.key, "first")
		m.requireETags("first")
		writeText(t, m.Nodes[1].Records, m.key, "second")
		m.requireETags("second")
		m.finishMove()

		// The holder in set 0 still has the lock under which it wrote the first revision.
		m.startMove(1, 0)
		requireText(t, m.Cluster, m.key, "second")
		m.finishMove()
		requireText(t, m.Cluster, m.key, "second")
		m.requireETags("second")
	})
}

func TestKeyDeletedDuringItsMoveStaysDeleted(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		records := m.Nodes[0].Records
		writeText(t, records, m.key, "text")
		m.startMove(0, 1)
		_, err := records.Write(t.Context(), m.key, record.Write{Delete: true})
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		purgedCount, err := m.Nodes[0].Replicas.Purge(t.Context(), 1, func(revisioned.Record) bool { return true })
		require.NoError(t, err)
		require.Zero(t, purgedCount)
		m.requireETags()
		m.finishMove()
		_, err = records.Get(t.Context(), m.key, false)
		require.ErrorIs(t, err, record.ErrNotFound)
	})
}

func TestHolderWithAnOutdatedLayoutServesNoStaleRead(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		writeText(t, m.Nodes[0].Records, m.key, "old")
		m.outdatedServer = m.Nodes[0].Records.FindHolder(m.key)
		m.startMove(0, 1)
		writeText(t, m.Nodes[0].Records, m.key, "new")
		value, err := m.Nodes[m.outdatedServer].Records.Get(t.Context(), m.key, true)
		if err == nil {
			require.Equal(t, "new", string(value.Data))
		} else {
			require.ErrorIs(t, err, record.ErrUnavailable)
		}
	})
}

func TestWriteIsResolvedAfterItsSlotMoved(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		write := newForwardedWrite(t, m.Cluster, m.key)
		require.Equal(t, protocol.Applied, write.send(forward.Write, 1).Outcome)
		m.startMove(0, 1)
		write.request.Key.Set = 1
		require.Equal(t, protocol.Applied, write.send(forward.Resolve, 2).Outcome)
	})
}

// The move leaves the tombstone behind, and with it the request list.
func TestDeletedWriteIsNotResolvedAsUnappliedAfterItsSlotMoved(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		write := newForwardedWrite(t, m.Cluster, m.key)
		require.Equal(t, protocol.Applied, write.send(forward.Write, 1).Outcome)
		_, err := m.Nodes[0].Records.Write(t.Context(), m.key, record.Write{Delete: true})
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		m.startMove(0, 1)
		m.finishMove()
		write.request.Key.Set = 1
		resolution := write.send(forward.Resolve, 2)
		require.NoError(t, resolution.Err)
		require.Equal(t, protocol.Unknown, resolution.Outcome)
	})
}
