package metrics_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/api/metrics"
	"skerry/internal/api/s3api"
	"skerry/internal/testutil/testclient"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// fixture is a cluster of 4 servers with one bucket, and the S3 port of server0.
type fixture struct {
	*testnode.Cluster
	t       *testing.T
	handler http.Handler
}

func runWithCluster(t *testing.T, test func(*testing.T, fixture)) {
	virtualtime.Test(t, func(t *testing.T) {
		cluster := testnode.Start(t, testnode.Options{ServerCount: 4})
		f := fixture{cluster, t, cluster.Nodes[0].NewHTTPHandler(cluster.Config, slog.New(slog.DiscardHandler))}
		f.sendRequest(http.MethodPut, "/bucket", "", http.StatusOK)
		test(t, f)
	})
}

func (f fixture) sendRequest(method, target, body string, expectedStatus int) string {
	return testclient.NewForHandler(f.handler, testnode.AccessKey, testnode.SecretKey).RequireStatus(f.t, method, target, body, expectedStatus)
}

func (f fixture) scrapeMetrics() string {
	return f.sendRequest(http.MethodGet, metrics.Path, "", http.StatusOK)
}

func (f fixture) assertSamples(expected ...string) {
	f.t.Helper()
	lines := strings.Split(f.scrapeMetrics(), "\n")
	assert.Subset(f.t, lines, expected)
}

func TestScrapeRequiresCredentials(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f fixture) {
		for secret, expectedStatus := range map[string]int{
			"": http.StatusUnauthorized, "wrong": http.StatusUnauthorized, testnode.SecretKey: http.StatusOK,
		} {
			request, response := httptest.NewRequest(http.MethodGet, metrics.Path, nil), httptest.NewRecorder()
			if secret != "" {
				request.SetBasicAuth(testnode.AccessKey, secret)
			}
			f.handler.ServeHTTP(response, request)
			assert.Equal(t, expectedStatus, response.Code, "secret=%q", secret)
		}
	})
}

func TestRequestsCannotCreateLabelValues(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f fixture) {
		for index := range 20 {
			f.sendRequest(http.MethodPut, fmt.Sprint("/bucket/INPUT", index), "12345", http.StatusOK)
			f.sendRequest(fmt.Sprint("INPUT", index), "/bucket", "", http.StatusMethodNotAllowed)
			f.sendRequest(http.MethodGet, fmt.Sprint("/bucket?INPUT", index), "", http.StatusNotImplemented)
		}
		assert.NotContains(t, f.scrapeMetrics(), "INPUT")
		f.assertSamples(
			`skerry_s3_requests_total{code="200",operation="PutObject"} 20`,
			`skerry_s3_requests_total{code="405",operation="Unknown"} 20`,
			`skerry_s3_received_bytes_total{operation="PutObject"} 100`,
			`skerry_s3_first_byte_seconds_count{operation="PutObject"} 20`,
			`skerry_s3_request_duration_seconds_count{bulk="false",operation="PutObject"} 20`)
	})
}

func TestSetMetricsFollowServerFailures(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, f fixture) {
		f.WaitUntilHealthy()
		f.assertSamples(`skerry_cluster_state{state="healthy"} 1`, `skerry_set_failure_tolerance{set="0"} 1`)
		f.Stop(3)
		f.assertSamples(`skerry_cluster_state{state="degraded"} 1`, `skerry_set_failure_tolerance{set="0"} 0`,
			`skerry_set_has_quorum{set="0"} 1`, `skerry_peer_responsive{peer="server3"} 0`)
		f.Stop(2)
		f.assertSamples(`skerry_set_has_quorum{set="0"} 0`, `skerry_cluster_servers{state="unreachable"} 2`)
	})
}

func TestExtentMetricsCountObjectBytes(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, f fixture) {
		f.sendRequest(http.MethodPut, "/bucket/key", strings.Repeat("x", 200000), http.StatusOK)
		f.sendRequest(http.MethodGet, "/bucket/key", "", http.StatusOK)
		f.assertSamples("skerry_extent_written_bytes_total 200000", "skerry_extent_read_bytes_total 200000")
	})
}

func TestUploadMetricsAreCached(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, f fixture) {
		created := f.sendRequest(http.MethodPost, "/bucket/key?uploads", "", http.StatusOK)
		target := "/bucket/key?uploadId=" + regexp.MustCompile(`<UploadId>(.*)</UploadId>`).FindStringSubmatch(created)[1]
		f.sendRequest(http.MethodPut, target+"&partNumber=1", "12345", http.StatusOK)
		f.assertSamples("skerry_multipart_open_uploads 1", "skerry_multipart_held_bytes 5")
		f.sendRequest(http.MethodDelete, target, "", http.StatusNoContent)
		f.assertSamples("skerry_multipart_held_bytes 5")
		time.Sleep(5 * time.Minute)
		f.assertSamples("skerry_multipart_held_bytes 0")
	})
}

func BenchmarkObserveRequest(b *testing.B) {
	recorder := metrics.NewRecorder()
	observation := s3api.Observation{
		Operation: "GetObject", Status: http.StatusOK, Duration: 3 * time.Millisecond, FirstByte: time.Millisecond, BytesSent: 4096,
	}
	for b.Loop() {
		recorder.ObserveRequest(observation)
	}
}
