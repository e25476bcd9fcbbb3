package stall

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/virtualtime"
)

// runFor advances the time without a stall.
func runFor(m *Monitor, duration time.Duration) {
	const step = 50 * time.Millisecond
	for range duration / step {
		time.Sleep(step)
		m.Now()
	}
}

func TestArrivalAge(t *testing.T) {
	stalls := map[string]func(*Monitor, time.Duration){
		"paused": func(m *Monitor, duration time.Duration) {
			time.Sleep(duration)
			m.Now()
		},
		"frozen": func(m *Monitor, duration time.Duration) { m.AdvanceTo(m.Now() + duration) },
		"frozen, revealed in steps": func(m *Monitor, duration time.Duration) {
			for range 100 {
				m.AdvanceTo(m.Now() + duration/100)
			}
		},
	}
	for name, stallFor := range stalls {
		t.Run(name, func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) {
				m := NewMonitor()
				runFor(m, time.Minute)
				before := m.Now()
				received, uploading := m.BeginArrival(before), m.BeginArrival(before)
				received.Complete(time.Second)
				require.Equal(t, time.Second, received.Age())
				require.Zero(t, uploading.Age())

				stallFor(m, 30*time.Second)
				require.Equal(t, 31*time.Second, received.Age())
				require.Equal(t, 30*time.Second, uploading.Age())
				buffered := m.BeginArrival(before)
				buffered.Complete(0)
				require.Equal(t, 30*time.Second, buffered.Age())

				runFor(m, 20*time.Second)
				require.Equal(t, 50*time.Second, m.BeginArrival(before).Age(), "a retransmitted request")
				require.Zero(t, m.BeginArrival(m.Now()).Age(), "a request on a new connection")
				runFor(m, 11*time.Second)
				require.Zero(t, m.BeginArrival(before).Age(), "a request after every retransmission")
			})
		})
	}
}

func TestOldStallsAreMergedAndStillCount(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		m := NewMonitor()
		uploading := m.BeginArrival(0)
		for range 2 * maxRecordedStalls {
			time.Sleep(time.Second)
			runFor(m, time.Second)
		}
		require.Len(t, *m.stalls.Load(), maxRecordedStalls)
		require.GreaterOrEqual(t, uploading.Age(), 2*maxRecordedStalls*time.Second)
	})
}

func TestFreezeThatIsRevealedInDistantStepsCountsAsOne(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		m := NewMonitor()
		m.AdvanceTo(m.Now() + 3*time.Second)
		runFor(m, time.Second)
		m.AdvanceTo(m.Now() + 3*time.Second)
		runFor(m, 4*time.Second)
		require.GreaterOrEqual(t, m.BeginArrival(0).Age(), 11*time.Second)
	})
}

func TestRetransmissionThatArrivesDuringASecondStallCountsBoth(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		m := NewMonitor()
		m.AdvanceTo(m.Now() + 2*time.Second)
		runFor(m, time.Second)
		time.Sleep(3 * time.Second)
		require.Equal(t, 6*time.Second, m.BeginArrival(0).Age())
	})
}
