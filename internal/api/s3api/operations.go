package s3api

import (
	"cmp"
	"net/http"

	"skerry/internal/api/apierror"
	"skerry/internal/api/s3header"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/event"
)

// Inputs that several operations share.
var (
	versionInputs = acceptParameters(versionIDParameter)
	listInputs    = acceptParameters("prefix", "delimiter", "encoding-type")
	// objectListInputs are those of request.parseObjectPage.
	objectListInputs = mergeInputs(listInputs, acceptParameters("max-keys"))
	readInputs       = mergeInputs(versionInputs, acceptParameters("partNumber"), acceptParameters(s3header.ListOverrideParameters()...),
		acceptHeaders("Range", "If-Range", "If-Match", "If-None-Match", "If-Modified-Since", "If-Unmodified-Since"),
		acceptHeaders(s3header.ChecksumModeHeader, taggingDirectiveHeader))

	aclInputs        = mergeInputs(acceptHeaders(cannedACLHeader), refuseHeaders(grantHeaderPrefix))
	protectionInputs = acceptHeaders(s3header.RetentionModeHeader, s3header.RetainUntilHeader, s3header.LegalHoldHeader)
	bypassInputs     = acceptHeaders(s3header.BypassHeader)
	metadataInputs   = mergeInputs(aclInputs, protectionInputs, refuseHeaders(redirectHeader),
		acceptHeaders(s3header.UserMetadataPrefix, s3header.TaggingHeader, storageClassHeader, encryptionHeader))
	writeConditionInputs = acceptHeaders("If-Match", "If-None-Match")
	copySourceInputs     = mergeInputs(refuseHeaders(copyRangeHeader), acceptHeaders(copySourceHeader), acceptHeaders(copyConditionHeaders...))

	algorithmInputs    = acceptHeaders(s3header.ChecksumAlgorithmHeader)
	checksumTypeInputs = acceptHeaders(s3header.ChecksumTypeHeader)
	checksumInputs     = acceptHeaders(s3header.ListChecksumHeaders()...)
	// bodyInputs are those of request.openBody.
	bodyInputs = mergeInputs(inputs{hasBody: true}, algorithmInputs, checksumInputs, acceptHeaders(trailerHeader))
	// dataInputs refuse the options of a copy without a source, which would store an empty body.
	dataInputs = mergeInputs(bodyInputs, refuseHeaders(copyRangeHeader), refuseHeaders(copyConditionHeaders...))
)

func listBucketOperations() []*operation {
	return []*operation{
		newOperation("GET /", "ListBuckets", policy.ListAllMyBuckets, (*request).listBuckets,
			acceptParameters("prefix", "max-buckets", "continuation-token", "bucket-region")),
		newOperation("PUT /bucket", "CreateBucket", policy.CreateBucket, (*request).createBucket, bodyInputs, aclInputs, acceptHeaders(objectLockEnabledHeader)),
		newOperation("HEAD /bucket", "HeadBucket", policy.ListBucket, (*request).headBucket),
		newOperation("DELETE /bucket", "DeleteBucket", policy.DeleteBucket, (*request).deleteBucket),
		newOperation("GET /bucket?location", "GetBucketLocation", policy.GetBucketLocation, (*request).getBucketLocation),

		newOperation("GET /bucket", "ListObjects", policy.ListBucket, (*request).listObjectsV1, objectListInputs, acceptParameters("marker")),
		newOperation("GET /bucket?list-type", "ListObjectsV2", policy.ListBucket, (*request).listObjectsV2,
			objectListInputs, acceptParameters("continuation-token", "start-after", "fetch-owner", metadataParameter)),
		newOperation("GET /bucket?versions", "ListObjectVersions", policy.ListBucketVersions, (*request).listObjectVersions,
			objectListInputs, acceptParameters("key-marker", "version-id-marker", metadataParameter)),
		newOperation("GET /bucket?uploads", "ListMultipartUploads", policy.ListBucketMultipartUploads, (*request).listUploads,
			listInputs, acceptParameters("max-uploads", "key-marker", "upload-id-marker")),
		newOperation("POST /bucket?delete", "DeleteObjects", policy.DeleteObject, (*request).deleteObjects, bodyInputs, bypassInputs).withKeysInBody().withEvent(event.Delete),
	}
}

