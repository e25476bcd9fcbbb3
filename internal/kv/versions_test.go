package kv_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/erasure"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/testutil/testnode"
)

// These tests cover the rules of versions that hardly any schedule of the simulation depends on.

func TestReplacedDiskKnowsTheVersioningStateBeforeItAcceptsWrites(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		buckets := c.Nodes[0].Buckets
		require.NoError(t, buckets.CreateBucket(t.Context(), moveBucket))
		require.NoError(t, buckets.SetVersioning(t.Context(), moveBucket, protocol.VersioningEnabled))
		key := record.Key{Name: recordname.FormatObject(moveBucket, "key")}
		modeAtJoin := make(chan protocol.VersioningMode)
		replicas := c.Nodes[1].Replicas
		incarnation := replicas.Status(0).Incarnation
		go func() {
			for status := replicas.Status(0); !status.Joined || status.Incarnation == incarnation; status = replicas.Status(0) {
				time.Sleep(100 * time.Microsecond)
			}
			modeAtJoin <- replicas.GetVersioning(key).Mode
		}()
		c.ReplaceDisk(1, 0)
		require.Equal(t, protocol.VersioningEnabled, <-modeAtJoin)
	})
}

func TestNoKeyIsVersionedWhileASetPermitsSpeculativeWrites(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		node := c.Nodes[0]
		require.NoError(t, node.Buckets.CreateBucket(t.Context(), moveBucket))
		availableSet := node.Layout.Current().LocateSet(moveBucket, "")
		c.DetachSet(1 - availableSet)
		require.Error(t, node.Buckets.SetVersioning(t.Context(), moveBucket, protocol.VersioningEnabled))
		for number := range 100 {
			key := strconv.Itoa(number)
			if located := node.Objects.LocateObject(moveBucket, key); located.Set == availableSet {
				_, err := node.Objects.PutObject(t.Context(), object.PutRequest{Bucket: moveBucket, Key: key, Body: object.Body{Reader: strings.NewReader("")}})
				require.NoError(t, err)
				stored, err := node.Records.Get(t.Context(), located, false)
				require.NoError(t, err)
				require.Zero(t, stored.Version)
				require.False(t, protocol.IsSpeculative(stored.Revision))
			}
		}
		mode, err := node.Buckets.GetVersioning(t.Context(), moveBucket)
		require.NoError(t, err)
		require.Equal(t, protocol.VersioningOff, mode)
	})
}

func TestImportOfARowFromBeforeAPurgeIsRefused(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		set := m.Nodes[0].Replicas.Sets().Get(0)
		id := revisioned.Revision{Token: 1, Sequence: 1}
		name := recordname.FormatVersion(m.key.Name, id)
		row := record.State{Value: record.Value{Revision: id, Version: record.Version{ID: id, Stamp: id}}, Exists: true}
		var trailer message.TrailerEncoder
		trailer.AddRow(erasure.NewCodec(set.DiskCount), name, row.Encode(name, 1), nil)
		importRow := func(purgeEpoch uint64) error {
			_, err := set.Gather(t.Context(), quorum.GatherPlan{
				Class: transport.Small, Method: rpc.ImportRow, Targets: set.AllPositions(),
				BuildRequest: func(position int) []byte { return trailer.Append(wire.AppendUvarint(nil, purgeEpoch), position) },
				IsSufficient: func(replies *quorum.Replies) bool { return replies.Accepted != 0 },
			})
			return err
		}
		earlierFloor := set.View.State().PurgeFloor
		_, err := m.Nodes[0].Records.Write(t.Context(), m.key, record.Write{Delete: true})
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.Positive(t, purgeTombstones(t, m.Cluster))
		require.Error(t, importRow(earlierFloor))
		require.NoError(t, importRow(set.View.State().PurgeFloor))
	})
}

func TestKeyIsWritableAfterTheRemovalOfALostVersion(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		node := c.Nodes[0]
		require.NoError(t, node.Buckets.CreateBucket(t.Context(), moveBucket))
		require.NoError(t, node.Buckets.SetVersioning(t.Context(), moveBucket, protocol.VersioningEnabled))
		putText := func(text string) (string, error) {
			body := object.Body{Reader: strings.NewReader(text), Size: int64(len(text))}
			info, err := node.Objects.PutObject(t.Context(), object.PutRequest{Bucket: moveBucket, Key: "key", Body: body})
			return info.VersionID, err
		}
		_, err := putText("older")
		require.NoError(t, err)
		lostID, err := putText("lost")
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		key := node.Objects.LocateObject(moveBucket, "key")
		for _, server := range c.Nodes {
			server.Records.ReleaseIdleLocks()
			store := server.Replicas.Store(key.Set)
			records, err := store.Get(key.Name)
			require.NoError(t, err)
			lost := records[0]
			lost.Revision.Sequence++
			lost.Flags = lost.Flags&^revisioned.HasBody | revisioned.NoShard
			_, err = store.Put(key.Name, lost, nil, nil)
			require.NoError(t, err)
		}
		time.Sleep(time.Second)
		_, err = putText("refused")
		require.ErrorIs(t, err, record.ErrUnavailable, "the write would have to keep the lost version")

		_, err = node.Objects.DeleteVersion(t.Context(), moveBucket, object.DeleteEntry{Key: "key", VersionID: lostID})
		require.NoError(t, err)
		requireText(t, c, key, "older")
		_, err = putText("newer")
		require.NoError(t, err)
	})
}
