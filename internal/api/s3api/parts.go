package s3api

import (
	"cmp"
	"fmt"
	"strings"

	"skerry/internal/api/s3xml"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

const objectAttributesHeader = "X-Amz-Object-Attributes"

type partEntry struct {
	PartNumber   int
	LastModified string `xml:",omitempty"`
	ETag         *s3xml.ETag
	Size         int64
	Checksum     *s3xml.TextElement
}

// partPage has the elements that ListParts and GetObjectAttributes share.
type partPage struct {
	PartNumberMarker, NextPartNumberMarker, MaxParts int
	IsTruncated                                      bool
	Parts                                            []partEntry `xml:"Part"`
}

type listPartsResult struct {
	Bucket string
	uploadEntry
	partPage
}

type objectParts struct {
	PartsCount int
	partPage
}

type objectChecksum struct {
	Checksum     *s3xml.TextElement
	ChecksumType codec.ChecksumType
}

type attributesResult struct {
	ETag         string `xml:",omitempty"`
	Checksum     *objectChecksum
	ObjectParts  *objectParts
	StorageClass string `xml:",omitempty"`
	ObjectSize   *int64
}

func parsePartPage(markerText, limitText string) (partPage, error) {
	marker, markerErr := parseCount("part-number-marker", markerText, 0)
	limit, limitErr := parsePageSize("max-parts", limitText)
	page := partPage{PartNumberMarker: min(marker, codec.MaxPartCount), MaxParts: limit}
	return page, cmp.Or(markerErr, limitErr)
}

func (p *partPage) setResult(parts []codec.Part, truncated bool) {
	p.IsTruncated = truncated
	for _, part := range parts {
		entry := partEntry{PartNumber: part.Number, Size: part.Size, Checksum: newChecksumElement(part.Checksum)}
		if part.ETag != "" {
			entry.LastModified, entry.ETag = s3xml.FormatTime(part.ModTime), new(s3xml.NewETag(part.ETag))
		}
		p.Parts = append(p.Parts, entry)
		p.NextPartNumberMarker = part.Number
	}
}

func (r *request) listParts() error {
	page, err := parsePartPage(r.query.Get("part-number-marker"), r.query.Get("max-parts"))
	if err != nil {
		return err
	}
	listing, err := r.uploads.ListParts(r.ctx, r.getUploadRef(), page.PartNumberMarker, page.MaxParts)
	if err != nil {
		return err
	}
	page.setResult(listing.Parts, listing.Truncated)
	r.setAbortHeaders(listing.Upload.Initiated)
	return writeXML(r, "ListPartsResult", listPartsResult{r.bucket, newUploadEntry(listing.Upload), page})
}

func (r *request) getObjectAttributes() error {
	page, err := parsePartPage(r.header.Get("X-Amz-Part-Number-Marker"), r.header.Get("X-Amz-Max-Parts"))
	if err != nil {
		return err
	}
	info, parts, err := r.objects.GetVersionParts(r.ctx, r.bucket, r.key, r.versionID)
	if r.reportVersion(&info); err != nil {
		return err
	}
	var result attributesResult
	for name := range strings.SplitSeq(strings.Join(r.header[objectAttributesHeader], ","), ",") {
		switch strings.TrimSpace(name) {
		case "ETag":
			result.ETag = info.ETag
		case "StorageClass":
			result.StorageClass = standardStorageClass
		case "ObjectSize":
			result.ObjectSize = &info.Size
		case "Checksum":
			result.Checksum = newObjectChecksum(info.Checksum)
		case "ObjectParts":
			result.ObjectParts = newObjectParts(page, parts)
		default:
			return fmt.Errorf("%w: x-amz-object-attributes has the unknown attribute %q", s3error.ErrInvalidArgument, name)
		}
	}
	r.setHeader("Last-Modified", formatHTTPTime(info.ModTime))
	return writeXML(r, "GetObjectAttributesResponse", result)
}

// newObjectChecksum omits the part count suffix, as S3 does in this operation.
func newObjectChecksum(checksum codec.Checksum) *objectChecksum {
	element := newChecksumElement(codec.Checksum{Algorithm: checksum.Algorithm, Value: checksum.Value})
	if element == nil {
		return nil
	}
	return &objectChecksum{element, checksum.Type()}
}

// newObjectParts returns nil for an object that no multipart upload created.
func newObjectParts(page partPage, parts []codec.Part) *objectParts {
	if len(parts) == 0 {
		return nil
	}
	// An upload may skip numbers, but an object's parts count from 1, as GetObject's partNumber does.
	for index := range parts {
		parts[index].Number = index + 1
	}
	remaining := parts[min(page.PartNumberMarker, len(parts)):]
	page.setResult(remaining[:min(len(remaining), page.MaxParts)], len(remaining) > page.MaxParts)
	return &objectParts{len(parts), page}
}
