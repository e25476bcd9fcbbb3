// Package policy evaluates the subset of IAM policy documents that docs/permissions.md describes.
package policy

import (
	"regexp"
	"slices"
)

// Policy is an immutable, parsed document.
type Policy struct {
	document   []byte
	statements []statement
}

type statement struct {
	isDeny  bool
	actions []Action
	// resources matches "BUCKET", "BUCKET/KEY", and "" for the service.
	resources *regexp.Regexp
	// resourcePatterns are the alternatives of resources, with their wildcards.
	resourcePatterns []string
	conditions       []condition
}

type condition struct {
	getParameter func(Request) string
	values       *regexp.Regexp
}

// Request is one permission that an operation needs.
type Request struct {
	Action Action
	// Key is empty for an action on a bucket, and Bucket too for ListAllMyBuckets.
	Bucket, Key string
	// Prefix and Delimiter are the parameters of a listing.
	Prefix, Delimiter string
}

// Allows reports whether a statement allows request and none denies it.
func (p *Policy) Allows(request Request) bool {
	resource := request.Bucket
	if request.Key != "" {
		resource += "/" + request.Key
	}
	isAllowed := false
	for _, s := range p.statements {
		if !s.matches(request, resource) {
			continue
		}
		if s.isDeny {
			return false
		}
		isAllowed = true
	}
	return isAllowed
}

func (s statement) matches(request Request, resource string) bool {
	if !slices.Contains(s.actions, request.Action) || !s.resources.MatchString(resource) {
		return false
	}
	for _, c := range s.conditions {
		if !c.values.MatchString(c.getParameter(request)) {
			return false
		}
	}
	return true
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

// Load is the inverse of Document. A stored document that only a newer release understands allows
// nothing, because the part that is not understood may be a restriction.
func Load(document []byte) *Policy {
	if len(document) == 0 {
		return nil
	}
	parsed, err := compileDocument(document)
	if err == nil {
		err = parsed.extendDeletionDenials()
	}
	if err != nil {
		return &Policy{document: document}
	}
	return parsed
}
