package transport

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const gigabit = 125_000_000 // bytes per second

// modelLink is a bottleneck with a FIFO queue, which senders with unlimited data share.
type modelLink struct {
	bytesPerSecond    int
	roundTrip, jitter time.Duration
	// lossPercent is the share of retransmitted bytes.
	lossPercent float64

	windows        []*sendWindow
	random         *rand.Rand
	now, busyUntil time.Duration
	credits        []modelCredit // in the order of their arrival
}

type modelCredit struct {
	window                 *sendWindow
	byteCount              int
	requestedAt, arrivesAt time.Duration
}

func newModelLink(bytesPerSecond, senderCount int) *modelLink {
	l := &modelLink{bytesPerSecond: bytesPerSecond, roundTrip: time.Millisecond, random: rand.New(rand.NewPCG(1, 1))}
	l.addSenders(senderCount)
	return l
}

func (l *modelLink) addSenders(senderCount int) {
	for range senderCount {
		window := new(newSendWindow())
		window.observeRoundTrip(l.roundTrip, l.now, time.Unix(0, int64(l.now)))
		l.windows = append(l.windows, window)
		l.fillWindow(window)
	}
}

func (l *modelLink) fillWindow(window *sendWindow) {
	for {
		if byteCount := window.takeCreditRequest(backlog{hasBulk: true}); byteCount > 0 {
			arrivesAt := max(l.now, l.busyUntil) + l.roundTrip + time.Duration(l.random.Float64()*float64(l.jitter))
			l.credits = append(l.credits, modelCredit{window, byteCount, l.now, arrivesAt})
		}
		if window.getAvailable() == 0 {
			return
		}
		window.consume(minFragmentSize)
		l.busyUntil = max(l.now, l.busyUntil) + minFragmentSize*time.Second/time.Duration(l.bytesPerSecond)
	}
}

// advanceTime returns the used fraction of the capacity, and the longest wait in the queue.
func (l *modelLink) advanceTime(duration time.Duration) (utilization float64, maxQueueDelay time.Duration) {
	deliveredBytes := 0
	for end := l.now + duration; l.now < end; {
		credit := l.credits[0]
		l.credits = l.credits[1:]
		l.now = max(l.now, credit.arrivesAt)
		window := credit.window
		window.release(credit.byteCount, credit.requestedAt, l.now, time.Unix(0, int64(l.now)))
		if window.needsLossSample() {
			counters := window.loss.previous
			counters.sentBytes += 100_000
			counters.retransmittedBytes += uint64(1000 * l.lossPercent)
			window.observeLoss(counters)
		}
		l.fillWindow(window)
		deliveredBytes += credit.byteCount
		maxQueueDelay = max(maxQueueDelay, l.busyUntil-l.now)
	}
	return float64(deliveredBytes) / duration.Seconds() / float64(l.bytesPerSecond), maxQueueDelay
}

func (l *modelLink) requireFullWithShortQueue(t *testing.T, duration time.Duration) {
	t.Helper()
	utilization, maxQueueDelay := l.advanceTime(duration)
	t.Logf("utilization=%.2f, maxQueueDelay=%v", utilization, maxQueueDelay)
	require.Greater(t, utilization, 0.95)
	require.Less(t, maxQueueDelay, 20*time.Millisecond)
}

func TestQueueDoesNotGrowDuringALongTransfer(t *testing.T) {
	link := newModelLink(gigabit, 4)
	link.advanceTime(time.Second)
	link.requireFullWithShortQueue(t, 2*time.Minute)
}

func TestLateSendersGetAnEqualShare(t *testing.T) {
	link := newModelLink(gigabit, 1)
	link.requireFullWithShortQueue(t, time.Second)
	link.addSenders(14)
	link.advanceTime(7 * time.Second)
	link.requireFullWithShortQueue(t, time.Second)
	var limits []int
	for _, window := range link.windows {
		limits = append(limits, window.getLimit())
	}
	require.Less(t, slices.Max(limits), 2*slices.Min(limits))
}

func TestWindowFillsALinkWithJitter(t *testing.T) {
	for _, bytesPerSecond := range []int{gigabit, 10 * gigabit} {
		link := newModelLink(bytesPerSecond, 4)
		link.jitter = 10 * time.Millisecond
		link.advanceTime(time.Second)
		utilization, _ := link.advanceTime(3 * time.Second)
		require.Greater(t, utilization, 0.7, "bytesPerSecond=%d", bytesPerSecond)
	}
}

