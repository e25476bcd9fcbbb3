package scheduler

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/fair"
	"skerry/internal/testutil/virtualtime"
)

const seekTime = 8 * time.Millisecond

type fixture struct {
	Scheduler
	t       *testing.T
	callers sync.WaitGroup

	deviceMutex sync.Mutex
	busyUntil   time.Time
}

// computeCompletionTime lets a rotating device serve one call at a time.
func (f *fixture) computeCompletionTime(serviceTime time.Duration) time.Time {
	if !f.IsRotating() {
		return time.Now().Add(serviceTime)
	}
	f.deviceMutex.Lock()
	defer f.deviceMutex.Unlock()
	f.busyUntil = getLater(f.busyUntil, time.Now()).Add(serviceTime)
	return f.busyUntil
}

func runOnRotatingDisk(t *testing.T, test func(*testing.T, *fixture)) {
	virtualtime.Test(t, func(t *testing.T) {
		f := &fixture{t: t}
		f.SetRotating(true)
		time.Sleep(time.Minute)
		test(t, f)
		f.callers.Wait()
	})
}

func (f *fixture) readBlock(ctx context.Context) error {
	return f.Read(ctx, Client, 4096, func(int, int) error {
		time.Sleep(time.Until(f.computeCompletionTime(seekTime)))
		return nil
	})
}

func (f *fixture) occupyDisk(ctx context.Context, class Class, serviceTime time.Duration) error {
	return f.Run(ctx, class, func() error {
		time.Sleep(time.Until(f.computeCompletionTime(serviceTime)))
		return nil
	})
}

func (f *fixture) startCall(class Class, serviceTime time.Duration, completions chan<- Class) {
	f.callers.Go(func() {
		assert.NoError(f.t, f.occupyDisk(f.t.Context(), class, serviceTime))
		completions <- class
	})
	synctest.Wait()
}

func TestFlashRunsCallsConcurrently(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := &fixture{t: t}
		startTime := time.Now()
		completions := make(chan Class, 2*ClassCount)
		for class := range ClassCount {
			f.startCall(class, time.Second, completions)
			f.startCall(Client, time.Second, completions)
		}
		f.callers.Wait()
		require.Equal(t, time.Second, time.Since(startTime))
	})
}

func TestRotatingDiskRunsOneClassAtATime(t *testing.T) {
	runOnRotatingDisk(t, func(t *testing.T, f *fixture) {
		for class := range ClassCount {
			f.repeatCall(100, class, seekTime)
		}
		startTime := time.Now()
		completions := make(chan Class, ClassCount)
		for _, class := range []Class{Heal, Sweep, Maintenance, Bulk, Client, Commit} {
			f.startCall(class, seekTime, completions)
			time.Sleep(time.Microsecond)
		}
		for _, expected := range []Class{Heal, Commit, Client, Bulk, Maintenance, Sweep} {
			require.Equal(t, expected, <-completions)
		}
		require.Equal(t, 6*seekTime, time.Since(startTime))
	})
}

func TestQueuedCallEndsWithItsContextOrTheScheduler(t *testing.T) {
	runOnRotatingDisk(t, func(t *testing.T, f *fixture) {
		f.startCall(Commit, time.Hour, make(chan Class, 1))
		failIfRun := func() error { return errors.New("the call ran") }
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, f.Run(ctx, Client, failIfRun), context.DeadlineExceeded)

		cause := errors.New("stopped")
		time.AfterFunc(time.Second, func() { f.Stop(cause) })
		require.ErrorIs(t, f.Run(t.Context(), Client, failIfRun), cause)
	})
}

func TestNoClassStarvesUnderOverload(t *testing.T) {
	runOnRotatingDisk(t, func(t *testing.T, f *fixture) {
		const seconds = 20
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		var callCounts [ClassCount]atomic.Int64
		for class, callerCount := range map[Class]int{Client: 1000, Commit: 1, Bulk: 100, Heal: 1, Maintenance: 1, Sweep: 1} {
			for range callerCount {
				f.callers.Go(func() {
					for f.occupyDisk(ctx, class, seekTime) == nil {
						callCounts[class].Add(1)
					}
				})
			}
		}
		f.callers.Wait()
		for class, minRate := range map[Class]int64{Client: 50, Commit: 10, Bulk: 4, Heal: 4, Maintenance: 3, Sweep: 2} {
			require.GreaterOrEqual(t, callCounts[class].Load()/seconds, minRate, "class=%d", class)
		}
	})
}

func TestLargeReadYieldsToACommit(t *testing.T) {
	runOnRotatingDisk(t, func(t *testing.T, f *fixture) {
		const size = 10*sliceSize + 1
		readSize := 0
		f.callers.Go(func() {
			assert.NoError(t, f.Read(t.Context(), Bulk, size, func(start, end int) error {
				assert.Equal(t, readSize, start)
				readSize = end
				time.Sleep(2 * seekTime)
				return nil
			}))
		})
		synctest.Wait()
		startTime := time.Now()
		require.NoError(t, f.occupyDisk(t.Context(), Commit, seekTime))
		require.Equal(t, 3*seekTime, time.Since(startTime))
		f.callers.Wait()
		require.Equal(t, size, readSize)

		load := f.GetLoad()
		require.InEpsilon(t, 22*load.Utilization[Commit], load.Utilization[Bulk], 0.01)
		time.Sleep(3 * loadWindowDuration)
		require.Equal(t, Load{IsRotating: true}, f.GetLoad())
	})
}

