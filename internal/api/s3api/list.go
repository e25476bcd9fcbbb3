package s3api

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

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

func (r *request) listObjectsV1() error {
	marker := r.query.Get("marker")
	page, entries, nextMarker, err := r.readObjectPage(marker, newOwner())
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
	var listedOwner *owner
	if includesOwner {
		listedOwner = newOwner()
	}
	page, entries, nextMarker, err := r.readObjectPage(cmp.Or(marker, startAfter), listedOwner)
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

// readObjectPage lists the objects after marker. listedOwner may be nil.
func (r *request) readObjectPage(marker string, listedOwner *owner) (page objectPage, entries []objectEntry, nextMarker string, err error) {
	page, includesMetadata, err := r.parseObjectPage()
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
		trimPage(&listing)
	}
	if err := page.setResult(listing.Prefixes, listing.NextMarker, listing.Truncated); err != nil {
		return page, nil, "", err
	}
	entries = make([]objectEntry, len(listing.Objects))
	for i := range listing.Objects {
		entries[i] = r.buildObjectEntry(&page, &listing.Objects[i], "")
		entries[i].Owner = listedOwner
	}
	return page, entries, listing.NextMarker, nil
}

func (a *arguments) parseObjectPage() (page objectPage, includesMetadata bool, err error) {
	page.Name = a.bucket
	if page.listPage, page.MaxKeys, err = a.parseListArguments("max-keys"); err == nil {
		includesMetadata, err = a.parseBoolean(metadataParameter)
	}
	return page, includesMetadata, err
}

// buildObjectEntry takes an empty versionID for a current version.
func (r *request) buildObjectEntry(page *objectPage, summary *codec.Summary, versionID string) objectEntry {
	entry := objectEntry{
		Key: page.encodeKey(summary.Key), Size: summary.Size, StorageClass: standardStorageClass,
		LastModified: s3xml.FormatTime(summary.ModTime), ETag: s3xml.NewETag(summary.ETag),
		ChecksumAlgorithm: summary.Checksum.Algorithm.String(), ChecksumType: summary.Checksum.Type(),
	}
	if summary.Metadata != nil {
		r.addListedMetadata(&entry, summary, versionID)
	}
	return entry
}

// trimPage ends a truncated page at its last entry that XML can represent, if it has one.
// A client can then continue from the marker, the continuation token or the last key.
func trimPage(listing *object.Listing) {
	lastName, exists := findLastRepresentableName(listing.Objects, func(summary codec.Summary) string { return summary.Key }, listing.Prefixes)
	if !exists {
		return
	}
	listing.Objects = slices.DeleteFunc(listing.Objects, func(summary codec.Summary) bool { return summary.Key > lastName })
	listing.Prefixes = slices.DeleteFunc(listing.Prefixes, func(prefix string) bool { return prefix > lastName })
	listing.NextMarker = lastName
}

func findLastRepresentableName[Entry any](entries []Entry, getKey func(Entry) string, prefixes []string) (lastName string, exists bool) {
	names := slices.Clone(prefixes)
	for _, entry := range entries {
		names = append(names, getKey(entry))
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !s3xml.IsRepresentable(name) })
	if len(names) == 0 {
		return "", false
	}
	return slices.Max(names), true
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
