package policy

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

var (
	trustGrammar = grammar{maxBytes: maxDocumentBytes, hasPrincipals: true, compileStatement: compileTrustStatement}

	trustKeys = map[string]*conditionKey{
		"aws:sourceip":        sourceIPKey,
		"aws:securetransport": secureTransportKey,
		"aws:principalarn":    principalARNKey,
		"sts:rolesessionname": newContextKey(compareText, func(r *Request) string { return r.Context.RoleSessionName }),
		"sts:externalid":      newContextKey(compareText, func(r *Request) string { return r.Context.ExternalID }),
	}
	// claims are the keys ISSUER:CLAIM.
	claims = map[string]func(*Context) string{
		"aud": func(c *Context) string { return c.Audience },
		"sub": func(c *Context) string { return c.Subject },
	}
)

// ParseTrust validates the policy that says who may assume a role. A request to evaluate must have a Context.
func ParseTrust(document []byte) (*Policy, error) { return trustGrammar.compileDocument(document) }

// LoadTrust is Load for a trust policy.
func LoadTrust(document []byte) *Policy {
	parsed, err := ParseTrust(document)
	if err != nil {
		return newTotalDenial(document)
	}
	return parsed
}

func compileTrustStatement(s *statementSyntax, compiled *statement) (err error) {
	if len(s.Action) == 0 || s.Resource != nil {
		return errors.New("needs an Action, and a trust policy has no Resource")
	}
	compiled.resourcePatterns = []string{"*"}
	for _, pattern := range s.Action {
		actions, err := expandAction(pattern, trustActions)
		if err != nil {
			return err
		}
		compiled.addActions(actions)
	}
	if !compiled.isDeny && len(s.Principal.Federated) == 0 {
		// A web identity must be trusted by its issuer's name, and not as part of "*".
		if compiled.actions = slices.DeleteFunc(compiled.actions, func(action Action) bool { return action != AssumeRole }); len(compiled.actions) == 0 {
			return fmt.Errorf("action %s needs a Federated principal", AssumeRoleWithWebIdentity)
		}
	}
	if len(s.Principal.Federated) > 0 && (len(s.Principal.AWS) > 0 || !slices.Contains(compiled.actions, AssumeRoleWithWebIdentity)) {
		return fmt.Errorf("a Federated principal needs the action %s, and a statement without AWS principals", AssumeRoleWithWebIdentity)
	}
	compiled.conditions, err = s.Condition.compile(compiled.findTrustKey)
	return err
}

// findTrustKey accepts the claims of the issuers that s names.
func (s *statement) findTrustKey(name string) *conditionKey {
	for _, pattern := range s.principals {
		claim, isOfIssuer := strings.CutPrefix(name, strings.ToLower(pattern.Issuer))
		getClaim := claims[strings.TrimPrefix(strings.TrimPrefix(claim, "/"), ":")]
		if pattern.Issuer == "" || !isOfIssuer || getClaim == nil || !strings.Contains(claim, ":") {
			continue
		}
		return newContextKey(compareText, func(r *Request) string {
			if FormatProviderName(r.Principal.Issuer) != pattern.Issuer {
				return ""
			}
			return getClaim(r.Context)
		})
	}
	return trustKeys[name]
}
