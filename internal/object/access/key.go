// Package access stores access keys and decides what each may do.
package access

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"
)

// Errors of Service methods.
var (
	ErrUnknownKey  = errors.New("access key does not exist")
	ErrInvalidKey  = errors.New("invalid access key parameters")
	ErrUnavailable = errors.New("access keys are unavailable")
)

// Role is a key's level of access. Each role includes the lower ones. The values are part of the stored format.
type Role uint8

// The roles.
const (
	ReadOnly Role = iota + 1
	ReadWrite
	Admin
)

// ParseRole parses the output of Role.String.
func ParseRole(name string) (Role, error) {
	for role := ReadOnly; role <= Admin; role++ {
		if name == role.String() {
			return role, nil
		}
	}
	return 0, fmt.Errorf("%w: role=%q, expected read-only, read-write or admin", ErrInvalidKey, name)
}

// String returns "read-only", "read-write" or "admin".
func (r Role) String() string {
	switch r {
	case ReadOnly:
		return "read-only"
	case ReadWrite:
		return "read-write"
	case Admin:
		return "admin"
	default:
		return fmt.Sprintf("Role(%d)", uint8(r))
	}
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

// Key is an access key. Keys that Service returns are shared and read-only.
type Key struct {
	ID          string
	Secret      Secret
	Role        Role
	Buckets     []string // empty for all buckets; always empty for Admin
	Description string
	Created     time.Time // zero for the root key
	IsRoot      bool      // defined in the configuration; cannot be revoked
}

// Allows reports whether k has at least the required role on bucket.
func (k *Key) Allows(required Role, bucket string) bool {
	return k.Role >= required && (len(k.Buckets) == 0 || slices.Contains(k.Buckets, bucket))
}

// CreateRequest is the input of Service.CreateKey.
type CreateRequest struct {
	Role        Role
	Buckets     []string
	Description string
}