// startLongRead reads sliceCount slices of half a seek each, and sends name for each.
func (f *fixture) startLongRead(name string, sliceCount int, slices chan<- string) {
	f.callers.Go(func() {
		assert.NoError(f.t, f.Read(f.t.Context(), Heal, sliceCount*sliceSize, func(int, int) error {
			time.Sleep(seekTime / 2)
			slices <- name
			return nil
		}))
	})
	synctest.Wait()
}

func TestLongReadYieldsAtTheDeadlineOfTheWaitingReads(t *testing.T) {
	for readCount := 1; readCount < readDeadlineSeekCount; readCount++ {
		runOnRotatingDisk(t, func(t *testing.T, f *fixture) {
			f.repeatCall(200, Client, seekTime)
			f.repeatCall(200, Heal, 10*seekTime)
			f.startLongRead("long", 100, make(chan string, 100))
			time.Sleep(10*seekTime - time.Millisecond)
			startTime := time.Now()
			completions := make(chan Class, readCount)
			for range readCount {
				f.startCall(Client, seekTime, completions)
			}
			for range readCount {
				<-completions
			}
			require.Equal(t, readDeadlineSeekCount*seekTime+time.Millisecond, time.Since(startTime), "readCount=%d", readCount)
		})
	}
}

func TestInterruptedReadResumesBeforeTheNextOne(t *testing.T) {
	runOnRotatingDisk(t, func(t *testing.T, f *fixture) {
		const sliceCount = 10
		slices := make(chan string, 2*sliceCount)
		f.startLongRead("first", sliceCount, slices)
		f.startLongRead("second", sliceCount, slices)
		require.NoError(t, f.readBlock(t.Context()))
		require.Less(t, len(slices), sliceCount)
		for range sliceCount {
			require.Equal(t, "first", <-slices)
		}
	})
}

// Each read that times out is replaced by four, which exceeds the disk's capacity. None is canceled.
func TestDiskRecoversFromStallDespiteRetries(t *testing.T) {
	runOnRotatingDisk(t, func(t *testing.T, f *fixture) {
		const readCount = 8000
		read := func() error { return f.readBlock(t.Context()) }
		f.startCall(Commit, 10*time.Second, make(chan Class, 1))
		for index := range readCount {
			f.callers.Go(func() {
				retry := time.AfterFunc(5*time.Second, func() {
					for range 4 {
						f.callers.Go(func() { _ = read() })
					}
				})
				err := read()
				isTimely := err == nil && retry.Stop()
				assert.True(t, isTimely || index < readCount/2, "index=%d", index)
			})
			time.Sleep(3 * seekTime)
		}
	})
}

func TestOnlyTheOwnerAboveItsShareIsRefused(t *testing.T) {
	runOnRotatingDisk(t, func(t *testing.T, f *fixture) {
		heavy := fair.WithOwner(t.Context(), fair.HashAccessKey("heavy"))
		light := fair.WithOwner(t.Context(), fair.HashAccessKey("light"))
		f.callers.Go(func() {
			for range 3000 {
				f.callers.Go(func() {
					if err := f.readBlock(heavy); err != nil {
						assert.ErrorIs(t, err, fair.ErrOverloaded)
					}
				})
				time.Sleep(seekTime / 3)
			}
		})
		for range 100 {
			startTime := time.Now()
			require.NoError(t, f.readBlock(light))
			require.LessOrEqual(t, time.Since(startTime), (minReadDepth+2)*seekTime)
			time.Sleep(3 * seekTime)
		}
		usages := f.ListUsage()
		require.Len(t, usages, 2)
		require.Equal(t, fair.GetOwner(heavy), usages[0].Owner)
		require.Positive(t, usages[0].RefusalRate)
		require.InEpsilon(t, float64(time.Second), usages[0].CostRate+usages[1].CostRate, 0.02)
	})
}

func TestHungDiskIsNotReportedAsOverloaded(t *testing.T) {
	runOnRotatingDisk(t, func(t *testing.T, f *fixture) {
		f.startCall(Commit, time.Minute, make(chan Class, 1))
		for range 10 {
			f.callers.Go(func() { assert.NoError(t, f.readBlock(t.Context())) })
			time.Sleep(time.Second)
		}
	})
}

func TestHealingYieldsAfterOneSliceOnADiskWithIdleTime(t *testing.T) {
	runOnRotatingDisk(t, func(t *testing.T, f *fixture) {
		f.repeatCall(200, Client, seekTime)
		f.repeatCall(200, Heal, seekTime)
		time.Sleep(3 * loadWindowDuration)
		f.startLongRead("first", 2, make(chan string, 2))
		f.startLongRead("second", 2, make(chan string, 2))
		startTime := time.Now()
		require.NoError(t, f.readBlock(t.Context()))
		require.Equal(t, seekTime/2+seekTime, time.Since(startTime))
	})
}
