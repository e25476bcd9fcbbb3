package access

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"skerry/internal/object/access/accesspb"
	"skerry/internal/object/access/policy"
)

// table maps the ID of each stored key, role or target to its entry, or to nil from its revocation until its purge.
// Entries are immutable and IDs are never reused, so copies merge in any order.
type table map[string]*Key

// merge adds the entries of other to t and reports whether t changed.
func (t table) merge(other table) (hasChanged bool) {
	for id, key := range other {
		if current, found := t[id]; !found || current != nil && key == nil {
			t[id] = key
			hasChanged = true
		}
	}
	return hasChanged
}

func (t table) hasMonitorKey() bool {
	for _, key := range t {
		if key != nil && key.Role == Monitor {
			return true
		}
	}
	return false
}

// keepRevocations applies the revocations of previous to t. It omits those of stored keys that t lacks, which were purged.
func (t table) keepRevocations(previous table) {
	for id, key := range previous {
		if key == nil && (t[id] != nil || strings.HasPrefix(id, rootIDPrefix)) {
			t[id] = nil
		}
	}
}

// selectValidKeys returns the keys that are not revoked.
func (t table) selectValidKeys() table {
	validKeys := maps.Clone(t)
	maps.DeleteFunc(validKeys, func(_ string, key *Key) bool { return key == nil })
	return validKeys
}

var errTooManyRevokedIDs = fmt.Errorf("%w: with the IDs of revoked keys, the key table would exceed %d bytes", ErrInvalidKey, maxTableBytes)

// checkSize returns ErrInvalidKey if t exceeds maxValidKeyBytes, and errTooManyRevokedIDs if it exceeds maxTableBytes.
func (t table) checkSize() error {
	validKeys := t.selectValidKeys()
	encodedKeys, keysErr := validKeys.encode()
	encodedTable, tableErr := t.encode()
	switch {
	case len(encodedKeys) > maxValidKeyBytes:
		return fmt.Errorf("%w: the key table is full: %d keys would exceed its limit of %d bytes; revoke unused keys", ErrInvalidKey, len(validKeys), maxValidKeyBytes)
	case len(encodedTable) > maxTableBytes:
		return errTooManyRevokedIDs
	default:
		return errors.Join(keysErr, tableErr)
	}
}

func (t table) encode() ([]byte, error) {
	message := &accesspb.Table{}
	for _, id := range slices.Sorted(maps.Keys(t)) {
		key := t[id]
		if key == nil {
			message.RevokedIds = append(message.RevokedIds, id)
			continue
		}
		if key.iamRole != nil {
			message.Roles = append(message.Roles, encodeRole(key))
			continue
		}
		if key.target != nil {
			message.Targets = append(message.Targets, encodeTarget(key))
			continue
		}
		stored := &accesspb.Key{
			Id:                 id,
			Secret:             string(key.Secret),
			Role:               uint32(key.Role),
			Buckets:            key.Buckets,
			Description:        []byte(key.Description),
			CreatedUnixSeconds: key.Created.Unix(),
			Policy:             key.Policy.Document(),
		}
		if !key.Expires.IsZero() {
			stored.ExpiresUnixSeconds = key.Expires.Unix()
		}
		stored.ProtoReflect().SetUnknown(key.unknownFields)
		message.Keys = append(message.Keys, stored)
	}
	return proto.Marshal(message)
}

func decodeTable(encoded []byte) (table, error) {
	var message accesspb.Table
	if err := proto.Unmarshal(encoded, &message); err != nil {
		return nil, err
	}
	t := table{}
	for _, stored := range message.Keys {
		t[stored.Id] = &Key{
			ID:            stored.Id,
			Secret:        Secret(stored.Secret),
			Role:          Role(stored.Role),
			Buckets:       stored.Buckets,
			Description:   string(stored.Description),
			Created:       time.Unix(stored.CreatedUnixSeconds, 0),
			Policy:        policy.Load(stored.Policy),
			unknownFields: stored.ProtoReflect().GetUnknown(),
		}
		if stored.ExpiresUnixSeconds != 0 {
			t[stored.Id].Expires = time.Unix(stored.ExpiresUnixSeconds, 0)
		}
	}
	for _, stored := range message.Roles {
		t[stored.Id] = decodeRole(stored)
	}
	for _, stored := range message.Targets {
		t[stored.Id] = decodeTarget(stored)
	}
	for _, id := range message.RevokedIds {
		t[id] = nil
	}
	return t, nil
}

func encodeRole(entry *Key) *accesspb.Role {
	role := entry.iamRole
	stored := &accesspb.Role{
		Id: role.ID, Name: role.Name, TokenKey: []byte(role.tokenKey), Policy: role.Policy.Document(), Trust: role.Trust.Document(),
		MaxDurationSeconds: int64(role.MaxDuration / time.Second), Description: []byte(role.Description), CreatedUnixSeconds: role.Created.Unix(),
	}
	stored.ProtoReflect().SetUnknown(entry.unknownFields)
	return stored
}

func decodeRole(stored *accesspb.Role) *Key {
	return &Key{ID: stored.Id, unknownFields: stored.ProtoReflect().GetUnknown(), iamRole: &IAMRole{
		ID: stored.Id, Name: stored.Name, tokenKey: Secret(stored.TokenKey), Policy: policy.Load(stored.Policy), Trust: policy.LoadTrust(stored.Trust),
		MaxDuration: time.Duration(stored.MaxDurationSeconds) * time.Second, Description: string(stored.Description), Created: time.Unix(stored.CreatedUnixSeconds, 0),
	}}
}
