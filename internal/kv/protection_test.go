package kv_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/server"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// lockedKey is an object whose holder is server 0.
type lockedKey struct {
	t    *testing.T
	node *server.Node
	name string
}

// runWithWrongClocks shifts the clocks of three of eight servers, and stops two right ones.
// The wrong clocks are then half of those that the key's holder sees, and include its own.
func runWithWrongClocks(t *testing.T, offset time.Duration, test func(*testing.T, lockedKey)) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 8, Configure: func(node *server.NodeOptions) {
			if node.Self < 3 {
				node.ReadWallClock = func() time.Time { return time.Now().Add(offset) }
			}
		}})
		k := lockedKey{t: t, node: c.Nodes[0]}
		require.NoError(t, k.node.Buckets.CreateBucket(t.Context(), moveBucket))
		require.NoError(t, k.node.Buckets.SetVersioning(t.Context(), moveBucket, protocol.VersioningEnabled))
		c.Stop(6)
		c.Stop(7)
		time.Sleep(5 * time.Second)
		for index := 0; k.node.Records.FindHolder(k.getKey()) != 0; index++ {
			k.name = strconv.Itoa(index)
		}
		test(t, k)
	})
}

func (k lockedKey) getKey() record.Key {
	return record.Key{Name: recordname.FormatObject(moveBucket, "key"+k.name)}
}

func (k lockedKey) sendWrite(write record.Write) (result record.Result, err error) {
	write.Result = &result
	err = k.node.Buckets.RunVersioned(k.t.Context(), moveBucket, "key"+k.name, func(versioning protocol.Versioning) error {
		write.Versioning.Mode, write.Versioning.Epoch = versioning.Mode, versioning.Epoch
		_, err := k.node.Records.Write(k.t.Context(), k.getKey(), write)
		return err
	})
	return result, err
}

func (k lockedKey) addVersion(protection protocol.Protection, lock protocol.ObjectLock) record.Version {
	lock.IsEnabled = true
	result, err := k.sendWrite(record.Write{ETag: "etag", Data: []byte("body"), Protection: protection, Versioning: protocol.Versioning{Lock: lock}})
	require.NoError(k.t, err)
	return result.Version
}

func TestMinorityOfClocksThatAreAheadEndsNoRetention(t *testing.T) {
	runWithWrongClocks(t, 48*time.Hour, func(t *testing.T, k lockedKey) {
		retained := k.addVersion(protocol.Protection{Retention: protocol.NewRetention(protocol.Compliance, time.Now().Add(time.Minute))}, protocol.ObjectLock{})
		unprotected := k.addVersion(protocol.Protection{}, protocol.ObjectLock{})
		time.Sleep(50 * time.Second)
		removal := record.Write{Removals: []record.Removal{{ID: retained.ID}, {ID: unprotected.ID}}, BypassesGovernance: true}
		result, err := k.sendWrite(removal)
		require.NoError(t, err)
		require.Equal(t, []record.RemovalOutcome{record.RemovalRefused, record.RemovedObject}, result.Outcomes)
		result, err = k.sendWrite(removal)
		require.ErrorIs(t, err, record.ErrNotFound)
		require.Equal(t, []record.RemovalOutcome{record.RemovalRefused, record.NotRemoved}, result.Outcomes)
		_, err = k.sendWrite(record.Write{
			KeepModTime: true, ProtectionChange: &record.ProtectionChange{SetsRetention: true},
			Versioning: protocol.Versioning{Lock: protocol.ObjectLock{IsEnabled: true}},
		})
		require.ErrorIs(t, err, record.ErrProtected)

		time.Sleep(15 * time.Second)
		result, err = k.sendWrite(removal)
		require.NoError(t, err)
		require.Equal(t, []record.RemovalOutcome{record.RemovedObject, record.NotRemoved}, result.Outcomes)
	})
}

func TestMinorityOfClocksThatAreBehindShortensNoDefaultRetention(t *testing.T) {
	runWithWrongClocks(t, -48*time.Hour, func(t *testing.T, k lockedKey) {
		version := k.addVersion(protocol.Protection{}, protocol.ObjectLock{DefaultMode: protocol.Governance, DefaultDays: 1})
		require.Equal(t, protocol.Governance, version.Protection.Mode)
		require.WithinDuration(t, time.Now().Add(24*time.Hour), version.Protection.GetEndTime(), time.Second)
	})
}
