package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"
)

const (
	checkTimeout = 5 * time.Minute
	// Porcupine's memory is quadratic in the length of a key's history.
	checkConcurrency      = 4
	maxReportedViolations = 10
	contextOperationCount = 15
)

// Check returns the wrong responses, and the keys whose history Porcupine does
// not prove linearizable. All requests must have completed. With versions, the last ones must be those of ReadBack.
func (r *Recorder) Check() error {
	keys := r.ListKeys()
	results := make([]error, len(keys))
	var group errgroup.Group
	group.SetLimit(checkConcurrency)
	for index, key := range keys {
		group.Go(func() error {
			if r.HasVersions() {
				results[index] = r.checkVersions(key)
			} else {
				results[index] = CheckKey(append(r.ListOperations(key), r.listBucketDeletions()...))
			}
			return results[index]
		})
	}
	firstErr := group.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if firstErr == nil && len(r.violations) == 0 {
		return nil
	}
	violations := append(slices.DeleteFunc(results, func(err error) bool { return err == nil }), r.violations...)
	return fmt.Errorf("%d violations:\n%w", len(violations), errors.Join(violations[:min(len(violations), maxReportedViolations)]...))
}

// CheckKey checks that operations on one initially absent key are linearizable, and that no write applied too late.
func CheckKey(operations []*Operation) error {
	operations = mergeCompletions(operations)
	var events []porcupine.Operation
	for _, op := range selectConstraints(operations) {
		event := porcupine.Operation{Input: op, Call: int64(op.Call), Return: int64(op.Return)}
		if op.Outcome == Unknown {
			event.Return = event.Call // The event only adds op to register.pending.
		}
		events = append(events, event)
	}
	switch porcupine.CheckOperationsTimeout(newModel(true), events, checkTimeout) {
	case porcupine.Ok:
		return nil
	case porcupine.Illegal:
		problem := "is not linearizable"
		isLinearizable := porcupine.CheckOperationsTimeout(newModel(false), events, checkTimeout) == porcupine.Ok
		if isLinearizable {
			problem = "has a write that applied too late"
		}
		unexplained := findUnexplained(newModel(isLinearizable), events)
		return fmt.Errorf("key=%q %s:%s", operations[0].Key, problem, formatContext(operations, unexplained))
	default:
		return fmt.Errorf("key=%q: no linearization of %d operations within timeout=%v", operations[0].Key, len(events), checkTimeout)
	}
}

// mergeCompletions replaces the attempts that may have completed one upload by one write, with the
// latest of their limits. It ends at the first success, after which no attempt may have an effect.
func mergeCompletions(operations []*Operation) (merged []*Operation) {
	indexes := map[string]int{} // in merged, by ETag
	for _, op := range sortByReturn(operations) {
		index, isRetry := indexes[op.ETag]
		switch {
		case op.Kind != Multipart || op.Outcome != Succeeded && op.Outcome != Unknown:
			merged = append(merged, op)
		case !isRetry:
			indexes[op.ETag] = len(merged)
			merged = append(merged, op)
		case merged[index].Outcome == Unknown:
			combined := *op
			combined.Call = merged[index].Call
			if merged[index].Delivery == 0 {
				combined.Delivery = 0
			}
			merged[index] = &combined
		}
	}
	return merged
}

// selectConstraints omits the operations that the others imply, because the
// search is exponential in the number of concurrent ones. An ETag is current
// during one interval. If that overlaps the read that returned first and the read
// that was called last, it overlaps every read of the ETag. Likewise, of the
// writes that were refused for one IfMatch, the first to return implies the others.
// So does an earlier acknowledgment of the write that replaced that ETag.
func selectConstraints(operations []*Operation) (selected []*Operation) {
	firstRead, lastRead, firstRefusal := map[string]*Operation{}, map[string]*Operation{}, map[string]*Operation{}
	isReplaced := map[string]bool{}
	for _, op := range sortByReturn(operations) {
		if op.Outcome == Succeeded && op.IsWrite() && op.IfMatch != "" && op.ETag != op.IfMatch {
			isReplaced[op.IfMatch] = true
		}
		switch {
		case op.Outcome == Failed, op.Kind == DeleteBucket && op.Outcome != Succeeded:
		case op.Outcome == Succeeded && !op.IsWrite() && op.ETag != absent:
			if first := firstRead[op.ETag]; first == nil {
				firstRead[op.ETag], selected = op, append(selected, op)
			} else if op.Call > cmp.Or(lastRead[op.ETag], first).Call {
				lastRead[op.ETag] = op
			}
		case op.Outcome == PreconditionFailed && op.IfMatch != "":
			if firstRefusal[op.IfMatch] == nil && !isReplaced[op.IfMatch] {
				firstRefusal[op.IfMatch], selected = op, append(selected, op)
			}
		default:
			selected = append(selected, op)
		}
	}
	for _, op := range lastRead {
		selected = append(selected, op)
	}
	return sortByReturn(selected)
}

func sortByReturn(operations []*Operation) []*Operation {
	return slices.SortedFunc(slices.Values(operations), func(a, b *Operation) int { return cmp.Compare(a.Return, b.Return) })
}

// findUnexplained returns the first of events that is not in the longest partial linearization.
func findUnexplained(model porcupine.Model, events []porcupine.Operation) *Operation {
	_, info := porcupine.CheckOperationsVerbose(model, events, checkTimeout)
	var longest []int
	for _, partial := range info.PartialLinearizations()[0] {
		if len(partial) > len(longest) {
			longest = slices.Sorted(slices.Values(partial))
		}
	}
	index := 0
	for index < len(longest) && longest[index] == index {
		index++
	}
	return events[index].Input.(*Operation)
}

// formatContext lists the operations that returned around unexplained, which it marks.
func formatContext(operations []*Operation, unexplained *Operation) string {
	sorted := sortByReturn(operations)
	index := slices.Index(sorted, unexplained)
	var text strings.Builder
	for _, op := range sorted[max(0, index-contextOperationCount):min(len(sorted), index+contextOperationCount/2)] {
		marker := "   "
		if op == unexplained {
			marker = "-> "
		}
		fmt.Fprintf(&text, "\n%s%v", marker, op)
	}
	return text.String()
}
