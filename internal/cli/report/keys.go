package report

import (
	"cmp"
	"fmt"
	"strings"

	"skerry/internal/api/admin"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
)

// describeRole returns what the role and the policy allow together.
func describeRole(key admin.Key) string {
	if restriction := policy.Load(key.Policy); restriction != nil && restriction.IsReadOnly() {
		return access.ReadOnly.String()
	}
	return key.Role
}

func describeBuckets(key admin.Key) string {
	if key.Role == access.Monitor.String() {
		return "none"
	}
	if key.Policy != nil {
		return strings.TrimSpace(strings.Join(key.Buckets, ",") + " (policy)")
	}
	return cmp.Or(strings.Join(key.Buckets, ","), "*")
}

// FormatCreatedKey shows a new key with its secret.
func FormatCreatedKey(key admin.Key) string {
	var d document
	d.addRow("Access key:", key.AccessKey)
	d.addRow("Secret key:", key.SecretKey)
	d.addRow("Role:", describeRole(key))
	d.addRow("Buckets:", describeBuckets(key))
	if !key.Expires.IsZero() {
		d.addRow("Expires:", formatTime(key.Expires))
	}
	d.startSection("Store the secret key now; it cannot be shown again.")
	if key.Warning != "" {
		d.startSection("Warning: " + key.Warning + ".")
	}
	return d.String()
}

// FormatKeys shows one row per access key.
func FormatKeys(keys []admin.Key) string {
	var d document
	d.addRow("ACCESS KEY", "ROLE", "BUCKETS", "CREATED", "EXPIRES", "DESCRIPTION")
	for _, key := range keys {
		if key.Root {
			key.Description = "root key, from the configuration"
		}
		d.addRow(key.AccessKey, describeRole(key), describeBuckets(key), formatTime(key.Created), formatTime(key.Expires), cmp.Or(key.Description, "-"))
	}
	var warnings strings.Builder
	for _, key := range keys {
		if key.Warning != "" {
			fmt.Fprintf(&warnings, "\nReplace %s: %s\n", key.AccessKey, key.Warning)
		}
	}
	return d.String() + warnings.String()
}

// FormatRevokedKey confirms a revocation.
func FormatRevokedKey(id admin.KeyID) string {
	return fmt.Sprintf("Revoked %s. All servers reject it within %v.\n", id.AccessKey, access.MaxRevocationDelay)
}
