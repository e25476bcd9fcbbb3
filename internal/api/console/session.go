package console

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"html/template"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"skerry/internal/api/admin"
	"skerry/internal/api/audit"
	"skerry/internal/config"
	"skerry/internal/object/access"
)

const (
	cookieName      = "skerry_session"
	sessionLifetime = 12 * time.Hour
	maxFormBytes    = 4 << 10
)

var errNoSession = errors.New("the request has no valid session")

// DeriveSessionKey returns Options.SessionKey. Sessions outlast a rotation of the cluster secret,
// which is safe because their signatures also cover the secret key.
func DeriveSessionKey(cluster *config.Config) []byte {
	return cluster.DeriveStableKey("console sessions")
}

// sessionManager issues and verifies signed cookies. It stores no sessions.
type sessionManager struct {
	Options
	loginPage *template.Template
}

func newSessionManager(options Options) *sessionManager {
	return &sessionManager{Options: options, loginPage: template.Must(template.ParseFS(files, "login.html"))}
}

// encodeSession returns a cookie value. Its signature covers key.Secret, so
// rotating the secret ends the session.
func (m *sessionManager) encodeSession(key *access.Key, expiresAt int64) string {
	signature := hmac.New(sha256.New, m.SessionKey)
	fmt.Fprintf(signature, "skerry console session v1 %q %q %d", key.ID, string(key.Secret), expiresAt)
	return url.Values{
		"key": {key.ID}, "expires": {strconv.FormatInt(expiresAt, 10)}, "signature": {hex.EncodeToString(signature.Sum(nil))},
	}.Encode()
}

// verifySession looks up the session's key on every request, so that revocation applies.
func (m *sessionManager) verifySession(r *http.Request) error {
	cookie, err := r.Cookie(cookieName)
	if err != nil {
		return errNoSession
	}
	fields, _ := url.ParseQuery(cookie.Value) // A malformed value fails the comparison below.
	expiresAt, err := strconv.ParseInt(fields.Get("expires"), 10, 64)
	if err != nil || time.Now().Unix() >= expiresAt {
		return errNoSession
	}
	entry := audit.GetEntry(r.Context())
	entry.AccessKey = fields.Get("key")
	key, err := m.Keys.LookupKey(r.Context(), fields.Get("key"))
	if errors.Is(err, access.ErrUnknownKey) || err == nil && !hmac.Equal([]byte(cookie.Value), []byte(m.encodeSession(key, expiresAt))) {
		return errNoSession
	}
	if err == nil {
		entry.SetAuthenticatedKey(key)
	}
	return err
}

// requireSession admits requests with a session, or with the credentials of the admin API.
func (m *sessionManager) requireSession(next http.HandlerFunc) http.Handler {
	checkCredentials := m.Admin.RequireRole(access.Monitor, next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			checkCredentials.ServeHTTP(w, r)
		} else if err := m.verifySession(r); err != nil {
			m.rejectRequest(w, err)
		} else {
			next(w, r)
		}
	})
}

func (m *sessionManager) logIn(w http.ResponseWriter, r *http.Request) {
	r.Body = http.MaxBytesReader(w, r.Body, maxFormBytes)
	key, err := m.Admin.CheckSecret(r, r.PostFormValue("access_key"), r.PostFormValue("secret_key"))
	switch {
	case err != nil:
		m.rejectRequest(w, err)
	case !key.Role.Includes(access.Monitor):
		m.serveLoginPage(w, http.StatusForbidden, fmt.Sprintf("This key has role %v. The console requires role %v or %v.", key.Role, access.Admin, access.Monitor))
	default:
		redirectWithCookie(w, r, m.encodeSession(key, time.Now().Add(sessionLifetime).Unix()), int(sessionLifetime.Seconds()))
	}
}

func (m *sessionManager) logOut(w http.ResponseWriter, r *http.Request) {
	_ = m.verifySession(r) // This only names the key in the audit log.
	redirectWithCookie(w, r, "", -1)
}

func redirectWithCookie(w http.ResponseWriter, r *http.Request, value string, maxAgeSeconds int) {
	http.SetCookie(w, &http.Cookie{
		Name: cookieName, Value: value, Path: Path, MaxAge: maxAgeSeconds, HttpOnly: true, SameSite: http.SameSiteStrictMode,
		Secure: r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https",
	})
	http.Redirect(w, r, Path, http.StatusSeeOther)
}

func (m *sessionManager) rejectRequest(w http.ResponseWriter, cause error) {
	switch {
	case errors.Is(cause, errNoSession):
		m.serveLoginPage(w, http.StatusUnauthorized, "")
	case errors.Is(cause, admin.ErrBadCredentials):
		m.serveLoginPage(w, http.StatusUnauthorized, "The access key or secret key is wrong.")
	case errors.Is(cause, admin.ErrTooManyLogins):
		m.serveLoginPage(w, http.StatusServiceUnavailable, "Too many logins from this address have failed. Try again.")
	default:
		m.serveLoginPage(w, http.StatusServiceUnavailable, "Stored access keys are unavailable. The root key works without quorum.")
	}
}

func (m *sessionManager) serveLoginPage(w http.ResponseWriter, status int, message string) {
	// Status 401 requires a challenge. A Basic one would replace the form by the browser's dialog.
	w.Header().Set("WWW-Authenticate", `Cookie realm="Skerry"`)
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.WriteHeader(status)
	_ = m.loginPage.Execute(w, message) // Fails only if the client has disconnected.
}
