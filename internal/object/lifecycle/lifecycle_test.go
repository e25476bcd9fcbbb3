package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/strictxml"
	"skerry/internal/object/lifecycle"
)

const (
	enabled    = "<Status>Enabled</Status>"
	afterADay  = enabled + "<Expiration><Days>1</Days></Expiration>"
	abortsADay = enabled + "<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>"
	tagA       = "<Tag><Key>a</Key><Value>1</Value></Tag>"
	tagB       = "<Tag><Key>b</Key><Value></Value></Tag>"
)

func parseRules(rules ...string) (*lifecycle.Configuration, error) {
	document := `<?xml version="1.0"?> <LifecycleConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/">`
	for _, rule := range rules {
		document += "\n <Rule>" + rule + "</Rule>"
	}
	return lifecycle.Parse([]byte(document + "</LifecycleConfiguration>"))
}

func TestParseIgnoresNothing(t *testing.T) {
	for expected, rules := range map[error][]string{
		strictxml.ErrUnknownElement: {
			"<Filter><prefix>tmp/</prefix></Filter>" + afterADay,
			"<Filter><And><And><Prefix>tmp/</Prefix></And></And></Filter>" + afterADay,
			"<Filter><Prefix><Value>tmp/</Value></Prefix></Filter>" + afterADay,
			"<Filter/><Transition><Days>1</Days></Transition>" + afterADay,
		},
		strictxml.ErrMalformed: {
			"<Filter>tmp/</Filter>" + afterADay,
			`<Filter Prefix="tmp/"/>` + afterADay,
			"<Filter><Prefix>tmp/</Prefix><Prefix/></Filter>" + afterADay,
			"<Filter/><Status>Disabled</Status>" + afterADay,
			"<Filter/>" + enabled + "<Expiration><Days>1.5</Days></Expiration>",
			"<Filter/>" + enabled + "<Expiration><Date/></Expiration>",
			"<Filter>",
		},
		lifecycle.ErrInvalid: {
			afterADay,
			"<Prefix>tmp/</Prefix><Filter/>" + afterADay,
			"<Filter><And/></Filter>" + afterADay,
			"<Filter>" + tagA + tagB + "</Filter>" + afterADay,
			"<Filter>" + tagA + "<And>" + tagB + "</And></Filter>" + afterADay,
			"<Filter><And>" + tagA + tagA + "</And></Filter>" + afterADay,
			"<Filter>" + tagA + "</Filter>" + abortsADay,
			"<Filter/>" + enabled,
			"<Filter/><Status>enabled</Status><Expiration><Days>1</Days></Expiration>",
			"<Filter/>" + enabled + "<Expiration/>",
			"<Filter/>" + enabled + "<Expiration><Days>0</Days></Expiration>",
			"<Filter/>" + enabled + "<Expiration><Days>2147483647</Days></Expiration>",
			"<Filter/>" + enabled + "<Expiration><Date>2030-01-01T00:00:00+01:00</Date></Expiration>",
			"<ID>x</ID><Filter/>" + afterADay + "</Rule><Rule><ID>x</ID><Filter/>" + afterADay,
		},
	} {
		for _, rule := range rules {
			_, err := parseRules(rule)
			assert.ErrorIs(t, err, expected, rule)
		}
	}
}

func TestRulesSelectObjects(t *testing.T) {
	object := lifecycle.Object{
		Key: "tmp/key", Size: 10, Tags: []lifecycle.Tag{{Name: "a", Value: "1"}},
		ModTime: time.Date(2030, 1, 15, 10, 30, 0, 0, time.UTC),
	}
	dueAt := time.Date(2030, 1, 17, 0, 0, 0, 0, time.UTC)
	for expected, rules := range map[bool][]string{
		true: {
			"<Filter/>" + afterADay,
			"<Prefix>tmp/</Prefix>" + afterADay,
			"<Filter><And><Prefix>tmp/</Prefix>" + tagA + "<ObjectSizeGreaterThan>9</ObjectSizeGreaterThan></And></Filter>" + afterADay,
			"<Filter/>" + enabled + "<Expiration><Date>2030-01-17T00:00:00.000Z</Date></Expiration>",
		},
		false: {
			"<Filter><Prefix>raw/</Prefix></Filter>" + afterADay,
			"<Filter><Prefix> </Prefix></Filter>" + afterADay,
			"<Filter><And>" + tagA + tagB + "</And></Filter>" + afterADay,
			"<Filter><Tag><Key>a</Key><Value>2</Value></Tag></Filter>" + afterADay,
			"<Filter><ObjectSizeGreaterThan>10</ObjectSizeGreaterThan></Filter>" + afterADay,
			"<Filter><ObjectSizeLessThan>10</ObjectSizeLessThan></Filter>" + afterADay,
			"<Filter/><Status>Disabled</Status><Expiration><Days>1</Days></Expiration>",
			"<Filter/>" + abortsADay,
		},
	} {
		for _, rule := range rules {
			configuration, err := parseRules(rule)
			require.NoError(t, err, rule)
			assert.Equal(t, expected, configuration.FindObjectExpiry(object).IsDue(dueAt), rule)
			assert.False(t, configuration.FindObjectExpiry(object).IsDue(dueAt.Add(-time.Second)), rule)
		}
	}
}

func TestPrefixesAreDisjoint(t *testing.T) {
	configuration, err := parseRules("<Prefix>b/c</Prefix>"+afterADay, "<Prefix>b/</Prefix>"+afterADay,
		"<Prefix>a</Prefix>"+afterADay, "<Filter/>"+abortsADay)
	require.NoError(t, err)
	assert.Equal(t, []string{"a", "b/"}, configuration.ListObjectPrefixes())
	assert.Equal(t, []string{""}, configuration.ListUploadPrefixes())
}
