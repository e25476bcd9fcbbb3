package policy

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const (
	languageVersion = "2012-10-17"
	resourcePrefix  = "arn:aws:s3:::"
	// maxDocumentBytes is AWS's limit for a managed policy. It excludes white space.
	maxDocumentBytes = 6144
)

var bucketPattern = regexp.MustCompile(`^[a-z0-9.*?-]+$`)

// grammar is what distinguishes identity, bucket and trust policies.
type grammar struct {
	maxBytes         int
	hasPrincipals    bool
	compileStatement func(*statementSyntax, *statement) error
}

var identityGrammar = grammar{maxBytes: maxDocumentBytes, compileStatement: compileIdentityStatement}

type documentSyntax struct {
	Version   string
	ID        string `json:"Id"`
	Statement oneOrMore[statementSyntax]
}

type statementSyntax struct {
	Sid       string
	Effect    string
	Principal *principalSyntax
	Action    oneOrMore[string]
	Resource  oneOrMore[string]
	Condition conditionSyntax
}

// oneOrMore is a JSON list whose brackets may be omitted around a single element.
type oneOrMore[Element any] []Element

func (list *oneOrMore[Element]) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	switch decoder.PeekKind() {
	case '[', 'n':
		return json.UnmarshalDecode(decoder, (*[]Element)(list))
	default:
		*list = make([]Element, 1)
		return json.UnmarshalDecode(decoder, &(*list)[0])
	}
}

// Parse validates the identity policy of a key, a role or a session. It refuses every element that it
// does not implement, because ignoring one could grant more than the author intended.
func Parse(document []byte) (*Policy, error) {
	p, err := identityGrammar.compileDocument(document)
	if err != nil {
		return nil, err
	}
	return p.checkStatements((*statement).checkDenyProtectsObjects)
}

// checkStatements returns p if check accepts each of its statements.
func (p *Policy) checkStatements(check func(*statement) error) (*Policy, error) {
	for index := range p.statements {
		if err := check(&p.statements[index]); err != nil {
			return nil, fmt.Errorf("policy element /Statement/%d: %w", index, err)
		}
	}
	return p, nil
}

// compileDocument is the part of parsing that also applies to stored documents.
// It must accept every document that an earlier release accepted.
func (g grammar) compileDocument(document []byte) (*Policy, error) {
	compact := jsontext.Value(bytes.TrimPrefix(document, []byte("\ufeff"))).Clone()
	// Unlike encoding/json, this decoder refuses duplicate names, of which one would be ignored.
	if err := compact.Format(); err != nil {
		return nil, fmt.Errorf("policy is not valid JSON: %w", err)
	}
	if len(compact) > g.maxBytes {
		return nil, fmt.Errorf("policy has %d bytes without white space, maximum %d", len(compact), g.maxBytes)
	}
	var syntax documentSyntax
	if err := json.Unmarshal(compact, &syntax, json.RejectUnknownMembers(true)); err != nil {
		return nil, describeDecodingError(err)
	}
	// The earlier version differs only in having no variables, and many examples of bucket policies use it.
	if isEarlier := syntax.Version == "" || syntax.Version == "2008-10-17"; syntax.Version != languageVersion && (!isEarlier || !g.hasPrincipals) {
		return nil, fmt.Errorf("policy has Version %q, expected %q", syntax.Version, languageVersion)
	}
	if len(syntax.Statement) == 0 {
		return nil, errors.New("policy has no Statement")
	}
	p := &Policy{document: compact, statements: make([]statement, len(syntax.Statement))}
	for index, s := range syntax.Statement {
		if s.Principal != nil && !g.hasPrincipals {
			return nil, fmt.Errorf("policy element /Statement/%d/Principal is not supported in the policy of a key, a role or a session", index)
		}
		if err := g.compileElements(&s, &p.statements[index]); err != nil {
			return nil, fmt.Errorf("policy element /Statement/%d: %w", index, err)
		}
	}
	return p, nil
}

func describeDecodingError(err error) error {
	failure, hasLocation := errors.AsType[*json.SemanticError](err)
	switch {
	case !hasLocation:
		return fmt.Errorf("decode policy: %w", err)
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("policy element %s is not supported", failure.JSONPointer)
	default:
		return fmt.Errorf("policy element %q has the wrong JSON type", failure.JSONPointer)
	}
}

