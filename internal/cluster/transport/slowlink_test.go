package transport

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateSlowLink passes the messages of 15 senders through a link of 10 Mbit/s for 20 s. It returns the longest wait in the link's
// queue during the second half, and the used fraction of the capacity. With isShallow, a wait of over 100 ms counts as a retransmission.
func simulateSlowLink(class Class, isShallow bool) (maxQueueDelay time.Duration, utilization float64) {
	const bytesPerSecond, duration = gigabit / 100, 20 * time.Second
	type modelSender struct {
		scheduler
		counters tcpCounters
	}
	type credit struct {
		sender                 *modelSender
		byteCount              int
		requestedAt, arrivesAt time.Duration
	}
	var now, busyUntil time.Duration
	var credits []credit
	body := make([]byte, 32<<20)
	sendFrames := func(s *modelSender) {
		var b batch
		s.fillBatch(&b, now)
		for _, segment := range b.segments {
			busyUntil = max(now, busyUntil) + time.Duration(len(segment))*time.Second/bytesPerSecond
			s.counters.sentBytes += uint64(len(segment))
			if isShallow && busyUntil-now > 100*time.Millisecond {
				s.counters.retransmittedBytes += uint64(len(segment))
			}
			if len(segment) != headerSize {
				continue
			}
			if h, err := parseHeader(segment); err == nil && h.kind == kindCreditRequest {
				credits = append(credits, credit{s, int(h.argument), now, busyUntil + time.Millisecond})
			}
		}
	}
	for range 15 {
		s := &modelSender{scheduler: scheduler{window: newSendWindow()}}
		s.window.observeRoundTrip(time.Millisecond, 0, time.Unix(1, 0))
		s.queues[class].pushMessage(newBorrowedMessage(header{kind: kindReply, class: class, size: len(body)}, [][]byte{body}))
		sendFrames(s)
	}
	deliveredBytes := 0
	for now < duration {
		next := credits[0]
		credits, now = credits[1:], next.arrivesAt
		s := next.sender
		s.window.roundTrips.addSample(time.Millisecond, now) // as if the queue drained in each drainPeriod
		s.window.release(next.byteCount, next.requestedAt, now, time.Unix(1, 0))
		s.window.observeSlowLink(next.requestedAt, now, func() tcpCounters { return s.counters })
		sendFrames(s)
		deliveredBytes += next.byteCount
		if now > duration/2 {
			maxQueueDelay = max(maxQueueDelay, busyUntil-now)
		}
	}
	return maxQueueDelay, float64(deliveredBytes) / duration.Seconds() / bytesPerSecond
}

func TestHealingStopsOverflowingTheQueueOfASlowLink(t *testing.T) {
	maxQueueDelay, utilization := simulateSlowLink(Heal, true)
	require.Less(t, maxQueueDelay, 100*time.Millisecond)
	require.Greater(t, utilization, 0.9)
}

func TestOnlyHealingWithRetransmissionsGetsLessThanTheMinimumWindow(t *testing.T) {
	for class, isShallow := range map[Class]bool{Heal: false, Bulk: true} {
		maxQueueDelay, _ := simulateSlowLink(class, isShallow)
		require.Greater(t, maxQueueDelay, 300*time.Millisecond, "class=%v", class)
	}
}

func TestSlowLinkLimitExpires(t *testing.T) {
	w := newSendWindow()
	deliverBytes := func(requestedAt, roundTrip time.Duration) (limit int) {
		w.consume(minCreditSize)
		w.roundTrips.addSample(time.Millisecond, requestedAt)
		w.release(w.takeCreditRequest(backlog{}), requestedAt, requestedAt+roundTrip, time.Unix(1, 0))
		w.observeSlowLink(requestedAt, requestedAt+roundTrip, func() tcpCounters { return tcpCounters{retransmittedBytes: 1} })
		return w.getLimit()
	}
	require.Equal(t, minSlowLinkWindow, deliverBytes(0, time.Second))
	require.GreaterOrEqual(t, deliverBytes(2*time.Second, time.Millisecond), minWindow, "the link is fast again")
	require.Equal(t, minWindow, deliverBytes(2*slowLinkLifetime, time.Second), "a late credit without a new retransmission")
}

func TestHealReplyIsFragmentedOnASlowLink(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		s := c.servers[1].getPeer(0).session.Load()
		s.sender.mutex.Lock()
		s.sender.window.slowLink = slowLinkLimit{size: minSlowLinkWindow, expiresAt: s.sender.clock.now() + slowLinkLifetime}
		s.sender.mutex.Unlock()
		s.sender.isLinkSlow.Store(true)
		body := bytes.Repeat([]byte("shard"), maxFramePayload/8)
		require.True(t, s.needsFragments(header{kind: kindReply, class: Heal, size: len(body)}))
		reply, err := c.servers[0].Call(t.Context(), 1, Heal, methodEcho, body)
		require.NoError(t, err)
		require.Equal(t, body, reply)
	})
}
