package s3api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"skerry/internal/api/admission"
	"skerry/internal/api/s3header"
	"skerry/internal/object"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

func (r *request) getObject() error {
	result, err := r.selectBytes(r.objects.GetObject)
	if err != nil {
		return r.handleReadError(&result.Info, err)
	}
	if result.Length > maxSmallBytes {
		if err := r.startTransfer(admission.Downloads, min(result.Length, admission.TransferReservationBytes)); err != nil {
			return err
		}
	}
	if r.bodyStatus, err = r.setObjectHeaders(&result); err != nil || result.Length == 0 {
		return r.writeEmpty(r.bodyStatus, err)
	}
	defer r.auditRunningDownload()()
	return result.WriteBody(r.ctx, r)
}

func (r *request) headObject() error {
	result, err := r.selectBytes(r.objects.HeadObject)
	if err != nil {
		return r.handleReadError(&result.Info, err)
	}
	return r.writeEmpty(r.setObjectHeaders(&result))
}

// selectBytes calls readObject for the requested range, and again for the whole object if If-Range does not match.
func (r *request) selectBytes(readObject func(context.Context, object.GetRequest) (object.Object, error)) (object.Object, error) {
	read, err := r.parseGetRequest()
	if err != nil {
		return object.Object{}, err
	}
	result, err := readObject(r.ctx, read)
	hasInfo := err == nil || errors.Is(err, s3error.ErrInvalidRange)
	if read.Range != nil && hasInfo && !r.matchesIfRange(&result.Info) {
		read.Range = nil
		return readObject(r.ctx, read)
	}
	return result, err
}

func (a *arguments) parseGetRequest() (read object.GetRequest, err error) {
	read = object.GetRequest{
		Bucket:    a.bucket,
		Key:       a.key,
		VersionID: a.versionID,
		Range:     s3header.ParseRange(a.header.Get("Range")),
		Condition: s3header.ParseReadCondition(a.header, ""),
	}
	if a.query.Has("partNumber") {
		read.PartNumber, err = a.parsePartNumber()
	}
	return read, err
}

// matchesIfRange reports whether a resumed download still refers to this version.
func (a *arguments) matchesIfRange(info *codec.Info) bool {
	validator := a.header.Get("If-Range")
	return validator == "" || validator == quoteETag(info.ETag) || validator == formatHTTPTime(info.ModTime)
}

func formatHTTPTime(t time.Time) string { return t.UTC().Format(http.TimeFormat) }

// handleReadError handles the failures whose response describes the object.
func (r *request) handleReadError(info *codec.Info, err error) error {
	r.reportVersion(info)
	switch {
	case errors.Is(err, s3error.ErrNotModified):
		r.setValidatorHeaders(info)
		r.setHeader("Cache-Control", info.CacheControl)
		r.setHeader("Expires", info.Expires)
		return r.writeEmpty(http.StatusNotModified, nil)
	case errors.Is(err, s3error.ErrInvalidRange):
		r.setHeader("Content-Range", "bytes */"+strconv.FormatInt(info.Size, 10))
	}
	return err
}

func (w *response) setValidatorHeaders(info *codec.Info) {
	w.setHeader("ETag", quoteETag(info.ETag))
	w.setHeader("Last-Modified", formatHTTPTime(info.ModTime))
}

