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
