package server

import (
	"context"
	"time"

	"skerry/internal/cluster/credit"
	"skerry/internal/extent/localshard"
	"skerry/internal/extent/message"
	"skerry/internal/storage/disk"
)

const (
	// maxUploadCount bounds one disk's uncommitted shards and the space that they reserve.
	maxUploadCount = 16 << 10
)

// shardUpload is a shard that arrives in several writes.
type shardUpload struct {
	ctx       context.Context // ends when the shard is committed or aborted
	cancel    context.CancelCauseFunc
	writer    *localshard.Writer
	idleTimer *time.Timer
}

func (s *Server) serveWrite(request diskRequest) ([]byte, error) {
	header, stored := message.ReadWriteHeader(request.body), request.body.Bytes()
	if request.body.Err() != nil {
		return nil, request.body.Err()
	}
	header.Owner = request.Owner
	if header.IsWholeShard() {
		return nil, request.NewWriter(disk.Bulk).ApplyWrite(header, stored)
	}
	upload, err := s.openUpload(request.state, request.Disk, header.ID)
	if err == nil {
		err = context.Cause(upload.ctx)
	}
	if err != nil {
		return nil, err
	}
	upload.idleTimer.Reset(s.uploadIdleTimeout)
	if err = upload.writer.ApplyWrite(header, stored); err != nil || header.Commit {
		upload.cancel(err)
	}
	return nil, err
}

// getSupply returns the credits for the shards of uploads on the disk of set.
func (s *Server) getSupply(set int) (credit.Supply, error) {
	state, err := s.findDiskState(set)
	if err != nil {
		return credit.Supply{}, err
	}
	byteCount, idleTime := state.store.GetUploadSupply()
	return credit.Supply{Bytes: byteCount, IdleTime: idleTime}, nil
}

// openUpload returns the upload of id, or starts one on target. Writes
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
	upload := &shardUpload{writer: target.NewWriter(disk.Bulk), idleTimer: time.NewTimer(s.uploadIdleTimeout)}
	upload.ctx, upload.cancel = context.WithCancelCause(s.lifetime)
	local.uploads[id] = upload
	s.openWriters.Add(1)
	s.workers.Go(func() {
		upload.waitForEnd()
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

// waitForEnd returns once the shard is committed, fails, is aborted or expires.
func (u *shardUpload) waitForEnd() {
	select {
	case <-u.idleTimer.C:
		u.cancel(context.DeadlineExceeded)
	case <-u.ctx.Done():
		u.idleTimer.Stop()
	}
	u.writer.AbortUnlessCommitted()
}
