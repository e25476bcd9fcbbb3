package healing

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/clock"
	"skerry/internal/base/worker"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/pace"
	"skerry/internal/object"
	"skerry/internal/server"
	"skerry/internal/testutil/testnode"
)

const (
	mixedObjectCount = 4000
	// maxProgressDecrease covers the correction of an estimate, or the one second of work that a crash does not count.
	maxProgressDecrease = 0.05
)

// setLowestRate makes node heal 300 records or 6.5 MB a second, so that little data takes long enough.
func setLowestRate(t *testing.T, node *server.Node) {
	require.NoError(t, node.Pacer.SetLimits(pace.Limits{MinDutyCycle: 0.01, MaxDutyCycle: 0.01}))
}

func runAtLowestRate(t *testing.T, test func(*fixture)) { runServersAtLowestRate(t, 4, test) }

func runServersAtLowestRate(t *testing.T, serverCount int, test func(*fixture)) {
	configure := func(options *server.NodeOptions) {
		options.BeforeStart = func(node *server.Node) { setLowestRate(t, node) }
	}
	runSimulation(t, testnode.Options{ServerCount: serverCount, Configure: configure}, test)
}

// putMixedSizes gives records and extents about equal shares of the healing time.
func (f *fixture) putMixedSizes() { f.putSizesUpTo("", mixedObjectCount, fileExtentSize) }

func (f *fixture) putSizesUpTo(prefix string, count, maxSize int) {
	random := rand.New(rand.NewPCG(7, 8))
	content := f.generateData(maxSize)
	sizes := make([]int, count)
	for index := range sizes {
		sizes[index] = 1 + random.IntN(inlineSize)
		if random.IntN(60) == 0 {
			sizes[index] = loggedExtentSize + random.IntN(maxSize-loggedExtentSize)
		}
	}
	worker.RunConcurrently(sizes, 16, func(index, size int) {
		_, err := f.getGateway().PutObject(f.Context(), object.PutRequest{Bucket: bucket, Key: fmt.Sprint(prefix, index), Body: newBody(content[:size])})
		assert.NoError(f, err)
	})
	time.Sleep(time.Minute)
}

// startSteadyLoad writes new keys until stopLoad is called.
func (f *fixture) startSteadyLoad() (stopLoad func()) {
	ctx, cancel := context.WithCancel(f.Context())
	gateway := f.getGateway()
	var client sync.WaitGroup
	client.Go(func() {
		for index := 0; clock.Sleep(ctx, 50*time.Millisecond); index++ {
			_, err := gateway.PutObject(f.Context(), object.PutRequest{Bucket: bucket, Key: fmt.Sprint("load/", index), Body: newBody([]byte("data"))})
			assert.NoError(f, err)
		}
	})
	return func() {
		cancel()
		client.Wait()
	}
}

type progressSample struct {
	time time.Time
	heal.Status
}

// sampleProgress returns the samples with a known progress, until isDone accepts one.
func (f *fixture) sampleProgress(isDone func(heal.Status) bool) (samples []progressSample) {
	f.waitUntil(2*time.Minute, "the healing advances", func() bool {
		status := f.getHealStatus(damagedServer)
		if status.Progress != nil {
			samples = append(samples, progressSample{time: time.Now(), Status: status})
		} else {
			require.Zero(f, status.RemainingObjects, "an unknown backlog must not be reported as a number")
			require.Zero(f, status.ETA)
		}
		return isDone(status)
	})
	return samples
}

func isIdle(status heal.Status) bool { return status.Phase == heal.PhaseIdle }

// requireTrueProgress follows a healing to its end.
func (f *fixture) requireTrueProgress() {
	startTime := time.Now()
	samples := f.sampleProgress(isIdle)
	f.cluster.WaitUntilHealthy()
	total := time.Since(startTime)
	require.Greater(f, total, 15*time.Second)
	require.Less(f, samples[0].time.Sub(startTime), total/10, "progress must be known from 10%% on")
	for index, sample := range samples[1:] {
		elapsed := sample.time.Sub(startTime)
		actual := total - elapsed
		description := fmt.Sprintf("phase=%q progress=%.2f elapsed=%v total=%v", sample.Phase, *sample.Progress, elapsed, total)
		if index%20 == 0 {
			f.Logf("%s eta=%v remainingObjects=%d remainingBytes=%d", description, sample.ETA, sample.RemainingObjects, sample.RemainingBytes)
		}
		require.GreaterOrEqual(f, *sample.Progress, *samples[index].Progress-maxProgressDecrease, description)
		require.InDelta(f, elapsed.Seconds()/total.Seconds(), *sample.Progress, 0.2, description)
		// The end is only known to within one poll of the peers.
		if (*sample.Progress >= 0.1 || elapsed >= total/10) && actual > 2*time.Second {
			require.LessOrEqual(f, sample.ETA, 2*actual, description)
			require.GreaterOrEqual(f, sample.ETA, actual/2, description)
		}
	}
}

