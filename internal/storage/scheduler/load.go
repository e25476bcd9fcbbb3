package scheduler

import "time"

const loadWindowDuration = time.Second

// Load describes the calls that returned in the last one to two seconds.
type Load struct {
	IsRotating bool
	// Utilization is the disk time of each class per elapsed time.
	// Commits expand to fill the time that the other classes leave.
	Utilization [ClassCount]float64
	// CommitBytesPerSecond is the rate of CountCommitBytes.
	CommitBytesPerSecond float64
}

type loadWindow struct {
	startTime   time.Time
	diskTimes   [ClassCount]time.Duration
	commitBytes int
}

type loadMeter struct{ previous, current loadWindow }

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
		diskTime := s.load.previous.diskTimes[class] + s.load.current.diskTimes[class]
		load.Utilization[class] = diskTime.Seconds() / elapsed.Seconds()
	}
	return load
}
