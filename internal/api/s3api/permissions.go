package s3api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"skerry/internal/api/apierror"
	"skerry/internal/api/audit"
	"skerry/internal/api/s3header"
	"skerry/internal/kv/sendtime"
	"skerry/internal/object"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/lifecycle"
)

// authorizer remembers why one request may proceed, so that a change of a bucket policy can end it.
type authorizer struct {
	caller     access.Caller
	conditions policy.Context

	// grantMutex guards grants, which concurrent writes of the request check again.
	grantMutex sync.Mutex
	grants     []bucketGrant // of the request's bucket and its copy source
}

// bucketGrant has the permissions that a request has obtained in one bucket.
type bucketGrant struct {
	bucket      string
	permissions []access.Permission
	// checked is a setting under which all permissions hold, unless isMixed.
	checked *policy.BucketAccess
	isMixed bool
}

// authorize gives access.Caller.Authorize the conditions and the bucket policy. Every permission of a request passes through it.
func (r *request) authorize(needed access.Permission) error {
	needed.Context = cmp.Or(needed.Context, &r.conditions)
	needed.Prefix, needed.Delimiter = r.query.Get("prefix"), r.query.Get("delimiter")
	if !r.caller.DependsOnBucket(&needed) {
		return r.caller.Authorize(needed, nil)
	}
	current, _, err := r.options.Configurations.GetAccess(r.ctx, needed.Bucket)
	if err != nil {
		return err
	}
	if err := r.caller.Authorize(needed, current); err != nil {
		return err
	}
	r.recordGrant(needed, current)
	return nil
}

func (a *authorizer) recordGrant(granted access.Permission, checked *policy.BucketAccess) {
	a.grantMutex.Lock()
	defer a.grantMutex.Unlock()
	index := slices.IndexFunc(a.grants, func(grant bucketGrant) bool { return grant.bucket == granted.Bucket })
	if index < 0 {
		index = len(a.grants)
		a.grants = append(a.grants, bucketGrant{bucket: granted.Bucket, checked: checked})
	}
	grant := &a.grants[index]
	grant.permissions = append(grant.permissions, granted)
	grant.isMixed = grant.isMixed || grant.checked != checked
}

// recheckGrants fails if a bucket policy no longer gives the request one of its permissions.
// The answer holds until validUntil, a value of stall.Monitor.Now.
func (r *request) recheckGrants(ctx context.Context) (validUntil time.Duration, err error) {
	validUntil = sendtime.NoDeadline
	for index := 0; ; index++ {
		bucket, exists := r.findGrantedBucket(index)
		if !exists {
			return validUntil, nil
		}
		current, accessValidUntil, err := r.options.Configurations.GetAccess(ctx, bucket)
		if err == nil {
			err = r.recheckGrant(index, current)
		}
		if err != nil {
			return 0, err
		}
		validUntil = min(validUntil, accessValidUntil)
	}
}

func (a *authorizer) findGrantedBucket(index int) (bucket string, exists bool) {
	a.grantMutex.Lock()
	defer a.grantMutex.Unlock()
	if index >= len(a.grants) {
		return "", false
	}
	return a.grants[index].bucket, true
}

func (a *authorizer) recheckGrant(index int, current *policy.BucketAccess) error {
	a.grantMutex.Lock()
	defer a.grantMutex.Unlock()
	grant := &a.grants[index]
	if grant.checked == current && !grant.isMixed {
		return nil
	}
	for _, needed := range grant.permissions {
		if err := a.caller.Authorize(needed, current); err != nil {
			return err
		}
	}
	grant.checked, grant.isMixed = current, false
	return nil
}

func (r *request) authorizeAction(action policy.Action, bucket, key string) error {
	return r.authorize(access.Permission{Request: policy.Request{Action: action, Bucket: bucket, Key: key}})
}

// authorizeOperation covers the resource of the URL. The header must have no ignored entries.
func (r *request) authorizeOperation() error {
	r.readConditions()
	if err := r.readProtectionHeaders(); err != nil {
		return err
	}
	if r.operation.parameters[versionIDParameter] {
		r.versionID = r.query.Get(versionIDParameter)
	}
	for _, action := range r.operation.actions {
		needed := access.Permission{Request: policy.Request{Action: action, Bucket: r.bucket, Key: r.key}, Coverage: r.operation.coverage}
		if err := r.authorizeResource(needed); err != nil {
			return err
		}
	}
	if r.header.Get(s3header.TaggingHeader) != "" {
		if err := r.authorizeAction(policy.PutObjectTagging, r.bucket, r.key); err != nil {
			return err
		}
	}
	return r.authorizeProtectionHeaders()
}

