package scheduler

import "time"

const (
	// A read is slow if it took at least as long as on the fastest hard disks.
	minSeekTime               = 4 * time.Millisecond
	maxHardDiskBytesPerSecond = 400e6
	// A read is fast if it took less than 1/fastReadDivisor of that. Sequential reads of a hard
	// disk are neither slow nor fast.
	fastReadDivisor = 3

	// readWeight is the change of the score for a slow read, and for a fast one that is known to
	// have missed the page cache.
	readWeight = 8
	// rotatingScore is reached by 12 consecutive slow reads.
	rotatingScore = 12 * readWeight
)

// seekDetector decides whether a device is rotating. The kernel's flag cannot: virtual disks and
// RAID controllers report either value for either medium. Neither can the duration of a sync,
// which is several milliseconds on many devices that serve reads in parallel.
type seekDetector struct {
	// score is between 0 and rotatingScore. The decision changes only at these bounds.
	score      int
	isRotating bool
}

// observeRead returns the decision after a read of size bytes.
func (d *seekDetector) observeRead(size int, serviceTime time.Duration) (isRotating bool) {
	slowTime := minSeekTime + time.Duration(size)*time.Second/maxHardDiskBytesPerSecond
	isFast := serviceTime < slowTime/fastReadDivisor
	switch {
	case serviceTime >= slowTime:
		d.score = min(d.score+readWeight, rotatingScore)
	case isFast && d.isRotating:
		// On a rotating disk, callers serve cached reads without the Scheduler.
		d.score = max(d.score-readWeight, 0)
	case isFast:
		d.score = max(d.score-1, 0)
	}
	if d.score == 0 || d.score == rotatingScore {
		d.isRotating = d.score == rotatingScore
	}
	return d.isRotating
}
