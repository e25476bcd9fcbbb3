package adminclient

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/base/clock"
	"skerry/internal/config"
	"skerry/internal/testutil/virtualtime"
)

// delayedHosts answers each request with 200 after the delay of its host.
type delayedHosts map[string]time.Duration

func (delays delayedHosts) RoundTrip(request *http.Request) (*http.Response, error) {
	if !clock.Sleep(request.Context(), delays[request.URL.Host]) {
		return nil, context.Cause(request.Context())
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestOverloadedServerIsSelectedWithoutWaitingForAPausedOne(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const overloadDelay = 5 * time.Second
		c := newClient(&http.Transport{}, []config.Credentials{{}}, config.DefaultRegion)
		c.http.Transport = delayedHosts{"127.0.0.1:1": time.Hour, "127.0.0.1:2": overloadDelay}
		start := time.Now()
		endpoint, err := c.selectEndpoint(t.Context(), []string{"http://127.0.0.1:1", "http://127.0.0.1:2"})
		require.NoError(t, err)
		require.Equal(t, "http://127.0.0.1:2", endpoint)
		require.Equal(t, probeStagger+overloadDelay, time.Since(start))
	})
}

// unreadyHosts answers each request with 503, and says whether its host was removed.
type unreadyHosts map[string]bool

func (isRemoved unreadyHosts) RoundTrip(request *http.Request) (*http.Response, error) {
	response := &http.Response{StatusCode: http.StatusServiceUnavailable, Header: http.Header{}, Body: http.NoBody}
	if isRemoved[request.URL.Host] {
		response.Header.Set(admin.RemovedHeader, "true")
	}
	return response, nil
}

func TestMemberIsSelectedBeforeARemovedServerInAnOutage(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := newClient(&http.Transport{}, []config.Credentials{{}}, config.DefaultRegion)
		c.http.Transport = unreadyHosts{"127.0.0.1:1": true}
		endpoints := []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}
		for index, expected := range endpoints {
			endpoint, err := c.selectEndpoint(t.Context(), endpoints[:index+1])
			require.NoError(t, err)
			require.Equal(t, expected, endpoint)
		}
	})
}
