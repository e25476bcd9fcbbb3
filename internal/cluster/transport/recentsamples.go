package transport

import (
	"cmp"
	"time"
)

// recentSamples tracks the lowest and the highest sample of a sliding period, in constant space.
type recentSamples[T cmp.Ordered] struct {
	// lifetime is the longest time for which a sample counts. It may expire up to one slot earlier.
	lifetime time.Duration
	slots    [4]sampleSlot[T]
}

// sampleSlot summarizes the samples of one part of the period.
type sampleSlot[T cmp.Ordered] struct {
	lowest, highest T
	expiresAt       time.Duration
}

func (r *recentSamples[T]) addSample(sample T, now time.Duration) {
	slotDuration := r.lifetime / time.Duration(len(r.slots))
	slot := &r.slots[int(now/slotDuration)%len(r.slots)]
	if slot.expiresAt <= now {
		*slot = sampleSlot[T]{lowest: sample, highest: sample, expiresAt: now.Truncate(slotDuration) + r.lifetime}
	}
	slot.lowest = min(slot.lowest, sample)
	slot.highest = max(slot.highest, sample)
}

// getRange returns false if all samples have expired.
func (r *recentSamples[T]) getRange(now time.Duration) (lowest, highest T, found bool) {
	for _, slot := range r.slots {
		switch {
		case slot.expiresAt <= now:
		case found:
			lowest, highest = min(lowest, slot.lowest), max(highest, slot.highest)
		default:
			lowest, highest, found = slot.lowest, slot.highest, true
		}
	}
	return lowest, highest, found
}
