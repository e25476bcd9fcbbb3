package container

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/fair"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/scheduler"
)

const (
	// A flush of a rotating disk and its log commit cost three or four seeks besides the data. While
	// writes overlap, a flush therefore waits for further ones: as long as one arrives in each
	// batchingStep, and at most maxBatchingDelay from the arrival of the oldest.
	batchingStep     = 25 * time.Millisecond
	maxBatchingDelay = 150 * time.Millisecond
	// fullBatchSize ends a Delay. That many bytes take longer than the seeks that a larger batch would save.
	fullBatchSize = 6 << 20

	// MaxIdleFlushSize bounds a flush that delays no small request. A hard disk then spends nine
	// tenths of its time transferring.
	MaxIdleFlushSize = 64 << 20
)

// ErrSyncFailed reports a failed fdatasync. The kernel may have dropped the unwritten pages of any
// shard, and reports that only once, so no later flush may be trusted.
var ErrSyncFailed = errors.New("container sync failed")

// Device is the disk of a Writer.
type Device interface {
	// OpenContainer opens an existing container for writing.
	OpenContainer(id ID) (vfs.File, error)
	// CloseContainer closes a file after its sync.
	CloseContainer(file vfs.File)
	// IsRotating reports whether a flush costs seeks.
	IsRotating() bool
	// IsServingClients reports whether a long flush would delay small requests.
	IsServingClients() bool
	// ScheduleFlush calls flush when the disk is available to class. maxSize is the number of bytes
	// for which flush may occupy it. After ErrSyncFailed it must call no further flush.
	ScheduleFlush(class scheduler.Class, flush func(maxSize int) error) error
}

// Chunk is data for a Reservation.
type Chunk struct {
	Owner       fair.Owner
	Reservation Reservation
	// Offset is relative to the start of the Reservation.
	Offset int64
	Data   []byte
	// IsLast means that no other Chunk lies behind this one.
	IsLast bool
}

// request is one call of Writer.Write.
type request struct {
	chunks    []Chunk
	class     scheduler.Class
	size      int
	delay     Delay
	isWritten bool // the chunks only need a sync
	entry     *fair.Entry[*request]
	err       error
	done      chan struct{} // closed once err is final
}

func (r *request) isDone() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

// Writer writes chunks durably. Calls that wait for the disk together share one fdatasync, which on
// XFS and ext4 costs a seek for each contiguous run of data and one or two for the journal. It is safe
// for concurrent use.
type Writer struct {
	device Device
	// flushing holds a value while a caller flushes on behalf of the others.
	flushing chan struct{}
	// wasShared is set if the latest flush served several requests. The holder of flushing owns it.
	wasShared   bool
	latestFlush atomic.Pointer[Flush]
	queue       requestQueue
}

// Flush describes a flush that has ended.
type Flush struct {
	EndTime time.Time
	// IsUnrestricted is set if it could have had MaxIdleFlushSize.
	IsUnrestricted bool
}

// NewWriter returns a Writer that has no goroutine and keeps no file open.
func NewWriter(device Device) *Writer {
	w := &Writer{device: device, flushing: make(chan struct{}, 1)}
	w.latestFlush.Store(&Flush{})
	return w
}

// GetLatestFlush returns the zero Flush before the first.
func (w *Writer) GetLatestFlush() Flush { return *w.latestFlush.Load() }

// Write returns when all chunks are durable, which one flush achieves. It cannot be cancelled,
// because a reservation must not be released while a write to it is pending.
func (w *Writer) Write(class scheduler.Class, chunks ...Chunk) error {
	return w.WriteAfter(Delay{}, class, chunks...)
}

// Delay makes a write part of a batch. The zero value denotes no delay.
type Delay struct {
	Duration time.Duration
	// OnDurable, if set, runs after the flush and before any write of that flush returns, so that the
	// log entries of a batch precede its first commit. Its result is that of the write.
	OnDurable func() error
}

