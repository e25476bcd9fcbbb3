package s3api

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"skerry/internal/api/s3header"
	"skerry/internal/api/s3xml"
	"skerry/internal/api/sigv4"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

// continuationTokenVersion is the first character of a continuation token.
const continuationTokenVersion = "1"

type commonPrefix struct{ Prefix string }

// listPage has the elements that all listings of a bucket share.
type listPage struct {
	Prefix         string
	Delimiter      string `xml:",omitempty"`
	EncodingType   string `xml:",omitempty"`
	IsTruncated    bool
	CommonPrefixes []commonPrefix
}

type objectPage struct {
	Name    string
	MaxKeys int
	listPage
}

type objectEntry struct {
	Key               string
	VersionID         string `xml:"VersionId,omitempty"`
	IsLatest          bool   `xml:",omitempty"`
	LastModified      string
	ETag              s3xml.ETag
	ChecksumAlgorithm string             `xml:",omitempty"`
	ChecksumType      codec.ChecksumType `xml:",omitempty"`
	Size              int64
	Owner             *owner
	StorageClass      string
	UserMetadata      *listedMetadata
	UserTags          string `xml:",omitempty"`
}

type listV1Result struct {
	objectPage
	Marker     string
	NextMarker string `xml:",omitempty"`
	Contents   []objectEntry
}

type listV2Result struct {
	objectPage
	KeyCount              int
	StartAfter            string `xml:",omitempty"`
	ContinuationToken     *string
	NextContinuationToken string `xml:",omitempty"`
	Contents              []objectEntry
}

type listVersionsResult struct {
	objectPage
	KeyMarker           string
	VersionIDMarker     string        `xml:"VersionIdMarker"`
	NextKeyMarker       string        `xml:",omitempty"`
	NextVersionIDMarker string        `xml:"NextVersionIdMarker,omitempty"`
	Versions            []objectEntry `xml:"Version"`
}

func (r *request) listObjectsV1() error {
	marker := r.query.Get("marker")
	page, entries, nextMarker, err := r.readObjectPage(marker, objectEntry{Owner: newOwner()})
	if err != nil {
		return err
	}
	return writeXML(r, "ListBucketResult", listV1Result{page, page.encodeKey(marker), page.encodeKey(nextMarker), entries})
}

func (r *request) listObjectsV2() error {
	if listType := r.query.Get("list-type"); listType != "2" {
		return fmt.Errorf("%w: list-type=%q, expected 2", s3error.ErrInvalidArgument, listType)
	}
	token, startAfter := r.query.Get("continuation-token"), r.query.Get("start-after")
	marker, err := decodeContinuationToken(token)
	if err != nil {
		return err
	}
	includesOwner, err := r.parseBoolean("fetch-owner")
	if err != nil {
		return err
	}
	var template objectEntry
	if includesOwner {
		template.Owner = newOwner()
	}
	page, entries, nextMarker, err := r.readObjectPage(cmp.Or(marker, startAfter), template)
	if err != nil {
		return err
	}
	result := listV2Result{
		objectPage:            page,
		KeyCount:              len(entries) + len(page.CommonPrefixes),
		StartAfter:            page.encodeKey(startAfter),
		NextContinuationToken: encodeContinuationToken(nextMarker),
		Contents:              entries,
	}
	if r.query.Has("continuation-token") {
		result.ContinuationToken = &token
	}
	return writeXML(r, "ListBucketResult", result)
}

func (r *request) listObjectVersions() error {
	marker, versionMarker := r.query.Get("key-marker"), r.query.Get("version-id-marker")
	if err := s3header.CheckVersionID(cmp.Or(versionMarker, s3header.NullVersionID)); err != nil {
		return err
	}
	page, entries, nextMarker, err := r.readObjectPage(marker, objectEntry{Owner: newOwner(), VersionID: s3header.NullVersionID, IsLatest: true})
	if err != nil {
		return err
	}
	result := listVersionsResult{objectPage: page, KeyMarker: page.encodeKey(marker), VersionIDMarker: versionMarker, Versions: entries}
	if page.IsTruncated {
		result.NextKeyMarker, result.NextVersionIDMarker = page.encodeKey(nextMarker), s3header.NullVersionID
	}
	return writeXML(r, "ListVersionsResult", result)
}

