package clock

const (
	ContinuityTimeout     = continuityTimeout
	AssumedFreezeDuration = assumedFreezeDuration
)

// ForgetSamples uncounts the latest sampleCount samples from peer, as a restore from a snapshot would.
func (c *Clock) ForgetSamples(peer int, sampleCount uint64) {
	state := c.getPeer(peer)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.receivedCount -= sampleCount
}
