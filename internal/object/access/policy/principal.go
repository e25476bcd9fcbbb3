package policy

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// AccountID is the one account of a cluster.
const AccountID = "000000000000"

const (
	iamPrefix     = "arn:aws:iam::" + AccountID + ":"
	accountARN    = iamPrefix + "root"
	keyPrefix     = iamPrefix + "user/"
	rolePrefix    = iamPrefix + "role/"
	issuerPrefix  = iamPrefix + "oidc-provider/"
	sessionPrefix = "arn:aws:sts::" + AccountID + ":assumed-role/"
)

var principalNamePattern = regexp.MustCompile(`^[\w+=,.@-]+$`)

// Principal is the sender of a request: an access key, a session of a role, or a web identity. The zero value is anonymous.
type Principal struct {
	KeyID  string
	IsRoot bool

	RoleName, SessionName string

	// Issuer is the URL of a web identity's issuer. It is not set for the sessions that the identity obtains.
	Issuer string
}

// FormatARN returns the ARN of a key or a session, and otherwise "".
func (p Principal) FormatARN() string {
	switch {
	case p.IsRoot:
		return accountARN
	case p.KeyID != "":
		return keyPrefix + p.KeyID
	case p.RoleName != "":
		return sessionPrefix + p.RoleName + "/" + p.SessionName
	default:
		return ""
	}
}

// FormatRoleARN returns the ARN of the role with the given name.
func FormatRoleARN(name string) string { return rolePrefix + name }

// ParseRoleARN is the inverse of FormatRoleARN.
func ParseRoleARN(arn string) (name string, isValid bool) {
	name, isValid = strings.CutPrefix(arn, rolePrefix)
	return name, isValid && principalNamePattern.MatchString(name)
}

// FormatProviderName returns the name by which a trust policy refers to an issuer.
func FormatProviderName(issuer string) string {
	if _, name, hasScheme := strings.Cut(issuer, "://"); hasScheme {
		issuer = name
	}
	return strings.TrimSuffix(issuer, "/")
}

// principalPattern is one entry of a Principal element. Its Issuer is a result of FormatProviderName.
type principalPattern struct {
	Principal
	isEveryone, isAccount bool
}

func (pattern *principalPattern) match(p *Principal) Decision {
	switch {
	case pattern.isEveryone,
		pattern.isAccount && p.IsRoot,
		pattern.KeyID != "" && pattern.KeyID == p.KeyID,
		pattern.RoleName != "" && pattern.RoleName == p.RoleName && (pattern.SessionName == "" || pattern.SessionName == p.SessionName),
		pattern.Issuer != "" && pattern.Issuer == FormatProviderName(p.Issuer):
		return Allowed
	case pattern.isAccount && (p.KeyID != "" || p.RoleName != ""):
		return AllowedForAccount
	default:
		return NotAllowed
	}
}

// matchPrincipal returns the most that s can grant to p.
func (s *statement) matchPrincipal(p *Principal) (grant Decision) {
	if s.principals == nil {
		return Allowed
	}
	for index := range s.principals {
		grant = max(grant, s.principals[index].match(p))
	}
	return grant
}

// ListPrincipals returns the keys, roles, sessions and issuers that p names. An Issuer has no scheme.
func (p *Policy) ListPrincipals() (named []Principal) {
	for _, s := range p.statements {
		for _, pattern := range s.principals {
			if pattern.Principal != (Principal{}) && !slices.Contains(named, pattern.Principal) {
				named = append(named, pattern.Principal)
			}
		}
	}
	return named
}

type principalSyntax struct {
	AWS       oneOrMore[string]
	Federated oneOrMore[string]
}

// UnmarshalJSONFrom also accepts the short form "*".
func (s *principalSyntax) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	type fields principalSyntax
	if decoder.PeekKind() != '"' {
		return json.UnmarshalDecode(decoder, (*fields)(s))
	}
	err := json.UnmarshalDecode(decoder, &s.AWS)
	if err == nil && s.AWS[0] != "*" {
		return errors.New(`expected "*" or an object`)
	}
	return err
}

func (s *principalSyntax) compile() (patterns []principalPattern, err error) {
	if s == nil || len(s.AWS)+len(s.Federated) == 0 {
		return nil, errors.New("needs a Principal")
	}
	for _, arn := range s.AWS {
		pattern, isValid := parsePrincipal(arn)
		if !isValid {
			return nil, fmt.Errorf("has Principal %q, expected *, %s, %sACCESS_KEY, %sNAME or %sNAME/SESSION", arn, accountARN, keyPrefix, rolePrefix, sessionPrefix)
		}
		patterns = append(patterns, pattern)
	}
	for _, arn := range s.Federated {
		name, isValid := strings.CutPrefix(arn, issuerPrefix)
		if name = strings.TrimSuffix(name, "/"); !isValid || name == "" || strings.ContainsAny(name, "*?") || strings.Contains(name, "://") {
			return nil, fmt.Errorf("has the Federated principal %q, expected %sISSUER, without the scheme of its URL", arn, issuerPrefix)
		}
		patterns = append(patterns, principalPattern{Principal: Principal{Issuer: name}})
	}
	return patterns, nil
}

func parsePrincipal(arn string) (pattern principalPattern, isValid bool) {
	if arn == "*" || arn == accountARN || arn == AccountID {
		return principalPattern{isEveryone: arn == "*", isAccount: arn != "*"}, true
	}
	if id, isKey := strings.CutPrefix(arn, keyPrefix); isKey {
		return principalPattern{Principal: Principal{KeyID: id}}, principalNamePattern.MatchString(id)
	}
	if names, isSession := strings.CutPrefix(arn, sessionPrefix); isSession {
		pattern.RoleName, pattern.SessionName, _ = strings.Cut(names, "/")
		return pattern, principalNamePattern.MatchString(pattern.RoleName) && principalNamePattern.MatchString(pattern.SessionName)
	}
	pattern.RoleName, isValid = ParseRoleARN(arn)
	return pattern, isValid
}
