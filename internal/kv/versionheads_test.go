package kv_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/testutil/testnode"
)

// putEmptyVersion sets the bucket's mode, writes key, and returns the new head.
func putEmptyVersion(t *testing.T, c *testnode.Cluster, key record.Key, mode protocol.VersioningMode) record.Value {
	node := c.Nodes[0]
	require.NoError(t, node.Buckets.SetVersioning(t.Context(), moveBucket, mode))
	name, _ := recordname.Parse(key.Name)
	_, err := node.Objects.PutObject(t.Context(), object.PutRequest{Bucket: moveBucket, Key: name.Key, Body: object.Body{Reader: strings.NewReader("")}})
	require.NoError(t, err)
	head, err := node.Records.GetHead(t.Context(), key)
	require.NoError(t, err)
	return head
}

// storeOnAllDisks bypasses the key's holder, which then has to read the disks.
func storeOnAllDisks(t *testing.T, c *testnode.Cluster, key record.Key, stored revisioned.Record) {
	for _, node := range c.Nodes {
		node.Records.ReleaseIdleLocks()
		_, err := node.Replicas.Store(key.Set).Put(key.Name, stored, nil, nil)
		require.NoError(t, err)
	}
	time.Sleep(100 * time.Millisecond) // The disks sync.
}

func TestEachVersioningStateHasItsOwnLock(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		first := putEmptyVersion(t, m.Cluster, m.key, protocol.VersioningSuspended)
		require.Equal(t, first.Revision.Token, putEmptyVersion(t, m.Cluster, m.key, protocol.VersioningSuspended).Revision.Token)
		require.Greater(t, putEmptyVersion(t, m.Cluster, m.key, protocol.VersioningEnabled).Revision.Token, first.Revision.Token)
	})
}

func TestImportOfAnUnmarkedHeadKeepsTheRowsOfItsBase(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		base := record.State{Value: putEmptyVersion(t, m.Cluster, m.key, protocol.VersioningEnabled), Exists: true}
		time.Sleep(time.Second) // The commit mark arrives.
		revision := revisioned.Revision{Token: base.Revision.Token, Sequence: base.Revision.Sequence + 10}
		write := record.Write{ETag: "interrupted", Meta: base.Meta, Versioning: m.Nodes[0].Buckets.PeekVersioning(moveBucket)}
		head, _, err := record.Apply(&base, record.History{Base: &base}, record.Change{Write: &write, Now: time.Now(), DrawStamp: func() revisioned.Revision { return revision }})
		require.NoError(t, err)
		head.Revision = revision
		// The rows of an interrupted commit may be on no disk that the mover reads.
		require.Len(t, head.TakeRows(m.key.Name, &base), 1)
		m.startMove(0, 1)
		storeOnAllDisks(t, m.Cluster, m.key, head.Encode(m.key.Name, 1))
		m.finishMove()

		requireETags := func(id record.VersionID, expected string) {
			value, err := m.Nodes[0].Records.GetVersion(t.Context(), m.key, id, false)
			require.NoError(t, err)
			require.Equal(t, expected, value.ETag)
		}
		requireETags(record.VersionID{}, write.ETag)
		requireETags(base.Version.ID, base.ETag)
	})
}

func TestNullVersionThatIsReplacedDuringItsReadIsNotReportedAbsent(t *testing.T) {
	runSlotMove(t, func(t *testing.T, m *slotMove) {
		putEmptyVersion(t, m.Cluster, m.key, protocol.VersioningSuspended)
		head := putEmptyVersion(t, m.Cluster, m.key, protocol.VersioningEnabled)
		time.Sleep(2 * time.Second)
		// Every attempt now finds the head from before a replacement, and the row from after it.
		row := record.Key{Set: m.key.Set, Name: recordname.FormatVersion(m.key.Name, head.Head.NullID)}
		removal := record.State{Value: record.Value{Revision: revisioned.Revision{Token: head.Revision.Token, Sequence: 100}, ModTime: time.Now()}}
		stored := removal.Encode(row.Name, 1)
		stored.Flags |= revisioned.Marked
		storeOnAllDisks(t, m.Cluster, row, stored)
		_, err := m.Nodes[0].Records.GetVersion(t.Context(), m.key, record.NullVersionID, false)
		require.ErrorIs(t, err, record.ErrUnavailable)
	})
}
