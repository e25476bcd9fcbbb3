package s3api

import (
	"cmp"
	"net/http"
	"net/url"

	"skerry/internal/api/apierror"
	"skerry/internal/api/s3header"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/lifecycle"
)

// coverage says to which object keys a permission refers.
type coverage uint8

const (
	// exactKey is the key itself, or the bucket if the key is empty.
	exactKey coverage = iota
	// everyKeyWithPrefix is every possible key that starts with the key.
	everyKeyWithPrefix
	// someKey checks only what holds for the whole bucket. Each key needs its own permission afterwards.
	someKey
)

// permission is one action that a request needs.
type permission struct {
	action      policy.Action
	bucket, key string
	coverage    coverage
}

// authorizer decides what one authenticated request may do.
type authorizer struct {
	accessKey       *access.Key
	conditionValues url.Values
}

// authorize is the only function that grants access.
func (a authorizer) authorize(needed permission) error {
	role := access.ReadWrite
	if needed.action.IsRead() {
		role = access.ReadOnly
	}
	switch {
	case !a.accessKey.Role.Includes(access.ReadOnly):
		return newDenial("access key %s has role %v, which cannot use S3", a.accessKey.ID, a.accessKey.Role)
	case needed.bucket != "" && !a.accessKey.Allows(role, needed.bucket):
		return newDenial("access key %s has no %s access to bucket %q", a.accessKey.ID, role, needed.bucket)
	case a.accessKey.Policy == nil, needed.coverage == someKey:
		return nil
	case needed.coverage == everyKeyWithPrefix:
		if a.accessKey.Policy.AllowsPrefix(needed.action, needed.bucket, needed.key) {
			return nil
		}
		return newDenial("the policy of access key %s does not allow %s on every key that starts with %q", a.accessKey.ID, needed.action, needed.bucket+"/"+needed.key)
	}
	evaluated := policy.Request{Action: needed.action, Bucket: needed.bucket, Key: needed.key, Prefix: a.conditionValues.Get("prefix"), Delimiter: a.conditionValues.Get("delimiter")}
	if a.accessKey.Policy.Allows(evaluated) {
		return nil
	}
	return newDenial("the policy of access key %s does not allow %s on %q", a.accessKey.ID, needed.action, needed.bucket+"/"+cmp.Or(needed.key, evaluated.Prefix))
}

func newDenial(format string, arguments ...any) error {
	return apierror.New(http.StatusForbidden, "AccessDenied", format, arguments...)
}

func (a authorizer) authorizeAction(action policy.Action, bucket, key string) error {
	return a.authorize(permission{action: action, bucket: bucket, key: key, coverage: exactKey})
}

// authorizeOperation covers the resource of the URL. header must have no ignored entries.
func (a authorizer) authorizeOperation(op *operation, bucket, key string, header http.Header) (err error) {
	for _, action := range op.actions {
		err = cmp.Or(err, a.authorize(permission{action: action, bucket: bucket, key: key, coverage: op.coverage}))
	}
	if err == nil && header.Get(s3header.TaggingHeader) != "" {
		return a.authorizeAction(policy.PutObjectTagging, bucket, key)
	}
	return err
}

// authorizeLifecycleRules keeps a key from deleting through a rule what it may not delete itself.
func (a authorizer) authorizeLifecycleRules(bucket string, rules *lifecycle.Configuration) error {
	authorizePrefixes := func(action policy.Action, prefixes []string) error {
		for _, prefix := range prefixes {
			if err := a.authorize(permission{action: action, bucket: bucket, key: prefix, coverage: everyKeyWithPrefix}); err != nil {
				return err
			}
		}
		return nil
	}
	return cmp.Or(authorizePrefixes(policy.DeleteObject, rules.ListObjectPrefixes()), authorizePrefixes(policy.AbortMultipartUpload, rules.ListUploadPrefixes()))
}

// authorizeObjectTags keeps a key that may neither delete nor overwrite an object from making it expire.
// It reads the stored rules, because the expiry does.
func (r *request) authorizeObjectTags(tags []tag) error {
	denial := r.authorizeAction(policy.DeleteObject, r.bucket, r.key)
	if denial == nil || r.authorizeAction(policy.PutObject, r.bucket, r.key) == nil {
		return nil
	}
	rules, err := lifecycleConfiguration.loadDocument(r.ctx, r.buckets, r.bucket)
	if rules == nil {
		return err
	}
	for _, added := range tags {
		if rules.IsExpiryTag(r.key, lifecycle.Tag(added)) {
			return newDenial("a lifecycle rule deletes objects with the tag %q, and %v", added.Name, denial)
		}
	}
	return nil
}
