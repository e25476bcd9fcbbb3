package console_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/console"
	"skerry/internal/object/access"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// endpoint is the S3 port of one server.
type endpoint struct{ http.Handler }

func newEndpoint(cluster *testnode.Cluster, server int) endpoint {
	return endpoint{cluster.Nodes[server].NewHTTPHandler(cluster.Config, slog.New(slog.DiscardHandler))}
}

func runWithCluster(t *testing.T, test func(*testing.T, *testnode.Cluster, endpoint)) {
	virtualtime.Test(t, func(t *testing.T) {
		cluster := testnode.Start(t, testnode.Options{ServerCount: 4})
		test(t, cluster, newEndpoint(cluster, 0))
	})
}

func (e endpoint) sendRequest(request *http.Request) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	e.ServeHTTP(response, request)
	return response
}

func (e endpoint) getPath(path string, cookies ...*http.Cookie) *httptest.ResponseRecorder {
	request := httptest.NewRequest(http.MethodGet, console.Path+path, nil)
	for _, cookie := range cookies {
		request.AddCookie(cookie)
	}
	return e.sendRequest(request)
}

func newLoginRequest(id, secret string) *http.Request {
	form := url.Values{"access_key": {id}, "secret_key": {secret}}
	request := httptest.NewRequest(http.MethodPost, "https://skerry.test"+console.Path, strings.NewReader(form.Encode()))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	return request
}

func (e endpoint) logIn(t *testing.T, id, secret string) *http.Cookie {
	response := e.sendRequest(newLoginRequest(id, secret))
	require.Equal(t, http.StatusSeeOther, response.Code)
	return response.Result().Cookies()[0]
}

func TestDataRequiresASessionFromAnyServer(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testnode.Cluster, e endpoint) {
		cookie := newEndpoint(cluster, 1).logIn(t, testnode.AccessKey, testnode.SecretKey)
		assert.Contains(t, cookie.String(), "Path=/-/console/; Max-Age=43200; HttpOnly; Secure; SameSite=Strict")
		assert.NotContains(t, cookie.Value, testnode.SecretKey)
		for _, path := range []string{"", "api/status", "api/traffic", "api/contention"} {
			anonymous := e.getPath(path)
			assert.Equal(t, http.StatusUnauthorized, anonymous.Code, path)
			assert.Contains(t, anonymous.Header().Get("Content-Security-Policy"), "default-src 'none'", path)
			assert.Equal(t, http.StatusOK, e.getPath(path, cookie).Code, path)
		}
		assert.Equal(t, http.StatusBadRequest, e.getPath("api/traffic?since=x", cookie).Code)
		assert.Equal(t, http.StatusBadRequest, e.getPath("assets/..%2Flogin.html").Code)
	})
}

func TestSessionDoesNotAuthorizeTheAdminAPI(t *testing.T) {
	runWithCluster(t, func(t *testing.T, _ *testnode.Cluster, e endpoint) {
		request := httptest.NewRequest(http.MethodGet, "/-/admin/keys", nil)
		request.AddCookie(e.logIn(t, testnode.AccessKey, testnode.SecretKey))
		assert.Equal(t, http.StatusUnauthorized, e.sendRequest(request).Code)
	})
}

func TestInvalidLoginsSetNoCookie(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testnode.Cluster, e endpoint) {
		key, err := cluster.Nodes[0].Keys.CreateKey(t.Context(), access.CreateRequest{Role: access.ReadWrite})
		require.NoError(t, err)
		crossSite := newLoginRequest(testnode.AccessKey, testnode.SecretKey)
		crossSite.Header.Set("Sec-Fetch-Site", "cross-site")
		for name, test := range map[string]struct {
			request        *http.Request
			expectedStatus int
		}{
			"empty form":     {newLoginRequest("", ""), http.StatusUnauthorized},
			"oversized form": {newLoginRequest(testnode.AccessKey, strings.Repeat("x", 1<<20)), http.StatusUnauthorized},
			"wrong secret":   {newLoginRequest(testnode.AccessKey, "wrong"), http.StatusUnauthorized},
			"unknown key":    {newLoginRequest("UNKNOWN", testnode.SecretKey), http.StatusUnauthorized},
			"non-admin key":  {newLoginRequest(key.ID, string(key.Secret)), http.StatusForbidden},
			"cross-site":     {crossSite, http.StatusForbidden},
		} {
			response := e.sendRequest(test.request)
			assert.Equal(t, test.expectedStatus, response.Code, name)
			assert.Empty(t, response.Result().Cookies(), name)
		}
	})
}

func TestModifiedExpiredAndRevokedSessionsAreRejected(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testnode.Cluster, e endpoint) {
		key, err := cluster.Nodes[0].Keys.CreateKey(t.Context(), access.CreateRequest{Role: access.Admin})
		require.NoError(t, err)
		cookie := e.logIn(t, key.ID, string(key.Secret))
		getStatusCode := func(value string) int { return e.getPath("", &http.Cookie{Name: cookie.Name, Value: value}).Code }
		assert.Equal(t, http.StatusUnauthorized, getStatusCode(strings.Replace(cookie.Value, key.ID, testnode.AccessKey, 1)))
		assert.Equal(t, http.StatusUnauthorized, getStatusCode(strings.Replace(cookie.Value, "expires=", "expires=9", 1)))
		assert.Equal(t, http.StatusUnauthorized, getStatusCode("%zz"))

		expiring := console.EncodeSession(console.DeriveSessionKey(cluster.Config), key, time.Now().Unix()+1)
		assert.Equal(t, http.StatusOK, getStatusCode(expiring))
		time.Sleep(time.Second)
		assert.Equal(t, http.StatusUnauthorized, getStatusCode(expiring))

		assert.Equal(t, http.StatusOK, getStatusCode(cookie.Value))
		require.NoError(t, cluster.Nodes[1].Keys.RevokeKey(t.Context(), key.ID))
		time.Sleep(access.MaxRevocationDelay)
		assert.Equal(t, http.StatusUnauthorized, getStatusCode(cookie.Value))
	})
}

func TestRootKeyLogsInWithoutQuorum(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testnode.Cluster, e endpoint) {
		cluster.Stop(2)
		cluster.Stop(3)
		response := e.getPath("api/status", e.logIn(t, testnode.AccessKey, testnode.SecretKey))
		assert.Contains(t, response.Body.String(), `{"state":"unavailable"`)
	})
}
