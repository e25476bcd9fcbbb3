package s3api

import (
	"fmt"
	"net/http"

	"skerry/internal/object"
)

func (r *request) putObject() error {
	metadata, condition, err := r.parseDestination()
	if err != nil {
		return err
	}
	body, err := r.openBody()
	if err != nil {
		return err
	}
	info, err := r.objects.PutObject(r.ctx, object.PutRequest{Bucket: r.bucket, Key: r.key, Body: body, Metadata: metadata, Condition: condition})
	if err != nil {
		return err
	}
	r.writeUploadResult(info.ETag, info.Checksum, info.Checksum.Type())
	return nil
}

// parseDestination parses the arguments that PutObject and CopyObject share.
func (r *request) parseDestination() (metadata object.Metadata, condition object.Condition, err error) {
	if r.query.Has("partNumber") {
		return metadata, condition, fmt.Errorf("%w: partNumber requires uploadId", object.ErrInvalidArgument)
	}
	if metadata, err = parseMetadata(r.header); err == nil {
		condition, err = parseWriteCondition(r.header)
	}
	return metadata, condition, err
}

func (r *request) writeUploadResult(etag string, checksum object.Checksum, checksumType object.ChecksumType) {
	r.setHeader("ETag", quoteETag(etag))
	r.setChecksumHeaders(checksum, checksumType)
	r.writeHeader(http.StatusOK)
}
