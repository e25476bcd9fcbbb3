package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/access/webidentity"
)

// RoleName names a role for temporary credentials.
type RoleName struct {
	Name string `json:"name"`
}

// RoleRequest describes a new role.
type RoleRequest struct {
	RoleName
	// Policy says what the role's sessions may do, and Trust who may assume it. Both are IAM policy documents.
	Policy json.RawMessage `json:"policy"`
	Trust  json.RawMessage `json:"trust"`
	// MaxDuration limits a session. 0 means one hour.
	MaxDuration time.Duration `json:"max_duration_ns,omitempty"`
	Description string        `json:"description,omitempty"`
}

// Role describes a role.
type Role struct {
	RoleRequest
	ARN     string    `json:"arn"`
	ID      string    `json:"id"`
	Created time.Time `json:"created"`
}

func describeRole(role *access.IAMRole) Role {
	return Role{
		RoleRequest: RoleRequest{
			RoleName: RoleName{Name: role.Name}, Policy: role.Policy.Document(), Trust: role.Trust.Document(),
			MaxDuration: role.MaxDuration, Description: role.Description,
		},
		ARN: policy.FormatRoleARN(role.Name), ID: role.ID, Created: role.Created,
	}
}

// CreateRole stores a role.
func (s *CommandServer) CreateRole(ctx context.Context, request RoleRequest) (_ Role, err error) {
	if !getCallerExpiry(ctx).IsZero() {
		return Role{}, fmt.Errorf("%w: a key that expires cannot create a role, which would outlast it", ErrInvalidRequest)
	}
	role := access.IAMRole{Name: request.Name, MaxDuration: request.MaxDuration, Description: request.Description}
	if role.Policy, err = policy.Parse(request.Policy); err != nil {
		return Role{}, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	if role.Trust, err = policy.ParseTrust(request.Trust); err != nil {
		return Role{}, fmt.Errorf("%w: trust %w", ErrInvalidRequest, err)
	}
	for _, principal := range role.Trust.ListPrincipals() {
		if err := s.checkTrustedPrincipal(ctx, principal); err != nil {
			return Role{}, err
		}
	}
	created, err := s.options.Keys.CreateRole(ctx, role)
	if err != nil {
		return Role{}, err
	}
	return describeRole(created), nil
}

// checkTrustedPrincipal refuses a principal that could never assume a role.
func (s *CommandServer) checkTrustedPrincipal(ctx context.Context, principal policy.Principal) error {
	switch {
	case principal.RoleName != "":
		return fmt.Errorf("%w: the trust policy names role %s, but a temporary credential cannot assume a role", ErrInvalidRequest, principal.RoleName)
	case principal.Issuer != "":
		isNamed := func(issuer webidentity.Issuer) bool { return policy.FormatProviderName(issuer.URL) == principal.Issuer }
		if !slices.ContainsFunc(s.options.Config.Issuers, isNamed) {
			return fmt.Errorf("%w: the trust policy names the issuer %s, which identity.oidc of %s lacks", ErrInvalidRequest, principal.Issuer, s.getLocalName())
		}
		return nil
	}
	_, err := s.options.Keys.LookupKey(ctx, principal.KeyID)
	if errors.Is(err, access.ErrUnknownKey) {
		return fmt.Errorf("%w: the trust policy names access key %s, which does not exist", ErrInvalidRequest, principal.KeyID)
	}
	return err
}

// ListRoles returns all roles.
func (s *CommandServer) ListRoles(ctx context.Context) ([]Role, error) {
	stored, err := s.options.Keys.ListRoles(ctx)
	roles := make([]Role, len(stored))
	for index, role := range stored {
		roles[index] = describeRole(role)
	}
	return roles, err
}

// DeleteRole returns once every server rejects the role's sessions. A server could
// otherwise issue credentials of the deleted role after the creation of its successor.
func (s *CommandServer) DeleteRole(ctx context.Context, role RoleName) (RoleName, error) {
	if err := s.options.Keys.DeleteRole(ctx, role.Name); err != nil {
		return role, err
	}
	clock.Sleep(ctx, access.MaxRevocationDelay)
	return role, ctx.Err()
}
