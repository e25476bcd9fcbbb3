package policy

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// MaxBucketPolicyBytes is Amazon's limit. It excludes white space.
const MaxBucketPolicyBytes = 20 << 10

var bucketGrammar = grammar{maxBytes: MaxBucketPolicyBytes, hasPrincipals: true, compileStatement: func(s *statementSyntax, compiled *statement) error {
	if s.Principal.Federated != nil {
		return errors.New("a Federated principal is not supported in a bucket policy; name the role that it assumes")
	}
	return compileStorageStatement(s, compiled)
}}

// ParseBucketPolicy validates the policy of bucket.
func ParseBucketPolicy(bucket string, document []byte) (*Policy, error) {
	p, err := bucketGrammar.compileDocument(document)
	if err != nil {
		return nil, err
	}
	return p.checkStatements(func(s *statement) error { return cmp.Or(s.checkBucketName(bucket), s.checkDenyProtectsObjects()) })
}

// LoadBucketPolicy is Load for a bucket policy.
func LoadBucketPolicy(document []byte) *Policy {
	if len(document) == 0 {
		return nil
	}
	parsed, err := bucketGrammar.compileDocument(document)
	if err != nil {
		return newTotalDenial(document)
	}
	return parsed
}

func (s *statement) checkBucketName(bucket string) error {
	for _, pattern := range s.resourcePatterns {
		if named, _, _ := strings.Cut(pattern, "/"); named != bucket {
			return fmt.Errorf("has a Resource in %q, expected %[2]s or %[2]s/KEY", named, resourcePrefix+bucket)
		}
	}
	return nil
}

// IsPublic applies Amazon's definition: a statement allows everyone, and is limited neither to particular
// principals nor to particular networks. It is false for a nil Policy.
func (p *Policy) IsPublic() bool {
	return p.hasGrantToEveryone(func(c condition) bool { return c.selectsPrincipals() || c.selectsNetworks() })
}

// AdmitsAnonymous reports whether a statement could allow a request without a signature. It is false for a nil Policy.
func (p *Policy) AdmitsAnonymous() bool { return p.hasGrantToEveryone(condition.selectsPrincipals) }

func (p *Policy) hasGrantToEveryone(isLimit func(condition) bool) bool {
	return p != nil && slices.ContainsFunc(p.statements, func(s statement) bool {
		return !s.isDeny && s.matchPrincipal(&Principal{}) == Allowed && !slices.ContainsFunc(s.conditions, isLimit)
	})
}

// selectsPrincipals reports whether c holds only for principals of this cluster.
func (c condition) selectsPrincipals() bool {
	return c.key == principalARNKey && !c.holdsIfAbsent && c.comparison != compareAbsence &&
		!slices.ContainsFunc(c.values, func(value string) bool { return !strings.HasPrefix(value, iamPrefix) })
}

// selectsNetworks reports whether c holds only for networks of at most /8 or, in IPv6, /32, or for private ones.
func (c condition) selectsNetworks() bool {
	return c.comparison == compareNetwork && !c.holdsIfAbsent && !slices.ContainsFunc(c.networks, func(network netip.Prefix) bool {
		if network.Addr().Is4() {
			return network.Bits() < 8
		}
		return network.Bits() < 32 && (network.Bits() < 7 || !network.Addr().IsPrivate())
	})
}
