package s3api

import (
	"context"
	"errors"

	"skerry/internal/api/admission"
	"skerry/internal/api/httpserver"
	"skerry/internal/base/fair"
	"skerry/internal/kv/record"
	"skerry/internal/object"
)

// maxSmallBytes is the largest body that is not streamed. The
// connection limit bounds the memory of such bodies.
const maxSmallBytes = object.MaxInlineBytes

// reservation is the capacity that a request holds.
type reservation struct {
	ticket   admission.Ticket
	transfer *admission.Transfer // nil unless a body is being streamed
	isBulk   bool                // see Observation.Bulk

	connection            *httpserver.Connection // nil unless a Server accepted the request
	isConnectionActive    bool
	isConnectionStreaming bool
}

// admit waits until the request may execute.
func (r *request) admit() (err error) {
	if err := r.activateConnection(r.ctx); err != nil {
		return err
	}
	size := r.http.ContentLength
	if size < 0 || size > maxSmallBytes {
		return r.startTransfer(admission.Uploads, admission.TransferReservationBytes)
	}
	if err := r.prefetchBody(int(size)); err != nil {
		return err
	}
	switch r.operation.class {
	case objectUpload, objectDeletion:
		r.ctx, err = r.ticket.AdmitWrite(r.ctx, r.objects.LocateObject(r.bucket, r.key).Set, size)
	default:
		r.ctx, err = r.ticket.AdmitRequest(r.ctx)
	}
	return err
}

func (r *request) prefetchBody(size int) error {
	if size > 0 && r.connection != nil {
		defer r.connection.BeginClientWait()()
		defer r.watchUploadedKey()()
	}
	return r.body.prefetch(size)
}

// watchUploadedKey keeps a move that ends during a small body from making its upload late.
func (r *request) watchUploadedKey() (stop func()) {
	switch r.operation.class {
	case objectUpload:
		r.body.watch = r.objects.WatchObject(r.bucket, r.key)
	case partUpload:
		if partNumber, err := r.parsePartNumber(); err == nil {
			r.body.watch = r.uploads.WatchPart(r.getUploadRef(), partNumber)
		}
	}
	if r.body.watch == nil {
		return func() {}
	}
	return r.body.watch.Start(r.ctx)
}

// reserveBuffers replaces what the request holds with byteCount bytes of pool.
func (v *reservation) reserveBuffers(ctx context.Context, pool admission.Pool, byteCount int64) error {
	v.releaseTicket()
	v.isBulk = true
	return v.ticket.ReserveBuffers(ctx, pool, byteCount)
}

// startTransfer is reserveBuffers for a body that is streamed at the rate of the client.
func (r *request) startTransfer(pool admission.Pool, byteCount int64) (err error) {
	r.releaseTicket()
	r.isBulk = true
	if r.connection != nil {
		if err := r.connection.StartTransfer(); err != nil {
			return err
		}
		r.isConnectionStreaming = true
	}
	r.transfer, err = r.ticket.StartTransfer(r.ctx, pool, byteCount)
	r.body.transfer = r.transfer
	return err
}

func (v *reservation) releaseTicket() {
	v.ticket.Release()
	v.transfer = nil
	if v.isConnectionStreaming {
		v.isConnectionStreaming = false
		v.connection.FinishTransfer()
	}
}

func (v *reservation) activateConnection(ctx context.Context) error {
	if v.connection == nil {
		return nil
	}
	err := v.connection.Activate(fair.GetOwner(ctx))
	v.isConnectionActive = err == nil
	return err
}

func (v *reservation) deactivateConnection() {
	if v.isConnectionActive {
		v.isConnectionActive = false
		v.connection.Deactivate()
	}
}

// isRefusal reports whether err means that a queue or the connection limit refused a request.
func isRefusal(err error) bool {
	return errors.Is(err, fair.ErrOverloaded) || errors.Is(err, record.ErrOverloaded) || errors.Is(err, httpserver.ErrConnectionLimit)
}
