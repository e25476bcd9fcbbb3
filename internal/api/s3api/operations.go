package s3api

import (
	"net/http"

	"skerry/internal/api/s3header"
)

// buildRouter lists every operation with the headers and query parameters that it honours.
// checkInputs refuses all others, so add a name here only with the code that reads it.
func buildRouter() *router {
	routes := newRouter()
	addBucketOperations(routes)
	addRuleOperations(routes)
	addFixedConfigurations(routes)
	addObjectOperations(routes)
	addMultipartOperations(routes)
	return routes
}

// Inputs that several operations share.
var (
	versionInputs = acceptParameters("versionId")
	listInputs    = acceptParameters("prefix", "delimiter", "encoding-type")
	// The only optional attribute describes archived objects, of which there are none.
	objectListInputs = mergeInputs(listInputs, acceptParameters("max-keys"), acceptHeaders("X-Amz-Optional-Object-Attributes"))

	aclInputs            = acceptHeaders(cannedACLHeader)
	metadataInputs       = acceptHeaders(s3header.UserMetadataPrefix, s3header.TaggingHeader, storageClassHeader, cannedACLHeader, encryptionHeader)
	writeConditionInputs = acceptHeaders("If-Match", "If-None-Match")
	copySourceInputs     = acceptHeaders(copySourceHeader, copySourceHeader+"-If-Match", copySourceHeader+"-If-None-Match",
		copySourceHeader+"-If-Modified-Since", copySourceHeader+"-If-Unmodified-Since")
	// No object has a retention period to bypass.
	deleteInputs = acceptHeaders("X-Amz-Bypass-Governance-Retention")

	algorithmInputs = acceptHeaders(s3header.ChecksumAlgorithmHeader)
	checksumInputs  = acceptHeaders(s3header.ListChecksumHeaders()...)
	// bodyInputs are those of request.openBody.
	bodyInputs = mergeInputs(inputs{hasBody: true}, algorithmInputs, checksumInputs, acceptHeaders(trailerHeader))
)

func addBucketOperations(routes *router) {
	addOperation := func(method, subresource, name string, serve func(*request) error, accepted ...inputs) {
		routes.addOperation(route{method: method, kind: bucketResource, subresource: subresource}, name, serve, accepted...)
	}
	routes.addOperation(route{method: http.MethodGet, kind: serviceResource}, "ListBuckets", (*request).listBuckets,
		acceptParameters("prefix", "max-buckets", "continuation-token", "bucket-region"))

	// With one owner, every ownership setting has the same effect.
	addOperation(http.MethodPut, "", "CreateBucket", (*request).createBucket,
		bodyInputs, aclInputs, acceptHeaders(objectLockEnabledHeader, "X-Amz-Object-Ownership"))
	addOperation(http.MethodHead, "", "HeadBucket", (*request).headBucket)
	addOperation(http.MethodDelete, "", "DeleteBucket", (*request).deleteBucket)
	addOperation(http.MethodGet, "location", "GetBucketLocation", (*request).getBucketLocation)
	addOperation(http.MethodGet, "tagging", "GetBucketTagging", (*request).getTagging)
	addOperation(http.MethodPut, "tagging", "PutBucketTagging", (*request).putTagging, bodyInputs)
	addOperation(http.MethodDelete, "tagging", "DeleteBucketTagging", (*request).deleteTagging)
	addOperation(http.MethodGet, "acl", "GetBucketAcl", (*request).getACL)
	addOperation(http.MethodPut, "acl", "PutBucketAcl", (*request).putACL, bodyInputs, aclInputs)
	addOperation(http.MethodGet, "encryption", "GetBucketEncryption", (*request).getBucketEncryption)
	addOperation(http.MethodPut, "encryption", "PutBucketEncryption", (*request).putBucketEncryption, bodyInputs)
	addOperation(http.MethodDelete, "encryption", "DeleteBucketEncryption", (*request).deleteBucketEncryption)

	addOperation(http.MethodGet, "", "ListObjects", (*request).listObjectsV1, objectListInputs, acceptParameters("marker"))
	addOperation(http.MethodGet, "list-type", "ListObjectsV2", (*request).listObjectsV2,
		objectListInputs, acceptParameters("continuation-token", "start-after", "fetch-owner", metadataParameter))
	addOperation(http.MethodGet, "versions", "ListObjectVersions", (*request).listObjectVersions,
		objectListInputs, acceptParameters("key-marker", "version-id-marker", metadataParameter))
	addOperation(http.MethodGet, "uploads", "ListMultipartUploads", (*request).listUploads,
		listInputs, acceptParameters("max-uploads", "key-marker", "upload-id-marker"))
	addOperation(http.MethodPost, "delete", "DeleteObjects", (*request).deleteObjects, bodyInputs, deleteInputs)
}

