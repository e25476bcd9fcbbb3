// Package testissuer is an OpenID Connect issuer that signs any claims, also those that a real one would not.
package testissuer

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"encoding/pem"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/stretchr/testify/require"

	"skerry/internal/object/access/webidentity"
)

// The default claims of a token.
const (
	Audience = "skerry"
	Subject  = "system:serviceaccount:pipeline:worker"
)

// Key signs tokens.
type Key struct{ private jose.JSONWebKey }

// GenerateKey returns an ECDSA key with a random ID.
func GenerateKey(t testing.TB) Key {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	return Key{private: jose.JSONWebKey{Key: private, KeyID: rand.Text(), Algorithm: string(jose.ES256), Use: "sig"}}
}

// GetPublicKey returns the entry of k in a key set.
func (k Key) GetPublicKey() jose.JSONWebKey { return k.private.Public() }

// WithID returns k under another key ID.
func (k Key) WithID(keyID string) Key {
	k.private.KeyID = keyID
	return k
}

// SignToken returns a token of issuerURL that is valid for an hour. changes replace its claims, and nil removes one.
func (k Key) SignToken(t testing.TB, issuerURL string, changes map[string]any) string {
	claims := map[string]any{"iss": issuerURL, "sub": Subject, "aud": []string{Audience}, "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(claims, changes)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: k.private}, nil)
	require.NoError(t, err)
	token, err := jwt.Signed(signer).Claims(claims).Serialize()
	require.NoError(t, err)
	return token
}

// Server publishes one Key over HTTPS on loopback.
type Server struct {
	webidentity.Issuer
	Key Key
	// Override, if set, answers every request.
	Override     atomic.Pointer[http.HandlerFunc]
	RequestCount atomic.Int64
}

// StartServer returns a Server that stops at the end of the test.
func StartServer(t testing.TB) *Server {
	s := &Server{Key: GenerateKey(t)}
	server := httptest.NewTLSServer(s)
	server.Config.SetKeepAlivesEnabled(false) // An idle connection would stop the virtual clock of its client.
	t.Cleanup(server.Close)
	s.Issuer = webidentity.Issuer{URL: server.URL, Audiences: []string{Audience}, CACertificatePath: filepath.Join(t.TempDir(), "ca.pem")}
	require.NoError(t, os.WriteFile(s.CACertificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	return s
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.RequestCount.Add(1)
	if override := s.Override.Load(); override != nil {
		(*override)(w, r)
		return
	}
	origin := "https://" + r.Host
	documents := map[string]any{
		"/.well-known/openid-configuration": map[string]string{"issuer": origin, "jwks_uri": origin + "/keys"},
		"/keys":                             map[string][]any{"keys": {map[string]string{"kty": "unknown"}, s.Key.GetPublicKey()}},
	}
	_ = json.NewEncoder(w).Encode(documents[r.URL.Path]) // It fails only if the client has left.
}
