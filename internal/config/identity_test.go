package config

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/object/access/webidentity"
)

func TestIssuerNeedsAnHTTPSURLAndAnAudience(t *testing.T) {
	parseIssuers := func(entries string) (*Config, error) {
		return Parse([]byte(generateExample(t)+"identity: {oidc: ["+entries+"]}\n"), examplePath)
	}
	const valid = `{issuer: "https://id.example.org/realm", audiences: [skerry], ca_certificate: ca.pem}`
	parsed, err := parseIssuers(valid)
	require.NoError(t, err)
	assert.Equal(t, []webidentity.Issuer{{
		URL: "https://id.example.org/realm", Audiences: []string{"skerry"}, CACertificatePath: filepath.Join(parsed.baseDirectory, "ca.pem"),
	}}, parsed.Issuers)
	for entries, expected := range map[string]string{
		`{issuer: "http://id.example.org", audiences: [a]}`:                                     "identity.oidc[0].issuer: expected an https URL",
		`{issuer: "https://id.example.org?a", audiences: [a]}`:                                  "identity.oidc[0].issuer: expected an https URL",
		`{issuer: "https://id.example.org"}`:                                                    "identity.oidc[0].audiences: expected",
		`{issuer: "https://id.example.org", audiences: [a], jwks_uri: "http://id.example.org"}`: "identity.oidc[0].jwks_uri: expected an https URL",
		valid + `, {issuer: "https://id.example.org/realm/", audiences: [a]}`:                   "identity.oidc[1].issuer: https://id.example.org/realm/ is listed twice",
	} {
		_, err := parseIssuers(entries)
		assert.ErrorContains(t, err, expected)
	}
}
