package boundedsearch

import (
	"testing"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
)

// newCounterModel has operations that add their input to a counter, and optionally return its new value.
func newCounterModel() porcupine.NondeterministicModel {
	return porcupine.NondeterministicModel{
		Init: func() []any { return []any{0} },
		Step: func(state, input, output any) []any {
			sum := state.(int) + input.(int)
			if output != nil && output != sum {
				return nil
			}
			return []any{sum}
		},
	}
}

// newHistory returns incrementCount concurrent increments, followed by a read that returns readValue.
func newHistory(incrementCount, readValue int) (events []porcupine.Operation) {
	for range incrementCount {
		events = append(events, porcupine.Operation{Input: 1, Call: 0, Return: 1})
	}
	return append(events, porcupine.Operation{Input: 0, Output: readValue, Call: 2, Return: 3})
}

func TestCheckOperationsEndsAtMaxStepCount(t *testing.T) {
	assert.Equal(t, porcupine.Ok, CheckOperations(newCounterModel(), newHistory(4, 4), 5))
	assert.Equal(t, porcupine.Unknown, CheckOperations(newCounterModel(), newHistory(4, 4), 4))
	assert.Equal(t, porcupine.Illegal, CheckOperations(newCounterModel(), newHistory(4, 3), 1000))
	assert.Equal(t, porcupine.Unknown, CheckOperations(newCounterModel(), newHistory(60, 3), 1000), "the search has 2^60 states")
}

func TestFindLongestLinearizationOmitsTheWrongRead(t *testing.T) {
	for _, incrementCount := range []int{2, 60} {
		assert.Len(t, FindLongestLinearization(newCounterModel(), newHistory(incrementCount, 0), 1000), incrementCount)
	}
}
