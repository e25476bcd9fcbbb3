package policy

import (
	"slices"
	"strings"
)

// Action is the IAM name of a permission.
type Action string

// IsRead reports whether a changes nothing.
func (a Action) IsRead() bool {
	return strings.HasPrefix(string(a), "s3:Get") || strings.HasPrefix(string(a), "s3:List")
}

// The actions that Skerry implements.
const (
	ListAllMyBuckets Action = "s3:ListAllMyBuckets"

	ListBucket                 Action = "s3:ListBucket"
	ListBucketVersions         Action = "s3:ListBucketVersions"
	ListBucketMultipartUploads Action = "s3:ListBucketMultipartUploads"

	CreateBucket                     Action = "s3:CreateBucket"
	DeleteBucket                     Action = "s3:DeleteBucket"
	GetBucketLocation                Action = "s3:GetBucketLocation"
	GetBucketVersioning              Action = "s3:GetBucketVersioning"
	GetBucketObjectLockConfiguration Action = "s3:GetBucketObjectLockConfiguration"
	GetBucketTagging                 Action = "s3:GetBucketTagging"
	PutBucketTagging                 Action = "s3:PutBucketTagging"
	GetBucketACL                     Action = "s3:GetBucketAcl"
	PutBucketACL                     Action = "s3:PutBucketAcl"
	GetBucketCORS                    Action = "s3:GetBucketCORS"
	PutBucketCORS                    Action = "s3:PutBucketCORS"
	GetLifecycleConfiguration        Action = "s3:GetLifecycleConfiguration"
	PutLifecycleConfiguration        Action = "s3:PutLifecycleConfiguration"

	GetBucketPolicy             Action = "s3:GetBucketPolicy"
	GetBucketPolicyStatus       Action = "s3:GetBucketPolicyStatus"
	GetEncryptionConfiguration  Action = "s3:GetEncryptionConfiguration"
	PutEncryptionConfiguration  Action = "s3:PutEncryptionConfiguration"
	GetReplicationConfiguration Action = "s3:GetReplicationConfiguration"
	GetBucketWebsite            Action = "s3:GetBucketWebsite"
	GetBucketOwnershipControls  Action = "s3:GetBucketOwnershipControls"
	GetBucketPublicAccessBlock  Action = "s3:GetBucketPublicAccessBlock"
	GetBucketNotification       Action = "s3:GetBucketNotification"
	GetBucketLogging            Action = "s3:GetBucketLogging"
	GetAccelerateConfiguration  Action = "s3:GetAccelerateConfiguration"
	GetBucketRequestPayment     Action = "s3:GetBucketRequestPayment"

	GetObject                Action = "s3:GetObject"
	GetObjectAttributes      Action = "s3:GetObjectAttributes"
	PutObject                Action = "s3:PutObject"
	DeleteObject             Action = "s3:DeleteObject"
	AbortMultipartUpload     Action = "s3:AbortMultipartUpload"
	ListMultipartUploadParts Action = "s3:ListMultipartUploadParts"
	GetObjectTagging         Action = "s3:GetObjectTagging"
	PutObjectTagging         Action = "s3:PutObjectTagging"
	DeleteObjectTagging      Action = "s3:DeleteObjectTagging"
	GetObjectACL             Action = "s3:GetObjectAcl"
	PutObjectACL             Action = "s3:PutObjectAcl"
)

var (
	listingActions = []Action{ListBucket, ListBucketVersions, ListBucketMultipartUploads}
	bucketActions  = slices.Concat(listingActions, []Action{
		ListAllMyBuckets, CreateBucket, DeleteBucket, GetBucketLocation, GetBucketVersioning,
		GetBucketObjectLockConfiguration, GetBucketTagging, PutBucketTagging, GetBucketACL, PutBucketACL,
		GetBucketCORS, PutBucketCORS, GetLifecycleConfiguration, PutLifecycleConfiguration,
		GetBucketPolicy, GetBucketPolicyStatus, GetEncryptionConfiguration, GetReplicationConfiguration, GetBucketWebsite,
		GetBucketOwnershipControls, GetBucketPublicAccessBlock, GetBucketNotification, GetBucketLogging,
		GetAccelerateConfiguration, GetBucketRequestPayment, PutEncryptionConfiguration,
	})
	objectActions = []Action{
		GetObject, GetObjectAttributes, PutObject, DeleteObject, AbortMultipartUpload, ListMultipartUploadParts,
		GetObjectTagging, PutObjectTagging, DeleteObjectTagging, GetObjectACL, PutObjectACL,
	}
	// A new action needs a new format version, because an older release cannot load a policy that names it.
	allActions = slices.Concat(bucketActions, objectActions)
)
