package s3api

import (
	"fmt"
	"net/http"
	"strings"

	"skerry/internal/object"
	"skerry/internal/object/access"
)

type resourceKind uint8

const (
	serviceResource resourceKind = iota
	bucketResource
	objectResource
)

// route selects an operation.
type route struct {
	method      string
	kind        resourceKind
	subresource string // the query parameter that names the operation
	isCopy      bool
}

type operation struct {
	name  string
	role  access.Role
	serve func(*request) error
}

func buildRoutes() map[route]operation {
	routes := make(map[route]operation)
	addRoute := func(method string, kind resourceKind, subresource, name string, serve func(*request) error) {
		role := access.ReadWrite
		if method == http.MethodGet || method == http.MethodHead {
			role = access.ReadOnly
		}
		routes[route{method, kind, subresource, false}] = operation{name, role, serve}
	}
	addRoute(http.MethodGet, serviceResource, "", "ListBuckets", (*request).listBuckets)

	addRoute(http.MethodPut, bucketResource, "", "CreateBucket", (*request).createBucket)
	addRoute(http.MethodHead, bucketResource, "", "HeadBucket", (*request).headBucket)
	addRoute(http.MethodDelete, bucketResource, "", "DeleteBucket", (*request).deleteBucket)
	addRoute(http.MethodGet, bucketResource, "location", "GetBucketLocation", (*request).getBucketLocation)
	addRoute(http.MethodGet, bucketResource, "versioning", "GetBucketVersioning", (*request).getBucketVersioning)
	addRoute(http.MethodGet, bucketResource, "object-lock", "GetObjectLockConfiguration", (*request).getObjectLockConfiguration)
	addRoute(http.MethodGet, bucketResource, "", "ListObjects", (*request).listObjectsV1)
	addRoute(http.MethodGet, bucketResource, "list-type", "ListObjectsV2", (*request).listObjectsV2)
	addRoute(http.MethodGet, bucketResource, "versions", "ListObjectVersions", (*request).listObjectVersions)
	addRoute(http.MethodGet, bucketResource, "uploads", "ListMultipartUploads", (*request).listUploads)
	addRoute(http.MethodPost, bucketResource, "delete", "DeleteObjects", (*request).deleteObjects)

	addRoute(http.MethodGet, objectResource, "", "GetObject", (*request).getObject)
	addRoute(http.MethodHead, objectResource, "", "HeadObject", (*request).headObject)
	addRoute(http.MethodPut, objectResource, "", "PutObject", (*request).putObject)
	addRoute(http.MethodDelete, objectResource, "", "DeleteObject", (*request).deleteObject)
	addRoute(http.MethodGet, objectResource, "attributes", "GetObjectAttributes", (*request).getObjectAttributes)
	addRoute(http.MethodPost, objectResource, "uploads", "CreateMultipartUpload", (*request).createUpload)
	addRoute(http.MethodPut, objectResource, "uploadId", "UploadPart", (*request).uploadPart)
	addRoute(http.MethodPost, objectResource, "uploadId", "CompleteMultipartUpload", (*request).completeUpload)
	addRoute(http.MethodDelete, objectResource, "uploadId", "AbortMultipartUpload", (*request).abortUpload)
	addRoute(http.MethodGet, objectResource, "uploadId", "ListParts", (*request).listParts)
	routes[route{http.MethodPut, objectResource, "", true}] = operation{"CopyObject", access.ReadWrite, (*request).copyObject}
	routes[route{http.MethodPut, objectResource, "uploadId", true}] = operation{"UploadPartCopy", access.ReadWrite, (*request).copyPart}

	for kind, noun := range map[resourceKind]string{bucketResource: "Bucket", objectResource: "Object"} {
		addRoute(http.MethodGet, kind, "tagging", "Get"+noun+"Tagging", (*request).getTagging)
		addRoute(http.MethodPut, kind, "tagging", "Put"+noun+"Tagging", (*request).putTagging)
		addRoute(http.MethodDelete, kind, "tagging", "Delete"+noun+"Tagging", (*request).deleteTagging)
		addRoute(http.MethodGet, kind, "acl", "Get"+noun+"Acl", (*request).getACL)
		addRoute(http.MethodPut, kind, "acl", "Put"+noun+"Acl", (*request).putACL)
	}
	return routes
}

