package load

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/kv/protocol"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/testutil/virtualtime"
)

func TestVersionsOfAHotKeyKeepUp(t *testing.T) {
	const manifestSize, rate = 4 << 10, 1000
	virtualtime.Test(t, func(t *testing.T) {
		c := startCluster(t, heal.Settings{})
		require.NoError(t, c.GetRunningNode().Buckets.SetVersioning(t.Context(), bucket, protocol.VersioningEnabled))
		sender := c.createClient("pipeline")
		body := bytes.Repeat([]byte{1}, manifestSize)
		writes := c.startGenerator(rate, c.generateKeys("manifest", busySet, 1), func(key string) bool {
			return sender.sendRequest(request{method: http.MethodPut, target: "/" + key, body: body}).Code == http.StatusOK
		})
		time.Sleep(time.Second)
		period := measureInterval("overwrites", func() {
			time.Sleep(2 * time.Second)
			assert.Equal(t, health.Healthy, c.GetStatus().State, "rows that every disk has are no backlog")
		})
		writes.stop()
		result := writes.summarizeInterval(period)
		assert.Zero(t, result.failureCount)
		assert.Less(t, result.p99, 150*time.Millisecond)
	})
}
