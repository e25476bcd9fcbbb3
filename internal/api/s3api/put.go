package s3api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"unicode/utf8"

	"skerry/internal/api/s3header"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

func (r *request) putObject() error {
	metadata, condition, err := r.parseDestination()
	if err != nil {
		return err
	}
	checksumType, err := r.parseChecksumType()
	if err != nil {
		return err
	}
	if checksumType == codec.ChecksumComposite {
		return fmt.Errorf("%w: x-amz-checksum-type %s requires a multipart upload", s3error.ErrInvalidRequest, checksumType)
	}
	body, err := r.openBody()
	if err != nil {
		return err
	}
	info, err := r.objects.PutObject(r.ctx, object.PutRequest{
		Bucket: r.bucket, Key: r.key, Body: body, Metadata: metadata, Condition: condition, Protection: r.protection, AdmitInline: r.ticket.AddWriteCredits,
	})
	if errors.Is(err, s3error.ErrPreconditionFailed) || errors.Is(err, s3error.ErrNoSuchKey) {
		r.discardUnreadBody()
	}
	if err != nil {
		return err
	}
	r.setExpirationHeader(&info)
	r.reportNewVersion(&info)
	r.writeUploadResult(info.ETag, info.Checksum, info.Checksum.Type())
	return nil
}

// parseDestination parses the arguments that PutObject and CopyObject share.
func (a *arguments) parseDestination() (metadata codec.Metadata, condition object.Condition, err error) {
	if metadata, err = s3header.ParseMetadata(a.header); err == nil {
		condition, err = s3header.ParseWriteCondition(a.header)
	}
	return metadata, condition, cmp.Or(checkNewKey(a.key), err)
}

// checkNewKey applies only to uploads, because earlier releases have stored keys that are not UTF-8.
func checkNewKey(key string) error {
	if !utf8.ValidString(key) {
		return fmt.Errorf("%w: key %q is not valid UTF-8", s3error.ErrInvalidArgument, key)
	}
	return nil
}

func (w *response) writeUploadResult(etag string, checksum codec.Checksum, checksumType codec.ChecksumType) {
	w.setHeader("ETag", quoteETag(etag))
	w.setChecksumHeaders(checksum, checksumType)
	w.writeHeader(http.StatusOK)
}
