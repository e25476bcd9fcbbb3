package scheduler

import (
	"slices"
	"time"
)

const (
	loadWindowDuration = time.Second
	// maxWindowSamples exceeds the calls that a hard disk completes in a window. On a faster
	// device the latest calls represent the window.
	maxWindowSamples = 256
)

// Load describes the calls that returned in the last one to two seconds.
type Load struct {
	IsRotating bool
	// ForegroundCount is the number of Client and Commit calls.
	ForegroundCount int
	// ForegroundP99 is the 99th percentile of their queueing and service time, or 0 without calls.
	ForegroundP99 time.Duration
	// Utilization is the disk time of each class per elapsed time.
	// Commits expand to fill the time that the other classes leave.
	Utilization [ClassCount]float64
}

type loadWindow struct {
	startTime       time.Time
	serviceTimes    [ClassCount]time.Duration
	foregroundCount int
	latencies       [maxWindowSamples]time.Duration
}

func (w *loadWindow) getLatencies() []time.Duration {
	return w.latencies[:min(w.foregroundCount, maxWindowSamples)]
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

func (m *loadMeter) recordCall(call *slot, diskTime time.Duration, endTime time.Time) {
	m.advanceWindows(endTime)
	window := &m.current
	window.serviceTimes[call.class] += diskTime
	if call.class.isForeground() {
		window.latencies[window.foregroundCount%maxWindowSamples] = endTime.Sub(call.arrivalTime)
		window.foregroundCount++
	}
}

// GetLoad returns the recent load of the device.
func (s *Scheduler) GetLoad() Load {
	now := time.Now()
	meter := s.copyLoadMeter()
	meter.advanceWindows(now)
	load := Load{IsRotating: s.IsRotating(), ForegroundCount: meter.previous.foregroundCount + meter.current.foregroundCount}
	latencies := slices.Concat(meter.previous.getLatencies(), meter.current.getLatencies())
	if len(latencies) > 0 {
		slices.Sort(latencies)
		load.ForegroundP99 = latencies[len(latencies)*99/100]
	}
	elapsed := now.Sub(meter.previous.startTime)
	for class := range ClassCount {
		serviceTime := meter.previous.serviceTimes[class] + meter.current.serviceTimes[class]
		load.Utilization[class] = serviceTime.Seconds() / elapsed.Seconds()
	}
	return load
}

func (s *Scheduler) copyLoadMeter() loadMeter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.load
}
