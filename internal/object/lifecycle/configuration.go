// Package lifecycle parses and evaluates a bucket's expiry rules, without I/O.
// docs/lifecycle.md describes them.
package lifecycle

import (
	"crypto/sha256"
	"encoding/xml"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"skerry/internal/base/strictxml"
)

// MaxDocumentBytes bounds the XML form of a Configuration.
const MaxDocumentBytes = 512 << 10

const (
	maxRuleCount = 1000
	maxIDBytes   = 255
	// maxDays is 100 years, which keeps an age within the range of time.Duration.
	maxDays = 36500
	day     = 24 * time.Hour

	statusEnabled  = "Enabled"
	statusDisabled = "Disabled"
)

// ErrInvalid reports a well-formed document with an invalid rule.
var ErrInvalid = errors.New("invalid lifecycle configuration")

// Configuration is the document of PutBucketLifecycleConfiguration.
type Configuration struct {
	XMLName xml.Name `xml:"LifecycleConfiguration"`
	Rules   []Rule   `xml:"Rule"`
}

// Rule has either a Filter or, in the older syntax, a Prefix.
type Rule struct {
	ID                             *string
	Prefix                         *string
	Filter                         *Filter
	Status                         string
	Expiration                     *Expiration
	NoncurrentVersionExpiration    *NoncurrentExpiration
	AbortIncompleteMultipartUpload *UploadExpiration
}

// Filter has at most one predicate, or several inside And.
type Filter struct {
	Predicates
	And *Predicates
}

// Predicates select the objects that satisfy all of them.
type Predicates struct {
	Prefix                *string
	Tags                  []Tag `xml:"Tag"`
	ObjectSizeGreaterThan *ByteCount
	ObjectSizeLessThan    *ByteCount
}

// ByteCount is an object size.
type ByteCount int64

// emptyByteCount represents an element without text.
const emptyByteCount ByteCount = math.MinInt64

func (c *ByteCount) isEmpty() bool { return c != nil && *c == emptyByteCount }

// UnmarshalText distinguishes empty text, which encoding/xml decodes as 0 for an integer.
func (c *ByteCount) UnmarshalText(text []byte) error {
	if len(text) == 0 {
		*c = emptyByteCount
		return nil
	}
	count, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	*c = ByteCount(count)
	return err
}

// Tag is one tag of an object.
type Tag struct {
	Name  string `xml:"Key"`
	Value string
}

// Expiration has an age or a date at which current versions are deleted, or applies to delete markers without other versions.
type Expiration struct {
	Days                      *int
	Date                      *time.Time
	ExpiredObjectDeleteMarker *bool
}

// UploadExpiration is the age at which a multipart upload is aborted.
type UploadExpiration struct{ DaysAfterInitiation int }

// Parse returns a valid Configuration in which every rule has an ID, ErrInvalid, or an error of strictxml.Unmarshal.
// A stored rule with a predicate of a later release is therefore an error and deletes nothing.
func Parse(document []byte) (*Configuration, error) { return parseDocument(document, false) }

// ParseStored is Parse for a document that an earlier release may have accepted.
// It disables a rule with an empty ObjectSizeGreaterThan, which would select objects of any size.
func ParseStored(document []byte) (*Configuration, error) { return parseDocument(document, true) }

func parseDocument(document []byte, isStored bool) (*Configuration, error) {
	var configuration Configuration
	if err := strictxml.Unmarshal(document, &configuration); err != nil {
		return nil, err
	}
	if count := len(configuration.Rules); count == 0 || count > maxRuleCount {
		return nil, fmt.Errorf("%w: %d rules, expected 1 to %d", ErrInvalid, count, maxRuleCount)
	}
	usedIDs := map[string]bool{}
	for index, rule := range configuration.Rules {
		if lower := rule.getPredicates().ObjectSizeGreaterThan; isStored && lower.isEmpty() {
			*lower = 0
			configuration.Rules[index].Status = statusDisabled
		}
		if err := rule.validate(); err != nil {
			return nil, fmt.Errorf("%w: rule %d: %w", ErrInvalid, index+1, err)
		}
		if rule.ID == nil || *rule.ID == "" {
			continue
		}
		if usedIDs[*rule.ID] {
			return nil, fmt.Errorf("%w: two rules have ID %q", ErrInvalid, *rule.ID)
		}
		usedIDs[*rule.ID] = true
	}
	configuration.generateMissingIDs(document)
	return &configuration, nil
}

// generateMissingIDs derives the IDs from document, which is stored unchanged, so that every server finds the same ones.
func (c *Configuration) generateMissingIDs(document []byte) {
	digest := sha256.Sum256(document)
	for index, rule := range c.Rules {
		if rule.ID == nil || *rule.ID == "" {
			c.Rules[index].ID = new(fmt.Sprintf("%x-%d", digest[:8], index+1))
		}
	}
}

