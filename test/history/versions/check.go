package versions

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

const contextOperationCount = 12

// Check returns the first violation in the history of a key that had no version before. The last operation
// must be a List, which shows what became of each write without an answer.
//
// The error begins with its class: versions for a wrong fact about one version; linearizability; reordering or finality for
// a history that needs a change to apply after its Deadline or its Finality; or checker if the search exceeded its limits.
func Check(operations []Operation, modeChanges []ModeChange) error {
	if len(operations) == 0 {
		return nil
	}
	checkWith := func(relaxLimits func(*Operation)) error {
		sorted := slices.Clone(operations)
		slices.SortStableFunc(sorted, func(a, b Operation) int { return cmp.Compare(a.Return, b.Return) })
		for index := range sorted {
			relaxLimits(&sorted[index])
		}
		return checkSorted(mergeCompletions(sorted), modeChanges)
	}
	err := checkWith(func(*Operation) {})
	if err == nil || errors.Is(err, errSearchLimit) {
		return err
	}
	if checkWith(func(op *Operation) { op.Finality = Never }) == nil {
		return fmt.Errorf("finality: only a change that became visible too late explains %w", err)
	}
	relaxedErr := checkWith(func(op *Operation) { op.Finality, op.Deadline = Never, Never })
	switch {
	case relaxedErr == nil:
		return fmt.Errorf("reordering: only a change that applied too late explains %w", err)
	case errors.Is(relaxedErr, errSearchLimit):
		relaxedErr = err
	}
	if errors.As(relaxedErr, new(*unexplainedError)) {
		return fmt.Errorf("linearizability: no order explains %w", relaxedErr)
	}
	return fmt.Errorf("versions: %w", relaxedErr)
}

func checkSorted(operations []*Operation, modeChanges []ModeChange) error {
	if last := operations[len(operations)-1]; last.Kind != List {
		return fmt.Errorf("%w: the last operation is %v, expected a listing", errSearchLimit, last)
	}
	lifetimes, err := computeLifetimes(operations)
	if err != nil {
		return err
	}
	steps, err := listSteps(operations, lifetimes, modeChanges)
	if err != nil {
		return err
	}
	unexplained, err := findUnexplainedStep(steps, lifetimes)
	if unexplained != nil {
		return &unexplainedError{step: unexplained, operations: operations}
	}
	return err
}

// mergeCompletions replaces the attempts that may have completed one upload by one write, with the latest of their limits.
// A repetition of an acknowledged one becomes a read of the same version, unless it names another.
func mergeCompletions(sorted []Operation) (merged []*Operation) {
	firstAttempts := map[string]*Operation{}
	for index := range sorted {
		op := &sorted[index]
		first := firstAttempts[op.Upload]
		switch {
		case op.Upload == "" || op.Outcome != Succeeded && op.Outcome != Unknown:
		case first == nil:
			firstAttempts[op.Upload] = op
		case first.Outcome == Unknown:
			op.Call, op.Deadline, op.Finality = first.Call, max(op.Deadline, first.Deadline), max(op.Finality, first.Finality)
			merged = slices.DeleteFunc(merged, func(other *Operation) bool { return other == first })
			firstAttempts[op.Upload] = op
		case op.Outcome == Unknown || op.Version == first.Version:
			continue
		default:
			op.Kind, op.Call = ReadVersion, first.Call
		}
		merged = append(merged, op)
	}
	return merged
}

// unexplainedError reports the first step at whose end no order remains.
type unexplainedError struct {
	step       *step
	operations []*Operation // by Return
}

func (e *unexplainedError) Error() string {
	var text strings.Builder
	text.WriteString(e.step.String())
	index := max(0, slices.IndexFunc(e.operations, func(op *Operation) bool { return op.Return >= e.step.end }))
	for _, op := range e.operations[max(0, index-contextOperationCount):min(len(e.operations), index+contextOperationCount/2)] {
		fmt.Fprintf(&text, "\n   %v", op)
	}
	return text.String()
}