func addRuleOperations(routes *router) {
	newRoute := func(method, subresource string) route {
		return route{method: method, kind: bucketResource, subresource: subresource}
	}
	routes.addOperation(newRoute(http.MethodGet, "cors"), "GetBucketCors", (*request).getCORSRules)
	routes.addOperation(newRoute(http.MethodPut, "cors"), "PutBucketCors", (*request).putCORSRules, bodyInputs)
	routes.addOperation(newRoute(http.MethodDelete, "cors"), "DeleteBucketCors", (*request).deleteCORSRules)
	// mc always asks for the time of the last change, and accepts a response without it.
	routes.addOperation(newRoute(http.MethodGet, "lifecycle"), "GetBucketLifecycleConfiguration", (*request).getLifecycleRules,
		acceptParameters("withUpdatedAt"))
	routes.addOperation(newRoute(http.MethodPut, "lifecycle"), "PutBucketLifecycleConfiguration", (*request).putLifecycleRules,
		bodyInputs, acceptHeaders(minimumSizeHeader))
	routes.addOperation(newRoute(http.MethodDelete, "lifecycle"), "DeleteBucketLifecycle", (*request).deleteLifecycleRules)
}

func addObjectOperations(routes *router) {
	readInputs := mergeInputs(versionInputs, acceptParameters("partNumber"), acceptParameters(s3header.ListOverrideParameters()...),
		acceptHeaders("Range", "If-Range", "If-Match", "If-None-Match", "If-Modified-Since", "If-Unmodified-Since"),
		acceptHeaders(s3header.ChecksumModeHeader, taggingDirectiveHeader))
	routes.addOperation(newObjectRoute(http.MethodGet, ""), "GetObject", (*request).getObject, readInputs)
	routes.addOperation(newObjectRoute(http.MethodHead, ""), "HeadObject", (*request).headObject, readInputs)
	routes.addOperation(newObjectRoute(http.MethodPut, ""), "PutObject", (*request).putObject,
		bodyInputs, metadataInputs, writeConditionInputs, acceptHeaders(s3header.ChecksumTypeHeader))
	// No object has annotations to copy or to exclude.
	routes.addOperation(newCopyRoute(""), "CopyObject", (*request).copyObject,
		copySourceInputs, metadataInputs, writeConditionInputs, algorithmInputs,
		acceptHeaders(metadataDirectiveHeader, taggingDirectiveHeader, "X-Amz-Object-Annotation-Directive"))
	routes.addOperation(newObjectRoute(http.MethodDelete, ""), "DeleteObject", (*request).deleteObject,
		versionInputs, writeConditionInputs, deleteInputs)
	routes.addOperation(newObjectRoute(http.MethodGet, "attributes"), "GetObjectAttributes", (*request).getObjectAttributes,
		versionInputs, acceptHeaders(objectAttributesHeader, "X-Amz-Max-Parts", "X-Amz-Part-Number-Marker"))
	routes.addOperation(newObjectRoute(http.MethodGet, "tagging"), "GetObjectTagging", (*request).getTagging, versionInputs)
	routes.addOperation(newObjectRoute(http.MethodPut, "tagging"), "PutObjectTagging", (*request).putTagging, versionInputs, bodyInputs)
	routes.addOperation(newObjectRoute(http.MethodDelete, "tagging"), "DeleteObjectTagging", (*request).deleteTagging, versionInputs)
	routes.addOperation(newObjectRoute(http.MethodGet, "acl"), "GetObjectAcl", (*request).getACL, versionInputs)
	routes.addOperation(newObjectRoute(http.MethodPut, "acl"), "PutObjectAcl", (*request).putACL, versionInputs, bodyInputs, aclInputs)
}

func addMultipartOperations(routes *router) {
	routes.addOperation(newObjectRoute(http.MethodPost, "uploads"), "CreateMultipartUpload", (*request).createUpload,
		metadataInputs, writeConditionInputs, algorithmInputs, acceptHeaders(s3header.ChecksumTypeHeader))
	routes.addOperation(newObjectRoute(http.MethodPut, "uploadId"), "UploadPart", (*request).uploadPart,
		bodyInputs, acceptParameters("partNumber"))
	routes.addOperation(newCopyRoute("uploadId"), "UploadPartCopy", (*request).copyPart,
		copySourceInputs, acceptParameters("partNumber"), acceptHeaders(copySourceHeader+"-Range"))
	routes.addOperation(newObjectRoute(http.MethodPost, "uploadId"), "CompleteMultipartUpload", (*request).completeUpload,
		inputs{hasBody: true}, checksumInputs, writeConditionInputs, acceptHeaders(s3header.ChecksumTypeHeader, objectSizeHeader, encryptionHeader))
	routes.addOperation(newObjectRoute(http.MethodDelete, "uploadId"), "AbortMultipartUpload", (*request).abortUpload)
	routes.addOperation(newObjectRoute(http.MethodGet, "uploadId"), "ListParts", (*request).listParts,
		acceptParameters("max-parts", "part-number-marker"))
}

func newObjectRoute(method, subresource string) route {
	return route{method: method, kind: objectResource, subresource: subresource}
}

func newCopyRoute(subresource string) route {
	return route{method: http.MethodPut, kind: objectResource, subresource: subresource, isCopy: true}
}
