package localshard

import (
	"context"
	"fmt"
	"sync/atomic"

	"skerry/internal/base/worker"
	"skerry/internal/extent/message"
	"skerry/internal/storage/disk"
)

// Writer assembles a shard on a local disk. It is safe for concurrent use, so that writes can share a flush.
type Writer struct {
	store       *disk.Store
	priority    disk.Priority
	writtenSize atomic.Int64

	// lock protects the following fields. It is a channel, because it is held during the I/O that creates writer.
	lock      chan struct{}
	writer    *disk.ExtentWriter // nil before the first write
	isAborted bool
	// writes returns the result of the write at each offset. A gateway repeats one whose reply it has lost.
	writes map[int]func() error
}

// NewWriter returns a Writer of one shard.
func (d Disk) NewWriter(priority disk.Priority) *Writer {
	return &Writer{store: d.Store, priority: priority, lock: make(chan struct{}, 1), writes: map[int]func() error{}}
}

// ApplyWrite stores blocks with their checksums. A commit makes the shard durable, unless it lacks earlier bytes.
func (w *Writer) ApplyWrite(header message.WriteHeader, stored []byte) error {
	// Earlier writes are missing if the disk restarted or the upload expired since.
	if writtenSize := w.writtenSize.Load(); header.Commit && writtenSize != int64(header.StoredOffset) {
		return fmt.Errorf("commit at storedOffset=%d follows writtenSize=%d", header.StoredOffset, writtenSize)
	}
	if header.IsWholeShard() {
		return w.store.PutExtents(w.priority, disk.WholeShard{NewShard: header.NewShard, Data: stored})
	}
	writer, write, err := w.prepareWrite(header, stored)
	if err == nil {
		err = write()
	}
	if err != nil || !header.Commit {
		return err
	}
	return writer.Commit()
}

// prepareWrite returns a function that writes stored, or waits for the earlier write at the same offset.
func (w *Writer) prepareWrite(header message.WriteHeader, stored []byte) (writer *disk.ExtentWriter, write func() error, err error) {
	w.lock <- struct{}{}
	defer func() { <-w.lock }()
	if w.isAborted {
		return nil, nil, context.Canceled
	}
	if w.writer == nil {
		if w.writer, err = w.store.CreateExtent(header.NewShard, int64(header.MaxStoredSize), w.priority); err != nil {
			return nil, nil, err
		}
	}
	writer = w.writer
	if w.writes[header.StoredOffset] == nil {
		w.writes[header.StoredOffset] = worker.Once(func() error {
			size, err := writer.WriteAt(stored, int64(header.StoredOffset))
			w.writtenSize.Add(int64(size))
			return err
		})
	}
	return writer, w.writes[header.StoredOffset], nil
}

// AbortUnlessCommitted frees the space of an incomplete shard, after its running writes.
func (w *Writer) AbortUnlessCommitted() {
	if writer := w.refuseWrites(); writer != nil {
		writer.Abort()
	}
}

func (w *Writer) refuseWrites() *disk.ExtentWriter {
	w.lock <- struct{}{}
	defer func() { <-w.lock }()
	w.isAborted = true
	return w.writer
}
