package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/virtualtime"
)

const degradedReadTime = 100 * time.Millisecond

func runOnBothMedia(t *testing.T, test func(*testing.T, *fixture)) {
	t.Run("hdd", func(t *testing.T) { runOnRotatingDisk(t, test) })
	t.Run("ssd", func(t *testing.T) { virtualtime.Test(t, func(t *testing.T) { test(t, &fixture{t: t}) }) })
}

func (f *fixture) repeatCall(count int, class Class, serviceTime time.Duration) {
	for range count {
		assert.NoError(f.t, f.occupyDisk(f.t.Context(), class, serviceTime))
	}
}

func TestDegradedDiskIsSlowUntilItsReadsAreFastAgain(t *testing.T) {
	runOnBothMedia(t, func(t *testing.T, f *fixture) {
		for range 3 {
			require.Zero(t, f.GetDeviceDelay())
			f.repeatCall(1, Client, degradedReadTime)
			f.repeatCall(3, Commit, seekTime)
		}
		require.Equal(t, degradedReadTime, f.GetDeviceDelay())

		time.Sleep(probationInterval)
		require.Zero(t, f.GetDeviceDelay(), "an avoided disk must get another read")
		f.repeatCall(1, Client, degradedReadTime)
		for range slowScore {
			require.Equal(t, degradedReadTime, f.GetDeviceDelay())
			f.repeatCall(1, Client, seekTime)
		}
		require.Zero(t, f.GetDeviceDelay())
	})
}

func TestDiskWithSlowCommitsIsSlow(t *testing.T) {
	runOnBothMedia(t, func(t *testing.T, f *fixture) {
		f.repeatCall(slowScore, Commit, 2*slowCommitTime)
		require.Equal(t, 2*slowCommitTime, f.GetDeviceDelay())
	})
}

func TestBusyDiskIsNeverSlow(t *testing.T) {
	runOnBothMedia(t, func(t *testing.T, f *fixture) {
		f.callers.Go(func() { f.repeatCall(20, Bulk, 600*time.Millisecond) })
		f.callers.Go(func() { f.repeatCall(100, Commit, seekTime) })
		for range 1000 {
			f.callers.Go(func() {
				f.repeatCall(1, Client, seekTime)
				assert.Zero(t, f.GetDeviceDelay())
			})
		}
		f.callers.Wait()
	})
}

func TestOneStallOfManyCallsDoesNotMakeADiskSlow(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := &fixture{t: t}
		for range 2 * slowScore {
			f.callers.Go(func() { f.repeatCall(1, Client, time.Minute) })
		}
		f.callers.Wait()
		require.Zero(t, f.GetDeviceDelay())
	})
}
