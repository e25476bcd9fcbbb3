package lifecycle_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/object/lifecycle"
)

func TestTagOfADisabledRuleIsAnExpiryTag(t *testing.T) {
	rules, err := lifecycle.Parse([]byte("<LifecycleConfiguration><Rule><Status>Disabled</Status>" +
		"<Filter><Tag><Key>temporary</Key><Value>yes</Value></Tag></Filter><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"))
	require.NoError(t, err)
	require.True(t, rules.IsExpiryTag("key", lifecycle.Tag{Name: "temporary", Value: "yes"}))
}

func TestStoredEmptySizeDisablesOnlyItsRule(t *testing.T) {
	const action = "<Status>Enabled</Status><Expiration><Days>1</Days></Expiration>"
	document := []byte("<LifecycleConfiguration><Rule><Filter><ObjectSizeGreaterThan/></Filter>" + action + "</Rule>" +
		"<Rule><Prefix>work/</Prefix>" + action + "</Rule></LifecycleConfiguration>")
	_, err := lifecycle.Parse(document)
	require.Error(t, err)
	rules, err := lifecycle.ParseStored(document)
	require.NoError(t, err)
	require.Equal(t, []string{"work/"}, rules.ListObjectPrefixes())
}
