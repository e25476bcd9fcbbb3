package kv_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/errcode"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/heal"
	"skerry/internal/object"
	"skerry/internal/object/s3error"
	"skerry/internal/server"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// forwardedWrite is a write whose messages the test sends one by one, as the gateway on server 0.
type forwardedWrite struct {
	t       *testing.T
	node    *server.Node
	request forward.Request
}

func newForwardedWrite(t *testing.T, c *testnode.Cluster, key record.Key) *forwardedWrite {
	node := c.Nodes[0]
	return &forwardedWrite{t: t, node: node, request: forward.Request{
		Key: key, Write: &record.Write{Data: []byte("forwarded")},
		Identity: forward.Identity{RequestID: protocol.RequestID{Origin: 1, Sequence: 1}},
		Ticket:   protocol.NewOpenTicket(0, node.Replicas.View(key.Set).HighestToken()),
	}}
}

func (w *forwardedWrite) send(kind forward.Kind, holder int) forward.Reply {
	w.request.Kind = kind
	w.request.ExpiresAt = w.node.Transport.Clock().Stalls().Now() + time.Hour
	return forward.Send(w.t.Context(), w.node.Replicas.Sets().Get(w.request.Key.Set), holder, &w.request)
}

func TestResolvedWriteCannotApplyLater(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		write := newForwardedWrite(t, c, key)
		require.NoError(t, write.send(forward.Prepare, 1).Err)
		resolution := write.send(forward.Resolve, 2)
		require.NoError(t, resolution.Err)
		require.Equal(t, protocol.NotApplied, resolution.Outcome)
		for holder := range c.Nodes {
			require.ErrorIs(t, write.send(forward.Write, holder).Err, errcode.TicketExpired)
		}
		_, err := c.Nodes[0].Records.Get(t.Context(), key, false)
		require.ErrorIs(t, err, record.ErrNotFound)
	})
}

// "Not applied" would make the gateway send the write again.
func TestPurgedWriteIsNotResolvedAsUnapplied(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		key := record.Key{Name: "Key"}
		write := newForwardedWrite(t, c, key)
		require.Equal(t, protocol.Applied, write.send(forward.Write, 1).Outcome)
		_, err := c.Nodes[2].Records.Write(t.Context(), key, record.Write{Delete: true})
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.Equal(t, 1, purgeTombstones(t, c))
		resolution := write.send(forward.Resolve, 2)
		require.NoError(t, resolution.Err)
		require.Equal(t, protocol.Unknown, resolution.Outcome)
	})
}

// startWriters writes new keys through server 0 until stop is called.
func startWriters(t *testing.T, c *testnode.Cluster, interval time.Duration, check func(error)) (stop func()) {
	var writers sync.WaitGroup
	var isStopped atomic.Bool
	records := c.Nodes[0].Records
	for writer := range 16 {
		writers.Go(func() {
			for index := 0; !isStopped.Load(); index++ {
				_, err := records.Write(t.Context(), record.Key{Name: fmt.Sprint("New", writer, "/", index)}, record.Write{Data: []byte("data")})
				check(err)
				time.Sleep(interval)
			}
		})
	}
	return func() {
		isStopped.Store(true)
		writers.Wait()
	}
}

func TestPurgeFailsNoUnrelatedWrite(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		// Whether a write overlaps a purge depends on the schedule.
		hasOverlap := func() bool { return c.Nodes[0].Records.Stats().SettlementCount > 0 }
		for index := 0; index < 5 || !hasOverlap() && index < 100; index++ {
			_, err := c.Nodes[1].Records.Write(t.Context(), record.Key{Name: fmt.Sprint("Deleted", index)}, record.Write{Delete: true})
			require.NoError(t, err)
			time.Sleep(time.Second)
			stop := startWriters(t, c, 0, func(err error) { assert.NoError(t, err) })
			require.NotZero(t, purgeTombstones(t, c))
			stop()
		}
		require.NotZero(t, c.Nodes[0].Records.Stats().SettlementCount, "no write overlapped a purge")
	})
}

// ErrFull becomes a 507, which no client retries.
func TestOutageWithOneFullDiskIsNotReportedAsFull(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		c := testnode.Start(t, testnode.Options{Configure: func(node *server.NodeOptions) {
			if node.Self == 1 {
				node.Store.FS = faultfs.NewFillable(node.Store.FS, &isFull)
			}
		}})
		isFull.Store(true)
		time.Sleep(3 * time.Second)
		defer startWriters(t, c, 200*time.Millisecond, func(err error) { assert.NotErrorIs(t, err, record.ErrFull) })()
		time.Sleep(time.Second)
		for _, stopped := range []int{5, 6, 7} {
			c.Stop(stopped)
		}
		time.Sleep(500 * time.Millisecond)
		for _, stopped := range []int{5, 6, 7} {
			c.Restart(stopped)
		}
		time.Sleep(6 * time.Second)
	})
}