// readObjectPage lists the objects after marker. Each entry starts as a copy of template.
func (r *request) readObjectPage(marker string, template objectEntry) (page objectPage, entries []objectEntry, nextMarker string, err error) {
	page.Name = r.bucket
	if page.listPage, page.MaxKeys, err = r.parseListArguments("max-keys"); err != nil {
		return page, nil, "", err
	}
	includesMetadata, err := r.parseBoolean(metadataParameter)
	if err != nil {
		return page, nil, "", err
	}
	listing, err := r.objects.ListObjects(r.ctx, object.ListRequest{
		Bucket: r.bucket, Prefix: r.query.Get("prefix"), Delimiter: r.query.Get("delimiter"), After: marker, Limit: page.MaxKeys,
		IncludesMetadata: includesMetadata,
	})
	if err != nil {
		return page, nil, "", err
	}
	if page.EncodingType == "" && !s3xml.IsRepresentable(listing.NextMarker) {
		listing.Objects, listing.Prefixes, listing.NextMarker = trimPage(listing.Objects, listing.Prefixes, listing.NextMarker)
	}
	if err := page.setResult(listing.Prefixes, listing.NextMarker, listing.Truncated); err != nil {
		return page, nil, "", err
	}
	entries = make([]objectEntry, len(listing.Objects))
	for i, summary := range listing.Objects {
		entry := template
		entry.Key, entry.Size, entry.StorageClass = page.encodeKey(summary.Key), summary.Size, standardStorageClass
		entry.LastModified, entry.ETag = s3xml.FormatTime(summary.ModTime), s3xml.NewETag(summary.ETag)
		entry.ChecksumAlgorithm, entry.ChecksumType = summary.Checksum.Algorithm.String(), summary.Checksum.Type()
		if summary.Metadata != nil {
			r.addListedMetadata(&entry, &summary)
		}
		entries[i] = entry
	}
	return page, entries, listing.NextMarker, nil
}

// trimPage ends a truncated page at its last entry that XML can represent, if it has one.
// A client can then continue from the marker, the continuation token or the last key.
func trimPage(objects []codec.Summary, prefixes []string, nextMarker string) ([]codec.Summary, []string, string) {
	names := slices.Clone(prefixes)
	for _, summary := range objects {
		names = append(names, summary.Key)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !s3xml.IsRepresentable(name) })
	if len(names) > 0 {
		nextMarker = slices.Max(names)
		objects = slices.DeleteFunc(objects, func(summary codec.Summary) bool { return summary.Key > nextMarker })
		prefixes = slices.DeleteFunc(prefixes, func(prefix string) bool { return prefix > nextMarker })
	}
	return objects, prefixes, nextMarker
}

func (a *arguments) parseListArguments(limitName string) (page listPage, limit int, err error) {
	page.EncodingType = a.query.Get("encoding-type")
	if page.EncodingType != "" && page.EncodingType != "url" {
		return page, 0, fmt.Errorf("%w: encoding-type=%q, expected url", s3error.ErrInvalidArgument, page.EncodingType)
	}
	page.Prefix, page.Delimiter = page.encodeKey(a.query.Get("prefix")), page.encodeKey(a.query.Get("delimiter"))
	limit, err = parsePageSize(limitName, a.query.Get(limitName))
	return page, limit, err
}

func (p *listPage) setResult(prefixes []string, nextMarker string, truncated bool) error {
	p.IsTruncated = truncated
	for _, prefix := range prefixes {
		p.CommonPrefixes = append(p.CommonPrefixes, commonPrefix{p.encodeKey(prefix)})
	}
	return p.checkNextMarker(nextMarker)
}

// checkNextMarker refuses a truncated page whose last key XML would alter. A client that continued after the altered key would skip or repeat others.
func (p *listPage) checkNextMarker(key string) error {
	if p.EncodingType != "" || s3xml.IsRepresentable(key) {
		return nil
	}
	return fmt.Errorf("%w: XML cannot represent the key %q; list with encoding-type=url", s3error.ErrInvalidArgument, key)
}

// encodeKey applies the requested encoding-type.
func (p *listPage) encodeKey(key string) string {
	if p.EncodingType == "" {
		return key
	}
	return string(sigv4.AppendEscaped(make([]byte, 0, 256), key, true))
}

func encodeContinuationToken(marker string) string {
	if marker == "" {
		return ""
	}
	return continuationTokenVersion + base64.RawURLEncoding.EncodeToString([]byte(marker))
}

func decodeContinuationToken(token string) (marker string, err error) {
	encoded, hasVersion := strings.CutPrefix(token, continuationTokenVersion)
	decoded, err := base64.RawURLEncoding.DecodeString(encoded)
	if token != "" && (!hasVersion || err != nil) {
		return "", fmt.Errorf("%w: continuation-token %q is not from a previous listing", s3error.ErrInvalidArgument, token)
	}
	return string(decoded), nil
}