func listConfigurationOperations() []*operation {
	return []*operation{
		newOperation("GET /bucket?tagging", "GetBucketTagging", policy.GetBucketTagging, (*request).getTagging),
		newOperation("PUT /bucket?tagging", "PutBucketTagging", policy.PutBucketTagging, (*request).putTagging, bodyInputs),
		newOperation("DELETE /bucket?tagging", "DeleteBucketTagging", policy.PutBucketTagging, (*request).deleteTagging),
		newOperation("GET /bucket?acl", "GetBucketAcl", policy.GetBucketACL, (*request).getACL),
		newOperation("PUT /bucket?acl", "PutBucketAcl", policy.PutBucketACL, (*request).putACL, bodyInputs, aclInputs),
		newOperation("GET /bucket?encryption", "GetBucketEncryption", policy.GetEncryptionConfiguration, (*request).getBucketEncryption),
		newOperation("PUT /bucket?encryption", "PutBucketEncryption", policy.PutEncryptionConfiguration, (*request).putBucketEncryption, bodyInputs),
		newOperation("DELETE /bucket?encryption", "DeleteBucketEncryption", policy.PutEncryptionConfiguration, (*request).deleteBucketEncryption),
		newOperation("GET /bucket?versioning", "GetBucketVersioning", policy.GetBucketVersioning, (*request).getBucketVersioning),
		newOperation("PUT /bucket?versioning", "PutBucketVersioning", policy.PutBucketVersioning, (*request).putBucketVersioning, bodyInputs),
		newOperation("GET /bucket?object-lock", "GetObjectLockConfiguration", policy.GetBucketObjectLockConfiguration, (*request).getObjectLockConfiguration),
		newOperation("PUT /bucket?object-lock", "PutObjectLockConfiguration", policy.PutBucketObjectLockConfiguration, (*request).putObjectLockConfiguration,
			bodyInputs, acceptHeaders(lockTokenHeader)),
		newOperation("GET /bucket?cors", "GetBucketCors", policy.GetBucketCORS, (*request).getCORSRules),
		newOperation("PUT /bucket?cors", "PutBucketCors", policy.PutBucketCORS, (*request).putCORSRules, bodyInputs),
		newOperation("DELETE /bucket?cors", "DeleteBucketCors", policy.PutBucketCORS, (*request).deleteCORSRules),
		// mc always asks for the time of the last change, and accepts a response without it.
		newOperation("GET /bucket?lifecycle", "GetBucketLifecycleConfiguration", policy.GetLifecycleConfiguration, (*request).getLifecycleRules,
			acceptParameters("withUpdatedAt")),
		newOperation("PUT /bucket?lifecycle", "PutBucketLifecycleConfiguration", policy.PutLifecycleConfiguration, (*request).putLifecycleRules,
			bodyInputs, acceptHeaders(minimumSizeHeader)),
		newOperation("DELETE /bucket?lifecycle", "DeleteBucketLifecycle", policy.PutLifecycleConfiguration, (*request).deleteLifecycleRules),
		newOperation("GET /bucket?notification", "GetBucketNotificationConfiguration", policy.GetBucketNotification, (*request).getNotificationRules),
		newOperation("PUT /bucket?notification", "PutBucketNotificationConfiguration", policy.PutBucketNotification, (*request).putNotificationRules,
			bodyInputs, acceptHeaders(skipValidationHeader)),
		newOperation("GET /bucket?policy", "GetBucketPolicy", policy.GetBucketPolicy, (*request).getBucketPolicy),
		newOperation("PUT /bucket?policy", "PutBucketPolicy", policy.PutBucketPolicy, (*request).putBucketPolicy, bodyInputs, acceptHeaders(selfAccessHeader)),
		newOperation("DELETE /bucket?policy", "DeleteBucketPolicy", policy.DeleteBucketPolicy, (*request).deleteBucketPolicy),
		newOperation("GET /bucket?policyStatus", "GetBucketPolicyStatus", policy.GetBucketPolicyStatus, (*request).getBucketPolicyStatus),
		newOperation("GET /bucket?publicAccessBlock", "GetPublicAccessBlock", policy.GetBucketPublicAccessBlock, (*request).getPublicAccessBlock),
		newOperation("PUT /bucket?publicAccessBlock", "PutPublicAccessBlock", policy.PutBucketPublicAccessBlock, (*request).putPublicAccessBlock, bodyInputs),
		newOperation("DELETE /bucket?publicAccessBlock", "DeletePublicAccessBlock", policy.PutBucketPublicAccessBlock, (*request).deletePublicAccessBlock),
	}
}

// listFixedOperations answers for the bucket features that cannot be enabled as S3 does for a
// bucket without them. Clients do not read 501 as "absent".
func listFixedOperations() []*operation {
	reportAbsence := func(code string) func(*request) error {
		return func(r *request) error {
			return cmp.Or(r.checkResourceExists(), apierror.New(http.StatusNotFound, code, "the bucket has no %s configuration", r.operation.subresource))
		}
	}
	reportDocument := func(rootName string, document any) func(*request) error {
		return func(r *request) error { return writeFixedXML(r, rootName, document) }
	}
	return []*operation{
		newOperation("GET /bucket?replication", "GetBucketReplication", policy.GetReplicationConfiguration, reportAbsence("ReplicationConfigurationNotFoundError")),
		newOperation("GET /bucket?website", "GetBucketWebsite", policy.GetBucketWebsite, reportAbsence("NoSuchWebsiteConfiguration")),
		newOperation("GET /bucket?ownershipControls", "GetBucketOwnershipControls", policy.GetBucketOwnershipControls, reportAbsence("OwnershipControlsNotFoundError")),
		newOperation("GET /bucket?logging", "GetBucketLogging", policy.GetBucketLogging, reportDocument("BucketLoggingStatus", "")),
		newOperation("GET /bucket?accelerate", "GetBucketAccelerateConfiguration", policy.GetAccelerateConfiguration, reportDocument("AccelerateConfiguration", "")),
		newOperation("GET /bucket?requestPayment", "GetBucketRequestPayment", policy.GetBucketRequestPayment,
			reportDocument("RequestPaymentConfiguration", struct{ Payer string }{"BucketOwner"})),
	}
}

