package metrics

import (
	"context"
	"sync/atomic"
	"time"

	"skerry/internal/api/admin"
)

const (
	uploadRefreshInterval = 5 * time.Minute
	// uploadTimeout ends a measurement before the next one starts.
	uploadTimeout = uploadRefreshInterval / 2
	// maxUploadWait is how long a scrape waits for a measurement. It then reports the previous one.
	maxUploadWait = 250 * time.Millisecond
)

// uploadCache limits how often scrapes list every open multipart upload.
type uploadCache struct {
	// refreshAt is in Unix seconds.
	refreshAt atomic.Int64
	// report is nil if the last measurement failed.
	report atomic.Pointer[admin.UploadReport]
}

func (c *uploadCache) collectUploads(e emitter, service *admin.CommandServer) {
	now, refreshAt := time.Now(), c.refreshAt.Load()
	if now.Unix() >= refreshAt && c.refreshAt.CompareAndSwap(refreshAt, now.Add(uploadRefreshInterval).Unix()) {
		measured := make(chan struct{})
		go func() {
			defer close(measured)
			c.report.Store(measureUploads(service))
		}()
		select {
		case <-measured:
		case <-time.After(maxUploadWait):
		}
	}
	if report := c.report.Load(); report != nil {
		e.emitGauge("skerry_multipart_open_uploads", float64(report.UploadCount), "Open multipart uploads in the cluster.")
		e.emitGauge("skerry_multipart_held_bytes", float64(report.Bytes), "Size of the parts of open uploads, without parity.")
	}
}

func measureUploads(service *admin.CommandServer) *admin.UploadReport {
	ctx, cancel := context.WithTimeout(context.Background(), uploadTimeout)
	defer cancel()
	report, err := service.MeasureUploads(ctx)
	if err != nil {
		return nil
	}
	return &report
}
