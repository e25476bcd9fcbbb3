package simulation

import (
	"math"
	"time"
)

const (
	// reorderingLimit is the documented bound: a write never replaces one that began more than
	// this long after it was sent. It is repeated here so that a change of the product fails the test.
	reorderingLimit = 5 * time.Second
	// abandonedWriteLifetime is how long after its response or the end of its connection a
	// write may still overtake newer ones: the lifetime of a write ticket, plus one second.
	abandonedWriteLifetime = 4 * time.Second
	// finalityLimit is the documented time after which a write with an unknown outcome has applied or never will.
	finalityLimit = 15 * time.Second
	// maxServerDelay bounds how long faults keep a delivered request from its holder.
	maxServerDelay = time.Minute
)

// period is an interval between two values of getElapsed.
type period struct{ start, end time.Duration }

// writeLimits holds the bounds that docs/guarantees.md sets for one write.
type writeLimits struct {
	// deadline is the latest call time of a write that it may replace.
	deadline time.Duration
	// bucketDeadline is the latest call time of a deletion of its bucket after which it may take effect.
	bucketDeadline time.Duration
	// finalityTime is the latest call time of a read after which it may take effect.
	finalityTime time.Duration
}

func (h *history) computeWriteLimits(operations []operation, index int) writeLimits {
	op := operations[index]
	limits := writeLimits{deadline: op.deliveryTime + reorderingLimit, finalityTime: h.findFinalityTime(op)}
	if op.isDelayed() && op.isSigned() && !resemblesRetry(operations, index) {
		limits.deadline = min(limits.deadline, op.sendTime+reorderingLimit+h.computeHiddenDelay(op.transmission))
	}
	if op.ending != leftOpen {
		limits.deadline = min(limits.deadline, op.response.elapsed+abandonedWriteLifetime)
	}
	limits.bucketDeadline = limits.deadline
	if op.isCompletion() {
		limits.bucketDeadline = min(limits.bucketDeadline, op.uploadCreation.elapsed)
	} else if op.ending == answered {
		limits.bucketDeadline = min(limits.bucketDeadline, op.response.elapsed)
	}
	return limits
}

// mergeLimits returns limits that allow everything that a or b allows.
func mergeLimits(a, b writeLimits) writeLimits {
	return writeLimits{
		deadline:       max(a.deadline, b.deadline),
		bucketDeadline: max(a.bucketDeadline, b.bucketDeadline),
		finalityTime:   max(a.finalityTime, b.finalityTime),
	}
}

// computeHiddenDelay returns how much of a request's delay wrong clocks can conceal.
func (h *history) computeHiddenDelay(sent transmission) time.Duration {
	isSignedInFuture := sent.clockSkew > sent.deliveryTime-sent.sendTime+maxServerDelay+h.serverClockError
	if isSignedInFuture {
		return h.serverClockError
	}
	return h.serverClockError + max(0, sent.clockSkew)
}

// resemblesRetry reports whether an identical request was signed at about the same time, and was not answered first.
// If both are delayed, no server can tell them from the two attempts of a client with a wrong clock.
func resemblesRetry(operations []operation, index int) bool {
	op := operations[index]
	for otherIndex, other := range operations {
		isIdentical := otherIndex != index && other.signature.Fingerprint == op.signature.Fingerprint
		wasAnsweredFirst := other.ending == answered && other.response.elapsed <= op.sendTime
		if isIdentical && !wasAnsweredFirst && other.signature.Time.Sub(op.signature.Time).Abs() < reorderingLimit {
			return true
		}
	}
	return false
}

// findFinalityTime returns the time by which op has had a write quorum for finalityLimit.
func (h *history) findFinalityTime(op operation) time.Duration {
	for _, quorumPeriod := range h.quorumPeriods {
		finalityTime := max(quorumPeriod.start, op.deliveryTime+op.processingTime) + finalityLimit
		if op.outcome == unknown && finalityTime <= quorumPeriod.end {
			return finalityTime
		}
	}
	return math.MaxInt64
}
