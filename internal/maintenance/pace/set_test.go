package pace_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/pace"
	"skerry/internal/testutil/virtualtime"
)

func TestHardDisksStayAtTheFloorWhileThereAreClients(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		pacer := pace.New()
		floor := pace.DefaultLimits().MinDutyCycle
		pacer.ObserveSet(1, pace.SetState{IsRotating: true, LostDiskCount: 1})
		pacer.ObserveSet(2, pace.SetState{IsRotating: true, LostDiskCount: 3})
		assert.EqualValues(t, 1, pacer.DutyCycle(1), "no clients")

		unaffected := newLinearModel(2*time.Millisecond, 0)
		runLoad(t, pacer, 5*time.Second, false, unaffected)
		runLoad(t, pacer, 25*time.Second, true, unaffected)
		assert.Greater(t, pacer.DutyCycle(0), 0.5, "flash")
		assert.InDelta(t, floor, pacer.DutyCycle(1), 1e-9)
		assert.InDelta(t, 3*floor, pacer.DutyCycle(2), 1e-9, "three lost disks")

		require.NoError(t, pacer.SetLimits(pace.Limits{MinDutyCycle: floor, MaxDutyCycle: floor}))
		assert.InDelta(t, floor, pacer.DutyCycle(2), 1e-9, "the operator's maximum")
	})
}

func TestEachSetGetsTheFloorRate(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		pacer := newPacerAtFloor(t)
		var rebuilds sync.WaitGroup
		for set := range 12 {
			rebuilds.Go(func() {
				rate, _ := measureAdmission(100*time.Millisecond, func() int { return pacer.AdmitBytes(t.Context(), set, 16<<20) })
				assertFloorRate(t, floorByteRate, rate)
				rate, _ = measureAdmission(100*time.Millisecond, func() int { return pacer.AdmitRecords(t.Context(), set, 1024) })
				assertFloorRate(t, floorRecordRate, rate)
			})
		}
		rebuilds.Wait()
	})
}

func TestHardDisksGetLargeBatchesAtFloorRate(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		pacer := newPacerAtFloor(t)
		pacer.ObserveSet(0, pace.SetState{LostDiskCount: 1, IsRotating: true})
		rate, batchSize := measureAdmission(time.Millisecond, func() int { return pacer.AdmitBytes(t.Context(), 0, 16<<20) })
		assertFloorRate(t, floorRotatingByteRate, rate)
		assert.GreaterOrEqual(t, batchSize, 2<<20)
	})
}
