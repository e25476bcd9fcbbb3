package policy

import (
	"fmt"
	"slices"
	"strings"
)

// EvaluatePrefix is Evaluate for all possible keys that start with request.Key: an Allow must cover each, and a Deny any one.
func (p *Policy) EvaluatePrefix(request Request) Decision {
	if p == nil {
		return NotAllowed
	}
	prefix := request.Bucket + "/" + request.Key
	return p.evaluateStatements(&request, func(s *statement, pattern string) bool {
		if s.isDeny {
			return matchesAnyWithPrefix(pattern, prefix)
		}
		return strings.HasSuffix(pattern, "*") && matchWildcards(pattern, prefix)
	})
}

// AllowsPrefix reports whether action is allowed on every possible key of bucket that starts with prefix.
func (p *Policy) AllowsPrefix(action Action, bucket, prefix string) bool {
	return p.EvaluatePrefix(Request{Action: action, Bucket: bucket, Key: prefix}) == Allowed
}

// matchesAnyWithPrefix reports whether pattern matches at least one resource that starts with prefix.
func matchesAnyWithPrefix(pattern, prefix string) bool {
	characters := []rune(pattern)
	for index, character := range []rune(prefix) {
		switch {
		case index == len(characters):
			return false
		case characters[index] == '*':
			return true // It matches the rest of prefix, and a suitable suffix matches the rest of pattern.
		case characters[index] != '?' && characters[index] != character:
			return false
		}
	}
	return true
}

// checkDenyProtectsObjects refuses a Deny that has an object action, and names a bucket but none of
// its objects. IAM accepts it, and its author believes that the objects are protected.
func (s *statement) checkDenyProtectsObjects() error {
	actionIndex := slices.IndexFunc(s.actions, func(action Action) bool { return slices.Contains(objectActions, action) })
	if !s.isDeny || actionIndex < 0 {
		return nil
	}
	if buckets := s.listBucketsWithoutObjects(); len(buckets) > 0 {
		return fmt.Errorf("denies %s, but Resource %[2]s is a bucket and matches none of its objects; "+
			"add %[2]s/*, or name only bucket actions", s.actions[actionIndex], resourcePrefix+buckets[0])
	}
	return nil
}

// listBucketsWithoutObjects returns the bucket patterns of s for which it names no object.
func (s *statement) listBucketsWithoutObjects() (buckets []string) {
	for _, bucket := range s.resourcePatterns {
		namesObjectsOfBucket := func(pattern string) bool {
			return isObjectPattern(pattern) && matchesAnyWithPrefix(pattern, bucket+"/")
		}
		if !isObjectPattern(bucket) && !slices.ContainsFunc(s.resourcePatterns, namesObjectsOfBucket) {
			buckets = append(buckets, bucket)
		}
	}
	return buckets
}

// extendDeletionDenials makes a stored Deny that checkDenyProtectsObjects would refuse protect its buckets' objects
// from DeleteObject. Its other actions keep their IAM meaning, so that an upgrade stops no reads or uploads.
func (p *Policy) extendDeletionDenials() {
	for _, s := range p.statements {
		extension := statement{isDeny: true, actions: []Action{DeleteObject}}
		for _, bucket := range s.listBucketsWithoutObjects() {
			extension.resourcePatterns = append(extension.resourcePatterns, bucket+"/*")
		}
		if s.isDeny && slices.Contains(s.actions, DeleteObject) && extension.resourcePatterns != nil {
			p.statements = append(p.statements, extension)
		}
	}
}

func isObjectPattern(pattern string) bool {
	return strings.Contains(pattern, "/") || strings.HasSuffix(pattern, "*")
}
