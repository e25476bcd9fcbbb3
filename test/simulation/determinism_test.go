//go:build runtimeoverlay

package simulation

import (
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/assert"

	"skerry/internal/testutil/virtualtime"
)

func TestRuntimeStartsAfterAllOtherGoroutinesHaveRun(t *testing.T) {
	const goroutineCount = 10
	finishedCount := 0
	for range goroutineCount {
		go func() {
			// A busy loop has the same effect on real timers as a thread that the kernel does not run.
			for start := time.Now(); time.Since(start) < 2*time.Millisecond; {
			}
			finishedCount++
		}()
	}
	defer seedRuntime(&scenario{})()
	assert.Equal(t, goroutineCount, finishedCount)
}

func TestRuntimeCollectsGarbageWithoutChangingTheSchedule(t *testing.T) {
	expectedDraws, cycleCount := recordDraws(t, 1<<30)
	assert.Zero(t, cycleCount)
	actualDraws, cycleCount := recordDraws(t, 16<<20)
	assert.Positive(t, cycleCount)
	assert.Equal(t, expectedDraws, actualDraws)
}

// recordDraws returns random numbers that depend on the order of goroutines, on the contents
// of a sync.Pool and on weak pointers, and the number of garbage collections at memoryLimitBytes.
func recordDraws(t *testing.T, memoryLimitBytes int64) (draws [8]uint64, cycleCount int64) {
	var before, after debug.GCStats
	debug.ReadGCStats(&before)
	defer seedRuntime(&scenario{seed: 1})()
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(memoryLimitBytes))
	virtualtime.Test(t, func(*testing.T) {
		pool := sync.Pool{New: func() any { return new(rand.Uint64()) }}
		var cached weak.Pointer[[4]uint64]
		for round := range 8 {
			pool.Put(pool.Get())
			if cached.Value() == nil {
				cached = weak.Make(&[4]uint64{rand.Uint64()})
			}
			var workers sync.WaitGroup
			for index := range draws {
				workers.Go(func() {
					for range 10 {
						runtime.KeepAlive(make([]byte, 1<<18+round))
						runtime.Gosched()
						draws[index] += rand.Uint64()
						time.Sleep(time.Millisecond)
					}
				})
			}
			workers.Wait()
		}
	})
	debug.ReadGCStats(&after)
	return draws, after.NumGC - before.NumGC
}
