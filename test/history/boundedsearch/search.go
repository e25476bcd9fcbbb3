// Package boundedsearch limits Porcupine's search by a number of steps.
// Unlike a timeout, that limit gives the same result on an idle and on an overloaded machine.
package boundedsearch

import (
	"slices"

	"github.com/anishathalye/porcupine"
)

// CheckOperations returns porcupine.Unknown if maxStepCount calls of the model's Step and Equal do not decide whether events are linearizable.
func CheckOperations(model porcupine.NondeterministicModel, events []porcupine.Operation, maxStepCount int64) porcupine.CheckResult {
	remainingStepCount := maxStepCount
	switch {
	case porcupine.CheckOperations(limitModel(model, &remainingStepCount), events):
		return porcupine.Ok
	case remainingStepCount < 0:
		return porcupine.Unknown
	default:
		return porcupine.Illegal
	}
}

// FindLongestLinearization returns the indexes in events of the longest partial linearization that maxStepCount steps find.
func FindLongestLinearization(model porcupine.NondeterministicModel, events []porcupine.Operation, maxStepCount int64) []int {
	_, info := porcupine.CheckOperationsVerbose(limitModel(model, &maxStepCount), events, 0)
	return slices.MaxFunc(append(info.PartialLinearizations()[0], nil), func(a, b []int) int { return len(a) - len(b) })
}

// limitModel returns a model that refuses every operation once remainingStepCount is negative, which ends the search.
func limitModel(model porcupine.NondeterministicModel, remainingStepCount *int64) porcupine.Model {
	limited := model
	limited.Step = func(state, input, output any) []any {
		*remainingStepCount--
		if *remainingStepCount < 0 {
			return nil
		}
		return model.Step(state, input, output)
	}
	limited.Equal = func(first, second any) bool {
		*remainingStepCount--
		if model.Equal == nil {
			return first == second
		}
		return model.Equal(first, second)
	}
	return limited.ToModel()
}
