package transport

import (
	"encoding/json"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/testbytes"
)

const (
	meshWorkerVariable = "SKERRY_TRANSPORT_MESH_WORKER"
	meshProcessCount   = 16
	meshDuration       = 4 * time.Second
)

// meshWorkload is the load that each process puts on random peers: open loop at
// CallsPerSecond, or closed loop with CallerCount callers.
type meshWorkload struct {
	Class          Class
	Sizes          []int
	CallsPerSecond int
	CallerCount    int
	ThinkTime      time.Duration
}

type meshWorker struct {
	meshWorkload
	Self       int
	Addresses  []string
	ResultPath string
}

type meshResult struct {
	Latencies                                            []time.Duration
	CPUTime                                              time.Duration
	ByteCount, FailureCount, WriteCount, AllocationCount uint64
}

// BenchmarkMesh runs 16 processes that call each other over loopback TCP for a
// fixed time. Use -benchtime=1x. The processes inherit GOMAXPROCS.
func BenchmarkMesh(b *testing.B) {
	if encoded := os.Getenv(meshWorkerVariable); encoded != "" {
		var worker meshWorker
		require.NoError(b, json.Unmarshal([]byte(encoded), &worker))
		worker.runProcess(b)
		return
	}
	smallSizes := []int{30, 30, 100, 100, 500, 1 << 10, 2 << 10, 8 << 10}
	runWorkload := func(name string, workload meshWorkload) {
		b.Run(name, func(b *testing.B) { reportMeshResults(b, runMesh(b, workload)) })
	}
	runWorkload("idle", meshWorkload{Class: Small, Sizes: smallSizes, CallerCount: 1, ThinkTime: 5 * time.Millisecond})
	runWorkload("160k", meshWorkload{Class: Small, Sizes: smallSizes, CallsPerSecond: 160_000 / meshProcessCount})
	runWorkload("500k", meshWorkload{Class: Small, Sizes: smallSizes, CallsPerSecond: 500_000 / meshProcessCount})
	runWorkload("bulk", meshWorkload{Class: Bulk, Sizes: []int{256 << 10, 1 << 20}, CallerCount: 16})
}

func runMesh(b *testing.B, workload meshWorkload) []meshResult {
	listeners, addresses := listenOnLoopback(b, meshProcessCount)
	var commands []*exec.Cmd
	var resultPaths []string
	for index, listener := range listeners {
		resultPaths = append(resultPaths, filepath.Join(b.TempDir(), "result.json"))
		encoded, err := json.Marshal(meshWorker{workload, index, addresses, resultPaths[index]})
		require.NoError(b, err)
		file, err := listener.File()
		require.NoError(b, err)
		command := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkMesh$", "-test.benchtime=1x")
		command.Env = append(os.Environ(), meshWorkerVariable+"="+string(encoded))
		command.ExtraFiles, command.Stderr = []*os.File{file}, os.Stderr
		require.NoError(b, command.Start())
		require.NoError(b, file.Close())
		require.NoError(b, listener.Close())
		commands = append(commands, command)
	}
	results := make([]meshResult, len(commands))
	for index, command := range commands {
		require.NoError(b, command.Wait())
		encoded, err := os.ReadFile(resultPaths[index])
		require.NoError(b, err)
		require.NoError(b, json.Unmarshal(encoded, &results[index]))
	}
	return results
}

func reportMeshResults(b *testing.B, results []meshResult) {
	var total meshResult
	for _, result := range results {
		total.Latencies = append(total.Latencies, result.Latencies...)
		total.CPUTime += result.CPUTime
		total.ByteCount += result.ByteCount
		total.FailureCount += result.FailureCount
		total.WriteCount += result.WriteCount
		total.AllocationCount += result.AllocationCount
	}
	require.Zero(b, total.FailureCount)
	callCount := float64(len(total.Latencies))
	b.ReportMetric(callCount/meshDuration.Seconds(), "calls/s")
	b.ReportMetric(float64(total.ByteCount)/meshDuration.Seconds()/(1<<30), "GiB/s")
	b.ReportMetric(float64(total.CPUTime.Microseconds())/callCount, "CPU-us/call")
	b.ReportMetric(float64(total.WriteCount)/callCount, "writes/call")
	b.ReportMetric(float64(total.AllocationCount)/callCount, "allocs/call")
	slices.Sort(total.Latencies)
	reportPercentiles(b, total.Latencies)
}

