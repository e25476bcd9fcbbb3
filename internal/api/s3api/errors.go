package s3api

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"maps"
	"net/http"
	"strings"
	"time"

	"skerry/internal/api/apierror"
	"skerry/internal/api/httpserver"
	"skerry/internal/api/sts"
)

// statusClientClosed is the conventional status for a request that its client abandoned.
const statusClientClosed = 499

// reportError classifies err, and logs at most one server error per second.
func (r *request) reportError(err error) apierror.Error {
	failure := apierror.ClassifyError(err)
	if failure.Status < http.StatusInternalServerError || failure.Status == http.StatusNotImplemented {
		return failure
	}
	if r.http.Context().Err() != nil || errors.Is(err, errClientDisconnected) || errors.Is(err, httpserver.ErrEvicted) {
		return apierror.Error{Status: statusClientClosed, Code: "ClientDisconnected", Message: "the client closed the connection"}
	}
	if isRevocation(context.Cause(r.ctx)) {
		// A 403 would deny that an interrupted write may apply.
		return apierror.Error{Status: http.StatusServiceUnavailable, Code: "ServiceUnavailable", Message: "the access key was revoked or expired during the request, or has lost a permission"}
	}
	if second := time.Now().Unix(); r.lastErrorLogSecond.Swap(second) != second {
		r.options.Logger.Warn("S3 request failed", "request_id", r.id, "operation", r.operation.name,
			"bucket", r.bucket, "key", r.key, "status", failure.Status, "error", err)
	}
	return failure
}

// findFailedCondition returns the header that caused a 412, or "" if the request has several conditions.
func (a *arguments) findFailedCondition(status int) (condition string) {
	if status != http.StatusPreconditionFailed {
		return ""
	}
	for name := range a.header {
		if strings.HasPrefix(name, "If-") || strings.HasPrefix(name, "X-Amz-Copy-Source-If-") {
			if condition != "" {
				return ""
			}
			condition = name
		}
	}
	return condition
}

// writeError avoids xml.Encoder, because refusing a request must stay cheap under overload.
func (r *request) writeError(err error) {
	failure := r.reportError(err)
	r.audit.errorCode = failure.Code
	if r.observation.Status != 0 && !r.isKeptAlive {
		// The body is shorter than Content-Length, so net/http closes the
		// connection. A download that its client abandons is not a failure.
		if failure.Status != statusClientClosed {
			r.observation.Status = failure.Status
		}
		return
	}
	if failure.Status != http.StatusRequestedRangeNotSatisfiable {
		// The headers describe the result that was expected, except the one with which a draining server ends the connection.
		maps.DeleteFunc(r.writer.Header(), func(name string, _ []string) bool { return name != "Connection" })
		r.setDeleteMarkerHeaders(failure.Status)
	}
	encoded := bytes.NewBuffer(make([]byte, 0, 384))
	start, end := "<Error>", "</Error>"
	if r.operation.isQuery {
		start, end = `<ErrorResponse xmlns="`+sts.Namespace+`"><Error>`, "</Error></ErrorResponse>"
	}
	encoded.WriteString(xml.Header)
	encoded.WriteString(start)
	for _, field := range [...]struct{ name, text string }{
		{"Code", failure.Code}, {"Message", failure.Message}, {"Condition", r.findFailedCondition(failure.Status)},
		{"BucketName", r.bucket}, {"Key", r.key}, {"RequestId", r.id},
	} {
		if field.text != "" {
			encoded.WriteString("<" + field.name + ">")
			xml.Escape(encoded, []byte(field.text))
			encoded.WriteString("</" + field.name + ">")
		}
	}
	encoded.WriteString(end)
	_ = r.writeEncodedXML(failure.Status, encoded.Bytes()) // fails only if the client has disconnected
}
