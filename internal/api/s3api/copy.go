package s3api

import (
	"cmp"
	"errors"
	"fmt"

	"skerry/internal/api/admission"
	"skerry/internal/api/s3header"
	"skerry/internal/api/s3xml"
	"skerry/internal/object"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

const (
	copySourceHeader        = "X-Amz-Copy-Source"
	copyRangeHeader         = copySourceHeader + "-Range"
	metadataDirectiveHeader = "X-Amz-Metadata-Directive"
	taggingDirectiveHeader  = "X-Amz-Tagging-Directive"
)

var copyConditionHeaders = []string{
	copySourceHeader + "-If-Match", copySourceHeader + "-If-None-Match", copySourceHeader + "-If-Modified-Since", copySourceHeader + "-If-Unmodified-Since",
}

type copyResult struct {
	LastModified string
	ETag         s3xml.ETag
	Checksum     *s3xml.TextElement
	ChecksumType codec.ChecksumType `xml:",omitempty"`
}

func (r *request) copyObject() error {
	metadata, condition, destinationErr := r.parseDestination()
	replaceMetadata, metadataErr := r.parseDirective(metadataDirectiveHeader)
	replaceTags, tagsErr := r.parseDirective(taggingDirectiveHeader)
	algorithm, algorithmErr := r.parseDeclaredAlgorithm()
	if err := cmp.Or(destinationErr, metadataErr, tagsErr, algorithmErr); err != nil {
		return err
	}
	source, err := r.admitCopy()
	if err != nil {
		return err
	}
	if source.Bucket == r.bucket && source.Key == r.key {
		// Such a copy changes the metadata of an unversioned object, and adds no version.
		if _, err := r.clearUnversionedID(source.Bucket, &source.VersionID); err != nil {
			return err
		}
	}
	copyRequest := object.CopyRequest{
		Bucket: r.bucket, Key: r.key, Source: source, Condition: condition, Algorithm: algorithm, Protection: r.protection,
		Metadata: metadata, ReplaceMetadata: replaceMetadata, ReplaceTags: replaceTags,
		TagDenial: cmp.Or(r.authorizeActionOnVersion(policy.GetObjectTagging, source.Bucket, source.Key, source.VersionID),
			r.authorizeAction(policy.PutObjectTagging, r.bucket, r.key)),
	}
	info, err := runWithKeepAlive(r, func() (codec.Info, error) { return r.objects.CopyObject(r.ctx, copyRequest) })
	if err != nil {
		return translateSourceError(err)
	}
	r.setExpirationHeader(&info)
	r.reportNewVersion(&info)
	return writeXML(r, "CopyObjectResult", copyResult{s3xml.FormatTime(info.ModTime), s3xml.NewETag(info.ETag), newChecksumElement(info.Checksum), info.Checksum.Type()})
}

func (r *request) copyPart() error {
	partNumber, err := r.parsePartNumber()
	if err != nil {
		return err
	}
	rangeText := r.header.Get(copyRangeHeader)
	sourceRange := s3header.ParseRange(rangeText)
	if rangeText != "" && (sourceRange == nil || sourceRange.First < 0 || sourceRange.Last < 0) {
		return fmt.Errorf("%w: x-amz-copy-source-range %q is not bytes=FIRST-LAST", s3error.ErrInvalidArgument, rangeText)
	}
	source, err := r.admitCopy()
	if err != nil {
		return err
	}
	part, err := runWithKeepAlive(r, func() (codec.Part, error) {
		return r.uploads.CopyPart(r.ctx, r.getUploadRef(), partNumber, source, sourceRange)
	})
	if err != nil {
		return translateSourceError(err)
	}
	r.reportSourceVersion(part.SourceVersionID)
	return writeXML(r, "CopyPartResult", copyResult{s3xml.FormatTime(part.ModTime), s3xml.NewETag(part.ETag), newChecksumElement(part.Checksum), ""})
}

// translateSourceError avoids status 405, which would describe the destination.
func translateSourceError(err error) error {
	if errors.Is(err, s3error.ErrDeleteMarker) {
		return fmt.Errorf("%w: the version ID of the copy source names a delete marker", s3error.ErrInvalidRequest)
	}
	return err
}

// admitCopy parses and authorizes the source, and moves the request to the upload gate.
func (r *request) admitCopy() (object.CopySource, error) {
	source, err := s3header.ParseCopySource(r.header.Get(copySourceHeader))
	if err != nil {
		return source, err
	}
	source.Condition = s3header.ParseReadCondition(r.header, copySourceHeader+"-")
	r.audit.sourceVersionID = source.VersionID
	needed := access.Permission{Request: policy.Request{Action: policy.GetObject, Bucket: source.Bucket, Key: source.Key}}
	if err := r.authorizeVersion(needed, &source.VersionID); err != nil {
		return source, err
	}
	return source, r.reserveBuffers(r.ctx, admission.Uploads, admission.TransferReservationBytes)
}

func (a *arguments) parseDirective(name string) (replace bool, err error) {
	value := a.header.Get(name)
	if value != "" && value != "COPY" && value != "REPLACE" {
		return false, fmt.Errorf("%w: %s %q is neither COPY nor REPLACE", s3error.ErrInvalidArgument, name, value)
	}
	return value == "REPLACE", nil
}
