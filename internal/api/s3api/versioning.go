package s3api

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"

	"skerry/internal/api/apierror"
	"skerry/internal/api/s3xml"
	"skerry/internal/base/strictxml"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/codec"
)

const (
	versionIDParameter    = "versionId"
	versionIDHeader       = "X-Amz-Version-Id"
	deleteMarkerHeader    = "X-Amz-Delete-Marker"
	sourceVersionIDHeader = "X-Amz-Copy-Source-Version-Id"

	maxVersioningDocumentBytes = 4 << 10
	statusEnabled              = "Enabled"
	statusSuspended            = "Suspended"
)

type versioningDocument struct {
	XMLName   xml.Name `xml:"VersioningConfiguration"`
	Status    string   `xml:",omitempty"`
	MFADelete *string  `xml:"MfaDelete"`
}

func (r *request) getBucketVersioning() error {
	mode, err := r.buckets.GetVersioning(r.ctx, r.bucket)
	if err != nil {
		return err
	}
	statusByMode := map[protocol.VersioningMode]string{protocol.VersioningEnabled: statusEnabled, protocol.VersioningSuspended: statusSuspended}
	return writeXML(r, "VersioningConfiguration", versioningDocument{Status: statusByMode[mode]})
}

func (r *request) putBucketVersioning() error {
	data, err := r.readBoundedXML(maxVersioningDocumentBytes)
	if err != nil {
		return err
	}
	var document versioningDocument
	if err := strictxml.Unmarshal(data, &document); err != nil {
		return err
	}
	r.audit.parameters = document.Status
	mode := protocol.VersioningEnabled
	switch {
	case document.MFADelete != nil && *document.MFADelete != "Disabled":
		return apierror.NewUnsupported("MfaDelete %.40q", *document.MFADelete)
	case document.Status == statusSuspended:
		// An overwrite then destroys what an earlier one has stored.
		mode = protocol.VersioningSuspended
		err = r.authorize(access.Permission{Request: policy.Request{Action: policy.PutBucketVersioning, Bucket: r.bucket}, DestroysVersions: true})
	case document.Status != statusEnabled:
		err = fmt.Errorf("%w: Status is %.40q, expected %s or %s", s3xml.ErrMalformed, document.Status, statusEnabled, statusSuspended)
	}
	if err != nil {
		return err
	}
	return r.writeEmpty(http.StatusOK, r.buckets.SetVersioning(r.ctx, r.bucket, mode))
}

// reportedVersion is the version that a request has read, written or removed.
type reportedVersion struct {
	id             string
	isDeleteMarker bool
	lastModified   string // of a delete marker that the request has tried to read
}

// reportVersion names the version that info describes in the response and the audit log. info may be that of a failed read.
func (r *request) reportVersion(info *codec.Info) {
	r.version = reportedVersion{id: info.VersionID, isDeleteMarker: info.IsDeleteMarker}
	if info.IsDeleteMarker && !info.ModTime.IsZero() {
		r.version.lastModified = formatHTTPTime(info.ModTime)
	}
	r.setVersionHeaders()
}

// statVersion describes the version that the URL names.
func (r *request) statVersion() (codec.Info, error) {
	info, err := r.objects.StatVersion(r.ctx, r.bucket, r.key, r.versionID)
	r.reportVersion(&info)
	return info, err
}

// reportNewVersion is reportVersion for an upload or a copy. As in S3, the response does not name a new null version.
func (r *request) reportNewVersion(info *codec.Info) {
	if r.version.id = info.VersionID; info.VersionID != record.NullVersionText {
		r.setVersionHeaders()
	}
	r.reportSourceVersion(info.SourceVersionID)
}

func (r *request) reportSourceVersion(versionID string) {
	r.audit.sourceVersionID = versionID
	r.setHeader(sourceVersionIDHeader, versionID)
}

func (r *request) setVersionHeaders() {
	r.setHeader(versionIDHeader, r.version.id)
	if r.version.isDeleteMarker {
		r.setHeader(deleteMarkerHeader, "true")
	}
}

// setDeleteMarkerHeaders completes an error response with status, if a delete marker has caused it.
func (r *request) setDeleteMarkerHeaders(status int) {
	if !r.version.isDeleteMarker || status != http.StatusNotFound && status != http.StatusMethodNotAllowed {
		return
	}
	r.setVersionHeaders()
	if status == http.StatusMethodNotAllowed {
		r.setHeader("Last-Modified", r.version.lastModified)
		r.setHeader("Allow", http.MethodDelete)
	}
}

// getAuditedVersionID falls back on the ID in the request, which a failure leaves as the only one.
func (r *request) getAuditedVersionID() string {
	return cmp.Or(r.version.id, r.query.Get(versionIDParameter))
}