// WriteAfter is Write, but starts no flush before delay has passed or the batch is full. It shares an earlier one.
func (w *Writer) WriteAfter(delay Delay, class scheduler.Class, chunks ...Chunk) error {
	own := &request{chunks: chunks, class: class, delay: delay, done: make(chan struct{})}
	for _, chunk := range chunks {
		if chunk.Offset < 0 || chunk.Offset+int64(len(chunk.Data)) > chunk.Reservation.Size {
			panic(fmt.Sprintf("offset=%d, size=%d is outside range=%+v", chunk.Offset, len(chunk.Data), chunk.Reservation.Range))
		}
		own.size += len(chunk.Data)
	}
	// A write encrypts and copies its data during the previous flush, so that the disk never waits for the CPU.
	// A sync writes all such data, so this is only for a disk on which it delays no client, and for one flush.
	isIdle := w.GetLatestFlush().IsUnrestricted && (class == scheduler.Heal || w.device.IsRotating()) && !w.device.IsServingClients()
	if queuedSize := w.queue.addSize(own.size); isIdle && queuedSize <= MaxIdleFlushSize {
		files := openFiles{device: w.device}
		defer files.closeAll() // after the sync, so that the kernel keeps any writeback error for it
		if err := files.writeRequest(own); err != nil {
			w.queue.addSize(-own.size)
			return err
		}
		own.isWritten = true
	}
	queuedSize := w.queue.pushRequest(own)
	if delay.Duration > 0 && queuedSize < fullBatchSize {
		select {
		case <-own.done:
			return own.err
		case <-time.After(delay.Duration):
		}
	}
	for {
		select {
		case <-own.done:
			return own.err
		case w.flushing <- struct{}{}:
			// A request that has just been served must not start the flush of a delayed one.
			if !own.isDone() {
				w.flushNextRequests()
			}
			<-w.flushing
		}
	}
}

func (w *Writer) flushNextRequests() {
	next, _ := w.queue.inspect()
	if next.class == scheduler.Bulk && next.delay.Duration == 0 && w.device.IsRotating() {
		w.waitForFurtherRequests(next)
	}
	var batch []*request
	err := w.device.ScheduleFlush(next.class, func(maxSize int) error {
		// Taking the batch this late includes the requests that arrived while the disk was busy.
		batch = w.queue.takeBatch(next, maxSize)
		err := w.writeBatch(batch)
		w.latestFlush.Store(&Flush{EndTime: time.Now(), IsUnrestricted: maxSize >= MaxIdleFlushSize})
		return err
	})
	if batch == nil {
		batch = w.queue.takeBatch(next, 0)
	}
	w.wasShared = len(batch) > 1
	for _, finished := range batch {
		finished.err = errors.Join(finished.err, err)
		if finished.err == nil && finished.delay.OnDurable != nil {
			finished.err = finished.delay.OnDurable()
		}
	}
	for _, finished := range batch {
		close(finished.done)
	}
}

func (w *Writer) waitForFurtherRequests(first *request) {
	_, size := w.queue.inspect()
	if size == first.size && !w.wasShared {
		return
	}
	for previousSize := 0; size > previousSize && size < fullBatchSize && time.Since(first.entry.ArrivalTime) < maxBatchingDelay; {
		previousSize = size
		time.Sleep(batchingStep)
		_, size = w.queue.inspect()
	}
}

type openContainer struct {
	id   ID
	file vfs.File
}

// openFiles holds the containers of some requests.
type openFiles struct {
	device     Device
	containers []openContainer
}

func (f *openFiles) openContainer(id ID) (vfs.File, error) {
	index := slices.IndexFunc(f.containers, func(candidate openContainer) bool { return candidate.id == id })
	if index >= 0 {
		return f.containers[index].file, nil
	}
	file, err := f.device.OpenContainer(id)
	if err == nil {
		f.containers = append(f.containers, openContainer{id: id, file: file})
	}
	return file, err
}

// writeRequest only opens the containers of a request that is already written.
func (f *openFiles) writeRequest(pending *request) error {
	for _, chunk := range pending.chunks {
		file, err := f.openContainer(chunk.Reservation.Container)
		if err == nil && !pending.isWritten {
			err = chunk.writeTo(file)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *openFiles) closeAll() {
	for _, opened := range f.containers {
		f.device.CloseContainer(opened.file)
	}
}

// writeBatch sets the error of each request whose own write fails, and returns the error of a sync.
func (w *Writer) writeBatch(batch []*request) (syncErr error) {
	files := openFiles{device: w.device}
	defer files.closeAll()
	for _, pending := range batch {
		pending.err = files.writeRequest(pending)
	}
	for _, written := range files.containers {
		if err := written.file.SyncData(); err != nil {
			syncErr = fmt.Errorf("%w: %w", ErrSyncFailed, err)
		}
	}
	return syncErr
}

func (c Chunk) writeTo(file vfs.File) error {
	// Without a preallocation, the filesystem places data in the order of the flushes.
	space := c.Reservation.Preallocation
	if space.Size > alignUp(int64(len(c.Data))) {
		_ = hookfs.Allocate(file, space.Offset, space.Size) // a failure costs only seeks
	}
	_, err := file.WriteAt(c.Data, c.Reservation.Offset+c.Offset)
	// If the file ended within a block, the next append would read that block to zero its rest.
	end := c.Offset + int64(len(c.Data))
	if err == nil && c.IsLast && end < alignUp(end) {
		_, err = file.WriteAt(make([]byte, alignUp(end)-end), c.Reservation.Offset+end)
	}
	return err
}
