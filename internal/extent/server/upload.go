package server

import (
	"context"
	"time"

	"skerry/internal/extent/localshard"
	"skerry/internal/extent/message"
	"skerry/internal/storage/disk"
)

const (
	// maxUploadCount bounds one disk's uncommitted shards and the space that they reserve.
	maxUploadCount = 16 << 10
)

// shardUpload is a shard that arrives in several writes. One goroutine owns its file.
type shardUpload struct {
	ctx    context.Context // ends when the shard is committed or aborted
	cancel context.CancelCauseFunc
	writes chan shardWrite
}

type shardWrite struct {
	message.WriteHeader
	data   []byte
	result chan error
}

func (s *Server) serveWrite(request diskRequest) ([]byte, error) {
	write := shardWrite{WriteHeader: message.ReadWriteHeader(request.body), data: request.body.Bytes()}
	if request.body.Err() != nil {
		return nil, request.body.Err()
	}
	if write.IsWholeShard() {
		return nil, request.NewWriter(disk.Bulk).ApplyWrite(write.WriteHeader, write.data)
	}
	upload, err := s.openUpload(request.state, request.Disk, write.ID)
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
func (s *Server) openUpload(local *diskState, target localshard.Disk, id disk.ExtentID) (*shardUpload, error) {
	local.mutex.Lock()
	defer local.mutex.Unlock()
	if upload, found := local.uploads[id]; found {
		return upload, nil
	}
	if len(local.uploads) >= maxUploadCount {
		return nil, disk.ErrBusy
	}
	if local.abortedIDs.contains(id) {
		return nil, context.Canceled
	}
	upload := &shardUpload{writes: make(chan shardWrite)}
	upload.ctx, upload.cancel = context.WithCancelCause(s.lifetime)
	local.uploads[id] = upload
	s.openWriters.Add(1)
	s.workers.Go(func() {
		upload.cancel(upload.applyWrites(target.NewWriter(disk.Bulk), s.uploadIdleTimeout))
		s.openWriters.Add(-1)
		local.mutex.Lock()
		defer local.mutex.Unlock()
		delete(local.uploads, id)
	})
	return upload, nil
}

func (d *diskState) abortUploads(ids []disk.ExtentID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, id := range ids {
		d.abortedIDs.add(id)
		if upload, found := d.uploads[id]; found {
			upload.cancel(nil)
		}
	}
}

func (d *diskState) abortAllUploads() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, upload := range d.uploads {
		upload.cancel(disk.ErrOffline)
	}
}

// recentIDs is a direct-mapped cache of extent IDs, whose last byte is random.
type recentIDs [256]disk.ExtentID

func (r *recentIDs) add(id disk.ExtentID) { r[id[len(id)-1]] = id }

func (r *recentIDs) contains(id disk.ExtentID) bool { return r[id[len(id)-1]] == id }

// applyWrites runs until the shard is committed, fails, is aborted or expires.
func (u *shardUpload) applyWrites(file *localshard.Writer, idleTimeout time.Duration) error {
	defer file.AbortUnlessCommitted()
	idleTimer := time.NewTimer(idleTimeout)
	defer idleTimer.Stop()
	for {
		select {
		case write := <-u.writes:
			err := file.ApplyWrite(write.WriteHeader, write.data)
			write.result <- err
			if err != nil || write.Commit {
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