func (r *Rule) validate() error {
	switch {
	case r.ID != nil && len(*r.ID) > maxIDBytes:
		return fmt.Errorf("ID has %d bytes, maximum %d", len(*r.ID), maxIDBytes)
	case r.Status != statusEnabled && r.Status != statusDisabled:
		return fmt.Errorf("expected Status %s or %s, not %.40q", statusEnabled, statusDisabled, r.Status)
	case (r.Filter == nil) == (r.Prefix == nil):
		return errors.New("expected either Filter or Prefix; an empty Filter selects the whole bucket")
	case r.Expiration == nil && r.NoncurrentVersionExpiration == nil && r.AbortIncompleteMultipartUpload == nil:
		return errors.New("expected Expiration, NoncurrentVersionExpiration or AbortIncompleteMultipartUpload")
	case r.Expiration != nil && r.Expiration.removesMarkers() && len(r.getPredicates().Tags) > 0:
		return errors.New("a rule with ExpiredObjectDeleteMarker cannot filter by Tag")
	}
	if r.Filter != nil {
		if err := r.Filter.validate(); err != nil {
			return err
		}
	}
	if r.Expiration != nil {
		if err := r.Expiration.validate(); err != nil {
			return err
		}
	}
	if r.NoncurrentVersionExpiration != nil {
		if err := r.NoncurrentVersionExpiration.validate(); err != nil {
			return err
		}
	}
	if r.AbortIncompleteMultipartUpload == nil {
		return nil
	}
	objectPredicates := r.getPredicates()
	objectPredicates.Prefix = nil
	if objectPredicates.count() > 0 {
		return errors.New("a rule with AbortIncompleteMultipartUpload can filter only by Prefix")
	}
	return validateDays("DaysAfterInitiation", r.AbortIncompleteMultipartUpload.DaysAfterInitiation)
}

func (f *Filter) validate() error {
	switch {
	case f.count() > 1, f.And != nil && f.count() > 0:
		return errors.New("several predicates of a Filter must all be inside And")
	case f.And == nil:
		return f.Predicates.validate()
	case f.And.count() == 0:
		return errors.New("expected a predicate inside And")
	default:
		return f.And.validate()
	}
}

func (p Predicates) count() int {
	count := len(p.Tags)
	for _, isPresent := range []bool{p.Prefix != nil, p.ObjectSizeGreaterThan != nil, p.ObjectSizeLessThan != nil} {
		if isPresent {
			count++
		}
	}
	return count
}

func (p Predicates) validate() error {
	lower, upper := p.ObjectSizeGreaterThan, p.ObjectSizeLessThan
	switch {
	case lower.isEmpty(), upper.isEmpty():
		return fmt.Errorf("%w: ObjectSizeGreaterThan or ObjectSizeLessThan is empty", strictxml.ErrMalformed)
	case lower != nil && *lower < 0:
		return fmt.Errorf("ObjectSizeGreaterThan=%d is negative", *lower)
	case upper != nil && *upper < 1:
		return fmt.Errorf("ObjectSizeLessThan=%d is not positive", *upper)
	case lower != nil && upper != nil && *lower >= *upper:
		return fmt.Errorf("ObjectSizeGreaterThan=%d is not below ObjectSizeLessThan=%d", *lower, *upper)
	}
	usedNames := map[string]bool{}
	for _, tag := range p.Tags {
		if tag.Name == "" || usedNames[tag.Name] {
			return fmt.Errorf("tag key %.128q is empty or repeated", tag.Name)
		}
		usedNames[tag.Name] = true
	}
	return nil
}

func (e *Expiration) validate() error {
	switch {
	case e.ExpiredObjectDeleteMarker != nil && !e.deletesObjects():
		return nil
	case (e.Days == nil) == (e.Date == nil), e.removesMarkers():
		return errors.New("expected exactly one of Days, Date and ExpiredObjectDeleteMarker in Expiration")
	case e.Days != nil:
		return validateDays("Days", *e.Days)
	case !e.Date.Truncate(day).Equal(*e.Date):
		return fmt.Errorf("expected a Date at midnight UTC, not %s", e.Date.Format(time.RFC3339Nano))
	default:
		return nil
	}
}

func (e *Expiration) deletesObjects() bool { return e != nil && (e.Days != nil || e.Date != nil) }

func validateDays(name string, days int) error {
	if days < 1 || days > maxDays {
		return fmt.Errorf("%s=%d, expected 1 to %d", name, days, maxDays)
	}
	return nil
}
