package transport

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/memnet"
)

func TestControlGoesFirstAndOtherClassesShareByWeight(t *testing.T) {
	s := scheduler{window: newSendWindow()}
	s.window.size = MaxMessageSize
	s.window.loss.size = MaxMessageSize
	body := make([]byte, 32<<20)
	for class := Small; class < ClassCount; class++ {
		s.queues[class].pushMessage(newBorrowedMessage(header{kind: kindRequest, class: class, size: len(body)}, [][]byte{body}))
	}
	var totals [ClassCount]int
	for range 130 {
		ping := header{kind: kindPing}
		s.queues[Control].pushFrame(ping, nil)
		var b batch
		for class, size := range s.fillBatch(&b, 0) {
			totals[class] += size
		}
		require.Equal(t, appendHeader(nil, ping), b.segments[0])
	}
	require.InEpsilon(t, 8*totals[Heal], totals[Small], 0.05)
	require.InEpsilon(t, 4*totals[Heal], totals[Bulk], 0.05)
}

// saturateLink keeps two calls with body pending from server to peer until ctx ends.
func saturateLink(ctx context.Context, server *Transport, peer int, body []byte) {
	for range 2 {
		go func() {
			for err := error(nil); err == nil; {
				_, err = server.Call(ctx, peer, Heal, methodDiscard, body)
			}
		}()
	}
}

func sumReceivedBytes(server *Transport, class Class) float64 {
	var total uint64
	for _, stats := range server.PeerStats() {
		total += stats.ReceivedBytes[class]
	}
	return float64(total)
}

// measureControlLatency makes sampleCount Control calls from server to server 1.
// It returns their sorted latencies and the rate at which Heal bytes arrived.
func measureControlLatency(tb testing.TB, server *Transport, sampleCount int) (latencies []time.Duration, bytesPerSecond float64) {
	start, initialBytes := time.Now(), sumReceivedBytes(server, Heal)
	for range sampleCount {
		callStart := time.Now()
		_, err := server.Call(tb.Context(), 1, Control, methodDiscard)
		require.NoError(tb, err)
		latencies = append(latencies, time.Since(callStart))
		time.Sleep(time.Millisecond)
	}
	slices.Sort(latencies)
	return latencies, (sumReceivedBytes(server, Heal) - initialBytes) / time.Since(start).Seconds()
}

// The durations are virtual time, so they do not depend on the speed of the host.
func TestControlLatencyIsBoundedOnSaturatedLink(t *testing.T) {
	body := make([]byte, 64_000_000)
	for name, scenario := range map[string]struct {
		senderCount int
		delay       time.Duration
	}{
		"one sender":      {1, 250 * time.Microsecond},
		"long round trip": {1, 5 * time.Millisecond},
		"fifteen senders": {15, 250 * time.Microsecond},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1+scenario.senderCount, func(t *testing.T, c *testCluster) {
				c.network.SetDefaultLink(memnet.Link{Delay: scenario.delay})
				c.network.SetIngressBandwidth(c.addresses[0], gigabit)
				time.Sleep(2 * drainPeriod)
				for _, server := range c.servers[1:] {
					saturateLink(t.Context(), server, 0, body)
				}
				latencies, bytesPerSecond := measureControlLatency(t, c.servers[0], 200)
				t.Logf("median=%v, maximum=%v, bytesPerSecond=%.0f", latencies[len(latencies)/2], slices.Max(latencies), bytesPerSecond)
				require.LessOrEqual(t, slices.Max(latencies), 25*time.Millisecond)
				require.Greater(t, bytesPerSecond, 0.85*gigabit)
			})
		})
	}
}
