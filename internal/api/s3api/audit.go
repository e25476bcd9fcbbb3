package s3api

import (
	"cmp"
	"time"

	"skerry/internal/api/audit"
	"skerry/internal/api/s3header"
	"skerry/internal/api/sigv4"
)

const runningDownloadDelay = time.Second

// auditDetails are the facts about a request that only the audit log needs.
type auditDetails struct {
	claimedKey      string
	isAuthenticated bool
	errorCode       string
	deletions       []audit.Deletion
}

func (r *request) recordAuditEntry() {
	log := r.options.Audit
	if log == nil || r.audit.isAuthenticated && !log.RecordsAllRequests() {
		return
	}
	log.Record(r.http, r.started, r.buildAuditEntry())
}

// auditRunningDownload records a download that lasts for runningDownloadDelay, so that a crash cannot conceal it.
func (r *request) auditRunningDownload() (cancel func()) {
	log := r.options.Audit
	if log == nil || !log.RecordsAllRequests() || !r.isBulk {
		return func() {}
	}
	entry := r.buildAuditEntry()
	entry.Operation, entry.Status = "DownloadRunning", r.bodyStatus
	timer := time.AfterFunc(runningDownloadDelay, func() { log.Record(r.http, r.started, entry) })
	return func() { timer.Stop() }
}

func (r *request) buildAuditEntry() *audit.Entry {
	accessKey, isPresigned := sigv4.FindClaimedKey(r.http)
	entry := &audit.Entry{
		RequestID:     r.id,
		AccessKey:     cmp.Or(r.audit.claimedKey, accessKey),
		IsPresigned:   isPresigned,
		Operation:     r.operation.name,
		Bucket:        r.bucket,
		Key:           r.key,
		Prefix:        r.query.Get("prefix"),
		Source:        describeCopySource(r.header.Get(copySourceHeader)),
		Range:         r.getRequestedRange(),
		UploadID:      r.query.Get("uploadId"),
		Part:          r.query.Get("partNumber"),
		Status:        r.observation.Status,
		Error:         r.audit.errorCode,
		BytesReceived: r.body.receivedBytes,
		BytesSent:     r.observation.BytesSent,
		Deletions:     r.audit.deletions,
	}
	if r.audit.isAuthenticated {
		entry.SetAuthenticatedKey(r.accessKey)
	}
	return entry
}

// getRequestedRange selects the header by the operation, so that the other one cannot mislead the log.
func (r *request) getRequestedRange() string {
	if r.operation.isCopy {
		return r.header.Get(copyRangeHeader)
	}
	return r.header.Get("Range")
}

// describeCopySource decodes the header, so that one search finds every copy of an object.
func describeCopySource(header string) string {
	if header == "" {
		return ""
	}
	source, err := s3header.ParseCopySource(header)
	if err != nil {
		return header
	}
	return source.Bucket + "/" + source.Key
}
