package admin

import (
	"bytes"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"skerry/internal/api/audit"
	"skerry/internal/api/sigv4"
	"skerry/internal/object/access"
)

// maxBodyBytes bounds the body of an admin request.
const maxBodyBytes = 64 << 10

// ErrBadCredentials does not reveal whether the access key exists.
var ErrBadCredentials = errors.New("the access key or secret key is wrong")

// ErrTooManyLogins does not reveal whether the credentials are right.
var ErrTooManyLogins = errors.New("too many logins from this address have failed; try again")

// CheckSecret returns the access key id if secret, which r has sent, is its secret key.
func (s *CommandServer) CheckSecret(r *http.Request, id, secret string) (*access.Key, error) {
	ctx := r.Context()
	key, err := s.lookUpKey(ctx, id)
	if err != nil {
		return nil, err
	}
	isMatch := subtle.ConstantTimeCompare([]byte(key.Secret), []byte(secret)) == 1
	if s.options.Admission.AdmitLogin(ctx, r, string(key.Secret), isMatch) != nil {
		return nil, ErrTooManyLogins
	}
	if !isMatch {
		return nil, ErrBadCredentials
	}
	audit.GetEntry(ctx).SetAuthenticatedKey(key)
	return key, nil
}

func (s *CommandServer) lookUpKey(ctx context.Context, id string) (*access.Key, error) {
	audit.GetEntry(ctx).AccessKey = id
	key, err := s.options.Keys.LookupKey(ctx, id)
	if errors.Is(err, access.ErrUnknownKey) {
		return nil, ErrBadCredentials
	}
	return key, err
}

// RequireRole admits only requests that carry a key with role, as a SigV4
// signature or as HTTP Basic credentials.
func (s *CommandServer) RequireRole(role access.Role, next http.Handler) http.Handler {
	var verifier sigv4.Verifier
	// Browsers resend Basic credentials on requests that other sites trigger.
	next = http.NewCrossOriginProtection().Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Body = http.MaxBytesReader(w, r.Body, maxBodyBytes)
		key, err := s.authenticateRequest(&verifier, r)
		if err == nil {
			err = s.confirmKeyAfterBody(r, key)
		}
		switch {
		case errors.Is(err, access.ErrUnavailable):
			writeError(w, http.StatusServiceUnavailable, fmt.Errorf("%w; the root key works without quorum", err))
		case errors.Is(err, ErrTooManyLogins):
			writeError(w, http.StatusServiceUnavailable, err)
		case errors.Is(err, ErrInvalidRequest):
			writeError(w, http.StatusBadRequest, err)
		case err != nil:
			w.Header().Set("WWW-Authenticate", `Basic realm="Skerry"`)
			writeError(w, http.StatusUnauthorized, fmt.Errorf("authentication failed: %w", err))
		case !key.Role.Includes(role):
			writeError(w, http.StatusForbidden, fmt.Errorf("the access key has role %v, expected %v", key.Role, role))
		default:
			next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerExpiryKey{}, key.Expires)))
		}
	})
}

type callerExpiryKey struct{}

// getCallerExpiry returns the expiry of the key that RequireRole has admitted, or zero for none.
func getCallerExpiry(ctx context.Context) time.Time {
	expiry, _ := ctx.Value(callerExpiryKey{}).(time.Time)
	return expiry
}

// confirmKeyAfterBody buffers the body, which a client can delay beyond the revocation or expiry of key.
func (s *CommandServer) confirmKeyAfterBody(r *http.Request, key *access.Key) error {
	if err := bufferBody(r, r.Body); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	if r.ContentLength == 0 {
		return nil
	}
	_, err := s.lookUpKey(r.Context(), key.ID)
	return err
}

func bufferBody(r *http.Request, source io.Reader) error {
	body, err := io.ReadAll(source)
	r.Body = io.NopCloser(bytes.NewReader(body))
	return err
}

// authenticateRequest replaces a signed request's body by its verified content.
func (s *CommandServer) authenticateRequest(verifier *sigv4.Verifier, r *http.Request) (*access.Key, error) {
	if id, secret, isBasic := r.BasicAuth(); isBasic {
		return s.CheckSecret(r, id, secret)
	}
	entry := audit.GetEntry(r.Context())
	entry.AccessKey, entry.IsPresigned = sigv4.FindClaimedKey(r)
	var key *access.Key
	authorization, err := verifier.Verify(r, "", func(id string) (secret string, err error) {
		if key, err = s.lookUpKey(r.Context(), id); err != nil {
			return "", err
		}
		return string(key.Secret), nil
	})
	if key != nil && s.options.Admission.AdmitLogin(r.Context(), r, string(key.Secret), !errors.Is(err, sigv4.ErrSignatureMismatch)) != nil {
		return nil, ErrTooManyLogins
	}
	if err != nil {
		return nil, err
	}
	if authorization.IsVersion2 {
		return nil, sigv4.ErrUnsupportedScheme // It does not sign the arguments of a query or command.
	}
	if entry.IsPresigned && r.Method == http.MethodPost {
		return nil, errors.New("a command cannot be presigned, because the signature would not cover its body")
	}
	if s.options.Keys.HasExpired(authorization.ExpiresAt) {
		return nil, sigv4.ErrExpired // Verify has only the local clock.
	}
	payload, err := authorization.OpenPayload(r.Body, nil)
	if err != nil {
		return nil, err
	}
	if err := bufferBody(r, payload); err != nil {
		return nil, err
	}
	entry.SetAuthenticatedKey(key)
	return key, nil
}
