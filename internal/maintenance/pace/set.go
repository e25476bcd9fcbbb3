package pace

import "time"

const (
	// SetLoadInterval is the period of Pacer.ObserveSet.
	SetLoadInterval = time.Second

	// targetDiskLatency lets a client's I/O on a hard disk wait for one healing read and two small calls.
	// A lightly loaded disk meets it at any rebuild rate. It is absolute, unlike the target for
	// requests: one healing read already doubles the p99 of an otherwise idle hard disk.
	targetDiskLatency = 55 * time.Millisecond
	// maxFlashLatency is less than a seek.
	maxFlashLatency = 4 * time.Millisecond
	// These bound one adjustment. A report covers the past 2 s, so larger steps would overshoot.
	minSetAdjustment, maxSetAdjustment = 0.5, 1.5
)

// SetLoad describes the disks of an erasure set.
type SetLoad struct {
	// TailLatency is the p99 of client I/O on the busiest disks, or 0 if there is none.
	TailLatency time.Duration
	// LostDiskCount counts the disks that are being rebuilt or need a replacement.
	LostDiskCount int
	// IsRotating means that reads cost seeks, so that batches must be large.
	IsRotating bool
}

// setController holds the duty cycle that a set's disks permit. The zero value sets no limit.
type setController struct {
	load      SetLoad
	dutyCycle float64
}

// adjust returns the controller after one more report. On hard disks, the first load after an idle
// period starts from the floor, since the peak may return at once. Flash starts from the maximum,
// because a rebuild's own index reads also count as load.
func (c setController) adjust(load SetLoad, limits Limits) setController {
	if load.TailLatency == 0 {
		return setController{load: load}
	}
	if c.load.TailLatency == 0 && load.TailLatency < maxFlashLatency {
		c.dutyCycle = limits.MaxDutyCycle
	}
	ratio := float64(targetDiskLatency) / float64(load.TailLatency)
	// Latency rises far more slowly than the rate, hence the square.
	factor := min(max(ratio*ratio, minSetAdjustment), maxSetAdjustment)
	return setController{load: load, dutyCycle: limits.clamp(limits.clamp(c.dutyCycle) * factor)}
}

// limit combines the server's duty cycle with the set's. Each further lost disk brings the set
// closer to losing data, so it raises the floor.
func (c setController) limit(dutyCycle float64, limits Limits) float64 {
	if c.load.TailLatency > 0 {
		dutyCycle = min(dutyCycle, c.dutyCycle)
	}
	return limits.clamp(max(dutyCycle, limits.MinDutyCycle*float64(c.load.LostDiskCount)))
}
