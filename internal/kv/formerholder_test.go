package kv_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/errcode"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
)

// blockOutput delays the messages of server until ClearFaults.
func blockOutput(c *testnode.Cluster, server int) {
	for peer := range c.Nodes {
		c.Network.SetBlackhole(c.Address(server), c.Address(peer), true)
	}
}

// The holder writes under its cached lock. The disks get that write after another holder has committed.
func TestWriteOfAFormerHolderIsFenced(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		holder := c.Nodes[0].Records.FindHolder(key)
		replaceInitial := func(server int, text string) error {
			_, err := c.Nodes[server].Records.Write(t.Context(), key, record.Write{ETag: text, Data: []byte(text), Condition: record.Condition{IfMatch: "initial"}})
			return err
		}
		writeText(t, c.Nodes[holder].Records, key, "initial")
		time.Sleep(time.Second)

		blockOutput(c, holder)
		formerResult := make(chan error, 1)
		go func() { formerResult <- replaceInitial(holder, "former") }()
		require.NoError(t, replaceInitial((holder+1)%4, "successor"))
		c.Network.ClearFaults()
		require.Error(t, <-formerResult, "two writes replaced the same revision")
		time.Sleep(time.Second)
		requireText(t, c, key, "successor")
	})
}

// The holder sends its write before the bucket is deleted, so only the other disks can refuse it.
func TestDelayedWriteOfAHolderDoesNotEnterADeletedBucket(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		const bucket, name = "bucket", "key"
		holder := c.Nodes[0].Records.FindHolder(c.Nodes[0].Objects.LocateObject(bucket, name))
		other := c.Nodes[(holder+1)%4]
		require.NoError(t, other.Buckets.CreateBucket(t.Context(), bucket))
		require.NoError(t, c.Nodes[holder].Objects.DeleteObject(t.Context(), bucket, name, object.Condition{}))
		time.Sleep(time.Second)

		blockOutput(c, holder)
		putResult := make(chan error, 1)
		go func() {
			body := object.Body{Reader: strings.NewReader("data"), Size: 4}
			_, err := c.Nodes[holder].Objects.PutObject(t.Context(), object.PutRequest{Bucket: bucket, Key: name, Body: body})
			putResult <- err
		}()
		require.NoError(t, other.Buckets.DeleteBucket(t.Context(), bucket))
		c.Network.ClearFaults()
		require.Error(t, <-putResult, "the PUT and the deletion of its empty bucket both succeeded")
		time.Sleep(time.Second)
		_, err := other.Objects.GetObject(t.Context(), object.GetRequest{Bucket: bucket, Key: name})
		require.ErrorIs(t, err, s3error.ErrNoSuchBucket)
	})
}

// The holder's disk and the empty one would form a validation quorum, and neither has the newer revision.
func TestDiskThatHasNotCaughtUpValidatesNoStaleRead(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		holder := c.Nodes[0].Records.FindHolder(key)
		replaced, sources := (holder+1)%4, []int{(holder + 2) % 4, (holder + 3) % 4}
		writeText(t, c.Nodes[holder].Records, key, "stale")
		time.Sleep(time.Second)
		requireText(t, c, key, "stale")
		for peer := range c.Nodes {
			c.Network.SetBlackhole(c.Address(peer), c.Address(holder), true)
		}
		writeText(t, c.Nodes[sources[0]].Records, key, "newer")

		// The reset discards the revocation of the holder's lock.
		c.Network.ResetConnections(c.Address(holder), c.Address(replaced))
		c.Network.SetDefaultLink(memnet.Link{Delay: 50 * time.Millisecond})
		c.Network.SetLink(c.Address(holder), c.Address(replaced), memnet.Link{})
		c.Network.SetLink(c.Address(replaced), c.Address(holder), memnet.Link{})
		c.ReplaceDisk(replaced, 0)
		c.Network.SetBlackhole(c.Address(replaced), c.Address(holder), false)
		for deadline := time.Now().Add(time.Minute); !c.Nodes[replaced].Replicas.Status(0).Joined; time.Sleep(time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the empty disk did not join")
		}
		for _, source := range sources {
			c.Network.SetBlackhole(c.Address(replaced), c.Address(source), true)
		}
		value, err := c.Nodes[holder].Records.Get(t.Context(), key, true)
		require.ErrorIs(t, err, record.ErrUnavailable, "value=%+v", value)

		c.Network.ClearFaults()
		c.WaitUntilHealthy()
		requireText(t, c, key, "newer")
	})
}

// The gateway has left without resolving its write, and the holder still has the lock that the ticket names.
func TestWriteThatReachesItsHolderAfterItsTicketExpiredUndoesNoNewerOne(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		write := newForwardedWrite(t, c, key)
		holder := c.Nodes[0].Records.FindHolder(key)
		request := write.request
		request.Kind, request.ExpiresAt = forward.Write, write.node.Transport.Clock().Stalls().Now()+time.Second
		time.Sleep(record.ReorderingLimit)
		writeText(t, c.Nodes[1].Records, key, "newer")

		reply := forward.Send(t.Context(), write.node.Replicas.Sets().Get(key.Set), holder, &request)
		requireText(t, c, key, "newer")
		require.ErrorIs(t, reply.Err, errcode.TicketExpired)

		// Only the expiry time refused the write.
		require.NoError(t, write.send(forward.Write, holder).Err)
		requireText(t, c, key, "forwarded")
	})
}
