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

// IsSharing reports whether a changes who may use a bucket.
func (a Action) IsSharing() bool { return slices.Contains(sharingActions, a) }

// AppliesToObjects reports whether the resource of a is an object.
func (a Action) AppliesToObjects() bool { return slices.Contains(objectActions, a) }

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
	PutBucketVersioning              Action = "s3:PutBucketVersioning"
	GetBucketObjectLockConfiguration Action = "s3:GetBucketObjectLockConfiguration"
	PutBucketObjectLockConfiguration Action = "s3:PutBucketObjectLockConfiguration"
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
	PutBucketNotification       Action = "s3:PutBucketNotification"
	GetBucketLogging            Action = "s3:GetBucketLogging"
	GetAccelerateConfiguration  Action = "s3:GetAccelerateConfiguration"
	GetBucketRequestPayment     Action = "s3:GetBucketRequestPayment"

	PutBucketPolicy            Action = "s3:PutBucketPolicy"
	DeleteBucketPolicy         Action = "s3:DeleteBucketPolicy"
	PutBucketPublicAccessBlock Action = "s3:PutBucketPublicAccessBlock"

	AssumeRole                Action = "sts:AssumeRole"
	AssumeRoleWithWebIdentity Action = "sts:AssumeRoleWithWebIdentity"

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

	GetObjectVersion           Action = "s3:GetObjectVersion"
	GetObjectVersionAttributes Action = "s3:GetObjectVersionAttributes"
	GetObjectVersionTagging    Action = "s3:GetObjectVersionTagging"
	PutObjectVersionTagging    Action = "s3:PutObjectVersionTagging"
	DeleteObjectVersionTagging Action = "s3:DeleteObjectVersionTagging"
	GetObjectVersionACL        Action = "s3:GetObjectVersionAcl"
	PutObjectVersionACL        Action = "s3:PutObjectVersionAcl"
	DeleteObjectVersion        Action = "s3:DeleteObjectVersion"

	GetObjectRetention        Action = "s3:GetObjectRetention"
	PutObjectRetention        Action = "s3:PutObjectRetention"
	GetObjectLegalHold        Action = "s3:GetObjectLegalHold"
	PutObjectLegalHold        Action = "s3:PutObjectLegalHold"
	BypassGovernanceRetention Action = "s3:BypassGovernanceRetention"
)

var (
	trustActions   = []Action{AssumeRole, AssumeRoleWithWebIdentity}
	sharingActions = []Action{PutBucketPolicy, DeleteBucketPolicy, PutBucketPublicAccessBlock}
	listingActions = []Action{ListBucket, ListBucketVersions, ListBucketMultipartUploads}
	bucketActions  = slices.Concat(listingActions, sharingActions, []Action{
		ListAllMyBuckets, CreateBucket, DeleteBucket, GetBucketLocation, GetBucketVersioning, PutBucketVersioning,
		GetBucketObjectLockConfiguration, PutBucketObjectLockConfiguration, GetBucketTagging, PutBucketTagging, GetBucketACL, PutBucketACL,
		GetBucketCORS, PutBucketCORS, GetLifecycleConfiguration, PutLifecycleConfiguration,
		GetBucketPolicy, GetBucketPolicyStatus, GetEncryptionConfiguration, GetReplicationConfiguration, GetBucketWebsite,
		GetBucketOwnershipControls, GetBucketPublicAccessBlock, GetBucketNotification, PutBucketNotification, GetBucketLogging,
		GetAccelerateConfiguration, GetBucketRequestPayment, PutEncryptionConfiguration,
	})
	versionActions = []Action{
		GetObjectVersion, GetObjectVersionAttributes, GetObjectVersionTagging, PutObjectVersionTagging,
		DeleteObjectVersionTagging, GetObjectVersionACL, PutObjectVersionACL, DeleteObjectVersion,
	}
	protectionActions = []Action{GetObjectRetention, PutObjectRetention, GetObjectLegalHold, PutObjectLegalHold, BypassGovernanceRetention}
	objectActions     = slices.Concat(versionActions, protectionActions, []Action{
		GetObject, GetObjectAttributes, PutObject, DeleteObject, AbortMultipartUpload, ListMultipartUploadParts,
		GetObjectTagging, PutObjectTagging, DeleteObjectTagging, GetObjectACL, PutObjectACL,
	})
	// A new action needs a new format version, because an older release cannot load a policy that names it.
	allActions = slices.Concat(bucketActions, objectActions)

	lowercaseActions = func() map[Action]string {
		names := map[Action]string{}
		for _, action := range slices.Concat(allActions, trustActions) {
			names[action] = strings.ToLower(string(action))
		}
		return names
	}()
)
