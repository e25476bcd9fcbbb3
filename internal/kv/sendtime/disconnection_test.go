package sendtime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/lru"
	"skerry/internal/base/stall"
	"skerry/internal/testutil/virtualtime"
)

func TestStallsDoNotChangeTheRecordedLeadOfAClientsClock(t *testing.T) {
	for name, test := range map[string]struct{ lead, freeze, pauseBefore, pauseAfter time.Duration }{
		"lead":                         {lead: time.Minute},
		"lead and a pause of the body": {lead: 8 * time.Second, pauseBefore: 7 * time.Second},
		"freeze":                       {freeze: 5 * time.Second},
		"pause after the readings":     {pauseAfter: 3 * time.Second},
	} {
		virtualtime.Test(t, func(t *testing.T) {
			refusals := &Refusals{clock: stall.NewMonitor(), clockLeads: lru.New[uint64, clockLead](1, nil)}
			request := NewRequest(refusals.clock.BeginArrival(refusals.clock.Now()), Signature{Time: time.Now().Add(test.lead)})
			refusals.clock.AdvanceTo(refusals.clock.Now() + test.freeze)
			time.Sleep(test.pauseBefore)
			headerAge, now := request.GetHeaderAge(), time.Now()
			time.Sleep(test.pauseAfter)
			refusals.FindPossibleAge(request, headerAge, now)
			recorded, _ := refusals.clockLeads.Get(0)
			require.Equal(t, test.lead, recorded.lead, name)
		})
	}
}

func TestDelayedRequestDoesNotLowerTheRecordedLeadOfAClientsClock(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		refusals := &Refusals{clock: stall.NewMonitor(), clockLeads: lru.New[uint64, clockLead](1, nil)}
		observeLead := func(lead time.Duration) time.Duration {
			request := NewRequest(refusals.clock.BeginArrival(refusals.clock.Now()), Signature{Time: time.Now().Add(lead)})
			return refusals.updateClockLead(request, time.Now())
		}
		observeLead(14 * time.Second)
		require.Equal(t, 14*time.Second, observeLead(4*time.Second))
		time.Sleep(maxLag + time.Second)
		require.Equal(t, 4*time.Second, observeLead(4*time.Second))
	})
}
