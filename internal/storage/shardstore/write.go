package shardstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"skerry/internal/base/fair"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/container"
	"skerry/internal/storage/log"
	"skerry/internal/storage/scheduler"
	"skerry/internal/storage/tablestore"
)

// NewShard describes a shard to be stored.
type NewShard struct {
	ID     ExtentID
	Parent []byte
	// PartNumber is 0, or the position of the extent among those whose IDs have the same first
	// 8 bytes. Shards with consecutive numbers are stored adjacently where possible.
	PartNumber int
	// Owner gets an equal share of the disk's flushes.
	Owner fair.Owner

	// source is set for a copy of a shard, which is dropped if that shard has since been replaced or removed.
	source *storedExtent
	// isBatched is set if the shard shares a container flush with other uploads.
	isBatched bool
}

func (n *NewShard) getSequence() container.Sequence {
	if n.PartNumber <= 0 {
		return container.Sequence{}
	}
	return container.Sequence{ID: binary.BigEndian.Uint64(n.ID[:]), Index: n.PartNumber - 1}
}

// WholeShard is a NewShard with its bytes.
type WholeShard struct {
	NewShard
	Data []byte
}

// ExtentWriter writes one extent shard, which is invisible until Commit.
type ExtentWriter struct {
	store    *Store
	shard    NewShard
	maxSize  int64
	priority scheduler.Class
	writes   sync.WaitGroup

	// The bytes go to loggedData or to reserved.
	loggedData []byte
	reserved   container.Range

	// mutex protects the following fields.
	mutex         sync.Mutex
	stored        storedExtent
	preallocation container.Range // cleared by the first write
	writeErr      error
	isFinished    bool
	isPublished   bool
}

// CreateExtent starts a shard of at most maxSize bytes. The caller must call Commit or Abort.
func (s *Store) CreateExtent(shard NewShard, maxSize int64, priority scheduler.Class) (*ExtentWriter, error) {
	w, err := s.newExtentWriter(shard, maxSize, priority)
	if err == nil && w.stored.isLogged() {
		w.loggedData = make([]byte, maxSize)
	}
	return w, err
}

func (s *Store) newExtentWriter(shard NewShard, maxSize int64, priority scheduler.Class) (*ExtentWriter, error) {
	if len(shard.Parent) > MaxParentSize {
		return nil, log.NewSizeError("parentSize", len(shard.Parent), MaxParentSize)
	}
	if maxSize < 0 || maxSize > MaxExtentSize {
		return nil, log.NewSizeError("maxSize", int(maxSize), MaxExtentSize)
	}
	w := &ExtentWriter{store: s, shard: shard, maxSize: maxSize, priority: priority}
	w.stored.ExtentInfo = ExtentInfo{ID: shard.ID, Parent: bytes.Clone(shard.Parent)}
	w.stored.placement = choosePlacement(maxSize, shard.isBatched)
	if w.stored.placement != placedInContainer {
		return w, nil
	}
	reservation, err := s.reserveContainerSpace(maxSize, shard.getSequence())
	w.reserved = reservation.Range
	if err != nil {
		w.releaseResources()
		return nil, err
	}
	// Without seeks, the writes of one shard need not be contiguous.
	if shard.PartNumber > 0 || s.volume.IsRotating() {
		w.preallocation = reservation.Preallocation
	}
	w.stored.containerRange = reservation.Range
	return w, nil
}

func choosePlacement(maxSize int64, isBatched bool) placement {
	// The flush of a batch happens anyway, and each MiB of log costs two seeks to pre-write.
	joinsBatch := isBatched && maxSize >= minBatchedExtentSize
	if maxSize <= MaxLoggedExtentSize && !joinsBatch {
		return placedInLog
	}
	return placedInContainer
}

// WriteAt implements io.WriterAt. Calls may be concurrent.
func (w *ExtentWriter) WriteAt(b []byte, offset int64) (int, error) {
	if offset < 0 || offset > w.maxSize-int64(len(b)) {
		return 0, fmt.Errorf("offset=%d, size=%d is outside the limit of %d bytes", offset, len(b), w.maxSize)
	}
	chunk, err := w.beginWrite(b, offset)
	if err != nil {
		return 0, err
	}
	switch {
	case len(b) == 0:
	case w.reserved.Size > 0:
		err = w.store.writeChunks(w.priority, container.Delay{}, chunk)
	default:
		copy(w.loggedData[offset:], b)
	}
	w.endWrite(err)
	if err != nil {
		return 0, err
	}
	return len(b), nil
}

func (w *ExtentWriter) beginWrite(b []byte, offset int64) (container.Chunk, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isFinished {
		return container.Chunk{}, os.ErrClosed
	}
	w.writes.Add(1)
	w.stored.Size = max(w.stored.Size, offset+int64(len(b)))
	reservation := container.Reservation{Range: w.reserved, Preallocation: w.preallocation}
	w.preallocation = container.Range{}
	return container.Chunk{Owner: w.shard.Owner, Reservation: reservation, Offset: offset, Data: b, IsLast: offset+int64(len(b)) == w.maxSize}, nil
}