func listObjectOperations() []*operation {
	return []*operation{
		newOperation("GET /bucket/key", "GetObject", policy.GetObject, (*request).getObject, readInputs),
		newOperation("HEAD /bucket/key", "HeadObject", policy.GetObject, (*request).headObject, readInputs),
		newOperation("PUT /bucket/key", "PutObject", policy.PutObject, (*request).putObject,
			dataInputs, metadataInputs, writeConditionInputs, checksumTypeInputs).withClass(objectUpload).withEvent(event.Put),
		newOperation("COPY /bucket/key", "CopyObject", policy.PutObject, (*request).copyObject,
			copySourceInputs, metadataInputs, writeConditionInputs, algorithmInputs, acceptHeaders(metadataDirectiveHeader, taggingDirectiveHeader)).withEvent(event.Copy),
		newOperation("DELETE /bucket/key", "DeleteObject", policy.DeleteObject, (*request).deleteObject,
			versionInputs, writeConditionInputs, bypassInputs).withClass(objectDeletion).withEvent(event.Delete),
		newOperation("GET /bucket/key?attributes", "GetObjectAttributes", policy.GetObject, (*request).getObjectAttributes,
			versionInputs, acceptHeaders(objectAttributesHeader, "X-Amz-Max-Parts", "X-Amz-Part-Number-Marker")).withAction(policy.GetObjectAttributes),
		newOperation("GET /bucket/key?tagging", "GetObjectTagging", policy.GetObjectTagging, (*request).getTagging, versionInputs),
		newOperation("PUT /bucket/key?tagging", "PutObjectTagging", policy.PutObjectTagging, (*request).putTagging, versionInputs, bodyInputs),
		newOperation("DELETE /bucket/key?tagging", "DeleteObjectTagging", policy.DeleteObjectTagging, (*request).deleteTagging, versionInputs),
		newOperation("GET /bucket/key?retention", "GetObjectRetention", policy.GetObjectRetention, (*request).getRetention, versionInputs),
		newOperation("PUT /bucket/key?retention", "PutObjectRetention", policy.PutObjectRetention, (*request).putRetention,
			versionInputs, bodyInputs, bypassInputs).withConditionsInBody(),
		newOperation("GET /bucket/key?legal-hold", "GetObjectLegalHold", policy.GetObjectLegalHold, (*request).getLegalHold, versionInputs),
		newOperation("PUT /bucket/key?legal-hold", "PutObjectLegalHold", policy.PutObjectLegalHold, (*request).putLegalHold,
			versionInputs, bodyInputs).withConditionsInBody(),
		newOperation("GET /bucket/key?acl", "GetObjectAcl", policy.GetObjectACL, (*request).getACL, versionInputs),
		newOperation("PUT /bucket/key?acl", "PutObjectAcl", policy.PutObjectACL, (*request).putACL, versionInputs, bodyInputs, aclInputs),

		newOperation("POST /bucket/key?uploads", "CreateMultipartUpload", policy.PutObject, (*request).createUpload,
			metadataInputs, writeConditionInputs, algorithmInputs, checksumTypeInputs).asUploadStep(),
		newOperation("PUT /bucket/key?uploadId", "UploadPart", policy.PutObject, (*request).uploadPart, dataInputs, acceptParameters("partNumber")).withClass(partUpload).asUploadStep(),
		newOperation("COPY /bucket/key?uploadId", "UploadPartCopy", policy.PutObject, (*request).copyPart,
			copySourceInputs, acceptParameters("partNumber"), acceptHeaders(copyRangeHeader)).asUploadStep(),
		newOperation("POST /bucket/key?uploadId", "CompleteMultipartUpload", policy.PutObject, (*request).completeUpload,
			inputs{hasBody: true}, checksumInputs, checksumTypeInputs, writeConditionInputs, protectionInputs, acceptHeaders(objectSizeHeader, encryptionHeader)).withEvent(event.CompleteUpload),
		newOperation("DELETE /bucket/key?uploadId", "AbortMultipartUpload", policy.AbortMultipartUpload, (*request).abortUpload),
		newOperation("GET /bucket/key?uploadId", "ListParts", policy.ListMultipartUploadParts, (*request).listParts, acceptParameters("max-parts", "part-number-marker")),
	}
}

// listUnsupportedOperations has those that clients sign in another way than S3 requests, or not at all.
// They are refused before the authentication, whose error would name the wrong cause.
func listUnsupportedOperations() []*operation {
	listenInputs := acceptParameters("prefix", "suffix", "ping")
	return []*operation{
		newUnsupportedOperation("POST /bucket", "PostObject", "an HTML form upload"),
		newUnsupportedOperation("GET /?events", "ListenNotification", "listening for events", listenInputs),
		newUnsupportedOperation("GET /bucket?events", "ListenBucketNotification", "listening for events", listenInputs),
	}
}