func TestProgressOfRebuild(t *testing.T) {
	runAtLowestRate(t, func(f *fixture) {
		f.putMixedSizes()
		defer f.startSteadyLoad()()
		f.cluster.ReplaceDisk(damagedServer, 0)
		f.requireTrueProgress()
	})
}

func TestProgressOfCatchUp(t *testing.T) {
	runAtLowestRate(t, func(f *fixture) {
		time.Sleep(5 * time.Second)
		f.cluster.Stop(damagedServer)
		f.putMixedSizes()
		defer f.startSteadyLoad()()
		f.cluster.Restart(damagedServer)
		f.requireTrueProgress()
	})
}

func TestProgressOfRebuildSurvivesCrashes(t *testing.T) {
	runAtLowestRate(t, func(f *fixture) {
		f.putMixedSizes()
		f.cluster.ReplaceDisk(damagedServer, 0)
		var samples []progressSample
		for _, fraction := range []float64{0.1, 0.3, 0.6, 0.8} {
			samples = append(samples, f.sampleProgress(func(status heal.Status) bool {
				return status.Progress != nil && *status.Progress >= fraction
			})...)
			f.cluster.Crash(damagedServer)
			f.cluster.Restart(damagedServer)
		}
		samples = append(samples, f.sampleProgress(isIdle)...)
		for index, sample := range samples[1:] {
			require.GreaterOrEqual(f, *sample.Progress, *samples[index].Progress-maxProgressDecrease)
			require.True(f, sample.IsRebuild)
		}
		assert.False(f, f.getHealStatus(damagedServer).IsRebuild)
	})
}

// Moves and transcoding yield to a rebuild only while its disk reports it.
func TestDiskReportsALargeBacklogUntilItIsRebuilt(t *testing.T) {
	runAtLowestRate(t, func(f *fixture) {
		for index := range 10 {
			f.putObject(fmt.Sprint(index), 16<<20)
		}
		f.cluster.ReplaceDisk(damagedServer, 0)
		for _, expectedCount := range []int{1, 0} {
			f.waitUntil(time.Minute, fmt.Sprint("rebuilding disks: ", expectedCount), func() bool {
				return !slices.ContainsFunc(f.cluster.Nodes, func(node *server.Node) bool {
					return node.Sets.Get(0).RebuildingPositions().Count() != expectedCount
				})
			})
		}
	})
}

func TestRestartedDiskReportsItsRebuildBeforeItKnowsTheBacklog(t *testing.T) {
	runAtLowestRate(t, func(f *fixture) {
		for index := range 10 {
			f.putObject(fmt.Sprint(index), 16<<20)
		}
		f.cluster.ReplaceDisk(damagedServer, 0)
		hasLargeBacklog := func() bool { return f.cluster.Nodes[damagedServer].Healer.HasLargeBacklog(0) }
		f.waitUntil(time.Minute, "the disk has a backlog", hasLargeBacklog)
		time.Sleep(2 * time.Second)
		f.cluster.Restart(damagedServer)
		f.waitUntil(time.Minute, "the disk is open", func() bool { return f.getHealStatus(damagedServer).Phase != heal.PhaseOffline })
		require.True(f, hasLargeBacklog())
		f.cluster.WaitUntilHealthy()
		require.False(f, hasLargeBacklog())
	})
}

// The disk gets only placeholders of these extents, so it stores less than its peers after each outage.
func (f *fixture) runCatchUpWithNarrowExtents(prefix string, mixedCount, largeCount int, followHealing func()) {
	time.Sleep(5 * time.Second)
	f.cluster.Stop(damagedServer)
	f.putSizesUpTo(prefix, mixedCount, 3<<20)
	for index := range largeCount {
		f.putObject(fmt.Sprint(prefix, "last/", index), 16<<20)
	}
	stopLoad := f.startSteadyLoad()
	f.cluster.Restart(damagedServer)
	followHealing()
	stopLoad()
}

// This runs the code of TestProgressOfCatchUpsWithNarrowExtents under the race detector. It is too short to judge the estimates.
func TestShortCatchUpsWithNarrowExtents(t *testing.T) {
	runServersAtLowestRate(t, 8, func(f *fixture) {
		for _, prefix := range []string{"first/", "second/"} {
			f.runCatchUpWithNarrowExtents(prefix, 100, 1, func() {
				f.sampleProgress(isIdle)
				f.cluster.WaitUntilHealthy()
			})
		}
		f.requireExpectedObjects()
	})
}
