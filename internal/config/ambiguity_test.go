package config

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEmptyOrAmbiguousValuesAreRefused(t *testing.T) {
	content := generateExample(t)
	for addition, expected := range map[string]string{
		"memory:\n  object_cache: 1,5GiB":         `memory.object_cache: expected a size`,
		"memory:\n  index_cache: 1.500MiB":        `memory.index_cache: expected a size`,
		"memory:\n  index_cache: 0x1000000":       `memory.index_cache: expected a size`,
		"memory:\n  object_cache:\u00a01GiB":      "found a no-break space",
		"memory:\n  object_cache:":                "memory.object_cache: the value is empty",
		"heal:\n  upload_expiry: ~":               "heal.upload_expiry: the value is empty",
		"heal:\n  min_duty_cycle: .nan":           "heal.min_duty_cycle: expected a non-negative number",
		"heal:\n  min_duty_cycle: 0,5":            "heal.min_duty_cycle: expected a number",
		"audit:\n  trusted_proxies: [10.0.0.5/8]": "audit.trusted_proxies: expected an IP address or a network",
		"audit:\n  max_size: 1GiB":                "has no effect without audit.directory",
		`bind_address: ""`:                        "bind_address: the value is empty",
	} {
		_, err := Parse([]byte(content+addition), examplePath)
		assert.ErrorContains(t, err, expected)
	}
	for _, port := range []string{"02000", "0x2000", "0o2000", "9_000"} {
		_, err := Parse([]byte(strings.Replace(content, "s3_port: 9000", "s3_port: "+port, 1)), examplePath)
		assert.ErrorContains(t, err, "s3_port: expected a non-negative integer without leading zeros")
	}
}

func TestSectionWithoutFieldsIsAccepted(t *testing.T) {
	_, err := Parse([]byte(generateExample(t)+"memory:\n  # object_cache: 1GiB\n"), examplePath)
	require.NoError(t, err)
}
