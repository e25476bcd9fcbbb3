package s3api

import (
	"encoding/xml"
	"slices"

	"skerry/internal/api/s3xml"
	"skerry/internal/kv/record"
	"skerry/internal/object"
)

type listVersionsResult struct {
	objectPage
	KeyMarker           string
	VersionIDMarker     string `xml:"VersionIdMarker"`
	NextKeyMarker       string `xml:",omitempty"`
	NextVersionIDMarker string `xml:"NextVersionIdMarker,omitempty"`
	// Entries has versionEntry and deleteMarkerEntry values. Their order is that of the versions.
	Entries []any
}

type versionEntry struct {
	XMLName   xml.Name `xml:"Version"`
	VersionID string   `xml:"VersionId"`
	IsLatest  bool
	objectEntry
}

type deleteMarkerEntry struct {
	XMLName      xml.Name `xml:"DeleteMarker"`
	Key          string
	VersionID    string `xml:"VersionId"`
	IsLatest     bool
	LastModified string
	Owner        *owner
}

func (r *request) listObjectVersions() error {
	page, includesMetadata, err := r.parseObjectPage()
	if err != nil {
		return err
	}
	list := object.VersionListRequest{
		Bucket: r.bucket, Prefix: r.query.Get("prefix"), Delimiter: r.query.Get("delimiter"), Limit: page.MaxKeys, IncludesMetadata: includesMetadata,
		KeyMarker: r.query.Get("key-marker"), VersionMarker: r.query.Get("version-id-marker"),
	}
	listing, err := r.objects.ListVersions(r.ctx, list)
	if err != nil {
		return err
	}
	if page.EncodingType == "" && !s3xml.IsRepresentable(listing.NextKeyMarker) {
		trimVersionPage(&listing)
	}
	if err := page.setResult(listing.Prefixes, listing.NextKeyMarker, listing.Truncated); err != nil {
		return err
	}
	result := listVersionsResult{
		objectPage: page, KeyMarker: page.encodeKey(list.KeyMarker), VersionIDMarker: list.VersionMarker,
		NextKeyMarker: page.encodeKey(listing.NextKeyMarker), NextVersionIDMarker: listing.NextVersionMarker,
		Entries: make([]any, len(listing.Versions)),
	}
	for index := range listing.Versions {
		result.Entries[index] = r.buildVersionEntry(&page, &listing.Versions[index])
	}
	return writeXML(r, "ListVersionsResult", result)
}

// trimVersionPage is trimPage for a listing of versions.
func trimVersionPage(listing *object.VersionListing) {
	lastName, exists := findLastRepresentableName(listing.Versions, func(version object.VersionSummary) string { return version.Key }, listing.Prefixes)
	if !exists {
		return
	}
	listing.Versions = slices.DeleteFunc(listing.Versions, func(version object.VersionSummary) bool { return version.Key > lastName })
	listing.Prefixes = slices.DeleteFunc(listing.Prefixes, func(prefix string) bool { return prefix > lastName })
	listing.NextKeyMarker, listing.NextVersionMarker = lastName, ""
}

// buildVersionEntry returns a pointer to a versionEntry or a deleteMarkerEntry.
func (r *request) buildVersionEntry(page *objectPage, version *object.VersionSummary) any {
	// Clients merge versions and delete markers by their times, so these have milliseconds.
	lastModified := version.ModTime.UTC().Format(s3xml.TimeFormat)
	if version.IsDeleteMarker {
		return &deleteMarkerEntry{Key: page.encodeKey(version.Key), VersionID: version.VersionID, IsLatest: version.IsLatest, LastModified: lastModified, Owner: newOwner()}
	}
	noncurrentID := version.VersionID
	if version.IsLatest {
		noncurrentID = ""
	}
	entry := &versionEntry{VersionID: version.VersionID, IsLatest: version.IsLatest, objectEntry: r.buildObjectEntry(page, &version.Summary, noncurrentID)}
	entry.Owner = newOwner()
	// An object of an unversioned bucket has the same time as in the other listings.
	if !version.IsLatest || version.VersionID != record.NullVersionText {
		entry.LastModified = lastModified
	}
	return entry
}
