package container

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/fair"
	"skerry/internal/storage/scheduler"
	"skerry/internal/testutil/virtualtime"
)

const (
	unitSize      = 1 << 20
	flushDuration = 100 * time.Millisecond
)

// recordingDevice is a hard disk that lists the units which each sync has written.
type recordingDevice struct {
	vfs.File
	mutex     sync.Mutex
	isServing bool
	dirty     []int64
	flushes   [][]int64
}

func (d *recordingDevice) OpenContainer(ID) (vfs.File, error) { return d, nil }
func (d *recordingDevice) CloseContainer(vfs.File)            {}
func (d *recordingDevice) IsRotating() bool                   { return true }
func (d *recordingDevice) IsServingClients() bool             { return d.isServing }

func (d *recordingDevice) ScheduleFlush(_ scheduler.Class, flush func(maxSize int) error) error {
	time.Sleep(flushDuration)
	if d.isServing {
		return flush(2 * unitSize)
	}
	return flush(MaxIdleFlushSize)
}

func (d *recordingDevice) WriteAt(b []byte, offset int64) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.dirty = append(d.dirty, offset/unitSize)
	return len(b), nil
}

func (d *recordingDevice) SyncData() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.flushes = append(d.flushes, slices.Sorted(slices.Values(d.dirty)))
	d.dirty = nil
	return nil
}

// unitWrite is a write of the unit with this index in the container.
type unitWrite struct {
	index int64
	owner fair.Owner
	class scheduler.Class
}

// writeUnits starts writes in their order, and returns when all are durable.
func writeUnits(t *testing.T, w *Writer, writes ...unitWrite) {
	data := make([]byte, unitSize)
	var group sync.WaitGroup
	for _, write := range writes {
		chunk := Chunk{Owner: write.owner, Reservation: Reservation{Range: Range{Offset: write.index * unitSize, Size: unitSize}}, Data: data}
		group.Go(func() { assert.NoError(t, w.Write(max(write.class, scheduler.Bulk), chunk)) })
		time.Sleep(time.Microsecond)
	}
	group.Wait()
}

func listScatteredWrites(count int) (writes []unitWrite) {
	for index := range int64(count) {
		writes = append(writes, unitWrite{index: 2 * index})
	}
	return writes
}

func TestBurstAfterAnIdlePeriodKeepsTheSizeLimitOfAFlush(t *testing.T) {
	for isServing, maxUnitCount := range map[bool]int{true: 2, false: MaxIdleFlushSize / unitSize} {
		virtualtime.Test(t, func(t *testing.T) {
			device := &recordingDevice{}
			w := NewWriter(device)
			writeUnits(t, w, unitWrite{index: 1000})
			device.isServing = isServing
			writeUnits(t, w, listScatteredWrites(100)...)
			require.Len(t, device.flushes[1], maxUnitCount)
		})
	}
}

func TestAdjacentWritesShareAFlush(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		device := &recordingDevice{isServing: true}
		writeUnits(t, NewWriter(device), unitWrite{index: 11}, unitWrite{index: 20}, unitWrite{index: 30}, unitWrite{index: 21}, unitWrite{index: 10})
		require.Equal(t, [][]int64{{10, 11}, {20, 21}, {30}}, device.flushes)
	})
}

func TestHealingAndAnotherOwnerOvertakeABacklog(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		device := &recordingDevice{isServing: true}
		writes := append(listScatteredWrites(40), unitWrite{index: 100, class: scheduler.Heal}, unitWrite{index: 200, owner: fair.Move})
		writeUnits(t, NewWriter(device), writes...)
		require.Subset(t, slices.Concat(device.flushes[:2]...), []int64{100, 200})
	})
}
