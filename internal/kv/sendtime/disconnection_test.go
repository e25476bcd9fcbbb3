package sendtime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/lru"
	"skerry/internal/base/stall"
	"skerry/internal/testutil/virtualtime"
)

func TestPauseAfterReadingTheWallClockIsNoLeadOfAClientsClock(t *testing.T) {
	for _, test := range []struct{ lead, pause time.Duration }{{lead: time.Minute}, {pause: 3 * time.Second}} {
		virtualtime.Test(t, func(t *testing.T) {
			refusals := &Refusals{clock: stall.NewMonitor(), clockLeads: lru.New[uint64, clockLead](1, nil)}
			now := time.Now()
			request := NewRequest(refusals.clock.BeginArrival(refusals.clock.Now()), Signature{Time: now.Add(test.lead)})
			time.Sleep(test.pause)
			require.Equal(t, test.lead, refusals.updateClockLead(request, now))
		})
	}
}

func TestFreezeAfterTheHeaderIsNoLeadOfAClientsClock(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		refusals := &Refusals{clock: stall.NewMonitor(), clockLeads: lru.New[uint64, clockLead](1, nil)}
		request := NewRequest(refusals.clock.BeginArrival(refusals.clock.Now()), Signature{Time: time.Now()})
		refusals.clock.AdvanceTo(refusals.clock.Now() + 5*time.Second)
		require.Zero(t, refusals.updateClockLead(request, time.Now()))
	})
}
