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

var (
	bucketPattern = regexp.MustCompile(`^[a-z0-9.*?-]+$`)

	conditionParameters = map[string]func(Request) string{
		"s3:prefix":    func(r Request) string { return r.Prefix },
		"s3:delimiter": func(r Request) string { return r.Delimiter },
	}
	// conditionOperators translate a value to a regular expression.
	conditionOperators = map[string]func(string) string{
		"StringEquals": regexp.QuoteMeta,
		"StringLike":   translateWildcards,
	}
)

type documentSyntax struct {
	Version   string
	ID        string `json:"Id"`
	Statement oneOrMore[statementSyntax]
}

type statementSyntax struct {
	Sid       string
	Effect    string
	Action    oneOrMore[string]
	Resource  oneOrMore[string]
	Condition map[string]map[string]oneOrMore[string]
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

// Parse validates a document. It refuses every element that it does not implement, because ignoring
// one could grant more than the author intended.
func Parse(document []byte) (*Policy, error) {
	p, err := compileDocument(document)
	if err != nil {
		return nil, err
	}
	for index, s := range p.statements {
		if err := s.checkDenyProtectsObjects(); err != nil {
			return nil, fmt.Errorf("policy element /Statement/%d: %w", index, err)
		}
	}
	return p, nil
}

// compileDocument is the part of Parse that also applies to stored documents.
// It must accept every document that an earlier release accepted.
func compileDocument(document []byte) (*Policy, error) {
	compact := jsontext.Value(bytes.TrimPrefix(document, []byte("\ufeff"))).Clone()
	// Unlike encoding/json, this decoder refuses duplicate names, of which one would be ignored.
	if err := compact.Format(); err != nil {
		return nil, fmt.Errorf("policy is not valid JSON: %w", err)
	}
	if len(compact) > maxDocumentBytes {
		return nil, fmt.Errorf("policy has %d bytes without white space, maximum %d", len(compact), maxDocumentBytes)
	}
	var syntax documentSyntax
	if err := json.Unmarshal(compact, &syntax, json.RejectUnknownMembers(true)); err != nil {
		return nil, describeDecodingError(err)
	}
	if syntax.Version != languageVersion {
		return nil, fmt.Errorf("policy has Version %q, expected %q", syntax.Version, languageVersion)
	}
	if len(syntax.Statement) == 0 {
		return nil, errors.New("policy has no Statement")
	}
	p := &Policy{document: compact}
	for index, s := range syntax.Statement {
		compiled, err := s.compile()
		if err != nil {
			return nil, fmt.Errorf("policy element /Statement/%d: %w", index, err)
		}
		p.statements = append(p.statements, compiled)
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

func (s statementSyntax) compile() (compiled statement, err error) {
	if s.Effect != "Allow" && s.Effect != "Deny" {
		return compiled, fmt.Errorf("has Effect %q, expected Allow or Deny", s.Effect)
	}
	if len(s.Action) == 0 || len(s.Resource) == 0 {
		return compiled, errors.New("needs an Action and a Resource")
	}
	compiled.isDeny = s.Effect == "Deny"
	if compiled.resourcePatterns, err = s.listResourcePatterns(); err != nil {
		return compiled, err
	}
	if compiled.resources, err = compileAlternatives(compiled.resourcePatterns, translateWildcards); err != nil {
		return compiled, err
	}
	for _, pattern := range s.Action {
		actions, err := s.expandAction(pattern)
		if err != nil {
			return compiled, err
		}
		compiled.actions = append(compiled.actions, actions...)
	}
	if s.Condition == nil {
		return compiled, nil
	}
	// A denied prefix would still appear in a listing of a shorter one.
	if compiled.isDeny || !isSubset(compiled.actions, listingActions) {
		return compiled, fmt.Errorf("a Condition is supported only in a statement that allows nothing but %v", listingActions)
	}
	compiled.conditions, err = s.compileConditions()
	return compiled, err
}

func (s statementSyntax) listResourcePatterns() ([]string, error) {
	var patterns []string
	for _, resource := range s.Resource {
		pattern, isARN := strings.CutPrefix(resource, resourcePrefix)
		bucket, key, hasKey := strings.Cut(pattern, "/")
		isValid := isARN && bucketPattern.MatchString(bucket) && hasKey == (key != "")
		if !isValid && resource != "*" {
			return nil, fmt.Errorf("has Resource %q, expected *, %[2]sBUCKET or %[2]sBUCKET/PREFIX*", resource, resourcePrefix)
		}
		patterns = append(patterns, pattern)
	}
	return patterns, nil
}

// expandAction also refuses an action that can match none of the resources. IAM ignores it, which
// leaves objects unprotected after a Deny of s3:DeleteObject on a bucket without "/*".
func (s statementSyntax) expandAction(pattern string) ([]Action, error) {
	expression, err := compileAlternatives([]string{strings.ToLower(pattern)}, translateWildcards)
	if err != nil {
		return nil, err
	}
	var actions []Action
	for _, action := range allActions {
		if expression.MatchString(strings.ToLower(string(action))) {
			actions = append(actions, action)
		}
	}
	namesObjects := slices.ContainsFunc(s.Resource, func(resource string) bool { return strings.ContainsAny(resource, "/*") })
	namesBuckets := slices.ContainsFunc(s.Resource, func(resource string) bool { return !strings.Contains(resource, "/") })
	switch {
	case len(actions) == 0:
		return nil, fmt.Errorf("action %q is not supported", pattern)
	case isSubset(actions, objectActions) && !namesObjects:
		return nil, fmt.Errorf("action %q applies to objects, and needs a Resource such as %sBUCKET/*", pattern, resourcePrefix)
	case isSubset(actions, bucketActions) && !namesBuckets:
		return nil, fmt.Errorf("action %q applies to buckets, and needs a Resource such as %sBUCKET", pattern, resourcePrefix)
	}
	return actions, nil
}

func (s statementSyntax) compileConditions() ([]condition, error) {
	var conditions []condition
	for operator, parameters := range s.Condition {
		for name, values := range parameters {
			translate := conditionOperators[operator]
			getParameter := conditionParameters[strings.ToLower(name)]
			if translate == nil || getParameter == nil || len(values) == 0 {
				return nil, fmt.Errorf("condition %s on %q is not supported; "+
					"expected StringEquals or StringLike on s3:prefix or s3:delimiter, with a value", operator, name)
			}
			expression, err := compileAlternatives(values, translate)
			if err != nil {
				return nil, err
			}
			conditions = append(conditions, condition{getParameter: getParameter, values: expression})
		}
	}
	if len(conditions) == 0 {
		return nil, errors.New("has an empty Condition")
	}
	return conditions, nil
}

// compileAlternatives returns an expression that matches a whole text against any of patterns, in linear time.
func compileAlternatives(patterns []string, translate func(string) string) (*regexp.Regexp, error) {
	var alternatives []string
	for _, pattern := range patterns {
		if strings.Contains(pattern, "${") {
			return nil, fmt.Errorf("the policy variable in %q is not supported", pattern)
		}
		alternatives = append(alternatives, translate(pattern))
	}
	return regexp.Compile(`(?s)^(?:` + strings.Join(alternatives, "|") + `)$`)
}

func translateWildcards(pattern string) string {
	var expression strings.Builder
	for _, character := range pattern {
		switch character {
		case '*':
			expression.WriteString(".*")
		case '?':
			expression.WriteString(".")
		default:
			expression.WriteString(regexp.QuoteMeta(string(character)))
		}
	}
	return expression.String()
}

func isSubset(actions, superset []Action) bool {
	return !slices.ContainsFunc(actions, func(action Action) bool { return !slices.Contains(superset, action) })
}
