package lifecycle

import (
	"slices"
	"strings"
	"time"

	"skerry/internal/object/codec"
)

// Object holds the attributes that rules test.
type Object struct {
	Key     string
	Size    int64
	Tags    []Tag
	ModTime time.Time
}

// NewObject describes the object that has info and key.
func NewObject(key string, info *codec.Info) Object {
	object := Object{Key: key, Size: info.Size, ModTime: info.ModTime}
	for _, tag := range info.Tags {
		object.Tags = append(object.Tags, Tag(tag))
	}
	return object
}

// Expiry is the time from which a rule deletes an object or upload. The zero value means never.
type Expiry struct {
	Time   time.Time
	RuleID string
}

// IsScheduled is false for the zero value.
func (e Expiry) IsScheduled() bool { return e.RuleID != "" }

// IsDue reports whether the rule applies at now.
func (e Expiry) IsDue(now time.Time) bool { return e.IsScheduled() && !now.Before(e.Time) }

func (e *Expiry) keepEarliest(rule *Rule, due time.Time) {
	if !e.IsScheduled() || due.Before(e.Time) {
		*e = Expiry{Time: due, RuleID: *rule.ID}
	}
}

// FindObjectExpiry returns the earliest deletion of object.
func (c *Configuration) FindObjectExpiry(object Object) (expiry Expiry) {
	for _, rule := range c.Rules {
		if rule.expiresObjects() && rule.getPredicates().match(object) {
			expiry.keepEarliest(&rule, rule.Expiration.computeDueTime(object.ModTime))
		}
	}
	return expiry
}

// FindUploadExpiry returns the earliest abort of a multipart upload of key.
func (c *Configuration) FindUploadExpiry(key string, initiated time.Time) (expiry Expiry) {
	for _, rule := range c.Rules {
		if rule.abortsUploads() && rule.getPredicates().match(Object{Key: key}) {
			expiry.keepEarliest(&rule, addDays(initiated, rule.AbortIncompleteMultipartUpload.DaysAfterInitiation))
		}
	}
	return expiry
}

// IsExpiryTag reports whether tag is in the filter of a rule that can delete the object at key, now or once it is enabled.
func (c *Configuration) IsExpiryTag(key string, tag Tag) bool {
	return slices.ContainsFunc(c.Rules, func(rule Rule) bool { return rule.Expiration.deletesObjects() && rule.filtersByTag(key, tag) })
}

func (r *Rule) filtersByTag(key string, tag Tag) bool {
	predicates := r.getPredicates()
	return strings.HasPrefix(key, predicates.getPrefix()) && slices.Contains(predicates.Tags, tag)
}

// ListObjectPrefixes returns disjoint key prefixes, in order, that cover all objects that can expire.
func (c *Configuration) ListObjectPrefixes() []string { return c.listPrefixes((*Rule).expiresObjects) }

// ListUploadPrefixes is ListObjectPrefixes for multipart uploads.
func (c *Configuration) ListUploadPrefixes() []string { return c.listPrefixes((*Rule).abortsUploads) }

func (c *Configuration) listPrefixes(isSelected func(*Rule) bool) []string {
	var prefixes, disjoint []string
	for _, rule := range c.Rules {
		if isSelected(&rule) {
			prefixes = append(prefixes, rule.getPredicates().getPrefix())
		}
	}
	slices.Sort(prefixes)
	for _, prefix := range prefixes {
		if len(disjoint) == 0 || !strings.HasPrefix(prefix, disjoint[len(disjoint)-1]) {
			disjoint = append(disjoint, prefix)
		}
	}
	return disjoint
}

func (r *Rule) expiresObjects() bool {
	return r.Status == statusEnabled && r.Expiration.deletesObjects()
}

func (r *Rule) abortsUploads() bool {
	return r.Status == statusEnabled && r.AbortIncompleteMultipartUpload != nil
}

// getPredicates unifies the three syntaxes of a filter.
func (r *Rule) getPredicates() Predicates {
	switch {
	case r.Filter == nil:
		return Predicates{Prefix: r.Prefix}
	case r.Filter.And != nil:
		return *r.Filter.And
	default:
		return r.Filter.Predicates
	}
}

func (p Predicates) getPrefix() string {
	if p.Prefix == nil {
		return ""
	}
	return *p.Prefix
}

func (p Predicates) match(object Object) bool {
	isTooSmall := p.ObjectSizeGreaterThan != nil && ByteCount(object.Size) <= *p.ObjectSizeGreaterThan
	isTooLarge := p.ObjectSizeLessThan != nil && ByteCount(object.Size) >= *p.ObjectSizeLessThan
	if isTooSmall || isTooLarge || !strings.HasPrefix(object.Key, p.getPrefix()) {
		return false
	}
	for _, tag := range p.Tags {
		if !slices.Contains(object.Tags, tag) {
			return false
		}
	}
	return true
}

func (e *Expiration) computeDueTime(modTime time.Time) time.Time {
	if e.Date != nil {
		return *e.Date
	}
	return addDays(modTime, *e.Days)
}

// addDays counts whole days from the first midnight UTC after start, as Amazon S3 does.
func addDays(start time.Time, days int) time.Time {
	nextMidnight := start.Truncate(day).Add(day)
	return nextMidnight.Add(time.Duration(days) * day)
}
