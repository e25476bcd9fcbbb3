package admin_test

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/api/sigv4"
	"skerry/internal/object/access"
	"skerry/internal/testutil/testnode"
)

func buildKeyCreation(body io.Reader) *http.Request {
	return httptest.NewRequest(http.MethodPost, admin.APIPrefix+"keys/create", body)
}

func serveAdminRequest(c *testnode.Cluster, request *http.Request) (status int) {
	routes, response := http.NewServeMux(), httptest.NewRecorder()
	c.Nodes[0].Admin.RegisterRoutes(routes)
	c.Nodes[0].Audit.WrapHandler(routes).ServeHTTP(response, request)
	return response.Code
}

func TestCommandWhoseBodyFollowsTheRevocationIsRefused(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testnode.Cluster, service *admin.CommandServer) {
		key, err := service.CreateKey(t.Context(), admin.KeyRequest{Role: "admin"})
		require.NoError(t, err)
		body, client := io.Pipe()
		defer body.Close()
		request := buildKeyCreation(body)
		request.SetBasicAuth(key.AccessKey, key.SecretKey)
		go func() {
			defer client.Close()
			time.Sleep(time.Second)
			assert.NoError(t, c.Nodes[1].Keys.RevokeKey(t.Context(), key.AccessKey))
			time.Sleep(access.MaxRevocationDelay)
			_, _ = io.WriteString(client, `{"role":"admin"}`)
		}()
		assert.Equal(t, http.StatusUnauthorized, serveAdminRequest(c, request))
	})
}

func TestNoKeyOutlastsTheKeyThatCreatesIt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testnode.Cluster, service *admin.CommandServer) {
		key, err := service.CreateKey(t.Context(), admin.KeyRequest{Role: "admin", Expires: time.Now().Add(time.Hour)})
		require.NoError(t, err)
		for expiry, expected := range map[time.Time]int{{}: 400, key.Expires.Add(time.Second): 400, key.Expires: 200} {
			request := buildKeyCreation(strings.NewReader(`{"role":"admin","expires":"` + expiry.Format(time.RFC3339) + `"}`))
			request.SetBasicAuth(key.AccessKey, key.SecretKey)
			assert.Equal(t, expected, serveAdminRequest(c, request), "expiry=%v", expiry)
		}
	})
}

func TestPresignedCommandIsRefused(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testnode.Cluster, _ *admin.CommandServer) {
		request := buildKeyCreation(strings.NewReader(`{"role":"admin"}`))
		sigv4.NewSigner(testnode.AccessKey, testnode.SecretKey, sigv4.DefaultRegion).Presign(request, time.Hour)
		assert.Equal(t, http.StatusUnauthorized, serveAdminRequest(c, request))
	})
}

func TestWrongSecretsDoNotLockOutTheRootKey(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testnode.Cluster, _ *admin.CommandServer) {
		handler := c.Nodes[0].NewHTTPHandler(c.Config, slog.New(slog.DiscardHandler))
		setBasicAuth := func(request *http.Request, secret string) { request.SetBasicAuth(testnode.AccessKey, secret) }
		signRequest := func(request *http.Request, secret string) {
			sigv4.NewSigner(testnode.AccessKey, secret, sigv4.DefaultRegion).Sign(request, sigv4.HashPayload(nil))
		}
		for _, login := range []struct {
			path           string
			addCredentials func(*http.Request, string)
			failureStatus  int
		}{
			{admin.APIPrefix + "config", setBasicAuth, http.StatusUnauthorized},
			{admin.APIPrefix + "config", signRequest, http.StatusUnauthorized},
			{"/", signRequest, http.StatusForbidden},
		} {
			sendLogin := func(secret string) (status int) {
				request, response := httptest.NewRequest(http.MethodGet, login.path, nil), httptest.NewRecorder()
				login.addCredentials(request, secret)
				handler.ServeHTTP(response, request)
				return response.Code
			}
			start := time.Now()
			for range 200 {
				require.Equal(t, login.failureStatus, sendLogin("wrong"))
			}
			assert.Equal(t, http.StatusOK, sendLogin(testnode.SecretKey))
			assert.GreaterOrEqual(t, time.Since(start), time.Second, "201 logins to path=%s", login.path)
		}
	})
}