// authorizeResource checks needed for the version that the URL names.
func (r *request) authorizeResource(needed access.Permission) error {
	if needed.Action != policy.DeleteObject {
		return r.authorizeVersion(needed, &r.versionID)
	}
	entry := object.DeleteEntry{VersionID: r.versionID}
	err := r.authorizeDeleteEntry(needed, &entry)
	r.versionID, r.dataDenial = entry.VersionID, entry.DataDenial
	if needed.Coverage == access.SomeKey && errors.Is(err, access.ErrDenied) {
		if needed.Action = policy.DeleteObjectVersion; r.authorize(needed) == nil {
			return nil // The body may name only versions.
		}
	}
	return err
}

// readConditions gives a header the value of a condition key only where it has the effect that a policy relies on.
func (r *request) readConditions() {
	r.conditions.SourceIP, r.conditions.IsSecure = audit.IdentifyClient(r.http, r.options.TrustedProxies)
	r.conditions.IsUploadStep = r.operation.isUploadStep
	if r.operation.isRead() || r.operation.isUploadStep || !r.operation.headers["If-Match"] {
		return
	}
	r.conditions.IfMatch = r.header.Get("If-Match")
	// With an ETag instead, the write can replace an object.
	if r.header.Get("If-None-Match") == "*" {
		r.conditions.IfNoneMatch = "*"
	}
}

// authorizeDeletion covers one key of DeleteObjects, whose ETag is its If-Match condition.
func (r *request) authorizeDeletion(entry *object.DeleteEntry) error {
	needed := access.Permission{Request: policy.Request{Action: policy.DeleteObject, Bucket: r.bucket, Key: entry.Key}}
	if entry.Condition.IfMatch != "" {
		conditions := r.conditions
		conditions.IfMatch, needed.Context = entry.Condition.IfMatch, &conditions
	}
	return r.authorizeDeleteEntry(needed, entry)
}

func newDenial(format string, arguments ...any) error {
	return apierror.New(http.StatusForbidden, "AccessDenied", format, arguments...)
}

func (r *request) authorizeLifecycleRules(rules *lifecycle.Configuration) error {
	for _, needed := range access.ListRulePermissions(r.bucket, rules) {
		if err := r.authorize(needed); err != nil {
			return err
		}
	}
	return nil
}

// authorizeObjectTags keeps a caller from making an object expire if it may neither delete nor overwrite it,
// and a version if it may not remove it.
func (r *request) authorizeObjectTags(tags []tag) error {
	deletionErr := r.authorizeAction(policy.DeleteObject, r.bucket, r.key)
	if errors.Is(deletionErr, access.ErrDenied) {
		if err := r.authorizeAction(policy.PutObject, r.bucket, r.key); !errors.Is(err, access.ErrDenied) {
			deletionErr = err
		}
	}
	removalErr := r.authorize(access.Permission{Request: policy.Request{Action: policy.DeleteObjectVersion, Bucket: r.bucket, Key: r.key}, DestroysVersions: true})
	if deletionErr == nil && removalErr == nil {
		return nil
	}
	rules, err := r.loadRulesForTags(deletionErr != nil)
	if rules == nil {
		return err
	}
	for _, added := range tags {
		if deletionErr != nil && rules.IsExpiryTag(r.key, lifecycle.Tag(added)) {
			return fmt.Errorf("a lifecycle rule deletes objects with the tag %q, and %w", added.Name, deletionErr)
		}
		if removalErr != nil && rules.IsNoncurrentExpiryTag(r.key, lifecycle.Tag(added)) {
			return fmt.Errorf("a lifecycle rule removes versions with the tag %q, and %w", added.Name, removalErr)
		}
	}
	return nil
}

// loadRulesForTags returns nil without rules. If a tag could delete the current object, it reads the stored rules, because the expiry does.
// Otherwise the cache suffices. The tags of an unversioned object need no rules, so they still depend only on its own set.
func (r *request) loadRulesForTags(protectsObject bool) (*lifecycle.Configuration, error) {
	if !protectsObject && !r.buckets.PeekVersioning(r.bucket).KeepsVersions() {
		if cached, isKnown := r.options.Configurations.TryGetConfiguration(r.ctx, r.bucket); isKnown {
			return cached.Lifecycle, nil
		}
		if versioning, err := r.buckets.ReadVersioning(r.ctx, r.bucket, r.key); err != nil || !versioning.KeepsVersions() {
			return nil, err
		}
	}
	return lifecycleConfiguration.loadDocument(r.ctx, r.buckets, r.bucket)
}
