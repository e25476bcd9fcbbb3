package localshard

import (
	"fmt"

	"skerry/internal/extent/message"
	"skerry/internal/storage/disk"
)

// Writer assembles a shard on a local disk.
type Writer struct {
	store       *disk.Store
	priority    disk.Priority
	writer      *disk.ExtentWriter // nil before the first write
	writtenSize int
	// writtenOffsets has the start of each write. A gateway repeats one whose reply it has lost.
	writtenOffsets map[int]bool
}

// NewWriter returns a Writer of one shard.
func (d Disk) NewWriter(priority disk.Priority) *Writer {
	return &Writer{store: d.Store, priority: priority, writtenOffsets: map[int]bool{}}
}

// ApplyWrite stores blocks with their checksums. A commit makes the shard durable, unless it lacks earlier bytes.
func (w *Writer) ApplyWrite(header message.WriteHeader, stored []byte) (err error) {
	// Earlier writes are missing if the disk restarted or the upload expired since.
	if header.Commit && w.writtenSize != header.StoredOffset {
		return fmt.Errorf("commit at storedOffset=%d follows writtenSize=%d", header.StoredOffset, w.writtenSize)
	}
	if header.IsWholeShard() {
		return w.store.PutExtents(w.priority, disk.WholeShard{NewShard: header.NewShard, Data: stored})
	}
	if !header.Commit && w.writtenOffsets[header.StoredOffset] {
		return nil
	}
	if w.writer == nil {
		if w.writer, err = w.store.CreateExtent(header.NewShard, int64(header.MaxStoredSize), w.priority); err != nil {
			return err
		}
	}
	if _, err := w.writer.WriteAt(stored, int64(header.StoredOffset)); err != nil {
		return err
	}
	w.writtenSize += len(stored)
	w.writtenOffsets[header.StoredOffset] = true
	if header.Commit {
		return w.writer.Commit()
	}
	return nil
}

// AbortUnlessCommitted frees the space of an incomplete shard.
func (w *Writer) AbortUnlessCommitted() {
	if w.writer != nil {
		w.writer.Abort()
	}
}