func TestServerThatLacksCPUTimeGetsMoreThanTheMinimumWindow(t *testing.T) {
	link := newModelLink(10*gigabit, 1)
	link.roundTrip = 10 * time.Millisecond // The base round trip stays at 1 ms.
	link.jitter = 40 * time.Millisecond
	link.advanceTime(3 * time.Second)
	require.Greater(t, link.windows[0].getLimit(), 4*minWindow)
}

func TestJitterCountsOnlyWhileBulkBytesWait(t *testing.T) {
	for _, waiting := range []backlog{{}, {hasHeal: true}, {hasBulk: true}} {
		w := newSendWindow()
		w.observeJitter(20*time.Millisecond, waiting)
		w.observeJitter(time.Millisecond, backlog{hasBulk: true})
		require.Equal(t, waiting.hasBulk, w.jitter > 0, "%+v", waiting)
	}
}

func TestOnlyTheWindowOfHealingFollowsAShortSlowdown(t *testing.T) {
	for _, waiting := range []backlog{{hasHeal: true}, {hasBulk: true, hasHeal: true}} {
		w := newSendWindow()
		deliverBytes := func(requestedAt, now time.Duration) (limit int) {
			w.consume(maxWindow / creditsPerWindow)
			w.release(w.takeCreditRequest(waiting), requestedAt, now, time.Unix(1, 0))
			return w.getLimit()
		}
		fastLimit := deliverBytes(0, 4*time.Millisecond)
		slowLimit := deliverBytes(4*time.Millisecond, 44*time.Millisecond)
		require.Equal(t, waiting.hasBulk, slowLimit > fastLimit/2, "%+v", waiting)
	}
}

func TestWindowAdaptsToALongerPath(t *testing.T) {
	link := newModelLink(gigabit, 1)
	link.advanceTime(time.Second)
	link.roundTrip = 12 * time.Millisecond
	link.advanceTime(baseRoundTripLifetime + time.Second)
	link.requireFullWithShortQueue(t, time.Second)
}

func TestOnlyHeavyLossShrinksTheWindow(t *testing.T) {
	link := newModelLink(10*gigabit, 1)
	link.lossPercent = 0.1
	link.requireFullWithShortQueue(t, 2*time.Second)
	link.lossPercent = 5
	link.advanceTime(time.Second)
	require.Equal(t, minWindow, link.windows[0].getLimit())
	link.lossPercent = 0
	link.advanceTime(time.Second / 2)
	link.requireFullWithShortQueue(t, time.Second)
}

func TestOccasionalMessagesDoNotInflateTheRate(t *testing.T) {
	const messageSize, transferTime = gigabit / 1000, time.Millisecond
	w := newSendWindow()
	for now := time.Duration(0); now < 10*time.Second; now += 10 * transferTime {
		w.consume(messageSize)
		w.release(w.takeCreditRequest(backlog{}), now, now+transferTime, time.Unix(1, 0))
	}
	require.InDelta(t, gigabit*(transferTime+targetQueueDelay).Seconds(), w.getLimit(), 2*windowHeadroom)
}

func TestUnusedWindowResets(t *testing.T) {
	link := newModelLink(10*gigabit, 1)
	link.advanceTime(time.Second)
	window := link.windows[0]
	require.Greater(t, window.getLimit(), initialWindow)
	window.observeRoundTrip(time.Millisecond, link.now+rateLifetime, time.Unix(1, 0))
	require.Equal(t, initialWindow, window.getLimit())
}

func TestWindowRequestsCreditAfterShrinking(t *testing.T) {
	w := newSendWindow()
	w.size = maxWindow
	w.consume(maxWindow / 8)
	require.Zero(t, w.takeCreditRequest(backlog{hasBulk: true}))

	w.observeRoundTrip(time.Millisecond, time.Second, time.Unix(1, 0))
	require.Zero(t, w.getAvailable(), "without a rate, the size is initialWindow")
	require.True(t, w.needsCreditRequest(backlog{hasBulk: true}))
	require.Equal(t, maxWindow/8, w.takeCreditRequest(backlog{hasBulk: true}))
	w.release(maxWindow/8, time.Second, time.Second+time.Millisecond, time.Unix(1, 0))
	require.Equal(t, w.getLimit(), w.getAvailable())
}

func TestUnrequestedCreditIsIgnored(t *testing.T) {
	w := newSendWindow()
	w.release(maxWindow, 0, time.Millisecond, time.Unix(1, 0))
	require.Equal(t, initialWindow, w.getAvailable())
}
