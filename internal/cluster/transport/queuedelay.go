package transport

import "time"

// delaySampler measures how long messages wait in one classQueue. It follows one
// message at a time, so it reads the clock at most once per batch.
type delaySampler struct {
	enqueuedAt time.Duration
	// remainingBytes must leave before the sampled message has left; 0 if none is sampled.
	remainingBytes int
	average        time.Duration
}

func (d *delaySampler) observeEnqueue(queueSize int, clock monotonicClock) {
	if d.remainingBytes == 0 {
		d.enqueuedAt, d.remainingBytes = clock.now(), queueSize
	}
}

// observeDequeue accounts for sentBytes that have left, after which queueSize bytes remain.
func (d *delaySampler) observeDequeue(sentBytes, queueSize int, now time.Duration) {
	const sampleCount = 8
	if d.remainingBytes == 0 {
		return
	}
	d.remainingBytes = max(0, min(d.remainingBytes-sentBytes, queueSize))
	if d.remainingBytes == 0 {
		d.average += (now - d.enqueuedAt - d.average) / sampleCount
	}
}

// estimateDelay returns the moving average, or the age of the sampled message if that is higher.
func (d *delaySampler) estimateDelay(now time.Duration) time.Duration {
	if d.remainingBytes == 0 {
		return d.average
	}
	return max(d.average, now-d.enqueuedAt)
}

func (s *sender) getQueueDelays() (delays [ClassCount]time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for class := range ClassCount {
		delays[class] = s.delays[class].estimateDelay(s.clock.now())
	}
	return delays
}
