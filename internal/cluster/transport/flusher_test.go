package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/virtualtime"
)

func TestWriteBudgetFollowsTheTypicalRoundTrip(t *testing.T) {
	for roundTrip, expectedCount := range map[time.Duration]int{0: 33_333, 1500 * time.Microsecond: 16_000, time.Second: 8000} {
		virtualtime.Test(t, func(t *testing.T) {
			f := newFlusher(monotonicClock{origin: time.Now()}, func() time.Duration { return roundTrip })
			writeCount := 0
			for ; f.clock.now() < time.Second; writeCount++ {
				f.chargeWrite()
				time.Sleep(f.getDelay())
			}
			require.InEpsilon(t, expectedCount, writeCount, 0.02)
		})
	}
}
