package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"skerry/internal/api/audit"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
)

const keyTableWarningFullness = 0.8

// KeyRequest describes a new access key.
type KeyRequest struct {
	Role string `json:"role"`
	// Buckets is empty for a key that may use all buckets.
	Buckets     []string  `json:"buckets,omitempty"`
	Description string    `json:"description,omitempty"`
	Expires     time.Time `json:"expires,omitzero"`
	// Policy is an IAM policy document.
	Policy json.RawMessage `json:"policy,omitempty"`
}

// KeyID names an access key.
type KeyID struct {
	AccessKey string `json:"access_key"`
}

// Key describes an access key. Only CreateKey sets SecretKey.
type Key struct {
	KeyID
	SecretKey string `json:"secret_key,omitempty"`
	KeyRequest
	Created time.Time `json:"created,omitzero"`
	Root    bool      `json:"root"`
	// Warning says why CreateKey would no longer accept the stored policy or, in its result, that the key table is nearly full.
	Warning string `json:"warning,omitempty"`
}

func describeKey(key *access.Key) Key {
	var warning string
	if key.Policy != nil {
		if _, err := policy.Parse(key.Policy.Document()); err != nil {
			warning = err.Error()
		}
	}
	return Key{
		KeyID: KeyID{AccessKey: key.ID},
		KeyRequest: KeyRequest{
			Role: key.Role.String(), Buckets: key.Buckets, Description: key.Description,
			Expires: key.Expires, Policy: key.Policy.Document(),
		},
		Created: key.Created, Root: key.IsRoot, Warning: warning,
	}
}

// CreateKey generates and stores an access key.
func (s *CommandServer) CreateKey(ctx context.Context, request KeyRequest) (Key, error) {
	role, err := access.ParseRole(request.Role)
	if err != nil {
		return Key{}, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	if limit := getCallerExpiry(ctx); !limit.IsZero() && (request.Expires.IsZero() || request.Expires.After(limit)) {
		return Key{}, fmt.Errorf("%w: the new key must expire by %s, as the key that creates it does", ErrInvalidRequest, limit.UTC().Format(time.RFC3339))
	}
	creation := access.CreateRequest{Role: role, Buckets: request.Buckets, Description: request.Description, Expires: request.Expires}
	if request.Policy != nil {
		if creation.Policy, err = policy.Parse(request.Policy); err != nil {
			return Key{}, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
		}
	}
	created, err := s.options.Keys.CreateKey(ctx, creation)
	if err != nil {
		return Key{}, err
	}
	audit.GetEntry(ctx).CreatedKey = created.ID
	key := describeKey(created)
	key.SecretKey = string(created.Secret)
	if fullness, err := s.options.Keys.MeasureFullness(ctx); err == nil && fullness >= keyTableWarningFullness {
		key.Warning = fmt.Sprintf("the key table is %.0f%% full; revoke unused keys", 100*fullness)
		s.options.Logger.Warn("the key table is nearly full", "fullness", fullness)
	}
	return key, nil
}

// ListKeys returns all access keys, without their secrets.
func (s *CommandServer) ListKeys(ctx context.Context) ([]Key, error) {
	stored, err := s.options.Keys.ListKeys(ctx)
	keys := make([]Key, len(stored))
	for index, key := range stored {
		keys[index] = describeKey(key)
	}
	return keys, err
}

// RevokeKey deletes an access key.
func (s *CommandServer) RevokeKey(ctx context.Context, id KeyID) (KeyID, error) {
	entry := audit.GetEntry(ctx)
	entry.Parameters = strings.ReplaceAll(entry.Parameters, id.AccessKey, audit.RedactUnverifiedKey(id.AccessKey))
	return id, s.options.Keys.RevokeKey(ctx, id.AccessKey)
}

// ResetKeys discards the stored keys if their cluster secret is lost, and lists those that remain.
func (s *CommandServer) ResetKeys(ctx context.Context, _ struct{}) ([]Key, error) {
	if err := s.options.Keys.DiscardUnreadableTable(ctx); err != nil {
		return nil, err
	}
	return s.ListKeys(ctx)
}
