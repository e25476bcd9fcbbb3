package access

import (
	"cmp"
	"errors"
	"fmt"

	"skerry/internal/object/access/policy"
	"skerry/internal/object/lifecycle"
)

// ErrDenied is matched by every error of Caller.Authorize.
var ErrDenied = errors.New("access denied")

type denial string

func (d denial) Error() string { return string(d) }

func (denial) Unwrap() error { return ErrDenied }

func newDenial(format string, arguments ...any) error {
	return denial(fmt.Sprintf(format, arguments...))
}

// Coverage says to which object keys a permission refers.
type Coverage uint8

const (
	// ExactKey is the key itself, or the bucket if the key is empty.
	ExactKey Coverage = iota
	// EveryKeyWithPrefix is every possible key that starts with the key.
	EveryKeyWithPrefix
	// SomeKey checks only what holds for the whole bucket. Each key needs its own permission afterwards.
	SomeKey
)

// Permission is one action that a request needs. Authorize sets its Principal.
type Permission struct {
	policy.Request
	Coverage Coverage
	// DestroysVersions marks a request after which data of a versioned bucket can be gone for good.
	DestroysVersions bool
	// OverridesObjectLock marks a request that changes a bucket's object lock, or ends the protection of a version early.
	OverridesObjectLock bool
}

// GetPrincipal returns the name of c in policies.
func (c Caller) GetPrincipal() policy.Principal {
	switch {
	case c.Key != nil:
		return policy.Principal{KeyID: c.Key.ID, IsRoot: c.Key.IsRoot}
	case c.Session != nil:
		return policy.Principal{RoleName: c.Session.Role.Name, SessionName: c.Session.Name}
	default:
		return policy.Principal{}
	}
}

// DependsOnBucket reports whether the bucket's policy has a part in the decision about needed. The root key can
// always read and replace that policy, so no policy locks everyone out.
func (c Caller) DependsOnBucket(needed *Permission) bool {
	switch needed.Action {
	case policy.ListAllMyBuckets, policy.CreateBucket:
		return false
	case policy.GetBucketPolicy, policy.PutBucketPolicy, policy.DeleteBucketPolicy:
		return c.Session != nil || c.Key != nil && !c.Key.IsRoot
	}
	return !c.IsAnonymous() || needed.Action.IsRead() || needed.Action.AppliesToObjects()
}

// Authorize is the only function that grants access. It follows IAM's rules for one account: an explicit Deny
// in any policy wins, and otherwise an Allow of the identity or of the bucket suffices.
// bucket is the read-only setting of needed.Bucket, and is ignored unless DependsOnBucket.
func (c Caller) Authorize(needed Permission, bucket *policy.BucketAccess) error {
	if !c.DependsOnBucket(&needed) {
		bucket = nil
	}
	needed.Principal = c.GetPrincipal()
	byBucket := needed.evaluate(bucket.GetPolicy())
	if c.IsAnonymous() {
		// One answer for all causes conceals which buckets exist.
		if block, _ := bucket.GetBlock(); byBucket != policy.Allowed || block.RestrictPublicBuckets {
			return newDenial("the request is not signed, and no public bucket policy allows %s", needed.describe())
		}
		return nil
	}
	if c.Key != nil && !c.Key.Role.Includes(ReadOnly) {
		return newDenial("access key %s has role %v, which cannot use S3", c.Key.ID, c.Key.Role)
	}
	identityPolicy, sessionPolicy := c.getPolicies()
	byIdentity, bySession := needed.evaluateOwn(identityPolicy), needed.evaluateOwn(sessionPolicy)
	switch {
	case byBucket == policy.Denied:
		return newDenial("the bucket policy denies %s to %s", needed.describe(), c.describe())
	case bySession != policy.Allowed: // IAM exempts a grant to the session itself or to everyone.
		return newDenial("the session policy does not allow %s", needed.describe())
	case byIdentity != policy.Denied && byBucket == policy.Allowed:
		return nil
	}
	if c.Key != nil {
		if err := c.Key.checkRole(&needed); err != nil {
			return err
		}
	}
	if byIdentity != policy.Allowed {
		return newDenial("the policy of %s does not allow %s", c.describe(), needed.describe())
	}
	return nil
}

