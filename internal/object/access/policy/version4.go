package policy

import (
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
)

// version5Actions are unknown to the previous release.
var version5Actions = slices.Concat(sharingActions, versionActions, protectionActions, []Action{PutBucketNotification, PutBucketVersioning, PutBucketObjectLockConfiguration})

// NeedsVersion5 reports whether the previous release would not understand the identity policy p, and so allow nothing.
func (p *Policy) NeedsVersion5() bool {
	var syntax struct {
		Statement oneOrMore[struct {
			Action    oneOrMore[string]
			Resource  oneOrMore[string]
			Condition map[string]map[string]oneOrMore[string]
		}]
	}
	if json.Unmarshal(p.document, &syntax) != nil {
		return true
	}
	for index, s := range syntax.Statement {
		compiled := p.statements[min(index, len(p.statements)-1)]
		for operatorName := range s.Condition {
			if compiled.isDeny || operatorName != "StringEquals" && operatorName != "StringLike" {
				return true
			}
		}
		hasNewAction := slices.ContainsFunc(s.Action, func(pattern string) bool {
			actions, _ := expandAction(pattern, allActions)
			return isSubset(actions, version5Actions)
		})
		namesRole := slices.ContainsFunc(s.Resource, func(resource string) bool { return strings.HasPrefix(resource, rolePrefix) })
		if hasNewAction || namesRole || slices.ContainsFunc(compiled.conditions, func(c condition) bool { return !c.key.isListingParameter }) {
			return true
		}
	}
	return false
}