func (r *request) setObjectHeaders(result *object.Object) (status int, err error) {
	if err := r.setMetadataHeaders(result.Metadata); err != nil {
		return 0, err
	}
	r.setValidatorHeaders(&result.Info)
	r.reportVersion(&result.Info)
	if r.versionID == "" {
		r.setExpirationHeader(&result.Info)
	}
	r.setProtectionHeaders(result.Protection)
	r.correctDateHeader()
	r.setHeader("Accept-Ranges", "bytes")
	r.setHeader("Content-Length", strconv.FormatInt(result.Length, 10))
	if result.PartCount > 0 && r.query.Has("partNumber") {
		r.setHeader("X-Amz-Mp-Parts-Count", strconv.Itoa(result.PartCount))
	}
	if strings.EqualFold(r.header.Get(s3header.ChecksumModeHeader), "ENABLED") {
		r.setChecksumHeaders(result.BodyChecksum, result.Checksum.Type())
	}
	if r.header.Get("Authorization") == "" {
		// A browser can open a presigned URL. A stored page must not run in the console's origin.
		r.setHeader("Content-Security-Policy", "sandbox allow-scripts allow-downloads")
		r.setHeader("X-Content-Type-Options", "nosniff")
	}
	if !result.Partial {
		return http.StatusOK, nil
	}
	r.setHeader("Content-Range", fmt.Sprintf("bytes %d-%d/%d", result.Offset, result.Offset+result.Length-1, result.Size))
	return http.StatusPartialContent, nil
}

// correctDateHeader reports the time by which presigned URLs expire, if the local clock differs from it.
// skerry-copy signs with this header, and a clock that is ahead would prolong its lease.
func (r *request) correctDateHeader() {
	if now := r.options.Keys.GetTime(); time.Now().Round(0).Sub(now).Abs() > time.Second {
		r.setHeader("Date", formatHTTPTime(now))
	}
}

func (r *request) setMetadataHeaders(metadata codec.Metadata) error {
	metadata.ContentType = cmp.Or(metadata.ContentType, s3header.DefaultContentType)
	for _, stored := range s3header.ListStoredHeaders(&metadata) {
		override := r.query.Get(stored.OverrideParameter)
		if override != "" {
			if err := s3header.CheckHeaderField(stored.OverrideParameter, override); err != nil {
				return err
			}
		}
		r.setHeader(stored.Name, cmp.Or(override, *stored.Value))
	}
	r.setUserMetadataHeaders(metadata.User)
	return r.setTagHeaders(metadata.Tags)
}

// maxNameLengthHeader is the length of the longest header name that a proxy can pass.
const maxNameLengthHeader = "X-Max-Header-Name-Length"

// setUserMetadataHeaders reports the entries that exceed maxNameLengthHeader as S3 reports those that no header can carry.
func (r *request) setUserMetadataHeaders(pairs []codec.Pair) {
	maxNameLength := math.MaxInt
	if value := r.header.Get(maxNameLengthHeader); value != "" {
		if parsed, err := strconv.Atoi(value); err == nil {
			maxNameLength = parsed
		}
	}
	missingCount := 0
	for _, pair := range pairs {
		// boto3 reports names as the header spells them, and an empty value is significant.
		if name := "x-amz-meta-" + pair.Name; len(name) <= maxNameLength {
			r.writer.Header()[name] = []string{s3header.EncodeMetadataValue(pair.Value)}
		} else {
			missingCount++
		}
	}
	if missingCount > 0 {
		r.setHeader("X-Amz-Missing-Meta", strconv.Itoa(missingCount))
	}
}

// setTagHeaders includes the tags themselves for x-amz-tagging-directive: ACCESS, MinIO's extension by which mc copies them.
func (r *request) setTagHeaders(tags []codec.Pair) error {
	directive := r.header.Get(taggingDirectiveHeader)
	if directive != "" && directive != "ACCESS" {
		return fmt.Errorf("%w: x-amz-tagging-directive %q, expected ACCESS", s3error.ErrInvalidArgument, directive)
	}
	if len(tags) == 0 {
		return nil
	}
	r.setHeader("X-Amz-Tagging-Count", strconv.Itoa(len(tags)))
	if directive == "" {
		return nil
	}
	if err := r.authorizeActionOnVersion(policy.GetObjectTagging, r.bucket, r.key, r.versionID); err != nil {
		return err
	}
	r.setHeader(s3header.TaggingHeader, s3header.FormatTaggingHeader(tags))
	return nil
}