// getPolicies returns nil for a policy that c does not have.
func (c Caller) getPolicies() (identity, session *policy.Policy) {
	if c.Key != nil {
		return c.Key.Policy, nil
	}
	return cmp.Or(c.Session.Role.Policy, &policy.Policy{}), c.Session.Policy
}

func (c Caller) describe() string {
	if c.Key != nil {
		return "access key " + c.Key.ID
	}
	return "role " + c.Session.Role.Name
}

// checkRole applies the Role and Buckets of k, which are part of its identity policy.
func (k *Key) checkRole(needed *Permission) error {
	role := ReadWrite
	switch {
	case needed.Action.IsRead():
		role = ReadOnly
	case needed.Action.IsSharing() && k.Policy == nil:
		role = Admin // A key that may write the data is not thereby entitled to publish it.
	case needed.DestroysVersions && k.Policy == nil && k.Role == ReadWrite:
		// Versioning would otherwise not protect against a stolen key of a worker.
		return newDenial("access key %s has role %v, which cannot destroy versions; use an admin key, or a policy that allows %s", k.ID, k.Role, needed.Action)
	case needed.OverridesObjectLock && k.Policy == nil && k.Role == ReadWrite:
		return newDenial("access key %s has role %v, which cannot configure or lift an object lock; use an admin key, or a policy that allows %s", k.ID, k.Role, needed.Action)
	}
	if needed.Bucket != "" && !k.Allows(role, needed.Bucket) {
		return newDenial("access key %s has no %s access to bucket %q", k.ID, role, needed.Bucket)
	}
	return nil
}

// evaluate extends a Deny for the current version to every version. A version ID would otherwise bypass it.
func (p *Permission) evaluate(document *policy.Policy) policy.Decision {
	if document == nil {
		return policy.NotAllowed
	}
	if action := p.Action.ForCurrentVersion(); action != p.Action {
		current := *p
		if current.Action = action; current.evaluate(document) == policy.Denied {
			return policy.Denied
		}
	}
	switch p.Coverage {
	case EveryKeyWithPrefix:
		return document.EvaluatePrefix(p.Request)
	case SomeKey:
		return document.FindBestGrant(p.Principal, p.Action)
	default:
		return document.Evaluate(p.Request)
	}
}

// evaluateOwn is evaluate for an identity or session policy, whose absence limits nothing.
func (p *Permission) evaluateOwn(document *policy.Policy) policy.Decision {
	if document == nil || p.Coverage == SomeKey {
		return policy.Allowed
	}
	return p.evaluate(document)
}

func (p *Permission) describe() string {
	resource := p.Bucket + "/" + cmp.Or(p.Key, p.Prefix)
	if p.Coverage == EveryKeyWithPrefix {
		return fmt.Sprintf("%s on every key that starts with %q", p.Action, resource)
	}
	return fmt.Sprintf("%s on %q", p.Action, resource)
}

// ListRulePermissions returns what the author of rules needs, so that nobody deletes through a rule what they may not delete themselves.
func ListRulePermissions(bucket string, rules *lifecycle.Configuration) (needed []Permission) {
	addPrefixes := func(action policy.Action, prefixes []string) {
		for _, prefix := range prefixes {
			needed = append(needed, Permission{
				Request: policy.Request{Action: action, Bucket: bucket, Key: prefix}, Coverage: EveryKeyWithPrefix, DestroysVersions: action == policy.DeleteObjectVersion,
			})
		}
	}
	addPrefixes(policy.DeleteObject, rules.ListObjectPrefixes())
	addPrefixes(policy.DeleteObjectVersion, rules.ListNoncurrentPrefixes())
	addPrefixes(policy.AbortMultipartUpload, rules.ListUploadPrefixes())
	return needed
}

// AuthorizeStoredRules reports whether c, which has stored rules, still has their permissions. Only a bucket policy can have changed them.
func (c Caller) AuthorizeStoredRules(bucketName string, rules *lifecycle.Configuration, bucket *policy.BucketAccess) error {
	if bucket == nil {
		return nil
	}
	for _, needed := range ListRulePermissions(bucketName, rules) {
		if err := c.Authorize(needed, bucket); err != nil {
			return err
		}
	}
	return nil
}
