package webidentity_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/object/access/webidentity"
	"skerry/internal/testutil/testissuer"
)

const offlineURL = "https://issuer.invalid"

func newVerifier(issuers ...webidentity.Issuer) *webidentity.Verifier {
	return webidentity.NewVerifier(issuers, time.Now, slog.New(slog.DiscardHandler))
}

// newOfflineVerifier gets the keys of offlineURL from fetch.
func newOfflineVerifier(fetch func() ([]jose.JSONWebKey, error)) *webidentity.Verifier {
	verifier := newVerifier(webidentity.Issuer{URL: offlineURL, Audiences: []string{testissuer.Audience}})
	verifier.ReplaceFetch(fetch)
	return verifier
}

func TestOnlyValidTokensOfAConfiguredIssuerAreAccepted(t *testing.T) {
	issuer, other, unlisted := testissuer.StartServer(t), testissuer.StartServer(t), testissuer.StartServer(t)
	verifier := newVerifier(issuer.Issuer, other.Issuer)
	sign := func(claim string, value any) string {
		return issuer.Key.SignToken(t, issuer.URL, map[string]any{claim: value})
	}
	for _, token := range []string{sign("aud", testissuer.Audience), sign("aud", []string{"other", testissuer.Audience}), issuer.Key.WithID("").SignToken(t, issuer.URL, nil)} {
		identity, err := verifier.Verify(t.Context(), token)
		require.NoError(t, err)
		require.Equal(t, webidentity.Identity{Issuer: issuer.URL, Subject: testissuer.Subject, Audience: testissuer.Audience}, identity)
	}
	for _, token := range []string{sign("exp", time.Now().Unix()-1), sign("exp", nil)} {
		_, err := verifier.Verify(t.Context(), token)
		require.ErrorIs(t, err, webidentity.ErrExpiredToken)
	}

	keyID := issuer.Key.GetPublicKey().KeyID
	valid, changed := strings.Split(sign("sub", "a"), "."), strings.Split(sign("sub", "b"), ".")
	symmetricSigner, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.HS256, Key: make([]byte, 32)}, nil)
	require.NoError(t, err)
	symmetric, err := jwt.Signed(symmetricSigner).Claims(jwt.Claims{Issuer: issuer.URL}).Serialize()
	require.NoError(t, err)
	for name, token := range map[string]string{
		"other audience":        sign("aud", "other"),
		"no audience":           sign("aud", nil),
		"no subject":            sign("sub", nil),
		"long subject":          sign("sub", strings.Repeat("s", 256)),
		"not yet valid":         sign("nbf", time.Now().Add(30*time.Minute).Unix()),
		"oversized":             sign("padding", strings.Repeat("p", webidentity.MaxTokenLength)),
		"unlisted issuer":       unlisted.Key.SignToken(t, unlisted.URL, nil),
		"key of another issuer": other.Key.SignToken(t, issuer.URL, nil),
		"wrong key":             other.Key.WithID(keyID).SignToken(t, issuer.URL, nil),
		"changed claims":        valid[0] + "." + changed[1] + "." + valid[2],
		"no signature":          base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + valid[1] + ".",
		"symmetric signature":   symmetric,
		"malformed":             "a.b.c",
	} {
		_, err := verifier.Verify(t.Context(), token)
		require.ErrorIs(t, err, webidentity.ErrInvalidToken, name)
		require.NotContains(t, err.Error(), token, name)
	}
	require.Zero(t, unlisted.RequestCount.Load()+other.RequestCount.Load())
}

