package versions

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"skerry/test/history/boundedsearch"
)

// maxLockStepCount steps take at most about a CPU minute.
const maxLockStepCount = 85_000_000

// DefaultRetention is a bucket's rule for new versions. The zero value is none.
type DefaultRetention struct {
	Mode   RetentionMode
	Period time.Duration
}

// BucketLock is the history of a bucket's object lock.
type BucketLock struct {
	// Changes are the requests that enable it. No client may protect a null version before one of them is acknowledged.
	Changes []Assignment[DefaultRetention]
	// ClockError bounds the error of the clocks of a majority of the servers.
	ClockError time.Duration
}

// findEnablingTime returns the time from which the lock is certainly enabled, or Never.
func (b BucketLock) findEnablingTime() time.Duration {
	enablingTime := Never
	for _, change := range b.Changes {
		if change.IsAcknowledged {
			enablingTime = min(enablingTime, change.Return)
		}
	}
	return enablingTime
}

// RestrictModes returns changes under the rule that a bucket with object lock is never suspended. It fails for a suspension that follows the lock.
func (b BucketLock) RestrictModes(changes []ModeChange) (restricted []ModeChange, err error) {
	enablingTime := b.findEnablingTime()
	if enablingTime == Never {
		return changes, nil
	}
	restricted = append(restricted, ModeChange{Value: Enabled, Call: enablingTime + 1, Return: enablingTime + 1, IsAcknowledged: true})
	for _, change := range changes {
		if change.Value == Suspended {
			change.Return = min(change.Return, enablingTime)
		}
		if change.Call <= change.Return {
			restricted = append(restricted, change)
		} else if change.IsAcknowledged {
			err = fmt.Errorf("locks: versioning was suspended at %.6f, but object lock was enabled at %.6f", change.Call.Seconds(), enablingTime.Seconds())
		}
	}
	return restricted, err
}

// CheckLocks returns the first version whose protection is wrong in operations, which Check has accepted. The error
// begins with its class: locks, or checker if the search exceeded its limits.
func CheckLocks(operations []Operation, lock BucketLock) error {
	sorted := slices.Clone(operations)
	slices.SortStableFunc(sorted, func(a, b Operation) int { return cmp.Compare(a.Return, b.Return) })
	merged := mergeCompletions(sorted)
	lifetimes, err := computeLifetimes(merged)
	if err != nil {
		return fmt.Errorf("versions: %w", err)
	}
	for _, l := range lifetimes {
		selected := selectOperations(merged, l.ID, l.creation.end)
		if err := lock.checkVersion(l.ID, lock.listInitialStates(l, merged, selected), selected); err != nil {
			return err
		}
	}
	// Nothing replaces the null version of a bucket with object lock.
	enablingTime := lock.findEnablingTime()
	selected := slices.DeleteFunc(selectOperations(merged, NullID, enablingTime), func(op *Operation) bool { return op.Kind != Remove && op.Call <= enablingTime })
	for _, op := range selected {
		if op.Call <= enablingTime && op.Outcome == Succeeded {
			op.Outcome, op.Finality = Unknown, op.Return // It may have removed an earlier null version.
		}
	}
	return lock.checkVersion(NullID, []lockState{{}, {isRemoved: true}}, selected)
}

// selectOperations returns copies of the changes of the version id, and a ReadVersion for each observation. An absence counts only after creationTime.
func selectOperations(operations []*Operation, id string, creationTime time.Duration) (selected []*Operation) {
	for _, original := range operations {
		op := *original
		switch {
		case op.Kind == List && !slices.ContainsFunc(op.Entries, func(entry Entry) bool { return entry.ID == id }):
			op.Kind, op.Outcome = ReadVersion, NotFound
		case op.Kind == List, op.Kind == ReadCurrent && op.ID == id:
			op.Kind = ReadVersion
		case op.ID != id || op.Kind != ReadVersion && op.Kind != Remove && !op.changesProtection():
			continue
		}
		if op.ID, op.Entries = id, nil; op.Outcome != NotFound || op.Call > creationTime {
			selected = append(selected, &op)
		}
	}
	return selected
}

// listInitialStates returns the protections that any write of the version of l can have given it.
func (b BucketLock) listInitialStates(l *lifetime, all, selected []*Operation) (states []lockState) {
	if l.ETag == "" {
		return []lockState{{}}
	}
	for _, write := range all {
		if write != l.write && (l.write != nil || write.Kind != Write || write.Outcome != Unknown || write.ETag != l.ETag) {
			continue
		}
		retentions := []Retention{write.Protection.Retention}
		if write.Protection.Mode == "" {
			retentions = b.listDefaultRetentions(write.Call, l.creation.end, selected)
		}
		for _, retention := range retentions {
			states = append(states, lockState{Protection: Protection{Retention: retention, HasLegalHold: write.Protection.HasLegalHold}})
		}
	}
	return states
}

// listDefaultRetentions represents the ends that a default can have by those that selected can distinguish. Clocks that are ahead may prolong it.
func (b BucketLock) listDefaultRetentions(call, end time.Duration, selected []*Operation) (retentions []Retention) {
	for _, rule := range listPossibleValues(DefaultRetention{}, b.Changes, call, end) {
		if rule.Mode == "" {
			retentions = append(retentions, Retention{})
			continue
		}
		earliest := call + rule.Period - b.ClockError
		ends := []time.Duration{earliest, Never}
		for _, op := range selected {
			if op.Protection.Mode != "" && op.Protection.Until >= earliest {
				ends = append(ends, op.Protection.Until, op.Protection.Until+1)
			}
		}
		slices.Sort(ends)
		for _, until := range slices.Compact(ends) {
			retentions = append(retentions, Retention{Mode: rule.Mode, Until: until})
		}
	}
	return retentions
}

func (b BucketLock) checkVersion(id string, initial []lockState, selected []*Operation) error {
	concernsLock := func(op *Operation) bool { return op.Protection != Protection{} || op.Outcome == Locked }
	if !slices.ContainsFunc(selected, concernsLock) && slices.Contains(initial, lockState{}) {
		return nil
	}
	model := porcupine.NondeterministicModel{
		Init: func() []any { return convertToAny(initial) },
		Step: func(state, input, _ any) []any {
			return convertToAny(state.(lockState).listSuccessors(input.(*Operation), b.ClockError))
		},
	}
	var events []porcupine.Operation
	var text strings.Builder
	for _, op := range selected {
		if end := op.getLatestEffect(); end >= op.Call {
			events = append(events, porcupine.Operation{Input: op, Call: int64(op.Call), Return: int64(end)})
			fmt.Fprintf(&text, "\n   %v", op)
		}
	}
	switch boundedsearch.CheckOperations(model, events, maxLockStepCount) {
	case porcupine.Ok:
		return nil
	case porcupine.Illegal:
		return fmt.Errorf("locks: no order explains the protection of id=%q, which began as one of %+v%s", id, initial, text.String())
	default:
		return fmt.Errorf("%w: the protection of id=%q after stepCount=%d", errSearchLimit, id, maxLockStepCount)
	}
}

func convertToAny(states []lockState) (converted []any) {
	for _, state := range states {
		converted = append(converted, state)
	}
	return converted
}
