package s3api

import (
	"cmp"
	"net/http"

	"skerry/internal/api/apierror"
	"skerry/internal/object"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/lifecycle"
)

// operationActions lists the policy actions that each operation needs on its bucket or object.
// A key with a policy cannot use an operation that is missing here.
var operationActions = map[string][]policy.Action{
	"ListBuckets":          {policy.ListAllMyBuckets},
	"ListObjects":          {policy.ListBucket},
	"ListObjectsV2":        {policy.ListBucket},
	"ListObjectVersions":   {policy.ListBucketVersions},
	"ListMultipartUploads": {policy.ListBucketMultipartUploads},

	"CreateBucket":               {policy.CreateBucket},
	"HeadBucket":                 {policy.ListBucket},
	"DeleteBucket":               {policy.DeleteBucket},
	"GetBucketLocation":          {policy.GetBucketLocation},
	"GetBucketVersioning":        {policy.GetBucketVersioning},
	"GetObjectLockConfiguration": {policy.GetBucketObjectLockConfiguration},
	"GetBucketTagging":           {policy.GetBucketTagging},
	"PutBucketTagging":           {policy.PutBucketTagging},
	"DeleteBucketTagging":        {policy.PutBucketTagging},
	"GetBucketAcl":               {policy.GetBucketACL},
	"PutBucketAcl":               {policy.PutBucketACL},

	"GetBucketCors":                   {policy.GetBucketCORS},
	"PutBucketCors":                   {policy.PutBucketCORS},
	"DeleteBucketCors":                {policy.PutBucketCORS},
	"GetBucketLifecycleConfiguration": {policy.GetLifecycleConfiguration},
	"PutBucketLifecycleConfiguration": {policy.PutLifecycleConfiguration},
	"DeleteBucketLifecycle":           {policy.PutLifecycleConfiguration},

	"GetBucketPolicy":                    {policy.GetBucketPolicy},
	"GetBucketPolicyStatus":              {policy.GetBucketPolicyStatus},
	"GetBucketEncryption":                {policy.GetEncryptionConfiguration},
	"PutBucketEncryption":                {policy.PutEncryptionConfiguration},
	"DeleteBucketEncryption":             {policy.PutEncryptionConfiguration},
	"GetBucketReplication":               {policy.GetReplicationConfiguration},
	"GetBucketWebsite":                   {policy.GetBucketWebsite},
	"GetBucketOwnershipControls":         {policy.GetBucketOwnershipControls},
	"GetPublicAccessBlock":               {policy.GetBucketPublicAccessBlock},
	"GetBucketNotificationConfiguration": {policy.GetBucketNotification},
	"GetBucketLogging":                   {policy.GetBucketLogging},
	"GetBucketAccelerateConfiguration":   {policy.GetAccelerateConfiguration},
	"GetBucketRequestPayment":            {policy.GetBucketRequestPayment},

	"GetObject":           {policy.GetObject},
	"HeadObject":          {policy.GetObject},
	"GetObjectAttributes": {policy.GetObject, policy.GetObjectAttributes},
	"PutObject":           {policy.PutObject},
	"DeleteObject":        {policy.DeleteObject},
	"GetObjectTagging":    {policy.GetObjectTagging},
	"PutObjectTagging":    {policy.PutObjectTagging},
	"DeleteObjectTagging": {policy.DeleteObjectTagging},
	"GetObjectAcl":        {policy.GetObjectACL},
	"PutObjectAcl":        {policy.PutObjectACL},

	"CreateMultipartUpload":   {policy.PutObject},
	"UploadPart":              {policy.PutObject},
	"CompleteMultipartUpload": {policy.PutObject},
	"AbortMultipartUpload":    {policy.AbortMultipartUpload},
	"ListParts":               {policy.ListMultipartUploadParts},

	// These operations check their other objects once they have parsed the names.
	"CopyObject":     {policy.PutObject},
	"UploadPartCopy": {policy.PutObject},
	"DeleteObjects":  {},
}

// checkPolicy applies the access key's policy, if it has one, to the resource in the request's URL.
func (r *request) checkPolicy(operationName string) error {
	if r.accessKey.Policy == nil {
		return nil
	}
	actions, found := operationActions[operationName]
	if !found {
		return apierror.New(http.StatusForbidden, "AccessDenied", "no policy can allow %s", operationName)
	}
	for _, action := range actions {
		if err := r.checkAction(action, r.bucket, r.key); err != nil {
			return err
		}
	}
	if r.header.Get("X-Amz-Tagging") != "" {
		return r.checkAction(policy.PutObjectTagging, r.bucket, r.key)
	}
	return nil
}

func (r *request) checkAction(action policy.Action, bucket, key string) error {
	permission := policy.Request{Action: action, Bucket: bucket, Key: key, Prefix: r.query.Get("prefix"), Delimiter: r.query.Get("delimiter")}
	if r.accessKey.Policy == nil || r.accessKey.Policy.Allows(permission) {
		return nil
	}
	return apierror.New(http.StatusForbidden, "AccessDenied", "the policy of access key %s does not allow %s on %q",
		r.accessKey.ID, action, bucket+"/"+cmp.Or(key, permission.Prefix))
}

// authorizeCopiedTags returns the error of a copy that would read or write the tags of source against the policy.
func (r *request) authorizeCopiedTags(source object.CopySource) error {
	return cmp.Or(
		r.checkAction(policy.GetObjectTagging, source.Bucket, source.Key),
		r.checkAction(policy.PutObjectTagging, r.bucket, r.key))
}

// authorizeLifecycleRules keeps a key from deleting through a rule what it may not delete itself.
func (r *request) authorizeLifecycleRules(rules *lifecycle.Configuration) error {
	return cmp.Or(
		r.checkPrefixes(policy.DeleteObject, rules.ListObjectPrefixes()),
		r.checkPrefixes(policy.AbortMultipartUpload, rules.ListUploadPrefixes()))
}

func (r *request) checkPrefixes(action policy.Action, prefixes []string) error {
	for _, prefix := range prefixes {
		if r.accessKey.Policy != nil && !r.accessKey.Policy.AllowsPrefix(action, r.bucket, prefix) {
			return apierror.New(http.StatusForbidden, "AccessDenied", "the policy of access key %s does not allow %s on every key that starts with %q",
				r.accessKey.ID, action, r.bucket+"/"+prefix)
		}
	}
	return nil
}

// authorizeObjectTags keeps a key that may neither delete nor overwrite an object from making it expire.
func (r *request) authorizeObjectTags(tags []tag) error {
	denial := r.checkAction(policy.DeleteObject, r.bucket, r.key)
	if denial == nil || r.checkAction(policy.PutObject, r.bucket, r.key) == nil {
		return nil
	}
	rules, err := lifecycleConfiguration.loadDocument(r.ctx, r.buckets, r.bucket)
	if rules == nil {
		return err
	}
	for _, added := range tags {
		if rules.IsExpiryTag(r.key, lifecycle.Tag(added)) {
			return apierror.New(http.StatusForbidden, "AccessDenied", "a lifecycle rule deletes objects with the tag %q, and %v", added.Name, denial)
		}
	}
	return nil
}
