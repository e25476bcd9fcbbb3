package lifecycle

import (
	"slices"
	"strings"
	"time"
)

// Object holds the attributes that rules test.
type Object struct {
	Key     string
	Size    int64
	Tags    []Tag
	ModTime time.Time
}

// IsObjectExpired reports whether a rule deletes object at now.
func (c *Configuration) IsObjectExpired(object Object, now time.Time) bool {
	return slices.ContainsFunc(c.Rules, func(rule Rule) bool {
		return rule.expiresObjects() && rule.getPredicates().match(object) && rule.Expiration.isDue(object.ModTime, now)
	})
}

// IsUploadExpired reports whether a rule aborts the multipart upload of key at now.
func (c *Configuration) IsUploadExpired(key string, initiated, now time.Time) bool {
	return slices.ContainsFunc(c.Rules, func(rule Rule) bool {
		return rule.abortsUploads() && rule.getPredicates().match(Object{Key: key}) &&
			hasReachedAge(initiated, rule.AbortIncompleteMultipartUpload.DaysAfterInitiation, now)
	})
}

// IsExpiryTag reports whether tag is in the filter of a rule that can delete the object at key.
func (c *Configuration) IsExpiryTag(key string, tag Tag) bool {
	return slices.ContainsFunc(c.Rules, func(rule Rule) bool {
		predicates := rule.getPredicates()
		return rule.expiresObjects() && strings.HasPrefix(key, predicates.getPrefix()) && slices.Contains(predicates.Tags, tag)
	})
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

func (r *Rule) expiresObjects() bool { return r.Status == statusEnabled && r.Expiration != nil }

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
	isTooSmall := p.ObjectSizeGreaterThan != nil && object.Size <= *p.ObjectSizeGreaterThan
	isTooLarge := p.ObjectSizeLessThan != nil && object.Size >= *p.ObjectSizeLessThan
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

func (e *Expiration) isDue(modTime, now time.Time) bool {
	if e.Date != nil {
		return !now.Before(*e.Date)
	}
	return hasReachedAge(modTime, *e.Days, now)
}

// hasReachedAge counts whole days from the first midnight UTC after start, as Amazon S3 does.
func hasReachedAge(start time.Time, days int, now time.Time) bool {
	nextMidnight := start.Truncate(day).Add(day)
	return now.Sub(nextMidnight) >= time.Duration(days)*day
}
