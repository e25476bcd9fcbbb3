package kv_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/health"
	"skerry/internal/object"
)

// deleteInAddedSet enables versioning, and starts to move the slot of m.key to an added set, which has no scope of the bucket.
// Without an object, that move ends. It returns the versions after deleteKey, whose gateway has never written to the bucket.
func deleteInAddedSet(t *testing.T, storesObject bool, deleteKey func(gateway *object.Store, key string) error) (versionIDs []string) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		_, key, _ := strings.Cut(m.key.Name, "\x00")
		if storesObject {
			_, err := m.Nodes[0].Objects.PutObject(t.Context(), object.PutRequest{Bucket: moveBucket, Key: key, Body: object.Body{Reader: strings.NewReader("")}})
			require.NoError(t, err)
		}
		require.NoError(t, m.Nodes[0].Buckets.SetVersioning(t.Context(), moveBucket, protocol.VersioningEnabled))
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
		if !storesObject {
			highestToken, err := m.Nodes[0].Replicas.FenceMove(t.Context(), &move, move.Number)
			require.NoError(t, err)
			updateLayout(func(draft *topology.Topology) error {
				return draft.CompleteMove(move.Number, highestToken+1, time.Now())
			})
		}

		gateway := m.Nodes[addedServers[0]].Objects
		require.NoError(t, deleteKey(gateway, key))
		listing, err := gateway.ListVersions(t.Context(), object.VersionListRequest{Bucket: moveBucket, Limit: 10})
		require.NoError(t, err)
		for index, version := range listing.Versions {
			require.Equal(t, index == 0, version.IsDeleteMarker)
			versionIDs = append(versionIDs, version.VersionID)
		}
	})
	return versionIDs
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
		t.Run(name, func(t *testing.T) {
			versionIDs := deleteInAddedSet(t, true, deleteKey)
			require.Len(t, versionIDs, 2)
			require.Equal(t, "null", versionIDs[1])
			require.Len(t, deleteInAddedSet(t, false, deleteKey), 1, "the key was absent")
		})
	}
}
