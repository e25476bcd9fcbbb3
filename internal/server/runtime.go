package server

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/hugepage"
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
	defaultGCPercent   = 100
	// maxGCPercent bounds the overshoot when the live heap grows between two adjustments.
	maxGCPercent     = 1600
	gcAdjustInterval = time.Second
)

// TuneRuntime adapts the Go runtime until ctx ends, for a process that is one
// of colocatedCount servers on its host. GOMAXPROCS and GOGC take precedence.
func TuneRuntime(ctx context.Context, colocatedCount int) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(computeProcessorCount(runtime.GOMAXPROCS(0), colocatedCount))
	}
	if os.Getenv("GOGC") == "" {
		go adjustGCPercent(ctx)
	}
	go hugepage.Run(ctx)
}

func computeProcessorCount(hostCount, colocatedCount int) int {
	if colocatedCount == 1 {
		return max(minProcessorCount, hostCount)
	}
	return max(minProcessorCount, (oversubscriptionFactor*hostCount+colocatedCount-1)/colocatedCount)
}

func adjustGCPercent(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := defaultGCPercent; clock.Sleep(ctx, gcAdjustInterval); {
		metrics.Read(samples)
		if percent := computeGCPercent(samples[0].Value.Uint64()); percent != current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}

// computeGCPercent moves in steps of 100, because each change briefly stops all goroutines.
func computeGCPercent(liveBytes uint64) int {
	return int(min(max(defaultGCPercent*(minHeapGrowthBytes/max(liveBytes, 1)), defaultGCPercent), maxGCPercent))
}
