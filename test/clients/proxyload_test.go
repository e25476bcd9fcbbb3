package clients_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/test/cluster"
)

func TestProxyWithdrawsOverloadedServersWhileHalfRemain(t *testing.T) {
	t.Parallel()
	c := cluster.Initialize(t, cluster.Options{})
	serverCount := len(c.Endpoints)
	var overloadedCount atomic.Int64 // of the first servers
	for index := range c.Endpoints {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Server", strconv.Itoa(index))
			if int64(index) < overloadedCount.Load() {
				w.Header().Set(admin.OverloadedHeader, "true")
			}
		}))
		t.Cleanup(server.Close)
		c.Endpoints[index] = server.URL
	}
	endpoint := c.StartHAProxy("leastconn", "roundrobin")
	waitForServers := func(expectedCount int, omitted string) {
		c.WaitUntil(3*time.Minute, func() error {
			used := map[string]bool{}
			for range 8 * serverCount {
				time.Sleep(10 * time.Millisecond) // The requests span several health checks.
				response, err := c.HTTPClient.Head(endpoint + "/bucket/key")
				if err != nil {
					return err
				}
				require.NoError(t, response.Body.Close())
				used[response.Header.Get("Server")] = true
			}
			if len(used) != expectedCount || used[omitted] || used[""] {
				return fmt.Errorf("servers=%v, expectedCount=%d, omitted=%q", used, expectedCount, omitted)
			}
			return nil
		})
	}
	overloadedCount.Store(1)
	waitForServers(serverCount-1, "0")
	overloadedCount.Store(0)
	waitForServers(serverCount, "")
	overloadedCount.Store(int64(serverCount))
	waitForServers(serverCount/2, "")
}
