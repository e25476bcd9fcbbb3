package versions

import (
	"slices"
	"time"
)

// RetentionMode is empty for a version without a retention.
type RetentionMode string

const (
	Governance RetentionMode = "governance"
	Compliance RetentionMode = "compliance"
)

// Retention ends at Until, on the clock of the history.
type Retention struct {
	Mode  RetentionMode
	Until time.Duration
}

// Protection is the object lock of one version.
type Protection struct {
	Retention
	HasLegalHold bool
}

func (op *Operation) changesProtection() bool {
	return op.Kind == SetRetention || op.Kind == SetLegalHold
}

// lockState is one version after some order of its operations.
type lockState struct {
	Protection
	isRemoved bool
	// earliestTime has passed, because a change has relied on the end of a retention.
	earliestTime time.Duration
	// latestCall covers the acknowledged changes of Protection.
	latestCall time.Duration
}

// needsExpiry reports whether the retention of s forbids op for as long as it lasts.
func (s *lockState) needsExpiry(op *Operation) bool {
	isExtension := op.Kind == SetRetention && op.Protection.Mode == s.Mode && op.Protection.Until >= s.Until
	return s.Mode != "" && op.Kind != SetLegalHold && !isExtension && (s.Mode == Compliance || !op.BypassesGovernance)
}

// listSuccessors is the sequential specification of a version's protection. It returns no state if s contradicts op.
// A read stands for every operation that has only observed the version.
func (s lockState) listSuccessors(op *Operation, clockError time.Duration) (successors []lockState) {
	if op.Outcome == Unknown {
		successors = append(successors, s)
	}
	isHeld := op.Kind == Remove && s.HasLegalHold
	isConsistent := false
	switch {
	case op.Outcome == NotFound:
		isConsistent = s.isRemoved
	case s.isRemoved:
		isConsistent = op.Kind == Remove && op.Outcome == Succeeded
	case op.Outcome == Locked:
		// Servers whose clocks are behind may refuse for longer than necessary.
		isConsistent = isHeld || s.needsExpiry(op)
	case op.Kind == ReadVersion:
		isConsistent = !op.HasProtection || op.Protection == s.Protection
	case !isHeld && (op.Kind == Remove || s.latestCall <= op.Deadline):
		s, isConsistent = s.applyChange(op, clockError), true
	}
	if isConsistent && s.earliestTime <= op.getLatestEffect() && !slices.Contains(successors, s) {
		successors = append(successors, s)
	}
	return successors
}

func (s lockState) applyChange(op *Operation, clockError time.Duration) lockState {
	if s.needsExpiry(op) {
		s.earliestTime = max(s.earliestTime, s.Until-clockError)
	}
	switch op.Kind {
	case Remove:
		return lockState{isRemoved: true, earliestTime: s.earliestTime}
	case SetRetention:
		s.Retention = op.Protection.Retention
	default:
		s.HasLegalHold = op.Protection.HasLegalHold
	}
	if op.Outcome == Succeeded {
		s.latestCall = max(s.latestCall, op.Call)
	}
	return s
}
