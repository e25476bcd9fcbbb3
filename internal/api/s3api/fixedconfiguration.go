package s3api

import (
	"cmp"
	"net/http"

	"skerry/internal/api/apierror"
)

type requestPaymentResult struct{ Payer string }

// addFixedConfigurations answers for the bucket features that cannot be enabled as S3 does for a
// bucket without them. Clients do not read 501 as "absent": mc, for one, shows the bucket as public.
func addFixedConfigurations(routes *router) {
	addQuery := func(subresource, name string, serve func(*request) error) {
		routes.addOperation(route{method: http.MethodGet, kind: bucketResource, subresource: subresource}, name, serve)
	}
	addAbsent := func(subresource, name, code string) {
		addQuery(subresource, name, func(r *request) error {
			return cmp.Or(r.checkResourceExists(), apierror.New(http.StatusNotFound, code, "the bucket has no %s configuration", subresource))
		})
	}
	addAbsent("policy", "GetBucketPolicy", "NoSuchBucketPolicy")
	addAbsent("policyStatus", "GetBucketPolicyStatus", "NoSuchBucketPolicy")
	addAbsent("object-lock", "GetObjectLockConfiguration", "ObjectLockConfigurationNotFoundError")
	addAbsent("replication", "GetBucketReplication", "ReplicationConfigurationNotFoundError")
	addAbsent("website", "GetBucketWebsite", "NoSuchWebsiteConfiguration")
	addAbsent("ownershipControls", "GetBucketOwnershipControls", "OwnershipControlsNotFoundError")
	addAbsent("publicAccessBlock", "GetPublicAccessBlock", "NoSuchPublicAccessBlockConfiguration")

	addEmpty := func(subresource, name, rootName string) {
		addQuery(subresource, name, func(r *request) error { return writeFixedXML(r, rootName, "") })
	}
	addEmpty("versioning", "GetBucketVersioning", "VersioningConfiguration")
	addEmpty("notification", "GetBucketNotificationConfiguration", "NotificationConfiguration")
	addEmpty("logging", "GetBucketLogging", "BucketLoggingStatus")
	addEmpty("accelerate", "GetBucketAccelerateConfiguration", "AccelerateConfiguration")
	addQuery("requestPayment", "GetBucketRequestPayment", func(r *request) error {
		return writeFixedXML(r, "RequestPaymentConfiguration", requestPaymentResult{Payer: "BucketOwner"})
	})
}
