package webidentity

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
)

const (
	fetchTimeout     = 3 * time.Second
	maxDocumentBytes = 1 << 20
	discoveryPath    = "/.well-known/openid-configuration"
)

// fetchKeys returns the public signing keys of issuer. It contacts only the hosts that issuer names.
func fetchKeys(ctx context.Context, issuer Issuer) (keys []jose.JSONWebKey, err error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	client, err := newClient(issuer.CACertificatePath)
	if err != nil {
		return nil, err
	}
	defer client.CloseIdleConnections()
	keysURL := issuer.KeysURL
	if keysURL == "" {
		if keysURL, err = discoverKeysURL(ctx, client, issuer.URL); err != nil {
			return nil, err
		}
	}
	var keySet struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := fetchDocument(ctx, client, keysURL, &keySet); err != nil {
		return nil, err
	}
	if keySet.Keys == nil {
		return nil, fmt.Errorf("%s is no JSON Web Key Set", keysURL)
	}
	for _, encoded := range keySet.Keys {
		// RFC 7517 says to ignore a key that is not understood.
		var key jose.JSONWebKey
		if key.UnmarshalJSON(encoded) == nil && key.IsPublic() && key.Use != "enc" {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

func newClient(caCertificatePath string) (*http.Client, error) {
	var authorities *x509.CertPool
	if caCertificatePath != "" {
		certificates, err := os.ReadFile(caCertificatePath)
		if err != nil {
			return nil, fmt.Errorf("read ca_certificate: %w", err)
		}
		if authorities = x509.NewCertPool(); !authorities.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("ca_certificate %s has no PEM certificate", caCertificatePath)
		}
	}
	return &http.Client{
		Transport:     &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: &tls.Config{RootCAs: authorities}},
		CheckRedirect: func(*http.Request, []*http.Request) error { return errors.New("a redirect is not followed") },
	}, nil
}

func discoverKeysURL(ctx context.Context, client *http.Client, issuerURL string) (string, error) {
	var discovery struct {
		Issuer  string `json:"issuer"`
		KeysURL string `json:"jwks_uri"`
	}
	if err := fetchDocument(ctx, client, strings.TrimSuffix(issuerURL, "/")+discoveryPath, &discovery); err != nil {
		return "", err
	}
	if discovery.Issuer != issuerURL {
		return "", fmt.Errorf("the discovery document has issuer=%.255q, expected %q", discovery.Issuer, issuerURL)
	}
	if formatOrigin(discovery.KeysURL) != formatOrigin(issuerURL) {
		return "", fmt.Errorf("the discovery document has jwks_uri=%.255q on another host; set jwks_uri in identity.oidc to allow it", discovery.KeysURL)
	}
	return discovery.KeysURL, nil
}

// formatOrigin returns "" for a malformed URL.
func formatOrigin(text string) string {
	parsed, err := url.Parse(text)
	if err != nil {
		return ""
	}
	return parsed.Scheme + "://" + strings.ToLower(strings.TrimSuffix(parsed.Host, ":443"))
}

func fetchDocument(ctx context.Context, client *http.Client, documentURL string, document any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, documentURL, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: status %d, expected 200", documentURL, response.StatusCode)
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxDocumentBytes)).Decode(document); err != nil {
		return fmt.Errorf("GET %s: expected JSON of at most %d bytes: %w", documentURL, maxDocumentBytes, err)
	}
	return nil
}
