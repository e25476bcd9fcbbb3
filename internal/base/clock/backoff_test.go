package clock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/base/clock"
)

func TestBackoffDoublesUpToMax(t *testing.T) {
	exact := clock.Backoff{Min: time.Second, Max: 5 * time.Second}
	jittered := clock.Backoff{Min: time.Second, Max: 5 * time.Second, HasJitter: true}
	for _, seconds := range []int{1, 2, 4, 5, 5} {
		expected := time.Duration(seconds) * time.Second
		assert.Equal(t, expected, exact.NextDelay())
		assert.Less(t, jittered.NextDelay(), expected)
	}
	exact.Reset()
	assert.Equal(t, time.Second, exact.NextDelay())
}
