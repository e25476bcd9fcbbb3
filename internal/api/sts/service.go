// Package sts implements the actions of the Security Token Service that docs/temporary-credentials.md describes.
// Package s3api receives, authenticates and admits their requests.
package sts

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"skerry/internal/api/apierror"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/access/webidentity"
)

// Service executes requests. It writes nothing, and is safe for concurrent use.
type Service struct {
	Keys    *access.KeyStore
	Issuers *webidentity.Verifier
}

// Sender is the origin of a request.
type Sender struct {
	// Caller is set if the request is signed. Otherwise VerifyIdentity sets WebIdentity.
	Caller      access.Caller
	WebIdentity webidentity.Identity
	// Context describes the connection.
	Context policy.Context
}

// VerifyIdentity authenticates a request that is not signed.
func (s Service) VerifyIdentity(ctx context.Context, request *Request) (webidentity.Identity, error) {
	return s.Issuers.Verify(ctx, request.webIdentityToken)
}

// Execute answers an authenticated request.
func (s Service) Execute(ctx context.Context, request *Request, sender Sender) (*Result, error) {
	if request.Action == GetCallerIdentity {
		return describeCaller(sender.Caller), nil
	}
	sessionPolicy, err := request.parsePolicy()
	if err != nil {
		return nil, err
	}
	role, err := s.findTrustingRole(ctx, request, sender)
	if err != nil {
		return nil, err
	}
	duration := cmp.Or(request.duration, min(access.DefaultSessionDuration, role.MaxDuration))
	if duration > role.MaxDuration {
		return nil, newValidationError("DurationSeconds is %.0f, and role %s allows at most %.0f", duration.Seconds(), role.Name, role.MaxDuration.Seconds())
	}
	identity := sender.WebIdentity
	session := access.Session{Role: role, Name: request.SessionName, Subject: identity.Subject, Issuer: identity.Issuer, Policy: sessionPolicy}
	issued, err := s.Keys.IssueCredentials(session, sender.Caller.Key, duration)
	if err != nil {
		return nil, err
	}
	result := describeCredentials(issued)
	result.SubjectFromWebIdentityToken, result.Audience, result.Provider = identity.Subject, identity.Audience, identity.Issuer
	return result, nil
}

// findTrustingRole returns the role of request if sender may assume it. A denial does not say whether the role exists.
func (s Service) findTrustingRole(ctx context.Context, request *Request, sender Sender) (*access.IAMRole, error) {
	key := sender.Caller.Key
	switch {
	case sender.Caller.Session != nil:
		return nil, newDenial("a temporary credential cannot assume a role")
	case key != nil && key.Role == access.Monitor:
		return nil, newDenial("a key with role %v cannot assume a role", key.Role)
	}
	role, err := s.Keys.LookupRole(ctx, request.RoleName)
	if err != nil && !errors.Is(err, access.ErrUnknownRole) {
		return nil, err
	}
	if role != nil && isTrusted(role, request, sender) {
		return role, nil
	}
	if key != nil {
		return nil, newDenial("access key %s may not assume %s, or that role does not exist", key.ID, policy.FormatRoleARN(request.RoleName))
	}
	return nil, newDenial("subject %q with audience %q of %s may not assume %s, or that role does not exist",
		sender.WebIdentity.Subject, sender.WebIdentity.Audience, sender.WebIdentity.Issuer, policy.FormatRoleARN(request.RoleName))
}

func isTrusted(role *access.IAMRole, request *Request, sender Sender) bool {
	conditions := sender.Context
	conditions.RoleSessionName, conditions.ExternalID = request.SessionName, request.externalID
	conditions.Subject, conditions.Audience = sender.WebIdentity.Subject, sender.WebIdentity.Audience
	key := sender.Caller.Key
	if key == nil {
		return role.Trust.Allows(policy.Request{
			Principal: policy.Principal{Issuer: sender.WebIdentity.Issuer}, Action: policy.AssumeRoleWithWebIdentity, Context: &conditions,
		})
	}
	evaluated := policy.Request{Principal: sender.Caller.GetPrincipal(), Action: policy.AssumeRole, Context: &conditions}
	// As in IAM, trust in the whole account leaves the decision to the key's own permissions.
	switch own, trust := key.Policy.EvaluateAssumption(evaluated, role.Name), role.Trust.Evaluate(evaluated); {
	case own == policy.Denied:
		return false
	case trust == policy.AllowedForAccount:
		return own == policy.Allowed || key.Role == access.Admin
	default:
		return trust == policy.Allowed
	}
}

func newDenial(format string, arguments ...any) error {
	return apierror.New(http.StatusForbidden, "AccessDenied", format, arguments...)
}