func reportPercentiles(b *testing.B, sorted []time.Duration) {
	b.ReportMetric(0, "ns/op")
	for unit, perMille := range map[string]int{"p50-us": 500, "p99-us": 990, "p99.9-us": 999} {
		b.ReportMetric(float64(sorted[len(sorted)*perMille/1000].Microseconds()), unit)
	}
}

func readUsage(b *testing.B) (cpuTime time.Duration, allocationCount uint64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), memory.Mallocs
}

func (w *meshWorker) runProcess(b *testing.B) {
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	require.NoError(b, err)
	server := newEchoServer(b, Options{Self: w.Self, Addresses: w.Addresses, Listener: listener, Secret: []byte("secret")})
	server.Start()
	waitUntilConnected(b, server)

	initialCPUTime, initialAllocationCount := readUsage(b)
	result := w.generateLoad(b, server)
	cpuTime, allocationCount := readUsage(b)
	result.CPUTime, result.AllocationCount = cpuTime-initialCPUTime, allocationCount-initialAllocationCount
	for _, stats := range server.PeerStats() {
		result.WriteCount += stats.WriteCount
	}
	time.Sleep(time.Second) // serve the processes that started later
	encoded, err := json.Marshal(result)
	require.NoError(b, err)
	require.NoError(b, os.WriteFile(w.ResultPath, encoded, 0o600))
}

func (w *meshWorker) generateLoad(b *testing.B, server *Transport) (result meshResult) {
	var mutex sync.Mutex
	recordCall := func(start time.Time, size int, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		result.Latencies = append(result.Latencies, time.Since(start))
		result.ByteCount += uint64(size)
		if err != nil {
			result.FailureCount++
		}
	}
	chooseCall := func() (peer, size int, start time.Time) {
		return (w.Self + 1 + rand.IntN(meshProcessCount-1)) % meshProcessCount, w.Sizes[rand.IntN(len(w.Sizes))], time.Now()
	}
	body := testbytes.Generate(1, slices.Max(w.Sizes))
	loadStart := time.Now()
	var pending sync.WaitGroup
	for range w.CallerCount {
		pending.Go(func() {
			for ; time.Since(loadStart) < meshDuration; time.Sleep(w.ThinkTime) {
				peer, size, start := chooseCall()
				_, err := server.Call(b.Context(), peer, w.Class, methodDiscard, body[:size])
				recordCall(start, size, err)
			}
		})
	}
	for sentCount := 0; sentCount < w.CallsPerSecond*int(meshDuration/time.Second); time.Sleep(50 * time.Microsecond) {
		for dueCount := int(time.Since(loadStart).Seconds() * float64(w.CallsPerSecond)); sentCount < dueCount; sentCount++ {
			peer, size, start := chooseCall()
			pending.Add(1)
			server.Go(peer, w.Class, methodDiscard, 5*time.Second, func(_ Payload, err error) {
				recordCall(start, size, err)
				pending.Done()
			}, body[:size])
		}
	}
	pending.Wait()
	return result
}

// BenchmarkControlBesideHeal measures Control calls over loopback TCP while the
// replying server sends 64 MB Heal messages. Use -benchtime=5000x.
func BenchmarkControlBesideHeal(b *testing.B) {
	servers := startTCPServers(b, 2, nil)
	saturateLink(b.Context(), servers[1], 0, testbytes.Generate(1, 64_000_000))
	latencies, bytesPerSecond := measureControlLatency(b, servers[0], b.N)
	b.ReportMetric(bytesPerSecond/1e6, "heal-MB/s")
	reportPercentiles(b, latencies)
}
