package s3api

import (
	"cmp"
	"time"

	"skerry/internal/api/audit"
	"skerry/internal/api/s3header"
	"skerry/internal/api/sigv4"
	"skerry/internal/object/access/webidentity"
)

const runningDownloadDelay = time.Second

// auditDetails are the facts about a request that only the audit log needs.
type auditDetails struct {
	claimedKey         string
	isAuthenticated    bool
	errorCode          string
	parameters         string
	bypassesGovernance bool
	sourceVersionID    string
	removedVersionIDs  []string
	deletions          []audit.Deletion
	assumption         *assumptionDetails // nil unless the request asks for a temporary credential
}

type assumptionDetails struct {
	roleName, sessionName, createdKey string
	identity                          webidentity.Identity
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
		RequestID:          r.id,
		AccessKey:          cmp.Or(r.audit.claimedKey, accessKey),
		IsPresigned:        isPresigned,
		Operation:          r.operation.name,
		Bucket:             r.bucket,
		Key:                r.key,
		Prefix:             r.query.Get("prefix"),
		Source:             describeCopySource(r.header.Get(copySourceHeader)),
		Range:              r.getRequestedRange(),
		UploadID:           r.query.Get("uploadId"),
		Part:               r.query.Get("partNumber"),
		VersionID:          r.getAuditedVersionID(),
		IsDeleteMarker:     r.version.isDeleteMarker,
		SourceVersionID:    r.audit.sourceVersionID,
		RemovedVersionIDs:  r.audit.removedVersionIDs,
		Parameters:         r.audit.parameters,
		BypassesGovernance: r.audit.bypassesGovernance,
		Status:             r.observation.Status,
		Error:              r.audit.errorCode,
		BytesReceived:      r.body.receivedBytes,
		BytesSent:          r.observation.BytesSent,
		Deletions:          r.audit.deletions,
	}
	if r.audit.isAuthenticated {
		entry.SetAuthenticatedCaller(r.caller)
	}
	if asked := r.audit.assumption; asked != nil && r.caller.Session == nil {
		entry.Role, entry.Session, entry.CreatedKey = asked.roleName, asked.sessionName, asked.createdKey
		if r.audit.isAuthenticated {
			entry.IsAuthenticated, entry.Subject, entry.Issuer = true, cmp.Or(asked.identity.Subject, r.caller.GetOwnerID()), asked.identity.Issuer
		}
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