func TestFailedWriteDoesNotAppearInARecreatedBucket(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testnode.Cluster) {
		const bucket, name = "bucket", "key"
		putObject := func(ctx context.Context, objects *object.Store) error {
			body := object.Body{Reader: bytes.NewReader([]byte("data")), Size: 4}
			_, err := objects.PutObject(ctx, object.PutRequest{Bucket: bucket, Key: name, Body: body})
			return err
		}
		holder := c.Nodes[0].Records.FindHolder(c.Nodes[0].Objects.LocateObject(bucket, name))
		other := c.Nodes[(holder+1)%4]
		require.NoError(t, errors.Join(other.Buckets.CreateBucket(t.Context(), bucket), other.Objects.DeleteObject(t.Context(), bucket, name, object.Condition{})))
		time.Sleep(time.Second)

		// Under its cached lock, the isolated holder writes to its own disk only.
		for peer := range c.Nodes {
			c.Network.SetBlackhole(c.Address(holder), c.Address(peer), true)
		}
		require.ErrorIs(t, putObject(t.Context(), c.Nodes[holder].Objects), record.ErrUnavailable)
		require.NoError(t, other.Buckets.DeleteBucket(t.Context(), bucket))
		require.NoError(t, other.Buckets.CreateBucket(t.Context(), bucket))
		c.Network.ClearFaults()
		time.Sleep(10 * time.Second)
		c.WaitUntilHealthy()

		_, err := other.Objects.GetObject(t.Context(), object.GetRequest{Bucket: bucket, Key: name})
		require.ErrorIs(t, err, s3error.ErrNoSuchKey)
		require.NoError(t, putObject(t.Context(), other.Objects))
	})
}

func TestFailedWriteDoesNotApplyWhenItsOnlyDiskReturns(t *testing.T) {
	for name, write := range map[string]record.Write{"deletion": {Delete: true}, "empty value": {ETag: "empty"}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 8, func(t *testing.T, c *testnode.Cluster) {
				key := record.Key{Name: "Key"}
				holder := c.Nodes[0].Records.FindHolder(key)
				writeText(t, c.Nodes[holder].Records, key, "acknowledged")
				time.Sleep(time.Second)
				for peer := range c.Nodes {
					c.Network.SetBlackhole(c.Address(holder), c.Address(peer), true)
				}
				_, err := c.Nodes[holder].Records.Write(t.Context(), key, write)
				require.ErrorIs(t, err, record.ErrUnavailable)
				c.Crash(holder)
				time.Sleep(time.Minute) // The peers close their connections, and the messages in them are lost.
				c.Network.ClearFaults()
				requireText(t, c, key, "acknowledged")

				c.Restart(holder)
				time.Sleep(15 * time.Second)
				c.WaitUntilHealthy()
				requireText(t, c, key, "acknowledged")
			})
		})
	}
}

func TestFailoverOfANewKeyIsResolvedAfterAPurge(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const tombstoneAge = 8 * time.Second
		c := testnode.Start(t, testnode.Options{ServerCount: 4, Heal: heal.Settings{TombstoneAge: tombstoneAge}})
		key := record.Key{Name: "New"}
		holder := c.Nodes[0].Records.FindHolder(key)
		gateway := (holder + 1) % 4
		records := c.Nodes[gateway].Records
		_, err := records.Write(t.Context(), record.Key{Name: "Deleted"}, record.Write{Delete: true})
		require.NoError(t, err)
		time.Sleep(tombstoneAge / 2)

		// The gateway chooses its ticket before it checks its client, and the purge completes in between.
		ctx := &interruptingContext{Context: t.Context(), interrupt: sync.OnceFunc(func() {
			require.Equal(t, 1, purgeTombstones(t, c))
			c.Network.Pause(c.Address(holder))
		})}
		_, err = records.Write(ctx, key, record.Write{Data: []byte("data")})
		require.NoError(t, err)
		require.NotZero(t, records.Stats().SettlementCount)
	})
}

type interruptingContext struct {
	context.Context
	interrupt func()
}

func (c *interruptingContext) Err() error {
	c.interrupt()
	return c.Context.Err()
}
