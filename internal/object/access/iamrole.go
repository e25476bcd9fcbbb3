package access

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"skerry/internal/format"
	"skerry/internal/object/access/policy"
)

// The limits of a role are those of IAM.
const (
	MaxRoleNameLength      = 64
	DefaultSessionDuration = time.Hour
	MaxSessionDuration     = 12 * time.Hour
)

const (
	// roleNamePrefix starts the entries by which a snapshot finds a role's name. They are not stored.
	roleNamePrefix = "role/"
	tokenKeyBytes  = 32
)

// Errors of the methods for roles.
var (
	ErrUnknownRole = errors.New("role does not exist")
	ErrInvalidRole = errors.New("invalid role parameters")
)

var roleNamePattern = regexp.MustCompile(`^[\w+=,.@-]+$`)

// IAMRole is a policy that callers assume for a limited time. It is shared and read-only.
type IAMRole struct {
	// ID is unique: a later role of the same Name has another one.
	ID     string
	Name   string
	Policy *policy.Policy
	// Trust says who may assume the role.
	Trust       *policy.Policy
	MaxDuration time.Duration
	Description string
	Created     time.Time

	// tokenKey encrypts the tokens of the role's sessions, which therefore outlast a rotation of the cluster secret.
	tokenKey Secret
}

// CreateRole stores a role with the Name, policies, MaxDuration and Description of request. It works on every server at once.
func (s *KeyStore) CreateRole(ctx context.Context, request IAMRole) (*IAMRole, error) {
	if err := s.store.keyring.gate.Require(format.Version5, "a role"); err != nil {
		return nil, err
	}
	role, tokenKey := &request, make([]byte, tokenKeyBytes)
	rand.Read(tokenKey)
	role.ID, role.tokenKey = s.store.keyring.generateID(roleIDPrefix), Secret(tokenKey)
	role.Created, role.MaxDuration = time.Now().Truncate(time.Second), cmp.Or(role.MaxDuration, DefaultSessionDuration)
	if err := role.validate(); err != nil {
		return nil, fmt.Errorf("%w: %v", ErrInvalidRole, err)
	}
	keys, err := s.store.readTable(ctx)
	if err != nil {
		return nil, err
	}
	errNameInUse := fmt.Errorf("%w: another role has the name %q", ErrInvalidRole, role.Name)
	if len(keys.selectRoles(role.Name)) > 0 {
		return nil, errNameInUse
	}
	added := table{role.ID: {ID: role.ID, iamRole: role}}
	keys.merge(added)
	if err := s.makeRoom(ctx, keys); err != nil {
		return nil, err
	}
	if err := s.store.writeTable(ctx, added); err != nil {
		return nil, err
	}
	// Of two concurrent creations of one name, at least one finds the other here.
	if keys, err = s.store.readTable(ctx); err != nil {
		return nil, err
	}
	if len(keys.selectRoles(role.Name)) > 1 {
		return nil, cmp.Or(s.store.writeTable(ctx, table{role.ID: nil}), errNameInUse)
	}
	s.logger.Info("role created", "name", role.Name, "id", role.ID)
	return role, nil
}

func (r *IAMRole) validate() error {
	switch {
	case !roleNamePattern.MatchString(r.Name) || len(r.Name) > MaxRoleNameLength:
		return fmt.Errorf("name is %q, expected 1 to %d letters, digits or characters of _+=,.@-", r.Name, MaxRoleNameLength)
	case r.Policy == nil || r.Trust == nil:
		return errors.New("a role needs a policy and a trust policy")
	case r.MaxDuration < time.Second || r.MaxDuration > MaxSessionDuration || r.MaxDuration%time.Second != 0:
		return fmt.Errorf("the maximum duration is %v, expected whole seconds from 1s to %v", r.MaxDuration, MaxSessionDuration)
	case len(r.Description) > maxDescriptionBytes:
		return fmt.Errorf("description has %d bytes, maximum %d", len(r.Description), maxDescriptionBytes)
	}
	return nil
}

// DeleteRole ends the role's sessions, within MaxRevocationDelay on every server. It must be repeated after an error.
func (s *KeyStore) DeleteRole(ctx context.Context, name string) error {
	keys, err := s.store.readTable(ctx)
	if err != nil {
		return err
	}
	revoked := table{}
	for _, role := range keys.selectRoles(name) {
		revoked[role.ID] = nil
	}
	// The revocation of a failed attempt may have reached only a minority of the copies, and writeTable spreads it.
	if err := s.store.writeTable(ctx, revoked); err != nil {
		return err
	}
	if len(revoked) == 0 {
		return fmt.Errorf("%w: name=%q", ErrUnknownRole, name)
	}
	s.logger.Info("role deleted", "name", name)
	s.requestRefresh()
	return nil
}

// ListRoles returns all roles in the order of their names.
func (s *KeyStore) ListRoles(ctx context.Context) ([]*IAMRole, error) {
	keys, err := s.store.readTable(ctx)
	roles := keys.listRoles()
	slices.SortFunc(roles, func(a, b *IAMRole) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) })
	return roles, err
}

// LookupRole is LookupKey for the name of a role. It returns ErrUnknownRole instead of ErrUnknownKey.
func (s *KeyStore) LookupRole(ctx context.Context, name string) (*IAMRole, error) {
	entry, err := s.lookUpEntry(ctx, roleNamePrefix+name)
	switch {
	case errors.Is(err, ErrUnknownKey):
		return nil, ErrUnknownRole
	case err != nil:
		return nil, err
	case entry.iamRole == nil:
		return nil, fmt.Errorf("%w: an interrupted creation has left two roles named %q; delete the role and create it again", ErrInvalidRole, name)
	}
	return entry.iamRole, nil
}

func (t table) listRoles() (roles []*IAMRole) {
	for _, entry := range t {
		if entry != nil && entry.iamRole != nil {
			roles = append(roles, entry.iamRole)
		}
	}
	return roles
}

func (t table) selectRoles(name string) []*IAMRole {
	return slices.DeleteFunc(t.listRoles(), func(role *IAMRole) bool { return role.Name != name })
}

// addRoleNames changes a table that will not be stored. The entry of an ambiguous name has no role.
func (t table) addRoleNames() {
	for _, role := range t.listRoles() {
		if name := roleNamePrefix + role.Name; t[name] == nil {
			t[name] = t[role.ID]
		} else {
			t[name] = &Key{}
		}
	}
}