func (g grammar) compileElements(s *statementSyntax, compiled *statement) (err error) {
	if s.Effect != "Allow" && s.Effect != "Deny" {
		return fmt.Errorf("has Effect %q, expected Allow or Deny", s.Effect)
	}
	compiled.isDeny = s.Effect == "Deny"
	if g.hasPrincipals {
		if compiled.principals, err = s.Principal.compile(); err != nil {
			return err
		}
	}
	return g.compileStatement(s, compiled)
}

// compileStorageStatement completes a statement of an identity or bucket policy.
func compileStorageStatement(s *statementSyntax, compiled *statement) (err error) {
	if len(s.Action) == 0 || len(s.Resource) == 0 {
		return errors.New("needs an Action and a Resource")
	}
	if compiled.resourcePatterns, err = s.listResourcePatterns(); err != nil {
		return err
	}
	for _, pattern := range s.Action {
		actions, err := expandAction(pattern, allActions)
		if err == nil {
			err = s.checkResourceType(pattern, actions)
		}
		if err != nil {
			return err
		}
		compiled.addActions(actions)
	}
	if compiled.conditions, err = s.Condition.compile(func(name string) *conditionKey { return storageKeys[name] }); err != nil {
		return err
	}
	return compiled.checkListingConditions()
}

func (s *statement) addActions(actions []Action) {
	for _, action := range actions {
		if !slices.Contains(s.actions, action) {
			s.actions = append(s.actions, action)
		}
	}
}

// checkListingConditions refuses to exclude particular prefixes, whose keys would still appear in a listing of a shorter one.
func (s *statement) checkListingConditions() error {
	for _, c := range s.conditions {
		switch {
		case !c.key.isListingParameter:
		case !isSubset(s.actions, listingActions):
			return fmt.Errorf("on s3:prefix or s3:delimiter, a Condition is supported only in a statement with no other actions than %v", listingActions)
		case c.key == prefixKey && c.comparison != compareAbsence && c.isNegated != s.isDeny:
			return errors.New("on s3:prefix, a Condition is supported only if it names the permitted prefixes, because a listing of a shorter prefix " +
				"shows the keys of an excluded one; use StringEquals or StringLike in an Allow, and StringNotEquals or StringNotLike in a Deny")
		}
	}
	return nil
}

func (s *statementSyntax) listResourcePatterns() ([]string, error) {
	var patterns []string
	for _, resource := range s.Resource {
		pattern, isARN := strings.CutPrefix(resource, resourcePrefix)
		bucket, key, hasKey := strings.Cut(pattern, "/")
		isValid := isARN && bucketPattern.MatchString(bucket) && hasKey == (key != "")
		if !isValid && resource != "*" {
			return nil, fmt.Errorf("has Resource %q, expected *, %[2]sBUCKET or %[2]sBUCKET/PREFIX*", resource, resourcePrefix)
		}
		if err := refuseVariables(pattern); err != nil {
			return nil, err
		}
		patterns = append(patterns, pattern)
	}
	return patterns, nil
}

// expandAction returns the candidates that pattern matches without regard to case.
func expandAction(pattern string, candidates []Action) (actions []Action, err error) {
	lowercasePattern := strings.ToLower(pattern)
	for _, action := range candidates {
		if matchWildcards(lowercasePattern, lowercaseActions[action]) {
			actions = append(actions, action)
		}
	}
	if len(actions) == 0 {
		return nil, fmt.Errorf("action %q is not supported", pattern)
	}
	return actions, nil
}

// checkResourceType refuses an action that can match none of the resources. IAM ignores it, which
// leaves objects unprotected after a Deny of s3:DeleteObject on a bucket without "/*".
func (s *statementSyntax) checkResourceType(pattern string, actions []Action) error {
	namesObjects := slices.ContainsFunc(s.Resource, func(resource string) bool { return strings.ContainsAny(resource, "/*") })
	namesBuckets := slices.ContainsFunc(s.Resource, func(resource string) bool { return !strings.Contains(resource, "/") })
	switch {
	case !namesObjects && isSubset(actions, objectActions):
		return fmt.Errorf("action %q applies to objects, and needs a Resource such as %sBUCKET/*", pattern, resourcePrefix)
	case !namesBuckets && isSubset(actions, bucketActions):
		return fmt.Errorf("action %q applies to buckets, and needs a Resource such as %sBUCKET", pattern, resourcePrefix)
	}
	return nil
}

func refuseVariables(text string) error {
	if strings.Contains(text, "${") {
		return fmt.Errorf("the policy variable in %q is not supported", text)
	}
	return nil
}

func isSubset(actions, superset []Action) bool {
	return !slices.ContainsFunc(actions, func(action Action) bool { return !slices.Contains(superset, action) })
}
