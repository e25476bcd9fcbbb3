package config

import (
	"fmt"
	"net/url"
	"slices"
	"strings"

	"skerry/internal/object/access/policy"
	"skerry/internal/object/access/webidentity"
)

// maxIssuerLength is the limit of IAM. A session token contains the issuer.
const maxIssuerLength = 255

// Identity lists the issuers whose tokens can assume roles.
type Identity struct {
	OIDC []OIDCIssuer `yaml:"oidc,omitempty"`
}

// OIDCIssuer is an OpenID Connect provider, or a Kubernetes cluster.
type OIDCIssuer struct {
	Issuer        string   `yaml:"issuer"`
	Audiences     []string `yaml:"audiences,flow"`
	CACertificate string   `yaml:"ca_certificate,omitempty"`
	// KeysURL is for keys that cannot be discovered, or are on another host than Issuer.
	KeysURL string `yaml:"jwks_uri,omitempty"`
}

func (i Identity) resolve(baseDirectory string) (issuers []webidentity.Issuer, err error) {
	for index, entry := range i.OIDC {
		path := fmt.Sprintf("identity.oidc[%d]", index)
		// A trust policy could not tell two such issuers apart.
		hasSameName := func(other webidentity.Issuer) bool {
			return policy.FormatProviderName(other.URL) == policy.FormatProviderName(entry.Issuer)
		}
		switch {
		case !isHTTPSURL(entry.Issuer) || strings.ContainsAny(entry.Issuer, "?#*") || len(entry.Issuer) > maxIssuerLength:
			return nil, rejectField(path+".issuer", "expected an https URL of at most %d characters without a query, found %q", maxIssuerLength, entry.Issuer)
		case slices.ContainsFunc(issuers, hasSameName):
			return nil, rejectField(path+".issuer", "%s is listed twice", entry.Issuer)
		case len(entry.Audiences) == 0 || slices.Contains(entry.Audiences, ""):
			return nil, rejectField(path+".audiences", "expected the audiences of the tokens that are meant for this cluster, found %q", entry.Audiences)
		case entry.KeysURL != "" && !isHTTPSURL(entry.KeysURL):
			return nil, rejectField(path+".jwks_uri", "expected an https URL, found %q", entry.KeysURL)
		}
		issuer := webidentity.Issuer{URL: entry.Issuer, Audiences: entry.Audiences, KeysURL: entry.KeysURL}
		if entry.CACertificate != "" {
			issuer.CACertificatePath = resolvePath(baseDirectory, entry.CACertificate)
		}
		issuers = append(issuers, issuer)
	}
	return issuers, nil
}

func isHTTPSURL(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && parsed.Scheme == "https" && parsed.Hostname() != "" && parsed.User == nil
}
