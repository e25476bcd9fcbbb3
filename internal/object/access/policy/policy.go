// Package policy evaluates the subset of IAM policy documents that docs/permissions.md describes.
package policy

import (
	"net/netip"
	"slices"
)

// Policy is an immutable, parsed document.
type Policy struct {
	document   []byte
	statements []statement
}

type statement struct {
	isDeny bool
	// principals is nil in an identity policy, which applies to its holder.
	principals []principalPattern
	actions    []Action
	// resourcePatterns match "BUCKET", "BUCKET/KEY", and "" for the service. They have wildcards.
	resourcePatterns []string
	// rolePatterns match the names of the roles for which a statement of an identity policy decides AssumeRole.
	rolePatterns []string
	conditions   []condition
}

// Request is one permission that an operation needs.
type Request struct {
	Principal Principal
	Action    Action
	// Key is empty for an action on a bucket, and Bucket too for ListAllMyBuckets and in a trust policy.
	Bucket, Key string
	// Prefix and Delimiter are the parameters of a listing.
	Prefix, Delimiter string
	// Context is nil for an action that a server repeats on behalf of an earlier request, such as a deletion by
	// a lifecycle rule. A condition on a field of Context was checked then, so it now holds in an Allow and fails in a Deny.
	Context *Context
}

// Context has the values of the condition keys that describe an HTTP request. A zero value is an absent key.
type Context struct {
	SourceIP netip.Addr
	IsSecure bool

	// IfMatch and IfNoneMatch are the conditions of a write.
	IfMatch, IfNoneMatch string
	// IsUploadStep marks a request that begins or fills a multipart upload, and creates no object.
	IsUploadStep bool

	// ObjectLock is nil unless the request sets a retention or a legal hold.
	ObjectLock *ObjectLock
	// InheritsObjectLock marks a request whose ObjectLock is that of an existing upload. A condition on it counts as
	// for a nil Context. The creation of the upload checks it, and the completion checks it again.
	InheritsObjectLock bool

	// Audience and Subject are verified claims of Principal.Issuer.
	Audience, Subject string
	// RoleSessionName and ExternalID are parameters of a request to assume a role.
	RoleSessionName, ExternalID string
}

// Decision is what one policy says about a request. Of those of several statements, the highest applies.
type Decision uint8

// The decisions. An identity policy returns only NotAllowed, Allowed and Denied.
const (
	// NotAllowed is IAM's implicit deny, which another policy can override.
	NotAllowed Decision = iota
	// AllowedForAccount means that a statement names the account, and so leaves the decision to the identity's policy.
	AllowedForAccount
	// Allowed means that a statement names the principal, its role, or everyone.
	Allowed
	// Denied is an explicit Deny, which no other policy can override.
	Denied
)

// Evaluate returns the decision of p, which is NotAllowed for a nil Policy.
func (p *Policy) Evaluate(request Request) Decision {
	if p == nil {
		return NotAllowed
	}
	resource := request.Bucket
	if request.Key != "" {
		resource += "/" + request.Key
	}
	return p.evaluateStatements(&request, func(_ *statement, pattern string) bool { return matchWildcards(pattern, resource) })
}

// Allows reports whether a statement allows request and none denies it.
func (p *Policy) Allows(request Request) bool { return p.Evaluate(request) == Allowed }

func (p *Policy) evaluateStatements(request *Request, matchesResource func(s *statement, pattern string) bool) (decision Decision) {
	for index := range p.statements {
		s := &p.statements[index]
		grant := s.matchPrincipal(&request.Principal)
		if grant == NotAllowed || !s.isDeny && grant <= decision || !slices.Contains(s.actions, request.Action) {
			continue
		}
		if !slices.ContainsFunc(s.resourcePatterns, func(pattern string) bool { return matchesResource(s, pattern) }) || !s.matchesConditions(request) {
			continue
		}
		if s.isDeny {
			return Denied
		}
		decision = grant
	}
	return decision
}

// FindBestGrant returns an upper bound of what p allows principal on any resource. It is never Denied.
func (p *Policy) FindBestGrant(principal Principal, action Action) (best Decision) {
	if p == nil {
		return NotAllowed
	}
	for index := range p.statements {
		if s := &p.statements[index]; !s.isDeny && slices.Contains(s.actions, action) {
			best = max(best, s.matchPrincipal(&principal))
		}
	}
	return best
}

// IsReadOnly reports whether no statement of p allows a change.
func (p *Policy) IsReadOnly() bool {
	return !slices.ContainsFunc(p.statements, func(s statement) bool {
		return !s.isDeny && slices.ContainsFunc(s.actions, func(action Action) bool { return !action.IsRead() })
	})
}

// Document returns the policy as compact JSON, or nil for a nil Policy. The result is read-only.
func (p *Policy) Document() []byte {
	if p == nil {
		return nil
	}
	return p.document
}

// Load is the inverse of Document for an identity policy. A stored document that only a newer release understands
// denies everything, because the part that is not understood may be a restriction.
func Load(document []byte) *Policy {
	if len(document) == 0 {
		return nil
	}
	parsed, err := identityGrammar.compileDocument(document)
	if err != nil {
		return newTotalDenial(document)
	}
	parsed.extendDeletionDenials()
	return parsed
}

func newTotalDenial(document []byte) *Policy {
	return &Policy{document: document, statements: []statement{{isDeny: true, actions: slices.Concat(allActions, trustActions), resourcePatterns: []string{"*"}, rolePatterns: []string{"*"}}}}
}
