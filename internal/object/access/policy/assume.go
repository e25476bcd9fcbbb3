package policy

import (
	"fmt"
	"slices"
	"strings"
)

// compileIdentityStatement completes a statement of a key, a role or a session. It may name roles beside buckets.
func compileIdentityStatement(s *statementSyntax, compiled *statement) (err error) {
	matchesAssumeRole := func(pattern string) bool {
		return matchWildcards(strings.ToLower(pattern), lowercaseActions[AssumeRole])
	}
	if !slices.ContainsFunc(s.Action, matchesAssumeRole) {
		return compileStorageStatement(s, compiled)
	}
	storage := statementSyntax{Condition: s.Condition}
	for _, resource := range s.Resource {
		name, isRole := strings.CutPrefix(resource, rolePrefix)
		if isRole || resource == "*" {
			compiled.rolePatterns = append(compiled.rolePatterns, name)
		}
		if !isRole {
			storage.Resource = append(storage.Resource, resource)
		} else if err := refuseVariables(name); err != nil {
			return err
		}
	}
	for _, pattern := range s.Action {
		if _, err := expandAction(pattern, allActions); err == nil || !matchesAssumeRole(pattern) {
			storage.Action = append(storage.Action, pattern)
		} else if compiled.rolePatterns == nil {
			return fmt.Errorf("action %q applies to roles, and needs a Resource such as %sNAME", pattern, rolePrefix)
		}
	}
	namesBuckets := slices.ContainsFunc(storage.Resource, func(resource string) bool { return resource != "*" })
	if storage.Action != nil || namesBuckets {
		return compileStorageStatement(&storage, compiled)
	}
	compiled.conditions, err = s.Condition.compile(func(name string) *conditionKey { return trustKeys[name] })
	return err
}

// EvaluateAssumption returns what the identity policy p says about AssumeRole on the role roleName. It is NotAllowed for a nil Policy.
func (p *Policy) EvaluateAssumption(request Request, roleName string) (decision Decision) {
	if p == nil {
		return NotAllowed
	}
	for _, s := range p.statements {
		if !slices.ContainsFunc(s.rolePatterns, func(pattern string) bool { return matchWildcards(pattern, roleName) }) || !s.matchesConditions(&request) {
			continue
		}
		if s.isDeny {
			return Denied
		}
		decision = Allowed
	}
	return decision
}
