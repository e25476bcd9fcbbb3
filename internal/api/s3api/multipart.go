package s3api

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"net/url"
	"strings"

	"skerry/internal/api/s3header"
	"skerry/internal/api/s3xml"
	"skerry/internal/format/recordname"
	"skerry/internal/object/codec"
	"skerry/internal/object/multipart"
)

const objectSizeHeader = "X-Amz-Mp-Object-Size"

type createUploadResult struct {
	Bucket, Key string
	UploadID    string `xml:"UploadId"`
}

type completeDocument struct {
	XMLName xml.Name `xml:"CompleteMultipartUpload"`
	Parts   []struct {
		PartNumber int
		ETag       string
		Others     []s3xml.TextElement `xml:",any"`
	} `xml:"Part"`
}

type completeResult struct {
	Location, Bucket, Key string
	ETag                  s3xml.ETag
	Checksum              *s3xml.TextElement
	ChecksumType          codec.ChecksumType `xml:",omitempty"`
}

type uploadEntry struct {
	Key               string
	UploadID          string `xml:"UploadId"`
	Initiator, Owner  *owner
	StorageClass      string
	Initiated         string             `xml:",omitempty"`
	ChecksumAlgorithm string             `xml:",omitempty"`
	ChecksumType      codec.ChecksumType `xml:",omitempty"`
}

type listUploadsResult struct {
	Bucket             string
	KeyMarker          string
	UploadIDMarker     string `xml:"UploadIdMarker"`
	NextKeyMarker      string
	NextUploadIDMarker string `xml:"NextUploadIdMarker"`
	MaxUploads         int
	listPage
	Uploads []uploadEntry `xml:"Upload"`
}

func (a *arguments) getUploadRef() recordname.UploadRef {
	return recordname.UploadRef{Bucket: a.bucket, Key: a.key, UploadID: a.query.Get("uploadId")}
}

func (r *request) createUpload() error {
	metadata, metadataErr := s3header.ParseMetadata(r.header)
	algorithm, algorithmErr := r.parseDeclaredAlgorithm()
	checksumType, typeErr := r.parseChecksumType()
	// minio-go sends its conditions only here, not with the completion.
	condition, conditionErr := s3header.ParseWriteCondition(r.header)
	if err := cmp.Or(checkNewKey(r.key), metadataErr, algorithmErr, typeErr, conditionErr); err != nil {
		return err
	}
	upload, err := r.uploads.CreateUpload(r.ctx, multipart.CreateUploadRequest{
		Bucket: r.bucket, Key: r.key, Metadata: metadata, Algorithm: algorithm, ChecksumType: checksumType, Condition: condition, Protection: r.protection,
	})
	if err != nil {
		return err
	}
	r.setHeader(s3header.ChecksumAlgorithmHeader, upload.Algorithm.String())
	r.setHeader(s3header.ChecksumTypeHeader, string(upload.ChecksumType))
	r.setAbortHeaders(upload.Initiated)
	return writeXML(r, "InitiateMultipartUploadResult", createUploadResult(upload.UploadRef))
}

func (r *request) uploadPart() error {
	partNumber, numberErr := r.parsePartNumber()
	body, bodyErr := r.openBody()
	if err := cmp.Or(numberErr, bodyErr); err != nil {
		return err
	}
	part, err := r.uploads.PutPart(r.ctx, r.getUploadRef(), partNumber, body)
	if err != nil {
		return err
	}
	r.writeUploadResult(part.ETag, part.Checksum, "")
	return nil
}

func (r *request) completeUpload() error {
	size, sizeErr := parseCount(objectSizeHeader, r.header.Get(objectSizeHeader), -1)
	condition, conditionErr := s3header.ParseWriteCondition(r.header)
	checksum, checksumErr := s3header.ParseChecksumHeader(r.header)
	checksumType, typeErr := r.parseChecksumType()
	parts, partsErr := r.readCompletedParts()
	if err := cmp.Or(sizeErr, conditionErr, checksumErr, typeErr, partsErr); err != nil {
		return err
	}
	completion := multipart.CompleteRequest{
		UploadRef: r.getUploadRef(), Parts: parts, Checksum: checksum, ChecksumType: checksumType, Condition: condition, AuthorizeProtection: r.authorizeCompletion,
	}
	if size >= 0 {
		completion.Size = new(int64(size))
	}
	info, err := runWithKeepAlive(r, func() (codec.Info, error) { return r.uploads.CompleteUpload(r.ctx, completion) })
	if err != nil {
		return err
	}
	location := url.URL{Scheme: "http", Host: r.http.Host, Path: r.http.URL.Path}
	if r.http.TLS != nil {
		location.Scheme = "https"
	}
	r.setExpirationHeader(&info)
	r.reportNewVersion(&info)
	return writeXML(r, "CompleteMultipartUploadResult", completeResult{
		location.String(), r.bucket, r.key, s3xml.NewETag(info.ETag), newChecksumElement(info.Checksum), info.Checksum.Type(),
	})
}

func (r *request) readCompletedParts() ([]multipart.CompletedPart, error) {
	// The checksum header of this operation describes the object, not the request body.
	body, _, err := r.openPayload()
	if err != nil {
		return nil, err
	}
	var document completeDocument
	if err := readXMLFrom(r, body, &document); err != nil {
		return nil, err
	}
	parts := make([]multipart.CompletedPart, len(document.Parts))
	for i, part := range document.Parts {
		parts[i] = multipart.CompletedPart{Number: part.PartNumber, ETag: strings.TrimSpace(part.ETag)}
		if parts[i].Checksum, err = parseChecksumElements(part.Others); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

func (r *request) abortUpload() error {
	return r.writeEmpty(http.StatusNoContent, r.uploads.AbortUpload(r.ctx, r.getUploadRef()))
}

func (r *request) listUploads() error {
	page, limit, err := r.parseListArguments("max-uploads")
	if err != nil {
		return err
	}
	list := multipart.ListUploadsRequest{
		Bucket: r.bucket, Prefix: r.query.Get("prefix"), Delimiter: r.query.Get("delimiter"),
		KeyMarker: r.query.Get("key-marker"), UploadIDMarker: r.query.Get("upload-id-marker"), Limit: limit,
	}
	listing, err := r.uploads.ListUploads(r.ctx, list)
	if err != nil {
		return err
	}
	if err := page.setResult(listing.Prefixes, listing.NextKeyMarker, listing.Truncated); err != nil {
		return err
	}
	result := listUploadsResult{
		Bucket: r.bucket, MaxUploads: limit, listPage: page,
		KeyMarker: page.encodeKey(list.KeyMarker), UploadIDMarker: list.UploadIDMarker,
		NextKeyMarker: page.encodeKey(listing.NextKeyMarker), NextUploadIDMarker: listing.NextUploadIDMarker,
	}
	for _, upload := range listing.Uploads {
		entry := newUploadEntry(upload)
		entry.Key, entry.Initiated = page.encodeKey(upload.Key), s3xml.FormatTime(upload.Initiated)
		result.Uploads = append(result.Uploads, entry)
	}
	return writeXML(r, "ListMultipartUploadsResult", result)
}

func newUploadEntry(upload codec.Upload) uploadEntry {
	return uploadEntry{
		Key: upload.Key, UploadID: upload.UploadID, Initiator: newOwner(), Owner: newOwner(), StorageClass: standardStorageClass,
		ChecksumAlgorithm: upload.Algorithm.String(), ChecksumType: upload.ChecksumType,
	}
}