func (w *ExtentWriter) endWrite(err error) {
	defer w.writes.Done()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil {
		w.writeErr = err
	}
}

// finishWrites waits for running writes and refuses new ones. It returns true only once.
func (w *ExtentWriter) finishWrites() bool {
	w.mutex.Lock()
	wasFinished := w.isFinished
	w.isFinished = true
	w.mutex.Unlock()
	w.writes.Wait()
	return !wasFinished
}

// Commit makes the shard durable and atomically replaces an earlier one. It fails if a write did.
func (w *ExtentWriter) Commit() error {
	if !w.finishWrites() {
		return os.ErrClosed
	}
	defer w.releaseResources()
	batch := &extentBatch{store: w.store}
	if err := w.publish(batch); err != nil {
		return err
	}
	return batch.commit()
}

// publish appends the log entry of the shard. Bytes outside the log are durable before that, so
// recovery never finds an entry without its data.
func (w *ExtentWriter) publish(batch *extentBatch) error {
	if w.writeErr != nil {
		return w.writeErr
	}
	source := w.shard.source
	w.stored.Created = time.Now()
	if source != nil {
		w.stored.Created = source.Created
	}
	var data []byte
	if w.stored.isLogged() {
		data = w.loggedData[:w.stored.Size]
	}
	put := log.NewPutEntry(log.ExtentTable, string(w.shard.ID[:]), revisioned.Record{Flags: revisioned.Marked, Header: w.stored.encodeHeader()}, data)
	return batch.update(w.shard.ID, func(mutation tablestore.Mutation, current *storedExtent) error {
		if source != nil && (current == nil || current.record.Revision != source.record.Revision) {
			return nil
		}
		put.Revision = mutation.GetNextRevision()
		err := batch.supersede(mutation, current, &put)
		w.isPublished = err == nil
		return err
	})
}

// Abort deletes the shard. It has no effect after Commit.
func (w *ExtentWriter) Abort() {
	if w.finishWrites() {
		w.releaseResources()
	}
}

func (w *ExtentWriter) releaseResources() {
	if w.reserved.Size == 0 {
		return
	}
	var usedSize int64
	if w.isPublished {
		usedSize = w.stored.Size
	}
	w.store.finishReservation(w.reserved, usedSize)
}

// PutExtent is PutExtents for one shard.
func (s *Store) PutExtent(id ExtentID, parent, data []byte, priority scheduler.Class) error {
	return s.PutExtents(priority, WholeShard{NewShard: NewShard{ID: id, Parent: parent}, Data: data})
}

// PutExtents durably stores shards, replacing earlier ones, with one container flush and one log
// commit. If all shards are empty, they only share a later commit. After an error, any of them may
// have been stored.
func (s *Store) PutExtents(priority scheduler.Class, shards ...WholeShard) error {
	if priority == scheduler.Bulk && len(shards) == 1 {
		defer s.trackUpload(shards[0].ID)()
	}
	writers := make([]*ExtentWriter, 0, len(shards))
	defer func() {
		for _, w := range writers {
			w.releaseResources()
		}
	}()
	var chunks []container.Chunk
	totalSize := 0
	flushDelay := s.observeUpload(priority)
	for _, shard := range shards {
		shard.isBatched = flushDelay > 0
		w, err := s.newExtentWriter(shard.NewShard, int64(len(shard.Data)), priority)
		if err != nil {
			return err
		}
		writers = append(writers, w)
		totalSize += len(shard.Data)
		w.stored.Size = w.maxSize
		if w.reserved.Size > 0 {
			reservation := container.Reservation{Range: w.reserved, Preallocation: w.preallocation}
			chunks = append(chunks, container.Chunk{Owner: shard.Owner, Reservation: reservation, Data: shard.Data, IsLast: true})
		} else {
			w.loggedData = shard.Data
		}
	}
	batch := &extentBatch{store: s}
	publishOnce := sync.OnceValue(func() error { return batch.publishShards(writers) })
	var delay container.Delay
	if flushDelay > 0 {
		delay = container.Delay{Duration: flushDelay, OnDurable: publishOnce}
	}
	if err := s.writeChunks(priority, delay, chunks...); err != nil {
		return err
	}
	if err := publishOnce(); err != nil {
		return errors.Join(err, batch.commit())
	}
	if totalSize == 0 && len(batch.obsoletePaths) == 0 {
		return nil
	}
	return batch.commit()
}

func (b *extentBatch) publishShards(writers []*ExtentWriter) error {
	for _, w := range writers {
		if err := w.publish(b); err != nil {
			return err
		}
	}
	return nil
}
