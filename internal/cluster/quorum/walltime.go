package quorum

import (
	"fmt"
	"slices"
	"time"
)

const (
	// maxClockError is the resolution of Last-Modified.
	maxClockError = time.Second
	// correctionLifetime spares most writes the comparison of all clocks.
	correctionLifetime = 100 * time.Millisecond
)

// clockCorrection is what Set.Now adds to the local wall clock.
type clockCorrection struct {
	offset time.Duration
	// The wall clock shows a jump, and the stall.Monitor a freeze. Both invalidate the correction.
	computedAtWall time.Time
	computedAt     time.Duration
}

func (c *clockCorrection) isValid(wall time.Time, now time.Duration) bool {
	return c != nil && wall.Sub(c.computedAtWall).Abs() <= correctionLifetime && now-c.computedAt <= correctionLifetime
}

// Now returns the time of the set: the local one, unless that is far from the median of the set's
// servers. One wrong clock therefore cannot make new data look old enough to be deleted or replaced by a late write.
func (s *Set) Now() time.Time {
	clock := s.Transport.Clock()
	wall, _ := clock.WallTime(s.Transport.Self())
	now := clock.Stalls().Now()
	correction := s.clockCorrection.Load()
	if !correction.isValid(wall, now) {
		correction = &clockCorrection{computedAtWall: wall, computedAt: now}
		if times := s.listWallTimes(clock.EstimateWallTime); len(times) > 0 && times[len(times)/2].Sub(wall).Abs() > maxClockError {
			correction.offset = times[len(times)/2].Sub(wall)
		}
		s.clockCorrection.Store(correction)
	}
	return wall.Add(correction.offset)
}

// EarliestNow returns the lowest value that Now can have on a server that reaches a write quorum,
// apart from maxClockError. It is far from Now only if many of the set's clocks disagree.
func (s *Set) EarliestNow() time.Time {
	times := s.listWallTimes(s.Transport.Clock().EstimateWallTime)
	// That server's median has at least W/2 clocks below it, which may include all unknown ones.
	index := s.WriteQuorum()/2 - (s.DiskCount - len(times))
	if index < 0 {
		return time.Time{}
	}
	return times[index]
}

// listWallTimes returns the clocks of the set's connected servers, in ascending order.
func (s *Set) listWallTimes(readClock func(server int) (wall time.Time, isKnown bool)) []time.Time {
	var times []time.Time
	for _, server := range s.Servers {
		if wall, isKnown := readClock(server); isKnown {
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
	times := s.listWallTimes(s.Transport.Clock().WallTime)
	majority := s.LockQuorum()
	if err := s.checkClockCount(len(times)); err != nil {
		return time.Time{}, err
	}
	return times[len(times)-majority], nil
}

// LatestTime returns the earliest time that the wall clocks of a majority have not passed.
// No minority of wrong clocks can move it back, so it is the time at which a retention starts.
func (s *Set) LatestTime() (time.Time, error) {
	times := s.listWallTimes(s.Transport.Clock().EstimateWallTime)
	if err := s.checkClockCount(len(times)); err != nil {
		return time.Time{}, err
	}
	return times[s.LockQuorum()-1], nil
}

func (s *Set) checkClockCount(clockCount int) error {
	if clockCount < s.LockQuorum() {
		return fmt.Errorf("%w: set=%d has clockCount=%d, expected at least %d", ErrNoQuorum, s.Index, clockCount, s.LockQuorum())
	}
	return nil
}
