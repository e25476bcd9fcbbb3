package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const (
	roundTripResolution = 100 * time.Microsecond
	// maxTrafficRatio allows for a refresh interval more or less in a short measurement.
	maxTrafficRatio = 1.5
)

// measurement describes one phase on one server, or the sum over all servers.
type measurement struct {
	name string
	// HeldCount and GrantedCount are the majority locks and the disks' grants at the end of the phase.
	HeldCount, GrantedCount int
	// These count from the start of the process, and so include the time between phases.
	TotalExpiryCount, TotalAcquisitionCount uint64

	RefreshesPerSecond, ControlBytesPerSecond, HealBytesPerSecond float64
	// RoundTripCounts counts the refreshes by their round trip, rounded up to roundTripResolution.
	RoundTripCounts map[time.Duration]int
}

func countRoundTrips(roundTrips []time.Duration) map[time.Duration]int {
	counts := map[time.Duration]int{}
	for _, roundTrip := range roundTrips {
		counts[roundTrip.Truncate(roundTripResolution)+roundTripResolution]++
	}
	return counts
}

func (m *measurement) add(other measurement) {
	m.HeldCount += other.HeldCount
	m.GrantedCount += other.GrantedCount
	m.TotalExpiryCount += other.TotalExpiryCount
	m.TotalAcquisitionCount += other.TotalAcquisitionCount
	m.RefreshesPerSecond += other.RefreshesPerSecond
	m.ControlBytesPerSecond += other.ControlBytesPerSecond
	m.HealBytesPerSecond += other.HealBytesPerSecond
	if m.RoundTripCounts == nil {
		m.RoundTripCounts = map[time.Duration]int{}
	}
	for roundTrip, count := range other.RoundTripCounts {
		m.RoundTripCounts[roundTrip] += count
	}
}

func (m *measurement) computeQuantile(fraction float64) (roundTrip time.Duration) {
	var remainingCount float64
	for _, count := range m.RoundTripCounts {
		remainingCount += fraction * float64(count)
	}
	for _, roundTrip = range slices.Sorted(maps.Keys(m.RoundTripCounts)) {
		if remainingCount -= float64(m.RoundTripCounts[roundTrip]); remainingCount <= 0 {
			break
		}
	}
	return roundTrip
}

// report holds the sums of each phase.
type report struct{ withoutLocks, acquire, withLocks, saturated, reuse measurement }

func (r *report) formatTable() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "phase\tlocks\tgrants\tacquisitions\texpiries\trefreshes/s\tcontrol KB/s\theal MB/s\trefresh p50\tp99\tp99.9\tmax\t")
	for _, m := range []measurement{r.withoutLocks, r.acquire, r.withLocks, r.saturated, r.reuse} {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%.0f\t%.1f\t%.0f\t%v\t%v\t%v\t%v\t\n",
			m.name, m.HeldCount, m.GrantedCount, m.TotalAcquisitionCount, m.TotalExpiryCount,
			m.RefreshesPerSecond, m.ControlBytesPerSecond/1e3, m.HealBytesPerSecond/1e6,
			m.computeQuantile(0.5), m.computeQuantile(0.99), m.computeQuantile(0.999), m.computeQuantile(1))
	}
	table.Flush()
	return text.String()
}

func (r *report) check(c *command, grantsPerLock int) error {
	var failures []error
	expect := func(isMet bool, format string, arguments ...any) {
		if !isMet {
			failures = append(failures, fmt.Errorf(format, arguments...))
		}
	}
	expect(r.saturated.HeldCount >= c.LockCount && r.saturated.GrantedCount >= c.LockCount*grantsPerLock,
		"expected %d locks with %d grants each after the saturation", c.LockCount, grantsPerLock)
	expect(r.saturated.GrantedCount >= r.withLocks.GrantedCount,
		"grantedCount fell from %d to %d during the saturation", r.withLocks.GrantedCount, r.saturated.GrantedCount)
	expiryCount := r.reuse.TotalExpiryCount - r.withoutLocks.TotalExpiryCount
	expect(expiryCount == 0, "%d leases expired", expiryCount)
	reacquiredCount := r.reuse.TotalAcquisitionCount - r.saturated.TotalAcquisitionCount
	expect(reacquiredCount == 0, "%d locks had to be acquired again", reacquiredCount)
	expect(r.withLocks.RefreshesPerSecond <= maxTrafficRatio*r.withoutLocks.RefreshesPerSecond &&
		r.withLocks.ControlBytesPerSecond <= maxTrafficRatio*r.withoutLocks.ControlBytesPerSecond,
		"refresh traffic grew with the lock count")
	roundTrip := r.saturated.computeQuantile(0.999)
	expect(c.MaxRefresh == 0 || roundTrip <= c.MaxRefresh, "refresh p99.9=%v exceeds max-refresh=%v", roundTrip, c.MaxRefresh)
	return errors.Join(failures...)
}
