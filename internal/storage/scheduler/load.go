package scheduler

import (
	"math"
	"time"
)

const (
	loadWindowDuration = time.Second
	// smoothingTime is a time constant. It covers about a hundred reads, which keeps the noise of their utilization below a tenth.
	smoothingTime = 3 * time.Second
)

// Load describes the calls that returned in the last one to two seconds.
type Load struct {
	IsRotating bool
	// Utilization is the disk time of each class per elapsed time.
	// Commits expand to fill the time that the other classes leave.
	Utilization [ClassCount]float64
	// CommitBytesPerSecond is the rate of CountCommitBytes.
	CommitBytesPerSecond float64
}

// HasHealingBacklog reports whether healing uses most of the share of a hard disk that it gets under any load.
func (l Load) HasHealingBacklog() bool {
	return l.IsRotating && l.Utilization[Heal] > policies[Heal].share*2/3
}

type loadWindow struct {
	startTime   time.Time
	diskTimes   [ClassCount]time.Duration
	commitBytes int
}

type loadMeter struct {
	previous, current loadWindow
	// smoothReadUtilization is a moving average for Client reads, as of lastEndTime.
	smoothReadUtilization float64
	lastEndTime           time.Time
}

func (m *loadMeter) advanceWindows(now time.Time) {
	switch age := now.Sub(m.current.startTime); {
	case age >= 2*loadWindowDuration:
		m.previous = loadWindow{startTime: now.Add(-loadWindowDuration)}
		m.current = loadWindow{startTime: now}
	case age >= loadWindowDuration:
		m.previous = m.current
		m.current = loadWindow{startTime: m.previous.startTime.Add(loadWindowDuration)}
	}
}

func (m *loadMeter) recordCall(class Class, diskTime time.Duration, endTime time.Time) {
	m.advanceWindows(endTime)
	m.current.diskTimes[class] += diskTime
	m.smoothReadUtilization *= math.Exp(-endTime.Sub(m.lastEndTime).Seconds() / smoothingTime.Seconds())
	m.lastEndTime = endTime
	if class == Client {
		m.smoothReadUtilization += diskTime.Seconds() / smoothingTime.Seconds()
	}
}

func (m *loadMeter) computeUtilization(class Class, now time.Time) float64 {
	m.advanceWindows(now)
	diskTime := m.previous.diskTimes[class] + m.current.diskTimes[class]
	return diskTime.Seconds() / now.Sub(m.previous.startTime).Seconds()
}

// CountCommitBytes adds the size of a commit to the load.
func (s *Scheduler) CountCommitBytes(byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.load.advanceWindows(time.Now())
	s.load.current.commitBytes += byteCount
}

// GetLoad returns the recent load of the device.
func (s *Scheduler) GetLoad() Load {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.load.advanceWindows(now)
	elapsed := now.Sub(s.load.previous.startTime)
	load := Load{IsRotating: s.IsRotating()}
	load.CommitBytesPerSecond = float64(s.load.previous.commitBytes+s.load.current.commitBytes) / elapsed.Seconds()
	for class := range ClassCount {
		load.Utilization[class] = s.load.computeUtilization(class, now)
	}
	return load
}
