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
	"skerry/internal/storage/pagecache"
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
	evicted   []Range
}

func (d *recordingDevice) OpenContainer(ID) (vfs.File, error) { return d, nil }
func (d *recordingDevice) Close() error                       { return nil }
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

var _ pagecache.Model = (*recordingDevice)(nil)

func (d *recordingDevice) IsCached(int64, int) bool { return false }
func (d *recordingDevice) MarkUsed(int64, int)      {}

func (d *recordingDevice) Evict(offset, size int64) {
	d.evicted = append(d.evicted, Range{Offset: offset, Size: size})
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

func TestFlushEvictsOnlyItsOwnShards(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		device := &recordingDevice{}
		w, shard := NewWriter(device), Reservation{Range: Range{Offset: 8 * unitSize, Size: 3 * unitSize}}
		data := make([]byte, unitSize+100)
		require.NoError(t, w.Write(scheduler.Bulk, Chunk{Reservation: shard, Data: data}))
		require.NoError(t, w.Write(scheduler.Bulk, Chunk{Reservation: shard, Offset: int64(len(data)), Data: data, IsLast: true}))
		require.Equal(t, []Range{{Offset: shard.Offset, Size: unitSize + 100}, {Offset: shard.Offset, Size: 2*unitSize + Alignment}}, device.evicted)
	})
}

func TestUnitsOfALoneShardDoNotWaitForEachOther(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		w, shard := NewWriter(&recordingDevice{}), Reservation{Range: Range{Size: 4 * unitSize}}
		startTime := time.Now()
		var group sync.WaitGroup
		for index, delay := range []time.Duration{0, flushDuration / 2, 3 * flushDuration / 2, 3 * flushDuration / 2} {
			group.Go(func() {
				time.Sleep(delay)
				assert.NoError(t, w.Write(scheduler.Bulk, Chunk{Reservation: shard, Offset: int64(index) * unitSize, Data: make([]byte, unitSize)}))
			})
		}
		group.Wait()
		require.Equal(t, 2*flushDuration+flushDuration/2, time.Since(startTime), "virtual time")
	})
}

func TestHealingBatchIsDividedAmongFlushesOnlyBesideClients(t *testing.T) {
	for isServing, expected := range map[bool][][]int64{true: {{0, 1}, {2, 3}, {4, 5}, {6}}, false: {{0, 1, 2, 3, 4, 5, 6}}} {
		virtualtime.Test(t, func(t *testing.T) {
			device := &recordingDevice{isServing: isServing}
			require.NoError(t, NewWriter(device).Write(scheduler.Heal, listUnitChunks(7)...))
			require.Equal(t, expected, device.flushes)
		})
	}
}

func listUnitChunks(count int64) (chunks []Chunk) {
	for index := range count {
		chunks = append(chunks, Chunk{Reservation: Reservation{Range: Range{Offset: index * unitSize, Size: unitSize}}, Data: make([]byte, unitSize)})
	}
	return chunks
}

// stoppingDevice refuses the flush with the index failedIndex.
type stoppingDevice struct {
	recordingDevice
	flushCount, failedIndex int
}

func (d *stoppingDevice) ScheduleFlush(class scheduler.Class, flush func(maxSize int) error) error {
	if d.flushCount++; d.flushCount-1 == d.failedIndex {
		return ErrSyncFailed
	}
	return d.recordingDevice.ScheduleFlush(class, flush)
}

func TestDividedBatchFailsWithAnyOfItsFlushes(t *testing.T) {
	for failedIndex := range 3 {
		virtualtime.Test(t, func(t *testing.T) {
			device := &stoppingDevice{recordingDevice: recordingDevice{isServing: true}, failedIndex: failedIndex}
			w := NewWriter(device)
			require.ErrorIs(t, w.Write(scheduler.Heal, listUnitChunks(6)...), ErrSyncFailed)
			require.Empty(t, w.queue.waiting, "no write may be pending after the return")
		})
	}
}
