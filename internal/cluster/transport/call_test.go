package transport

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/fair"
	"skerry/internal/format/errcode"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testbytes"
)

func TestCallRoundTripsAllSizesAndClasses(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, c *testCluster, peer int) {
		for class := range Class(ClassCount) {
			for _, size := range []int{0, 1, chunkSize, maxFramePayload, maxFramePayload + 1, 2 * maxFramePayload, 3<<20 + 7} {
				body := testbytes.Generate(int(class), size)
				reply, err := c.servers[0].Call(t.Context(), peer, class, methodEcho, body[:size/3], nil, body[size/3:])
				require.NoError(t, err)
				require.True(t, bytes.Equal(body, reply), "class=%v, size=%d", class, size)
			}
		}
	})
}

func TestGoCopiesParts(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, c *testCluster, peer int) {
		for _, size := range []int{100, 1 << 20} {
			body := testbytes.Generate(1, size)
			results := c.startCall(peer, Bulk, methodEcho, time.Second, body)
			clear(body)
			require.True(t, bytes.Equal(testbytes.Generate(1, size), (<-results).reply))
		}
	})
}

func TestOnlyFirstAnswerCounts(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, c *testCluster, peer int) {
		results := c.startCall(peer, Small, methodHold, time.Second, nil)
		request := <-c.held
		request.Fail(errors.New("disk offline"))
		request.Reply([]byte("ignored"))
		require.Equal(t, &RemoteError{Peer: peer, Code: errcode.Unclassified, Message: "disk offline"}, (<-results).err)
		require.ErrorIs(t, request.Context().Err(), context.Canceled)
		time.Sleep(2 * time.Second)
		require.Empty(t, results)
	})
}

func TestInvalidCallsFail(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, c *testCluster, peer int) {
		_, err := c.servers[0].Call(t.Context(), peer, Small, methodUnknown)
		require.ErrorContains(t, err, "no handler for method=4")
		_, err = c.servers[0].Call(t.Context(), peer, Bulk, methodEcho, make([]byte, MaxMessageSize+1))
		require.ErrorIs(t, err, ErrNotSent)
	})
}

func TestTimeoutsExpireInDeadlineOrder(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, c *testCluster, peer int) {
		start := time.Now()
		long := c.startCall(peer, Small, methodHold, time.Second, nil)
		short := c.startCall(peer, Small, methodHold, 10*time.Millisecond, nil)
		deadline, found := (<-c.held).Context().Deadline()
		require.True(t, found)
		require.WithinDuration(t, start.Add(time.Second), deadline, time.Millisecond)

		require.ErrorIs(t, (<-short).err, ErrTimeout)
		require.Equal(t, 10*time.Millisecond, time.Since(start))
		require.ErrorIs(t, (<-long).err, ErrTimeout)
		require.Equal(t, time.Second, time.Since(start))

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.servers[0].Call(ctx, peer, Small, methodHold)
		require.ErrorIs(t, err, ErrTimeout)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		time.Sleep(10 * time.Millisecond)
		table := &c.servers[peer].getPeer(0).session.Load().requests
		table.mutex.Lock()
		defer table.mutex.Unlock()
		require.Empty(t, table.requests)
	})
}

func TestCancellationReachesHandler(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, c *testCluster, peer int) {
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(10*time.Millisecond, cancel)
		_, err := c.servers[0].Call(ctx, peer, Bulk, methodHold)
		require.ErrorIs(t, err, context.Canceled)
		time.Sleep(time.Millisecond)
		require.ErrorIs(t, (<-c.held).Context().Err(), context.Canceled)
	})
}

func TestCancellationAbandonsPartialMessage(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		c.network.SetDefaultLink(memnet.Link{BytesPerSecond: 10 << 20})
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		body := testbytes.Generate(1, 8<<20)
		_, err := c.servers[0].Call(ctx, 1, Bulk, methodHold, body)
		require.ErrorIs(t, err, ErrTimeout)
		clear(body)
		require.Less(t, c.servers[0].PeerStats()[1].QueuedBytes[Bulk], maxFramePayload)

		body = testbytes.Generate(2, 1<<20)
		require.True(t, bytes.Equal(body, (<-c.startCall(1, Bulk, methodEcho, 0, body)).reply))
		require.Empty(t, c.held)
	})
}

