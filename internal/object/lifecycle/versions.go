package lifecycle

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// maxNewerVersionCount is Amazon S3's limit. It keeps the versions that a rule retains within one page of a listing.
const maxNewerVersionCount = 100

// NoncurrentExpiration removes the noncurrent versions that meet both of its fields. Amazon S3 requires
// NoncurrentDays, with which a hot key keeps a day of versions. MinIO does not, and mc omits it.
type NoncurrentExpiration struct {
	NoncurrentDays          *int
	NewerNoncurrentVersions *int
}

func (e *NoncurrentExpiration) validate() error {
	switch count := e.NewerNoncurrentVersions; {
	case count != nil && (*count < 1 || *count > maxNewerVersionCount):
		return fmt.Errorf("NewerNoncurrentVersions=%d, expected 1 to %d", *count, maxNewerVersionCount)
	case e.NoncurrentDays != nil:
		return validateDays("NoncurrentDays", *e.NoncurrentDays)
	case count == nil:
		return errors.New("expected NoncurrentDays or NewerNoncurrentVersions in NoncurrentVersionExpiration")
	default:
		return nil
	}
}

// NoncurrentVersion is a version or a delete marker that a newer one has displaced.
type NoncurrentVersion struct {
	Object
	// SuccessorTime is the creation time of the next newer version or delete marker.
	SuccessorTime time.Time
	// NewerCount is the number of noncurrent versions and delete markers of the key that are newer.
	NewerCount int
}

// FindNoncurrentExpiry returns the earliest removal of version.
func (c *Configuration) FindNoncurrentExpiry(version NoncurrentVersion) (expiry Expiry) {
	for _, rule := range c.Rules {
		if !rule.expiresNoncurrentVersions() || !rule.getPredicates().match(version.Object) {
			continue
		}
		switch action := rule.NoncurrentVersionExpiration; {
		case action.NewerNoncurrentVersions != nil && version.NewerCount < *action.NewerNoncurrentVersions:
		case action.NoncurrentDays != nil:
			expiry.keepEarliest(&rule, addDays(version.SuccessorTime, *action.NoncurrentDays))
		default:
			expiry.keepEarliest(&rule, version.SuccessorTime)
		}
	}
	return expiry
}

// FindMarkerExpiry returns the earliest removal of a delete marker that is the only version of key.
func (c *Configuration) FindMarkerExpiry(key string, modTime time.Time) (expiry Expiry) {
	for _, rule := range c.Rules {
		switch {
		case !rule.expiresMarkers() || !rule.getPredicates().match(Object{Key: key}):
		case rule.Expiration.Days != nil:
			expiry.keepEarliest(&rule, addDays(modTime, *rule.Expiration.Days))
		default:
			expiry.keepEarliest(&rule, modTime)
		}
	}
	return expiry
}

// ListNoncurrentPrefixes is ListObjectPrefixes for noncurrent versions.
func (c *Configuration) ListNoncurrentPrefixes() []string {
	return c.listPrefixes((*Rule).expiresNoncurrentVersions)
}

// ListVersionPrefixes is ListObjectPrefixes for noncurrent versions and delete markers.
func (c *Configuration) ListVersionPrefixes() []string {
	return c.listPrefixes(func(r *Rule) bool { return r.expiresNoncurrentVersions() || r.expiresMarkers() })
}

// FindLatestSuccessorTime returns the latest NoncurrentVersion.SuccessorTime with which a version of key can be due at now.
func (c *Configuration) FindLatestSuccessorTime(key string, now time.Time) (latest time.Time, hasRule bool) {
	for _, rule := range c.Rules {
		if !rule.expiresNoncurrentVersions() || !strings.HasPrefix(key, rule.getPredicates().getPrefix()) {
			continue
		}
		limit := now
		if days := rule.NoncurrentVersionExpiration.NoncurrentDays; days != nil {
			limit = now.Truncate(day).Add(-time.Duration(*days)*day - time.Nanosecond)
		}
		if !hasRule || limit.After(latest) {
			latest, hasRule = limit, true
		}
	}
	return latest, hasRule
}

// IsNoncurrentExpiryTag is IsExpiryTag for the rules that remove noncurrent versions.
func (c *Configuration) IsNoncurrentExpiryTag(key string, tag Tag) bool {
	return slices.ContainsFunc(c.Rules, func(rule Rule) bool { return rule.NoncurrentVersionExpiration != nil && rule.filtersByTag(key, tag) })
}

// HasVersionElements reports whether a release before format version 5 would refuse the document.
func (c *Configuration) HasVersionElements() bool {
	return slices.ContainsFunc(c.Rules, func(rule Rule) bool {
		return rule.NoncurrentVersionExpiration != nil || rule.Expiration != nil && rule.Expiration.ExpiredObjectDeleteMarker != nil
	})
}

func (r *Rule) expiresNoncurrentVersions() bool {
	return r.Status == statusEnabled && r.NoncurrentVersionExpiration != nil
}

// expiresMarkers includes a rule with Days, as Amazon S3 does.
func (r *Rule) expiresMarkers() bool {
	return r.Status == statusEnabled && r.Expiration != nil && (r.Expiration.removesMarkers() || r.Expiration.Days != nil)
}

func (e *Expiration) removesMarkers() bool {
	return e.ExpiredObjectDeleteMarker != nil && *e.ExpiredObjectDeleteMarker
}