// findOperation refuses unknown query parameters: ignoring one could turn
// PUT ?retention into an overwrite, or DELETE ?policy into DeleteBucket.
func (r *request) findOperation() (operation, error) {
	selected := route{method: r.http.Method, isCopy: r.header[copySourceHeader] != nil}
	switch {
	case r.bucket == "" && r.key != "":
		return operation{}, fmt.Errorf("%w: the name is empty", object.ErrInvalidBucketName)
	case r.key != "":
		selected.kind = objectResource
	case r.bucket != "":
		selected.kind = bucketResource
	}
	for name := range r.query {
		switch {
		case strings.EqualFold(name, copySourceHeader):
			selected.isCopy = true
		case isArgument(name):
		case selected.subresource == "":
			selected.subresource = name
		default:
			return operation{}, newUnsupportedError("a request with both ?%s and ?%s", selected.subresource, name)
		}
	}
	op, found := r.routes[selected]
	switch {
	case found:
		return op, checkVersionID(r.query.Get("versionId"))
	case selected.subresource != "":
		return op, newUnsupportedError("%s ?%s", selected.method, selected.subresource)
	case selected.method == http.MethodPost && selected.kind == bucketResource:
		return op, newUnsupportedError("an HTML form upload")
	default:
		return op, newError(http.StatusMethodNotAllowed, "MethodNotAllowed", "method %s is not allowed on this resource", selected.method)
	}
}

// isArgument reports whether a query parameter is known not to select an operation.
func isArgument(name string) bool {
	switch name {
	case "prefix", "delimiter", "encoding-type", "marker", "max-keys", "continuation-token", "start-after",
		"fetch-owner", "key-marker", "version-id-marker", "upload-id-marker", "max-uploads", "max-parts",
		"part-number-marker", "max-buckets", "bucket-region", "partNumber", "versionId",
		"AWSAccessKeyId", "Expires", "Signature", "content-type", "content-md5":
		return true
	}
	return strings.HasPrefix(name, "x-") || strings.HasPrefix(name, "X-") || strings.HasPrefix(name, "response-")
}

// checkHeaders refuses the headers that request an unsupported feature.
func checkHeaders(header http.Header) error {
	for name, values := range header {
		feature, isAmz := strings.CutPrefix(name, "X-Amz-")
		if isAmz && values[0] != "" && !isSupportedFeature(feature, values[0]) {
			return newUnsupportedError("the feature requested by header %s", strings.ToLower(name))
		}
	}
	return checkCannedACL(header.Get(cannedACLHeader))
}

func isSupportedFeature(feature, value string) bool {
	switch feature {
	case "Storage-Class":
		return value == standardStorageClass
	case "Bucket-Object-Lock-Enabled":
		return strings.EqualFold(value, "false")
	case "Website-Redirect-Location", "Write-Offset-Bytes", "Mfa", "Security-Token",
		"Expected-Bucket-Owner", "Source-Expected-Bucket-Owner":
		return false
	}
	for _, prefix := range [...]string{"Server-Side-Encryption", "Copy-Source-Server-Side-Encryption", "Object-Lock-", "Grant-", "If-Match-"} {
		if strings.HasPrefix(feature, prefix) {
			return false
		}
	}
	return true
}

// checkVersionID accepts the only version that an unversioned bucket has.
func checkVersionID(versionID string) error {
	if versionID == "" || versionID == nullVersionID {
		return nil
	}
	return fmt.Errorf("%w: version ID %q; buckets are unversioned, so only %q is valid", object.ErrInvalidArgument, versionID, nullVersionID)
}

// findHostBucket returns the bucket of a virtual-host request, or "" for a
// path-style request. The longest matching domain wins.
func findHostBucket(host string, domains []string) (bucket string) {
	host, _, _ = strings.Cut(host, ":")
	for _, domain := range domains {
		if strings.EqualFold(host, domain) {
			return ""
		}
		name, found := strings.CutSuffix(strings.ToLower(host), "."+strings.ToLower(domain))
		if found && (bucket == "" || len(name) < len(bucket)) {
			bucket = name
		}
	}
	return bucket
}

// splitPath never cleans the path: "a//b" and "../c" are ordinary keys.
func splitPath(path, hostBucket string) (bucket, key string) {
	path = strings.TrimPrefix(path, "/")
	if hostBucket != "" {
		return hostBucket, path
	}
	bucket, key, _ = strings.Cut(path, "/")
	return bucket, key
}
