package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/object/lifecycle"
)

const (
	oneNoncurrentDay = "<NoncurrentDays>1</NoncurrentDays>"
	removesMarkers   = enabled + "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"
	keepsMarkers     = enabled + "<Expiration><ExpiredObjectDeleteMarker>false</ExpiredObjectDeleteMarker></Expiration>"
)

var (
	changeTime   = time.Date(2030, 1, 15, 10, 30, 0, 0, time.UTC)
	oneDayLater  = time.Date(2030, 1, 17, 0, 0, 0, 0, time.UTC)
	notScheduled time.Time
)

func formatNoncurrentAction(elements string) string {
	return enabled + "<NoncurrentVersionExpiration>" + elements + "</NoncurrentVersionExpiration>"
}

func formatNewerCount(count string) string {
	return "<NewerNoncurrentVersions>" + count + "</NewerNoncurrentVersions>"
}

func TestInvalidRulesForVersionsAreRefused(t *testing.T) {
	for _, rule := range []string{
		"<Filter/>" + formatNoncurrentAction(""),
		"<Filter/>" + formatNoncurrentAction("<NoncurrentDays>0</NoncurrentDays>"),
		"<Filter/>" + formatNoncurrentAction("<NoncurrentDays/>"+formatNewerCount("1")),
		"<Filter/>" + formatNoncurrentAction(oneNoncurrentDay+formatNewerCount("")),
		"<Filter/>" + formatNoncurrentAction(oneNoncurrentDay+formatNewerCount("101")),
		"<Filter>" + tagA + "</Filter>" + removesMarkers,
		"<Filter/>" + enabled + "<Expiration><Days>1</Days><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>",
	} {
		_, err := parseRules(rule)
		assert.ErrorIs(t, err, lifecycle.ErrInvalid, rule)
	}
}

func TestRulesSelectNoncurrentVersions(t *testing.T) {
	version := lifecycle.NoncurrentVersion{
		Object:        lifecycle.Object{Key: "tmp/key", Tags: []lifecycle.Tag{{Name: "a", Value: "1"}}, ModTime: changeTime.AddDate(-1, 0, 0)},
		SuccessorTime: changeTime, NewerCount: 2,
	}
	for rule, expected := range map[string]time.Time{
		"<Filter/>" + formatNoncurrentAction(oneNoncurrentDay):                       oneDayLater,
		"<Filter>" + tagA + "</Filter>" + formatNoncurrentAction(oneNoncurrentDay):   oneDayLater,
		"<Filter/>" + formatNoncurrentAction(oneNoncurrentDay+formatNewerCount("2")): oneDayLater,
		"<Filter/>" + formatNoncurrentAction(formatNewerCount("2")):                  changeTime,
		"<Filter/>" + formatNoncurrentAction(oneNoncurrentDay+formatNewerCount("3")): notScheduled,
		"<Filter>" + tagB + "</Filter>" + formatNoncurrentAction(oneNoncurrentDay):   notScheduled,
		"<Prefix>raw/</Prefix>" + formatNoncurrentAction(oneNoncurrentDay):           notScheduled,
		"<Filter/>" + afterADay: notScheduled,
		"<Filter/><Status>Disabled</Status><NoncurrentVersionExpiration>" + oneNoncurrentDay + "</NoncurrentVersionExpiration>": notScheduled,
	} {
		configuration, err := parseRules(rule)
		require.NoError(t, err, rule)
		assert.Equal(t, expected, configuration.FindNoncurrentExpiry(version).Time, rule)
	}
}

func TestRulesSelectDeleteMarkers(t *testing.T) {
	for rule, expected := range map[string]time.Time{
		"<Filter/>" + removesMarkers:                           changeTime,
		"<Filter/>" + afterADay:                                oneDayLater,
		"<Filter/>" + keepsMarkers:                             notScheduled,
		"<Prefix>raw/</Prefix>" + removesMarkers:               notScheduled,
		"<Filter>" + tagA + "</Filter>" + afterADay:            notScheduled,
		"<Filter/>" + formatNoncurrentAction(oneNoncurrentDay): notScheduled,
	} {
		configuration, err := parseRules(rule)
		require.NoError(t, err, rule)
		assert.Equal(t, expected, configuration.FindMarkerExpiry("tmp/key", changeTime).Time, rule)
	}
}

func TestRulesForVersionsDeleteNoCurrentObject(t *testing.T) {
	configuration, err := parseRules("<Prefix>a</Prefix>"+removesMarkers, "<Filter/>"+keepsMarkers, "<Prefix>b</Prefix>"+formatNoncurrentAction(oneNoncurrentDay))
	require.NoError(t, err)
	for _, key := range []string{"a", "b"} {
		assert.False(t, configuration.FindObjectExpiry(lifecycle.Object{Key: key}).IsScheduled())
	}
	assert.Empty(t, configuration.ListObjectPrefixes())
	assert.Equal(t, []string{"b"}, configuration.ListNoncurrentPrefixes())
	assert.Equal(t, []string{"a", "b"}, configuration.ListVersionPrefixes())
}
