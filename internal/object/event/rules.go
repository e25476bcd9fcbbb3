package event

import (
	"encoding/xml"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"skerry/internal/base/strictxml"
	"skerry/internal/base/wire"
)

const (
	// MaxDocumentBytes bounds a Document.
	MaxDocumentBytes = 64 << 10
	// maxEncodedBytes lets the rules share a scope record with the largest bucket policy.
	maxEncodedBytes = 8 << 10
	maxRuleCount    = 100
	maxRuleIDBytes  = 255
)

// ErrInvalid reports a well-formed document with an invalid rule.
var ErrInvalid = errors.New("invalid notification configuration")

// Rules are the immutable notification rules of one bucket.
type Rules []Rule

// Rule sends some events of a bucket to one target.
type Rule struct {
	ID, ARN        string
	Prefix, Suffix string
	Patterns       []string // such as "s3:ObjectCreated:*"

	// Target is the name in ARN.
	Target string
	types  []Type
}

// Selects reports whether r sends the event of eventType for key.
func (r *Rule) Selects(eventType Type, key string) bool {
	return slices.Contains(r.types, eventType) && strings.HasPrefix(key, r.Prefix) && strings.HasSuffix(key, r.Suffix)
}

// compile validates r, and sets its derived fields.
func (r *Rule) compile() (err error) {
	if len(r.ID) > maxRuleIDBytes || len(r.Patterns) == 0 {
		return fmt.Errorf("expected an Id of at most %d bytes and at least one Event", maxRuleIDBytes)
	}
	for _, pattern := range r.Patterns {
		types := expandPattern(pattern)
		// Uploads by HTML forms are refused, so this rule misses none.
		if len(types) == 0 && pattern != "s3:ObjectCreated:Post" {
			return fmt.Errorf("event %.80q is not supported, expected s3:ObjectCreated:*, s3:ObjectRemoved:*, s3:LifecycleExpiration:* or one of their events", pattern)
		}
		r.types = append(r.types, types...)
	}
	r.Target, err = parseARN(r.ARN)
	return err
}

func expandPattern(pattern string) (types []Type) {
	for eventType := Put; eventType <= ExpireMarker; eventType++ {
		family, _, _ := strings.Cut(eventType.String(), ":")
		if pattern == "s3:"+eventType.String() || pattern == "s3:"+family+":*" {
			types = append(types, eventType)
		}
	}
	return types
}

// Append appends the stored encoding of rules to b.
func (rules Rules) Append(b []byte) []byte {
	b = wire.AppendInt(b, len(rules))
	for _, rule := range rules {
		for _, text := range [...]string{rule.ID, rule.ARN, rule.Prefix, rule.Suffix, strings.Join(rule.Patterns, " ")} {
			b = wire.AppendString(b, text)
		}
	}
	return b
}

// ReadRules decodes a value written by Rules.Append.
func ReadRules(d *wire.Decoder) (rules Rules) {
	for range d.Count() {
		rule := Rule{ID: d.Text(), ARN: d.Text(), Prefix: d.Text(), Suffix: d.Text(), Patterns: strings.Fields(d.Text())}
		if rule.compile() != nil {
			d.Fail()
		}
		rules = append(rules, rule)
	}
	return rules
}

// Document is the body of PutBucketNotificationConfiguration.
type Document struct {
	XMLName xml.Name       `xml:"NotificationConfiguration"`
	Queues  []queueElement `xml:"QueueConfiguration"`
}

type queueElement struct {
	ID     *string `xml:"Id"`
	Queue  string
	Events []string `xml:"Event"`
	Filter *filterElement
}

type filterElement struct{ S3Key *keyFilterElement }

type keyFilterElement struct {
	Rules []filterRuleElement `xml:"FilterRule"`
}

type filterRuleElement struct{ Name, Value string }

// Parse returns the rules of a Document, ErrInvalid, or an error of strictxml.Unmarshal.
func Parse(data []byte) (rules Rules, err error) {
	var document Document
	if err := strictxml.Unmarshal(data, &document); err != nil {
		return nil, err
	}
	if len(document.Queues) > maxRuleCount {
		return nil, fmt.Errorf("%w: %d rules, maximum %d", ErrInvalid, len(document.Queues), maxRuleCount)
	}
	for index, queue := range document.Queues {
		rule, err := queue.convert()
		if err == nil && rule.ID != "" && rules.hasID(rule.ID) {
			err = fmt.Errorf("an earlier rule has the Id %q", rule.ID)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: rule %d: %w", ErrInvalid, index+1, err)
		}
		rules = append(rules, rule)
	}
	for index := range rules {
		for number := index + 1; rules[index].ID == ""; number++ {
			if id := "rule-" + strconv.Itoa(number); !rules.hasID(id) {
				rules[index].ID = id
			}
		}
	}
	if size := len(rules.Append(nil)); size > maxEncodedBytes {
		return nil, fmt.Errorf("%w: the values of the rules have %d bytes, maximum %d", ErrInvalid, size, maxEncodedBytes)
	}
	return rules, nil
}

func (rules Rules) hasID(id string) bool {
	return slices.ContainsFunc(rules, func(rule Rule) bool { return rule.ID == id })
}

func (q *queueElement) convert() (Rule, error) {
	rule := Rule{ARN: q.Queue, Patterns: q.Events}
	if q.ID != nil {
		rule.ID = *q.ID
	}
	if q.Filter != nil && q.Filter.S3Key != nil {
		unusedFields := map[string]*string{"prefix": &rule.Prefix, "suffix": &rule.Suffix}
		for _, filter := range q.Filter.S3Key.Rules {
			name := strings.ToLower(filter.Name)
			if unusedFields[name] == nil {
				return rule, fmt.Errorf("a FilterRule has the Name %.80q, expected at most one prefix and one suffix", filter.Name)
			}
			*unusedFields[name] = filter.Value
			delete(unusedFields, name)
		}
	}
	err := rule.compile()
	return rule, err
}

// FormatDocument is the inverse of Parse.
func (rules Rules) FormatDocument() *Document {
	var document Document
	for _, rule := range rules {
		queue := queueElement{ID: &rule.ID, Queue: rule.ARN, Events: rule.Patterns}
		filters := []filterRuleElement{{Name: "prefix", Value: rule.Prefix}, {Name: "suffix", Value: rule.Suffix}}
		if filters = slices.DeleteFunc(filters, func(filter filterRuleElement) bool { return filter.Value == "" }); len(filters) > 0 {
			queue.Filter = &filterElement{S3Key: &keyFilterElement{Rules: filters}}
		}
		document.Queues = append(document.Queues, queue)
	}
	return &document
}
