// Package access stores access keys and roles, issues temporary credentials, and decides what each may do.
package access

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"skerry/internal/object/access/policy"
)

// Errors of KeyStore methods.
var (
	ErrUnknownKey  = errors.New("access key does not exist")
	ErrInvalidKey  = errors.New("invalid access key parameters")
	ErrUnavailable = errors.New("access keys are unavailable")
	ErrWrongSecret = errors.New("the stored access keys are encrypted under another cluster secret: " +
		"restore it as secrets.previous.cluster_secret, or discard the keys with `skerry key reset`")
)

// Role is a key's level of access. The values are part of the stored format.
type Role uint8

// The roles. Admin includes all others, and ReadWrite includes ReadOnly.
const (
	ReadOnly Role = iota + 1
	ReadWrite
	Admin
	// Monitor may see the state of the cluster, and has no access to S3.
	Monitor
)

// ParseRole parses the output of Role.String.
func ParseRole(name string) (Role, error) {
	for role := ReadOnly; role <= Monitor; role++ {
		if name == role.String() {
			return role, nil
		}
	}
	return 0, fmt.Errorf("%w: role=%q, expected read-only, read-write, monitor or admin", ErrInvalidKey, name)
}

// String returns "read-only", "read-write", "admin" or "monitor".
func (r Role) String() string {
	switch r {
	case ReadOnly:
		return "read-only"
	case ReadWrite:
		return "read-write"
	case Admin:
		return "admin"
	case Monitor:
		return "monitor"
	default:
		return fmt.Sprintf("Role(%d)", uint8(r))
	}
}

// Includes reports whether r permits everything that other does.
func (r Role) Includes(other Role) bool {
	return r == other || r == Admin || r == ReadWrite && other == ReadOnly
}

// Secret is a secret access key. Formatting, logging and marshalling redact it;
// a conversion to string reveals it.
type Secret string

const redactedSecret = "[redacted]"

// String implements fmt.Stringer.
func (Secret) String() string { return redactedSecret }

// GoString implements fmt.GoStringer.
func (Secret) GoString() string { return redactedSecret }

// LogValue implements slog.LogValuer.
func (Secret) LogValue() slog.Value { return slog.StringValue(redactedSecret) }

// MarshalText implements encoding.TextMarshaler.
func (Secret) MarshalText() ([]byte, error) { return []byte(redactedSecret), nil }

// Key is an access key. Keys that KeyStore returns are shared and read-only.
type Key struct {
	ID          string
	Secret      Secret
	Role        Role
	Buckets     []string // empty for all buckets; always empty for Admin and Monitor
	Description string
	Created     time.Time      // zero for the root key
	Expires     time.Time      // zero for never
	Policy      *policy.Policy // if not nil, further limits Role and Buckets
	IsRoot      bool           // defined in the configuration; only a rotation revokes it

	// iamRole marks an entry of the key table that is a role and no key. KeyStore returns no such Key.
	iamRole *IAMRole
	// target does the same for a destination of events.
	target *Target
	// unknownFields are the optional fields of a newer release, which a rewrite preserves.
	unknownFields []byte
}

// Allows reports whether k has at least the required role on bucket. It ignores Policy.
func (k *Key) Allows(required Role, bucket string) bool {
	return k.Role.Includes(required) && (len(k.Buckets) == 0 || slices.Contains(k.Buckets, bucket))
}

// CreateRequest is the input of KeyStore.CreateKey.
type CreateRequest struct {
	Role        Role
	Buckets     []string
	Description string
	Expires     time.Time
	Policy      *policy.Policy
}
