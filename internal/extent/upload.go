package extent

import (
	"context"
	"fmt"
	"time"

	"skerry/internal/format"
	"skerry/internal/storage/disk"
)

const (
	// defaultUploadIdleTimeout aborts the shard of a gateway that died. A client
	// that sends less than one stripe in this time loses its upload too.
	defaultUploadIdleTimeout = 10 * time.Minute
	// maxUploadCount bounds one disk's uncommitted shards and the space that they reserve.
	maxUploadCount = 16 << 10
	// maxVersion1UploadCount is lower, because each shard then holds a file descriptor.
	maxVersion1UploadCount = 2048
)

// shardUpload is a shard that arrives in several writes. One goroutine owns its file.
type shardUpload struct {
	ctx    context.Context // ends when the shard is committed or aborted
	cancel context.CancelCauseFunc
	writes chan shardWrite
}

type shardWrite struct {
	writeHeader
	data   []byte
	result chan error
}

func (s *Service) serveWrite(request diskRequest) ([]byte, error) {
	write := shardWrite{writeHeader: readWriteHeader(request.body), data: request.body.Bytes()}
	if request.body.Err() != nil {
		return nil, request.body.Err()
	}
	file := &shardFile{store: request.store, priority: disk.Bulk}
	if write.isWholeShard() {
		return nil, file.applyWrite(write.writeHeader, write.data)
	}
	upload, err := s.openUpload(s.getLocalDisk(request.set.Index), write.ID, file)
	if err != nil {
		return nil, err
	}
	write.result = make(chan error, 1)
	select {
	case upload.writes <- write:
		return nil, <-write.result
	case <-upload.ctx.Done():
		return nil, context.Cause(upload.ctx)
	}
}

// openUpload returns the upload of id, or starts one that writes to file. Writes
// arrive in any order, so any of them may be the first.
func (s *Service) openUpload(local *localDisk, id disk.ExtentID, file *shardFile) (*shardUpload, error) {
	local.mutex.Lock()
	defer local.mutex.Unlock()
	if upload, found := local.uploads[id]; found {
		return upload, nil
	}
	limit := maxUploadCount
	if file.store.FormatVersion() == format.Version1 {
		limit = maxVersion1UploadCount
	}
	if len(local.uploads) >= limit {
		return nil, disk.ErrBusy
	}
	if local.abortedIDs.contains(id) {
		return nil, context.Canceled
	}
	upload := &shardUpload{writes: make(chan shardWrite)}
	upload.ctx, upload.cancel = context.WithCancelCause(s.lifetime)
	local.uploads[id] = upload
	s.counters.openWriters.Add(1)
	s.workers.Go(func() {
		upload.cancel(upload.applyWrites(file, s.uploadIdleTimeout))
		s.counters.openWriters.Add(-1)
		local.mutex.Lock()
		defer local.mutex.Unlock()
		delete(local.uploads, id)
	})
	return upload, nil
}

func (d *localDisk) abortUploads(ids []disk.ExtentID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, id := range ids {
		d.abortedIDs.add(id)
		if upload, found := d.uploads[id]; found {
			upload.cancel(nil)
		}
	}
}

// recentIDs is a direct-mapped cache of extent IDs, whose last byte is random.
type recentIDs [256]disk.ExtentID

func (r *recentIDs) add(id disk.ExtentID) { r[id[len(id)-1]] = id }

func (r *recentIDs) contains(id disk.ExtentID) bool { return r[id[len(id)-1]] == id }

// applyWrites runs until the shard is committed, fails, is aborted or expires.
func (u *shardUpload) applyWrites(file *shardFile, idleTimeout time.Duration) error {
	defer file.abortUnlessCommitted()
	idleTimer := time.NewTimer(idleTimeout)
	defer idleTimer.Stop()
	for {
		select {
		case write := <-u.writes:
			err := file.applyWrite(write.writeHeader, write.data)
			write.result <- err
			if err != nil || write.commit {
				return err
			}
			idleTimer.Reset(idleTimeout)
		case <-idleTimer.C:
			return context.DeadlineExceeded
		case <-u.ctx.Done():
			return u.ctx.Err()
		}
	}
}

// shardFile assembles a shard on a local disk.
type shardFile struct {
	store       *disk.Store
	priority    disk.Priority
	writer      *disk.ExtentWriter // nil before the first write
	writtenSize int
}

func (f *shardFile) applyWrite(header writeHeader, stored []byte) (err error) {
	// Earlier writes are missing if the disk restarted or the upload expired since.
	if header.commit && f.writtenSize != header.storedOffset {
		return fmt.Errorf("commit at storedOffset=%d follows writtenSize=%d", header.storedOffset, f.writtenSize)
	}
	if header.isWholeShard() {
		return f.store.PutExtents(f.priority, disk.WholeShard{NewShard: header.NewShard, Data: stored})
	}
	if f.writer == nil {
		if f.writer, err = f.store.CreateExtent(header.NewShard, int64(header.maxStoredSize), f.priority); err != nil {
			return err
		}
	}
	if _, err := f.writer.WriteAt(stored, int64(header.storedOffset)); err != nil {
		return err
	}
	f.writtenSize += len(stored)
	if header.commit {
		return f.writer.Commit()
	}
	return nil
}

func (f *shardFile) abortUnlessCommitted() {
	if f.writer != nil {
		f.writer.Abort()
	}
}
