package quorum

import (
	"fmt"
	"slices"
	"time"
)

const (
	// maxClockError is the resolution of Last-Modified, and exceeds the age of a responsive peer's clock sample.
	maxClockError = time.Second
	// correctionLifetime spares most writes the comparison of all clocks.
	correctionLifetime = 100 * time.Millisecond
)

// clockCorrection is what Set.Now adds to the local wall clock.
type clockCorrection struct {
	offset     time.Duration
	computedAt time.Time // by the wall clock, so that a jump invalidates the correction
}

// Now returns the time to store with a write: the local one, unless that is far from the median of the set's
// servers. One wrong clock therefore cannot make new data look old enough to be deleted.
func (s *Set) Now() time.Time {
	now, _ := s.Transport.Clock().WallTime(s.Transport.Self())
	correction := s.clockCorrection.Load()
	if correction == nil || now.Sub(correction.computedAt).Abs() > correctionLifetime {
		correction = &clockCorrection{computedAt: now}
		if times := s.listWallTimes(); len(times) > 0 && times[len(times)/2].Sub(now).Abs() > maxClockError {
			correction.offset = times[len(times)/2].Sub(now)
		}
		s.clockCorrection.Store(correction)
	}
	return now.Add(correction.offset)
}

// listWallTimes returns the clocks of the set's connected servers, in ascending order.
func (s *Set) listWallTimes() []time.Time {
	var times []time.Time
	for _, server := range s.Servers {
		if wall, isKnown := s.Transport.Clock().WallTime(server); isKnown {
			times = append(times, wall)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times
}

// MajorityTime returns the latest time that the wall clocks of a majority of the set's servers
// have reached. No minority of wrong clocks can move it ahead, so it is the time by which to
// delete anything. It is behind only if clocks that are behind are needed for a majority.
func (s *Set) MajorityTime() (time.Time, error) {
	times := s.listWallTimes()
	majority := s.LockQuorum()
	if len(times) < majority {
		return time.Time{}, fmt.Errorf("%w: set=%d has clockCount=%d, expected at least %d", ErrNoQuorum, s.Index, len(times), majority)
	}
	return times[len(times)-majority], nil
}
