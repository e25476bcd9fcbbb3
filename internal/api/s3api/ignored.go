package s3api

import (
	"maps"
	"net/http"
	"slices"
	"strings"

	"skerry/internal/api/s3header"
)

// S3 ignores a header that belongs to other operations, and clients rely on that: they send an object's
// headers with each of its requests. Only a header whose omission would break a promise is refused instead.

const (
	grantHeaderPrefix = "X-Amz-Grant-"
	redirectHeader    = "X-Amz-Website-Redirect-Location"
)

// descriptiveHeaders promise nothing in an operation that does not use them.
var descriptiveHeaders = newNameSet(slices.Concat(copyConditionHeaders, []string{
	copySourceHeader, copyRangeHeader, metadataDirectiveHeader, taggingDirectiveHeader,
	s3header.UserMetadataPrefix, s3header.TaggingHeader, storageClassHeader, cannedACLHeader, grantHeaderPrefix, redirectHeader,
	s3header.ChecksumModeHeader, s3header.ChecksumAlgorithmHeader, s3header.ChecksumTypeHeader,
	objectAttributesHeader, "X-Amz-Max-Parts", "X-Amz-Part-Number-Marker", objectSizeHeader, minimumSizeHeader, s3header.BypassHeader,

	// These are options of features that are always off.
	"X-Amz-Optional-Object-Attributes",  // No object is archived.
	"X-Amz-Object-Ownership",            // There is one owner.
	"X-Amz-Object-Annotation-Directive", // No object has annotations.
})...)

// headersIgnoredByReads would restrict or protect a change. Without them, a read at most returns more than the client needs.
var headersIgnoredByReads = newNameSet(slices.Concat(s3header.ListChecksumHeaders(), []string{
	"Range", "If-Range", "If-None-Match", "If-Modified-Since", trailerHeader,
	objectLockEnabledHeader, s3header.RetentionModeHeader, s3header.RetainUntilHeader, s3header.LegalHoldHeader, "X-Amz-Mfa",
})...)

// getHeaderFamily returns the name under which the sets of this package list a header.
func getHeaderFamily(name string) string {
	for _, prefix := range [...]string{s3header.UserMetadataPrefix, grantHeaderPrefix} {
		if strings.HasPrefix(name, prefix) {
			return prefix
		}
	}
	return name
}

// removeIgnoredHeaders keeps them from the authorization and from op.serve. It must follow the authentication.
func (op *operation) removeIgnoredHeaders(header http.Header) {
	maps.DeleteFunc(header, func(name string, _ []string) bool {
		if !isS3Header(name) {
			return false
		}
		family := getHeaderFamily(name)
		isIgnorable := descriptiveHeaders[family] || op.isRead() && headersIgnoredByReads[family]
		return isIgnorable && !op.headers[family] && !op.refusedHeaders[family]
	})
}