func TestIssuerCannotSendAServerToAnotherHost(t *testing.T) {
	issuer, keyHost := testissuer.StartServer(t), testissuer.StartServer(t)
	token := keyHost.Key.SignToken(t, issuer.URL, nil)
	for name, handler := range map[string]http.HandlerFunc{
		"jwks_uri": func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"issuer": %q, "jwks_uri": "%s/keys"}`, issuer.URL, keyHost.URL)
		},
		"redirect": func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, keyHost.URL+r.URL.Path, http.StatusFound)
		},
		"other issuer": func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"issuer": %q, "jwks_uri": "%[1]s/keys"}`, keyHost.URL)
		},
		"large document": func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, strings.Repeat(" ", 2<<20)) },
	} {
		issuer.Override.Store(&handler)
		_, err := newVerifier(issuer.Issuer).Verify(t.Context(), token)
		require.ErrorIs(t, err, webidentity.ErrIssuerUnavailable, name)
	}
	require.Zero(t, keyHost.RequestCount.Load())

	configured := issuer.Issuer
	configured.KeysURL = keyHost.URL + "/keys"
	_, err := newVerifier(configured).Verify(t.Context(), token)
	require.NoError(t, err)
	configured.CACertificatePath = ""
	_, err = newVerifier(configured).Verify(t.Context(), token)
	require.ErrorIs(t, err, webidentity.ErrIssuerUnavailable, "the system does not trust the certificate")
}

func TestRotatedKeysAreAcceptedAtOnceAndWithdrawnWithinAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		older, newer := testissuer.GenerateKey(t), testissuer.GenerateKey(t)
		published, fetchErr := []jose.JSONWebKey{older.GetPublicKey()}, error(nil)
		verifier := newOfflineVerifier(func() ([]jose.JSONWebKey, error) { return published, fetchErr })
		verify := func(key testissuer.Key) error {
			_, err := verifier.Verify(t.Context(), key.SignToken(t, offlineURL, nil))
			return err
		}
		require.NoError(t, verify(older))
		time.Sleep(time.Millisecond)
		published = []jose.JSONWebKey{older.GetPublicKey(), newer.GetPublicKey()}
		require.NoError(t, verify(newer))
		require.NoError(t, verify(older))

		published = published[1:]
		time.Sleep(time.Minute)
		require.ErrorIs(t, verify(older), webidentity.ErrInvalidToken)

		fetchErr = errors.New("the issuer is down")
		time.Sleep(23 * time.Hour)
		require.NoError(t, verify(newer))
		require.ErrorIs(t, verify(older), webidentity.ErrIssuerUnavailable)
		time.Sleep(time.Hour)
		require.ErrorIs(t, verify(newer), webidentity.ErrIssuerUnavailable)

		fetchErr = nil
		time.Sleep(time.Millisecond)
		require.NoError(t, verify(newer))
	})
}

func TestUnknownKeyIDsNeitherFloodTheIssuerNorDelayValidTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := testissuer.GenerateKey(t)
		var fetchCount atomic.Int64
		verifier := newOfflineVerifier(func() ([]jose.JSONWebKey, error) {
			fetchCount.Add(1)
			time.Sleep(10 * time.Millisecond)
			return []jose.JSONWebKey{key.GetPublicKey()}, nil
		})
		valid, forged := key.SignToken(t, offlineURL, nil), testissuer.GenerateKey(t).SignToken(t, offlineURL, nil)
		requireResult := func(token string, expected error, maxDuration time.Duration) {
			startTime := time.Now()
			_, err := verifier.Verify(t.Context(), token)
			assert.ErrorIs(t, err, expected)
			assert.LessOrEqual(t, time.Since(startTime), maxDuration)
		}
		requireResult(valid, nil, 10*time.Millisecond)
		var requests sync.WaitGroup
		for range 200 {
			requests.Go(func() { requireResult(forged, webidentity.ErrInvalidToken, 300*time.Millisecond) })
			requireResult(valid, nil, 0)
			time.Sleep(5 * time.Millisecond)
		}
		requests.Wait()
		require.LessOrEqual(t, fetchCount.Load(), int64(6))
	})
}

func FuzzVerify(f *testing.F) {
	key := testissuer.GenerateKey(f)
	verifier := newOfflineVerifier(func() ([]jose.JSONWebKey, error) { return []jose.JSONWebKey{key.GetPublicKey()}, nil })
	// Without a key ID, no mutation waits for a fetch.
	valid := key.WithID("").SignToken(f, offlineURL, nil)
	f.Add(valid)
	f.Add("e30.e30.")
	f.Fuzz(func(t *testing.T, token string) {
		identity, err := verifier.Verify(t.Context(), token)
		if err == nil {
			require.Equal(t, testissuer.Subject, identity.Subject)
		} else {
			require.ErrorIs(t, err, webidentity.ErrInvalidToken)
		}
	})
}
