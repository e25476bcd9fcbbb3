package s3api_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/audit"
	"skerry/internal/api/s3api"
)

func TestAuditLogHasRunningDownloadsAndTheKeysOfSkewedRequests(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
		outputs, err := audit.OpenFiles(directory, "server", 128<<20, logger)
		require.NoError(t, err)
		log := audit.NewLog(audit.Options{Outputs: outputs, Logger: logger})
		t.Cleanup(log.Close)
		waitForLine := func(fileName, pattern string) {
			require.EventuallyWithT(t, func(attempt *assert.CollectT) {
				lines, _ := os.ReadFile(filepath.Join(directory, fileName))
				assert.Regexp(attempt, pattern, string(lines))
			}, waitTimeout, pollInterval)
		}
		f, accessKeyID := newFixture(t, s3api.Options{Audit: log}).createWriter()
		f.putObject("large", generateData(8<<20))
		download := f.sendPartially(f.buildRequest("GET /bucket/large", ""), 0)
		waitForLine("server.jsonl", accessKeyID+`.*"DownloadRunning".*"large"`)
		require.NoError(t, download.Close())
		waitForLine("server.jsonl", `"GetObject"`)

		f.clockSkew = time.Hour
		f.sendRequest("GET /bucket/large", "").expectStatus("403 RequestTimeTooSkewed")
		waitForLine("server.unauthenticated.jsonl", accessKeyID)
	})
}
