// Package webidentity verifies the OpenID Connect tokens of the issuers that the configuration names.
package webidentity

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

// The limits of Amazon STS.
const (
	MaxTokenLength   = 20_000
	maxSubjectLength = 255
)

// Errors of Verifier.Verify.
var (
	ErrInvalidToken      = errors.New("the web identity token is invalid")
	ErrExpiredToken      = errors.New("the web identity token has expired")
	ErrIssuerUnavailable = errors.New("the signing keys of the token's issuer are unavailable; see the server log")
)

// algorithms are asymmetric, because the issuer's keys are public.
var algorithms = []string{oidc.RS256, oidc.RS384, oidc.RS512, oidc.PS256, oidc.PS384, oidc.PS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.EdDSA}

// Issuer describes a trusted issuer.
type Issuer struct {
	// URL equals the claim iss of its tokens.
	URL       string
	Audiences []string
	// KeysURL, if not empty, replaces the discovery of the signing keys.
	KeysURL string
	// CACertificatePath, if not empty, replaces the system's certificate authorities. The file is read for each fetch.
	CACertificatePath string
}

// Identity has the verified claims of a token.
type Identity struct {
	Issuer, Subject string
	// Audience is the first of Issuer.Audiences that the token has.
	Audience string
}

// Verifier is safe for concurrent use. It contacts an issuer only when one of its tokens arrives. The zero value trusts none.
type Verifier struct {
	keyCaches map[string]*keyCache // by Issuer.URL
	getTime   func() time.Time
}

// NewVerifier returns a Verifier that compares the expiry of a token with getTime.
func NewVerifier(issuers []Issuer, getTime func() time.Time, logger *slog.Logger) *Verifier {
	v := &Verifier{keyCaches: map[string]*keyCache{}, getTime: getTime}
	for _, issuer := range issuers {
		v.keyCaches[issuer.URL] = newKeyCache(issuer, logger)
	}
	return v
}

// Verify checks the signature, issuer, audience and lifetime of token.
func (v *Verifier) Verify(ctx context.Context, token string) (Identity, error) {
	issuerURL, keyID, err := parseUnverified(token)
	if err != nil {
		return Identity{}, fmt.Errorf("%w: %v", ErrInvalidToken, err)
	}
	cache := v.keyCaches[issuerURL]
	if cache == nil {
		return Identity{}, fmt.Errorf("%w: identity.oidc of the configuration lacks its issuer %.255q", ErrInvalidToken, issuerURL)
	}
	keys, err := cache.findKeys(ctx, keyID)
	if err != nil {
		return Identity{}, err
	}
	config := &oidc.Config{SkipClientIDCheck: true, SupportedSigningAlgs: algorithms, Now: v.getTime}
	verified, err := oidc.NewVerifier(issuerURL, &oidc.StaticKeySet{PublicKeys: keys}, config).Verify(ctx, token)
	if expired, isExpired := errors.AsType[*oidc.TokenExpiredError](err); isExpired {
		return Identity{}, fmt.Errorf("%w: exp=%s", ErrExpiredToken, expired.Expiry.UTC().Format(time.RFC3339))
	}
	if err != nil {
		return Identity{}, fmt.Errorf("%w: %.255v", ErrInvalidToken, err)
	}
	if verified.Subject == "" || len(verified.Subject) > maxSubjectLength {
		return Identity{}, fmt.Errorf("%w: its subject has %d bytes, expected 1 to %d", ErrInvalidToken, len(verified.Subject), maxSubjectLength)
	}
	for _, audience := range cache.issuer.Audiences {
		if slices.Contains(verified.Audience, audience) {
			return Identity{Issuer: issuerURL, Subject: verified.Subject, Audience: audience}, nil
		}
	}
	return Identity{}, fmt.Errorf("%w: identity.oidc of the configuration lacks its audience %.255s", ErrInvalidToken, fmt.Sprintf("%q", verified.Audience))
}

// parseUnverified returns what selects the keys that must have signed token.
func parseUnverified(token string) (issuerURL, keyID string, err error) {
	if len(token) > MaxTokenLength {
		return "", "", fmt.Errorf("it has %d characters, maximum %d", len(token), MaxTokenLength)
	}
	accepted := make([]jose.SignatureAlgorithm, len(algorithms))
	for index, name := range algorithms {
		accepted[index] = jose.SignatureAlgorithm(name)
	}
	var claims jwt.Claims
	parsed, err := jwt.ParseSigned(token, accepted)
	if err != nil || parsed.UnsafeClaimsWithoutVerification(&claims) != nil {
		return "", "", errors.New("it is no JSON Web Token with an RSA, ECDSA or EdDSA signature")
	}
	return claims.Issuer, parsed.Headers[0].KeyID, nil
}
