package access

import (
	"time"

	"skerry/internal/object/access/policy"
)

// Session is the identity of a temporary credential. It is shared and read-only.
type Session struct {
	Role *IAMRole
	// AccessKeyID is the ID of the temporary credential.
	AccessKeyID string
	// Name is the RoleSessionName, which the caller has chosen.
	Name string
	// Subject is the ID of the key that has assumed Role, or the subject of the web identity.
	Subject string
	// Issuer is the URL of the web identity's issuer, or "" if a key has assumed Role.
	Issuer string
	// Policy is the session policy. If it is not nil, it limits every permission of the session.
	Policy  *policy.Policy
	Expires time.Time

	// These name the key that has assumed Role. Only the first is in the token.
	parentAuthorID, parentKeyID string
}

// Caller is the sender of a request. At most one field is set, and none for an anonymous request.
type Caller struct {
	Key     *Key
	Session *Session
}

// IsAnonymous reports whether the request was not signed.
func (c Caller) IsAnonymous() bool { return c.Key == nil && c.Session == nil }

// GetOwnerID returns the ID of the key or the role, or "" for an anonymous caller.
// All sessions of a role have one share of the queues, and the documents that they store belong to the role.
func (c Caller) GetOwnerID() string {
	switch {
	case c.Key != nil:
		return c.Key.ID
	case c.Session != nil:
		return c.Session.Role.ID
	default:
		return ""
	}
}
