package server

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"skerry/internal/base/clock"
)

const (
	// minProcessorCount lets lease refreshes run beside one busy goroutine.
	minProcessorCount = 2
	// oversubscriptionFactor lets a server with several large transfers use cores
	// that colocated servers leave idle. See journal/runtime-defaults.md.
	oversubscriptionFactor = 2

	// minHeapGrowthBytes is the allocation between two collections of a small
	// heap. Go's default, the size of the live heap, would mean many cycles a second.
	minHeapGrowthBytes = 256 << 20
	// That allocation never exceeds 1/heapGrowthDivisor of the server's memory. Large caches would
	// otherwise take twice their size, from the page cache that the indexes were promised.
	heapGrowthDivisor = 8
	// The Go runtime aims to stay below this fraction of a cgroup's limit. The rest is for the kernel and for bodies outside the heap.
	cgroupHeapRatio = 0.75

	defaultGCPercent = 100
	// maxGCPercent bounds the overshoot when the live heap grows between two adjustments.
	maxGCPercent = 1600
	// minGCPercent bounds the CPU time of collections when the live heap fills most of the memory.
	minGCPercent     = 20
	gcAdjustInterval = time.Second
)

// TuneRuntime adapts the Go runtime until ctx ends, for a process that is one
// of colocatedCount servers on its host. GOMAXPROCS, GOGC and GOMEMLIMIT take precedence.
func TuneRuntime(ctx context.Context, colocatedCount int) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(computeProcessorCount(runtime.GOMAXPROCS(0), colocatedCount))
	}
	resources, _ := readHostResources() // Run reports the error.
	if resources.heapLimitBytes == 0 && resources.cgroupMemoryBytes > 0 {
		debug.SetMemoryLimit(int64(cgroupHeapRatio * float64(resources.cgroupMemoryBytes)))
	}
	if os.Getenv("GOGC") == "" {
		go adjustGCPercent(ctx, uint64(resources.computeServerMemory(colocatedCount)/heapGrowthDivisor))
	}
}

func computeProcessorCount(hostCount, colocatedCount int) int {
	if colocatedCount == 1 {
		return max(minProcessorCount, hostCount)
	}
	return max(minProcessorCount, (oversubscriptionFactor*hostCount+colocatedCount-1)/colocatedCount)
}

func adjustGCPercent(ctx context.Context, maxGrowthBytes uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := defaultGCPercent; clock.Sleep(ctx, gcAdjustInterval); {
		metrics.Read(samples)
		if percent := computeGCPercent(samples[0].Value.Uint64(), maxGrowthBytes); percent != current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}

// computeGCPercent moves in large steps, because each change briefly stops all goroutines.
func computeGCPercent(liveBytes, maxGrowthBytes uint64) int {
	if liveBytes > maxGrowthBytes {
		return int(max(defaultGCPercent*maxGrowthBytes/liveBytes/minGCPercent, 1) * minGCPercent)
	}
	growthBytes := min(minHeapGrowthBytes, maxGrowthBytes)
	return int(min(max(defaultGCPercent*(growthBytes/max(liveBytes, 1)), defaultGCPercent), maxGCPercent))
}
