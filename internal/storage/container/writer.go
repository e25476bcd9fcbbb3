package container

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/fair"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/scheduler"
)

const (
	// A flush of a rotating disk and its log commit cost three or four seeks besides the data. While
	// uploads overlap, a flush therefore waits for further ones: as long as one arrives in each
	// batchingStep, and at most maxBatchingDelay from the arrival of the oldest.
	batchingStep     = 25 * time.Millisecond
	maxBatchingDelay = 150 * time.Millisecond
	// fullBatchSize ends a Delay. That many bytes take longer than the seeks that a larger batch would save.
	fullBatchSize = 6 << 20

	// healRequestSize is the unit in which a disk that serves clients divides a rebuild's batches among its flushes.
	healRequestSize = 3 << 19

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
	// files are those of an early write. They stay open until the sync, so that the kernel keeps any writeback error for it.
	files openFiles
	// queuedSize is that of all waiting requests when this one joined them.
	queuedSize int
	entry      *fair.Entry[*request]
	err        error
	done       chan struct{} // closed once err is final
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
	// wasShared is set if the latest flush served several shards. The holder of flushing owns it.
	wasShared bool
	// healFlushSize is the maxSize of the latest flush of class Heal. The holder of flushing owns it.
	healFlushSize int
	latestFlush   atomic.Pointer[Flush]
	queue         requestQueue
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

// Write returns when all chunks are durable. It cannot be cancelled, because a reservation
// must not be released while a write to it is pending.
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
func (w *Writer) WriteAfter(delay Delay, class scheduler.Class, chunks ...Chunk) (err error) {
	isDivisible := class == scheduler.Heal && delay.OnDurable == nil && w.device.IsServingClients()
	var requests []*request
	for len(chunks) > 0 && err == nil {
		count := len(chunks)
		if isDivisible {
			count = countChunksWithin(chunks, healRequestSize)
		}
		own := &request{chunks: chunks[:count], class: class, delay: delay, files: openFiles{device: w.device}, done: make(chan struct{})}
		if err = w.submitRequest(own); err == nil {
			requests = append(requests, own)
		}
		chunks = chunks[count:]
	}
	for _, own := range requests {
		err = cmp.Or(err, w.awaitRequest(own))
	}
	return err
}

// countChunksWithin returns how many of the first chunks fit in maxSize bytes, or 1 if none does.
func countChunksWithin(chunks []Chunk, maxSize int) int {
	for index, chunk := range chunks {
		if maxSize -= len(chunk.Data); maxSize < 0 {
			return max(index, 1)
		}
	}
	return len(chunks)
}

// submitRequest queues own, unless it fails.
func (w *Writer) submitRequest(own *request) error {
	for _, chunk := range own.chunks {
		if chunk.Offset < 0 || chunk.Offset+int64(len(chunk.Data)) > chunk.Reservation.Size {
			panic(fmt.Sprintf("offset=%d, size=%d is outside range=%+v", chunk.Offset, len(chunk.Data), chunk.Reservation.Range))
		}
		own.size += len(chunk.Data)
	}
	// A write encrypts and copies its data during the previous flush, so that the disk never waits for the CPU.
	// A sync writes all such data, so this is only for a disk on which it delays no client, and for one flush.
	isIdle := w.GetLatestFlush().IsUnrestricted && (own.class == scheduler.Heal || w.device.IsRotating()) && !w.device.IsServingClients()
	if queuedSize := w.queue.addSize(own.size); isIdle && queuedSize <= MaxIdleFlushSize {
		if err := own.files.writeRequest(own); err != nil {
			own.files.closeAll()
			w.queue.addSize(-own.size)
			return err
		}
		own.isWritten = true
	}
	own.queuedSize = w.queue.pushRequest(own)
	return nil
}

// awaitRequest returns once own is durable or has failed. It runs the flushes that nobody else does.
func (w *Writer) awaitRequest(own *request) error {
	defer own.files.closeAll()
	if own.delay.Duration > 0 && own.queuedSize < fullBatchSize {
		select {
		case <-own.done:
			return own.err
		case <-time.After(own.delay.Duration):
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
	next, queuedSize := w.queue.inspect()
	if next.class == scheduler.Bulk && next.delay.Duration == 0 && w.device.IsRotating() {
		w.waitForFurtherRequests(next)
	}
	var batch []*request
	files := openFiles{device: w.device}
	writeBatch := func(maxSize int) {
		batch = w.queue.takeBatch(next, maxSize)
		for _, pending := range batch {
			pending.err = files.writeRequest(pending)
		}
	}
	// A backlog fills the flush anyway. The disk serves clients while that is encrypted and copied.
	if next.class == scheduler.Heal && 0 < w.healFlushSize && w.healFlushSize <= min(queuedSize, MaxIdleFlushSize-1) {
		writeBatch(w.healFlushSize)
	}
	err := w.device.ScheduleFlush(next.class, func(maxSize int) error {
		if batch == nil {
			writeBatch(maxSize) // This includes the requests that arrived while the disk was busy.
		}
		if next.class == scheduler.Heal {
			w.healFlushSize = maxSize
		}
		err := files.syncBatch(batch)
		w.latestFlush.Store(&Flush{EndTime: time.Now(), IsUnrestricted: maxSize >= MaxIdleFlushSize})
		return err
	})
	files.closeAll()
	if batch == nil {
		batch = w.queue.takeBatch(next, 0)
	}
	w.wasShared = hasSeveralShards(batch)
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
	// The units of a lone upload do not wait for each other: it could receive nothing during their common flush.
	if !w.wasShared && !w.queue.hasSeveralShards() {
		return
	}
	_, size := w.queue.inspect()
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
		_ = opened.file.Close() // the sync has reported every write error
	}
}

// syncBatch makes the requests of batch durable, which writeRequest has written.
func (f *openFiles) syncBatch(batch []*request) (syncErr error) {
	for _, written := range f.containers {
		if err := written.file.SyncData(); err != nil {
			syncErr = fmt.Errorf("%w: %w", ErrSyncFailed, err)
		}
	}
	if f.device.IsRotating() {
		f.evictRequests(batch)
	}
	return syncErr
}

// evictRequests leaves the page cache to the index. Evicting a whole file would start the writeback of the next batch, which
// a log commit then waits for, and would drop the partial pages that the next unit of each shard continues.
func (f *openFiles) evictRequests(synced []*request) {
	for _, written := range synced {
		for _, chunk := range written.chunks {
			size := chunk.Offset + int64(len(chunk.Data))
			if chunk.IsLast {
				size = alignUp(size)
			}
			if file, err := f.openContainer(chunk.Reservation.Container); err == nil {
				_ = pagecache.Evict(file, chunk.Reservation.Offset, size) // only advice
			}
		}
	}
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
