package kv_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/health"
	"skerry/internal/object"
	"skerry/internal/object/bucket"
	"skerry/internal/object/s3error"
	"skerry/internal/server"
)

func (m *slotMove) getObjectKey() string {
	_, key, _ := strings.Cut(m.key.Name, "\x00")
	return key
}

func (m *slotMove) putObject(node *server.Node, key string) {
	_, err := node.Objects.PutObject(m.t.Context(), object.PutRequest{Bucket: moveBucket, Key: key, Body: object.Body{Reader: strings.NewReader("x"), Size: 1}})
	require.NoError(m.t, err)
}

// moveToAddedSet starts to move the slot of m.key to a set without a scope, and returns a server of that set.
func (m *slotMove) moveToAddedSet(endsMove bool) *server.Node {
	t := m.t
	addedSet, addedServers := len(m.layout.Sets), m.AddStoppedServers(4, 1)
	for _, id := range addedServers {
		m.Restart(id)
		m.Nodes[id].Mover.Close()
	}
	m.WaitForStatus(func(status *health.ClusterStatus) bool { return len(status.Layout.JoiningServers) == 0 })
	updateLayout := func(edit func(*topology.Topology) error) *topology.Topology {
		layout, err := m.Nodes[0].LayoutRecord.Update(t.Context(), edit)
		require.NoError(t, err)
		for _, node := range m.Nodes {
			node.Layout.Install(layout)
		}
		return layout
	}
	slot, _ := record.FindSlot(m.layout, m.key.Name)
	move := updateLayout(func(draft *topology.Topology) error { return draft.StartMove(0, addedSet, []topology.Slot{slot}) }).Moves[0]
	if endsMove {
		highestToken, err := m.Nodes[0].Replicas.FenceMove(t.Context(), &move, move.Number)
		require.NoError(t, err)
		updateLayout(func(draft *topology.Topology) error {
			return draft.CompleteMove(move.Number, highestToken+1, time.Now())
		})
	}
	return m.Nodes[addedServers[0]]
}

// requireMarkerAbove requires that m.key has a delete marker, followed by the versions with expectedIDs.
func (m *slotMove) requireMarkerAbove(expectedIDs ...string) {
	listing, err := m.Nodes[0].Objects.ListVersions(m.t.Context(), object.VersionListRequest{Bucket: moveBucket, Prefix: m.getObjectKey(), Limit: 10})
	require.NoError(m.t, err)
	require.Len(m.t, listing.Versions, 1+len(expectedIDs))
	require.True(m.t, listing.Versions[0].IsDeleteMarker)
	for index, version := range listing.Versions[1:] {
		require.False(m.t, version.IsDeleteMarker)
		require.Equal(m.t, expectedIDs[index], version.VersionID)
	}
}

func TestDeletionInAnAddedSetAddsAMarker(t *testing.T) {
	deletions := map[string]func(*object.Store, string) error{
		"DeleteObject": func(gateway *object.Store, key string) error {
			return gateway.DeleteObject(context.Background(), moveBucket, key, object.Condition{})
		},
		"DeleteObjects": func(gateway *object.Store, key string) error {
			runStep := func(ctx context.Context, _, _ int, step func(context.Context) error) error { return step(ctx) }
			results, err := gateway.DeleteObjects(context.Background(), moveBucket, []object.DeleteEntry{{Key: key}}, runStep)
			return errors.Join(append(results, err)...)
		},
	}
	for name, deleteKey := range deletions {
		t.Run(name+" of an object during the move", func(t *testing.T) {
			runSlotMove(t, func(t *testing.T, m *slotMove) {
				m.putObject(m.Nodes[0], m.getObjectKey())
				require.NoError(t, m.Nodes[0].Buckets.SetVersioning(t.Context(), moveBucket, protocol.VersioningEnabled))
				require.NoError(t, deleteKey(m.moveToAddedSet(false).Objects, m.getObjectKey()))
				m.requireMarkerAbove("null")
			})
		})
		t.Run(name+" of an absent key after the move", func(t *testing.T) {
			runSlotMove(t, func(t *testing.T, m *slotMove) {
				require.NoError(t, m.Nodes[0].Buckets.SetVersioning(t.Context(), moveBucket, protocol.VersioningEnabled))
				require.NoError(t, deleteKey(m.moveToAddedSet(true).Objects, m.getObjectKey()))
				m.requireMarkerAbove()
			})
		})
	}
}

type hookedLayoutRecord struct {
	topology.Updater
	afterRefresh func()
}

func (r hookedLayoutRecord) Refresh(ctx context.Context) (*topology.Topology, error) {
	defer r.afterRefresh()
	return r.Updater.Refresh(ctx)
}

func TestDeletionAddsAMarkerAfterAChangeThatMissedAnAddedSet(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		node, gateway, key, refreshCount := m.Nodes[0], m.Nodes[1], m.getObjectKey(), 0
		m.putObject(node, key)
		// The change has listed its sets for the second and last time. A refused deletion then leaves a lock in a further set.
		addSet := func() {
			if refreshCount++; refreshCount != 2 {
				return
			}
			m.putObject(gateway, "other")
			require.Equal(t, protocol.VersioningPreparing, gateway.Buckets.PeekVersioning(moveBucket).Mode)
			m.moveToAddedSet(false)
			require.ErrorIs(t, gateway.Objects.DeleteObject(t.Context(), moveBucket, key, object.Condition{IfMatch: "other"}), s3error.ErrPreconditionFailed)
		}
		catalog := bucket.NewCatalog(bucket.Options{
			Layout: node.Layout, LayoutRecord: hookedLayoutRecord{node.LayoutRecord, addSet}, Records: node.Records, Gate: node.Gate, Logger: slog.Default(),
		})
		require.NoError(t, catalog.SetVersioning(node.Records.BeginRequest(t.Context()), moveBucket, protocol.VersioningEnabled))
		require.NoError(t, gateway.Objects.DeleteObject(t.Context(), moveBucket, key, object.Condition{}))
		m.requireMarkerAbove("null")
	})
}

func TestUploadOfAMovingKeyCommitsAfterAnInterruptedChange(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		node := m.Nodes[0]
		m.putObject(node, m.getObjectKey())
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		catalog := bucket.NewCatalog(bucket.Options{
			Layout: node.Layout, LayoutRecord: hookedLayoutRecord{node.LayoutRecord, cancel}, Records: node.Records, Gate: node.Gate, Logger: slog.Default(),
		})
		require.Error(t, catalog.SetVersioning(ctx, moveBucket, protocol.VersioningEnabled))
		m.moveToAddedSet(false)
		body := object.Body{Reader: bytes.NewReader(make([]byte, 2<<20)), Size: 2 << 20}
		_, err := m.Nodes[1].Objects.PutObject(t.Context(), object.PutRequest{Bucket: moveBucket, Key: m.getObjectKey(), Body: body})
		require.NoError(t, err)
	})
}
