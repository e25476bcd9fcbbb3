package s3api

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/object/access"
)

// keyCheckInterval, added to the age of a key table that is in use, stays below access.MaxRevocationDelay.
const keyCheckInterval = 500 * time.Millisecond

// checkAccessKey fails if the authenticated key has been revoked or has expired.
func (r *request) checkAccessKey() error {
	_, err := r.options.Keys.LookupKey(r.ctx, r.accessKey.ID)
	return err
}

// watchAccessKey cancels the request once its key is revoked or has expired. It must
// precede Connection.WatchDisconnection, whose Err a derived cancelable context would hide.
func (r *request) watchAccessKey() (stop func()) {
	if !r.options.Keys.IsRevocable(r.accessKey) {
		return func() {}
	}
	ctx, cancel := context.WithCancelCause(r.ctx) // The end of the HTTP request cancels the parent.
	r.ctx = ctx
	var isStopped atomic.Bool
	timer := time.AfterFunc(keyCheckInterval, func() {
		for !isStopped.Load() && ctx.Err() == nil {
			if _, err := r.options.Keys.LookupKey(ctx, r.accessKey.ID); errors.Is(err, access.ErrUnknownKey) {
				cancel(err)
			}
			clock.Sleep(ctx, keyCheckInterval)
		}
	})
	return func() {
		timer.Stop()
		isStopped.Store(true)
	}
}

// accessKeyChecker replaces the io.EOF of a streamed body with the error of checkAccessKey, so that nothing is committed.
type accessKeyChecker struct {
	source  io.Reader
	request *request
}

func (c *accessKeyChecker) Read(p []byte) (int, error) {
	n, err := c.source.Read(p)
	if errors.Is(err, io.EOF) {
		if err := c.request.checkAccessKey(); err != nil {
			return 0, err
		}
	}
	return n, err
}
