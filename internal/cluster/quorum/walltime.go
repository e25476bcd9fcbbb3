package quorum

import (
	"fmt"
	"slices"
	"time"
)

// MajorityTime returns the latest time that the wall clocks of a majority of the set's servers
// have reached. No minority of wrong clocks can move it ahead, so it is the time by which to
// delete anything. It is behind only if clocks that are behind are needed for a majority.
func (s *Set) MajorityTime() (time.Time, error) {
	var times []time.Time
	for _, server := range s.Servers {
		if wall, isKnown := s.Transport.WallTime(server); isKnown {
			times = append(times, wall)
		}
	}
	majority := s.LockQuorum()
	if len(times) < majority {
		return time.Time{}, fmt.Errorf("%w: set=%d has clockCount=%d, expected at least %d", ErrNoQuorum, s.Index, len(times), majority)
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)-majority], nil
}
