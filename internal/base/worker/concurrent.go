package worker

import (
	"sync"
	"sync/atomic"
)

// RunConcurrently calls run for each item, on at most limit goroutines, and waits for all calls.
func RunConcurrently[T any](items []T, limit int, run func(index int, item T)) {
	var workers sync.WaitGroup
	var startedCount atomic.Int64
	for range min(limit, len(items)) {
		workers.Go(func() {
			for count := startedCount.Add(1); count <= int64(len(items)); count = startedCount.Add(1) {
				run(int(count-1), items[count-1])
			}
		})
	}
	workers.Wait()
}
