package bench

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"skerry/internal/base/clock"
)

// CPUReport holds the user and system CPU time used during the measurement.
type CPUReport struct {
	GeneratorSeconds float64 `json:"generator_seconds"`
	ServerSeconds    float64 `json:"server_seconds"`
	// The costs per operation divide by the operations completed meanwhile.
	GeneratorMicrosecondsPerOperation float64 `json:"generator_us_per_operation"`
	ServerMicrosecondsPerOperation    float64 `json:"server_us_per_operation"`
}

// measureCPU measures from start until ctx ends.
func measureCPU(ctx context.Context, start time.Time, serverPIDs []int) CPUReport {
	if !clock.Sleep(ctx, time.Until(start)) {
		return CPUReport{}
	}
	generator, servers := readCPUSeconds([]int{os.Getpid()}), readCPUSeconds(serverPIDs)
	<-ctx.Done()
	return CPUReport{GeneratorSeconds: sumCPUSince(generator), ServerSeconds: sumCPUSince(servers)}
}

// readCPUSeconds omits processes that have exited, as in a fault test.
func readCPUSeconds(pids []int) map[int]float64 {
	secondsByPID := map[int]float64{}
	for _, pid := range pids {
		if process, err := procfs.NewProc(pid); err == nil {
			if stat, err := process.Stat(); err == nil {
				secondsByPID[pid] = stat.CPUTime()
			}
		}
	}
	return secondsByPID
}

func sumCPUSince(initial map[int]float64) (seconds float64) {
	for pid, initialSeconds := range initial {
		seconds += max(0, readCPUSeconds([]int{pid})[pid]-initialSeconds)
	}
	return seconds
}
