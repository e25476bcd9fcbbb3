package sendtime_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/stall"
	"skerry/internal/kv/sendtime"
	"skerry/internal/testutil/virtualtime"
)

func TestPauseBeforeTheLastReadOfABodyIsNoEarlyStall(t *testing.T) {
	const duration = 7 * time.Second
	pause := func(*stall.Monitor) { time.Sleep(duration) }
	freeze := func(monitor *stall.Monitor) { monitor.AdvanceTo(monitor.Now() + duration) }
	for name, test := range map[string]struct {
		stalls               []func(*stall.Monitor)
		isReadLast, expected bool
	}{
		"pause before the last read":  {stalls: []func(*stall.Monitor){pause}, isReadLast: true},
		"pause after the last read":   {stalls: []func(*stall.Monitor){pause}, expected: true},
		"freeze before the last read": {stalls: []func(*stall.Monitor){freeze}, isReadLast: true, expected: true},
		"freeze and pause":            {stalls: []func(*stall.Monitor){freeze, pause}, isReadLast: true, expected: true},
		"pause and freeze":            {stalls: []func(*stall.Monitor){pause, freeze}, isReadLast: true, expected: true},
	} {
		virtualtime.Test(t, func(t *testing.T) {
			monitor := stall.NewMonitor()
			request := sendtime.NewRequest(monitor.BeginArrival(monitor.Now()), sendtime.Signature{})
			request.RecordBodyWait(0, 1)
			for _, causeStall := range test.stalls {
				causeStall(monitor)
				monitor.Now()
			}
			if test.isReadLast {
				request.RecordBodyWait(duration, 1)
			}
			require.Equal(t, test.expected, request.HasEarlyStall(), name)
		})
	}
}

func TestOnlyAPauseOutsideItsBodyRefusesAnUploadBeforeItStarts(t *testing.T) {
	for position, expected := range map[string]bool{"before the header": true, "during the body": false, "after the body": true} {
		virtualtime.Test(t, func(t *testing.T) {
			monitor := stall.NewMonitor()
			pauseAt := func(current string) {
				if current == position {
					time.Sleep(5 * time.Second)
				}
			}
			connectedAt := monitor.Now()
			pauseAt("before the header")
			arrival := monitor.BeginArrival(connectedAt)
			request := sendtime.NewRequest(arrival, sendtime.Signature{})
			pauseAt("during the body")
			request.RecordBodyWait(0, 1)
			arrival.Complete(0)
			pauseAt("after the body")
			require.True(t, request.HasWaitedTooLong(), position)
			require.Equal(t, expected, request.HasUploadWaitedTooLong(), position)
		})
	}
}

func TestPausesInQuickSuccessionAreOneLongStall(t *testing.T) {
	for gap, expected := range map[time.Duration]bool{100 * time.Millisecond: true, 20 * time.Second: false} {
		virtualtime.Test(t, func(t *testing.T) {
			monitor := stall.NewMonitor()
			request := sendtime.NewRequest(monitor.BeginArrival(monitor.Now()), sendtime.Signature{})
			time.Sleep(9 * time.Second)
			for startedAt := monitor.Now(); monitor.Now()-startedAt < gap; {
				time.Sleep(50 * time.Millisecond)
			}
			time.Sleep(8 * time.Second)
			request.RecordBodyWait(0, 1)
			require.Equal(t, expected, request.HasLongStall(), "gap=%v", gap)
		})
	}
}

func TestPauseAfterTheLastReadOfALongBodyIsAnEarlyStall(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		monitor := stall.NewMonitor()
		request := sendtime.NewRequest(monitor.BeginArrival(monitor.Now()), sendtime.Signature{})
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			request.RecordBodyWait(100*time.Millisecond, 1)
		}
		time.Sleep(5 * time.Second)
		monitor.Now()
		require.True(t, request.HasEarlyStall())
	})
}

func TestPauseBeforeARequestIsNoPartOfItsLongStall(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		monitor := stall.NewMonitor()
		time.Sleep(30 * time.Second)
		request := sendtime.NewRequest(monitor.BeginArrival(monitor.Now()), sendtime.Signature{})
		for range 10 {
			time.Sleep(100 * time.Millisecond)
			request.RecordBodyWait(100*time.Millisecond, 1)
		}
		time.Sleep(5 * time.Second)
		request.RecordBodyWait(0, 1)
		require.False(t, request.HasLongStall())
	})
}