func TestSingleFrameMessagesStayInOrder(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		c.servers[0].Notify(1, Bulk, methodDiscard, make([]byte, 4<<20))
		for index := range 200 {
			notify := c.servers[0].Notify
			if index%3 == 0 {
				notify = c.servers[0].NotifyLazy
			}
			notify(1, Bulk, methodHold, []byte{byte(index)}, make([]byte, index*7919%maxFramePayload))
		}
		for index := range 200 {
			require.Equal(t, byte(index), (<-c.held).body[0])
		}
	})
}

func TestLazyNotificationsShareOneWrite(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		writeCount := c.servers[0].PeerStats()[1].WriteCount
		for range 10 {
			c.servers[0].NotifyLazy(1, Small, methodHold)
			time.Sleep(time.Millisecond)
		}
		require.Empty(t, c.held)
		time.Sleep(11 * time.Millisecond)
		require.Len(t, c.held, 10)
		require.Equal(t, writeCount+1, c.servers[0].PeerStats()[1].WriteCount)
	})
}

func TestWritesAreImmediateWhenIdleAndCoalescedUnderLoad(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		const callCount, roundTrip = 5000, writesPerRoundTrip * maxWriteInterval
		c.network.SetDefaultLink(memnet.Link{Delay: roundTrip / 2})
		time.Sleep(10 * time.Second)
		for range callCount {
			c.startCall(1, Small, methodDiscard, 0, nil)
			time.Sleep(10 * time.Microsecond)
		}
		require.Less(t, c.servers[0].PeerStats()[1].WriteCount, uint64(callCount/8))

		time.Sleep(100 * time.Millisecond)
		start := time.Now()
		require.NoError(t, (<-c.startCall(1, Small, methodDiscard, 0, nil)).err)
		require.Equal(t, roundTrip, time.Since(start))
	})
}

func TestLargeControlReplyTravelsAsSmall(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		for _, size := range []int{maxShortReply, maxShortReply + 1} {
			require.NoError(t, (<-c.startCall(1, Control, methodEcho, 0, make([]byte, size))).err)
		}
		require.EqualValues(t, headerSize+maxShortReply+1, c.servers[0].PeerStats()[1].ReceivedBytes[Small])
	})
}

func TestCreditBoundsUnansweredRequests(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, c *testCluster, peer int) {
		c.startCall(peer, Control, methodHold, 0, make([]byte, getRequestCredit(Control)))
		request := <-c.held
		require.ErrorIs(t, (<-c.startCall(peer, Control, methodEcho, 0, nil)).err, ErrNotSent)
		require.NoError(t, (<-c.startCall(peer, Small, methodEcho, 0, nil)).err)

		start := time.Now()
		time.AfterFunc(time.Second, func() { request.Reply() })
		_, err := c.servers[0].Call(t.Context(), peer, Control, methodEcho)
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(start), time.Second)
	})
}

func TestQueueToStalledPeerIsBounded(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.network.Pause(c.addresses[1])
		body := make([]byte, 1<<20)
		for range 100 {
			c.servers[0].Notify(1, Control, methodDiscard, body)
			time.Sleep(time.Millisecond)
		}
		require.LessOrEqual(t, c.servers[0].PeerStats()[1].QueuedBytes[Control], 33<<20)
		require.ErrorIs(t, (<-c.startCall(1, Control, methodEcho, 0, nil)).err, ErrNotSent)
		require.NoError(t, (<-c.startCall(2, Control, methodEcho, 2*time.Millisecond, nil)).err)
	})
}

func TestOwnerReachesTheHandler(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, c *testCluster, peer int) {
		owner := fair.HashAccessKey("key")
		for _, size := range []int{0, maxFramePayload, 3 * maxFramePayload} {
			c.servers[0].StartCall(peer, CallOptions{Class: Small, Method: methodHold, Owner: owner}, func(Payload, error) {}, make([]byte, size))
			go func() {
				_, _ = c.servers[0].Call(fair.WithOwner(t.Context(), owner), peer, Bulk, methodHold, make([]byte, size))
			}()
			for range 2 {
				request := <-c.held
				require.Equal(t, owner, fair.GetOwner(request.Context()), "size=%d", size)
				request.Reply()
			}
		}
	})
}
