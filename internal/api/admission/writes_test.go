package admission

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/fair"
	"skerry/internal/cluster/credit"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/rpc"
	"skerry/internal/testutil/testmesh"
)

// runWriteBoundSet passes test the gateways of a set whose disks all grant 16 MiB.
func runWriteBoundSet(t *testing.T, test func(t *testing.T, gateways []*Controller)) {
	runSetWithSupply(t, credit.Supply{Bytes: 16 << 20}, test)
}

func runSetWithSupply(t *testing.T, supply credit.Supply, test func(t *testing.T, gateways []*Controller)) {
	const serverCount = 4
	testmesh.Run(t, serverCount, func(t *testing.T, mesh *testmesh.Mesh) {
		layout, err := topology.New(serverCount, 1, 1, [16]byte{})
		require.NoError(t, err)
		var gateways []*Controller
		for _, peers := range mesh.Servers {
			sets := quorum.NewSets(peers, topology.NewTracker(layout))
			credit.Serve(peers, sets, rpc.GrantRecordCredit, func(int) (credit.Supply, error) { return supply, nil })
			gateways = append(gateways, NewController(Options{
				NewWriteWindow: func(set int) *credit.Window { return NewWriteWindow(peers, sets.Get(set)) },
			}))
		}
		test(t, gateways)
	})
}

// countRefusedWrites sends 100 writes per second with one key, and one with a second key for each secondKeyPeriod of them.
// computeLatency takes the time at which a write is admitted.
func countRefusedWrites(t *testing.T, secondKeyPeriod int, computeLatency func(elapsed time.Duration) time.Duration) int64 {
	var refusedCount atomic.Int64
	runWriteBoundSet(t, func(t *testing.T, gateways []*Controller) {
		controller, startTime := gateways[0], time.Now()
		var writes sync.WaitGroup
		runWrite := func(accessKeyID string, bodySize int64) {
			ticket := controller.NewTicket()
			defer ticket.Release()
			if _, err := ticket.AdmitWrite(controller.WithAccessKey(t.Context(), accessKeyID), 0, bodySize); err != nil {
				refusedCount.Add(1)
			}
			time.Sleep(computeLatency(time.Since(startTime)))
		}
		for index := range 2000 {
			if index%secondKeyPeriod == 0 {
				writes.Go(func() { runWrite("second", 1) })
			}
			writes.Go(func() { runWrite("first", 64<<10) })
			time.Sleep(10 * time.Millisecond)
		}
		writes.Wait()
	})
	return refusedCount.Load()
}

func TestSecondKeyFailsNoWriteOfASetWithConstantLatency(t *testing.T) {
	for secondKeyPeriod, latencyMilliseconds := range map[int]int{300: 150, 20: 220, 10: 150, 1: 150} {
		computeLatency := func(time.Duration) time.Duration { return time.Duration(latencyMilliseconds) * time.Millisecond }
		assert.Zero(t, countRefusedWrites(t, secondKeyPeriod, computeLatency), "secondKeyPeriod=%d", secondKeyPeriod)
	}
}

func TestSecondKeyFailsNoWriteAfterStallsOfASlowSet(t *testing.T) {
	const latency, stallTime = 200 * time.Millisecond, 300 * time.Millisecond
	assert.Zero(t, countRefusedWrites(t, 20, func(elapsed time.Duration) time.Duration {
		if remaining := time.Second - (elapsed+latency)%time.Second; remaining <= stallTime {
			return latency + remaining
		}
		return latency
	}), "each second ends with a stall")
	assert.Zero(t, countRefusedWrites(t, 20, func(elapsed time.Duration) time.Duration {
		if elapsed > 5*time.Second {
			return latency + stallTime
		}
		return latency
	}), "the latency rises for good")
}

// countRefusalsOfWriteBoundSet sends writes of 100 KiB for 10 s, with one access key for each of ratesPerSecond.
// Other gateways keep the set write-bound, so its latency does not depend on these writes.
func countRefusalsOfWriteBoundSet(t *testing.T, latency time.Duration, ratesPerSecond ...int) int64 {
	var refusedCount atomic.Int64
	runWriteBoundSet(t, func(t *testing.T, gateways []*Controller) {
		controller, endTime := gateways[0], time.Now().Add(10*time.Second)
		var writes sync.WaitGroup
		for index := range 300 {
			writes.Go(func() {
				for other := gateways[1+index%(len(gateways)-1)]; time.Now().Before(endTime); {
					ticket := other.NewTicket()
					_, _ = ticket.AdmitWrite(other.WithAccessKey(t.Context(), "bulk"), 0, 100<<10) // It may be refused.
					time.Sleep(latency)
					ticket.Release()
				}
			})
		}
		for keyIndex, rate := range ratesPerSecond {
			for writeIndex := range 10 * rate {
				writes.Go(func() {
					time.Sleep(time.Duration(writeIndex)*time.Second/time.Duration(rate) + time.Duration(keyIndex)*time.Microsecond)
					ticket := controller.NewTicket()
					defer ticket.Release()
					if _, err := ticket.AdmitWrite(controller.WithAccessKey(t.Context(), strconv.Itoa(keyIndex)), 0, 100<<10); err != nil {
						refusedCount.Add(1)
					}
					time.Sleep(latency)
				})
			}
		}
		writes.Wait()
	})
	return refusedCount.Load()
}

func TestWriteBoundSetRefusesNoWriteOfKeysThatDoNotCauseItsLoad(t *testing.T) {
	for _, rates := range [][]int{{50, 50}, {50, 2}} {
		assert.Zero(t, countRefusalsOfWriteBoundSet(t, 173*time.Millisecond, rates...), "rates=%v", rates)
	}
}

func TestBatchesDoNotOutrunCompaction(t *testing.T) {
	const bundleSize, duration = 1000, 20 * time.Second
	supply := credit.Supply{Bytes: 1 << 20, HoldTime: time.Second}
	runSetWithSupply(t, supply, func(t *testing.T, gateways []*Controller) {
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var deletedCount atomic.Int64
		deleteKeys := func(controller *Controller, keyCount int) error {
			return controller.RunBatchStep(ctx, 0, keyCount, func(context.Context) error {
				time.Sleep(10 * time.Millisecond)
				deletedCount.Add(int64(keyCount))
				return nil
			})
		}
		var clients sync.WaitGroup
		for index := range len(gateways) * maxBatchStepsPerSet {
			clients.Go(func() {
				for controller := gateways[index%len(gateways)]; ctx.Err() == nil; {
					if errors.Is(deleteKeys(controller, bundleSize), fair.ErrOverloaded) {
						_ = deleteKeys(controller, 1)
					}
				}
			})
		}
		clients.Wait()
		// Each gateway learns the hold time from its first bundle, and may round its share up to its base.
		suppliedCount := int64(duration/supply.HoldTime) * supply.Bytes / writeOverheadBytes
		assert.InDelta(t, suppliedCount, deletedCount.Load()-int64(len(gateways))*bundleSize, float64(suppliedCount)/2)
	})
}
