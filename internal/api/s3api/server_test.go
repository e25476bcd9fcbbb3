package s3api_test

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admission"
	"skerry/internal/api/s3api"
)

const (
	waitTimeout  = 20 * time.Second
	pollInterval = 10 * time.Millisecond
)

func TestStalledClientsDoNotBlockSmallRequests(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		controller := admission.NewController(admission.Options{MaxRequests: 1})
		f := newFixture(t, s3api.Options{Admission: controller})
		large := generateData(32 << 20)
		f.putObject("large", large)
		stalled := []net.Conn{
			f.sendPartially(f.buildRequest("GET /bucket/large", ""), 0),
			f.sendPartially(f.buildRequest("GET /bucket/large", "", "Range: bytes=1-"), 0),
			f.sendPartially(f.buildRequest("PUT /bucket/incomplete", large[:1000]), 1),
			f.sendPartially(f.buildRequest("PUT /bucket/incomplete", large[:1<<20]), 1),
		}
		waitForStats := func(expected admission.Stats) {
			require.Eventually(t, func() bool { return controller.Stats() == expected }, waitTimeout, pollInterval)
		}
		download, err := http.ReadResponse(bufio.NewReader(stalled[0]), nil)
		require.NoError(t, err)
		waitForStats(admission.Stats{})

		f.putObject("large", "overwritten")
		f.sendRequest("GET /bucket/large", "").expectBody("overwritten")
		f.readResponse(download, nil).expectBody(large)

		for _, conn := range stalled {
			require.NoError(t, conn.Close())
		}
		waitForStats(admission.Stats{})
		f.sendRequest("HEAD /bucket/incomplete", "").expectStatus("404")
	})
}

func TestObservations(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		observations := make(chan s3api.Observation, 8)
		f := newFixture(t, s3api.Options{Observe: func(o s3api.Observation) { observations <- o }})
		expectObservation := func(expected s3api.Observation) {
			actual := <-observations
			assert.LessOrEqual(t, actual.FirstByte, actual.Duration)
			actual.FirstByte, actual.Duration = 0, 0
			assert.Equal(t, expected, actual)
		}
		expectObservation(s3api.Observation{Operation: "CreateBucket", Status: 200})
		f.putObject("key", generateData(1<<20))
		expectObservation(s3api.Observation{Operation: "PutObject", Status: 200, Bulk: true, BytesReceived: 1 << 20})
		f.sendRequest("GET /bucket/key", "", "Range: bytes=0-9")
		expectObservation(s3api.Observation{Operation: "GetObject", Status: 206, BytesSent: 10})
		f.sendRequest("HEAD /bucket/absent", "")
		expectObservation(s3api.Observation{Operation: "HeadObject", Status: 404})
	})
}

func TestAbandonedRangeStopsReading(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		finished := make(chan s3api.Observation, 1)
		f := newFixture(t, s3api.Options{Observe: func(o s3api.Observation) {
			if o.Operation == "GetObject" {
				finished <- o
			}
		}})
		const size = 48 << 20
		f.putObject("large", generateData(size))
		conn := f.sendPartially(f.buildRequest("GET /bucket/large", "", "Range: bytes=1-"), 0)
		_, err := io.ReadFull(conn, make([]byte, 1000))
		require.NoError(t, err)
		require.NoError(t, conn.Close())
		assert.Equal(t, http.StatusPartialContent, (<-finished).Status)
		assert.Less(t, int(f.cluster.Nodes[0].Extents.Stats().ReadBytes), size/2)
	})
}

func TestCanceledWriteGetsAServerError(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		statuses := make(chan int, 1)
		f := newFixture(t, s3api.Options{Observe: func(o s3api.Observation) { statuses <- o.Status }})
		require.Equal(t, http.StatusOK, <-statuses)
		// net/http also cancels the request of a client that has closed only its sending side.
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		recorder := httptest.NewRecorder()
		f.handler.ServeHTTP(recorder, f.buildRequest("PUT /bucket/key", "data").WithContext(ctx))
		assert.Equal(t, http.StatusServiceUnavailable, recorder.Code)
		assert.Equal(t, 499, <-statuses)
	})
}
