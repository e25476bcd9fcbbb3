package decay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestValueIsTheRecentCountPerWindow(t *testing.T) {
	var counter Counter
	now := time.Unix(1e9, 0)
	for range 10_000 {
		now = now.Add(Window / 1000)
		counter.Add(now)
	}
	assert.InDelta(t, 1000, counter.Value(now), 1)
	assert.InDelta(t, 1000, counter.Value(now.Add(-time.Hour)), 1)
	assert.Zero(t, counter.Value(now.Add(Window+time.Second)))
}
