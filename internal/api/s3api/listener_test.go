package s3api_test

import (
	"bufio"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admission"
	"skerry/internal/api/httpserver"
	"skerry/internal/api/s3api"
)

// newLimitedFixture has gates for one transfer in each direction, and opens a connection for each request.
func newLimitedFixture(t *testing.T, maxConnections int) *fixture {
	healthCheck := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	f := newFixture(t, s3api.Options{Internal: healthCheck, Admission: admission.NewController(admission.Options{MaxBufferedBytes: 2 << 20})})
	f.startServer(httpserver.Options{Handler: f.handler, MaxConnections: maxConnections})
	f.client = &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DialContext: f.dial, DisableKeepAlives: true}}
	return f
}

// startStalledUpload sends no byte of the body. It returns 100 once the server reads it, or the status of a refusal.
func (f *fixture) startStalledUpload(size int) (status int) {
	conn := f.sendPartially(f.buildRequest("PUT /bucket/stalled", generateData(size), "Expect: 100-continue"), size)
	require.NoError(f.t, conn.SetReadDeadline(time.Now().Add(waitTimeout)))
	return f.readResponse(http.ReadResponse(bufio.NewReader(conn), nil)).status
}

func TestIdleConnectionsDoNotLockOutClients(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const maxConnections = 8
		f := newLimitedFixture(t, maxConnections)
		large := generateData(16 << 20)
		// The client's timeout is a limit for the small requests below, and this upload only prepares them.
		f.readResponse(f.client.Transport.RoundTrip(f.buildRequest("PUT /bucket/large", large))).expectStatus("200")
		download, err := http.ReadResponse(bufio.NewReader(f.sendPartially(f.buildRequest("GET /bucket/large", ""), 0)), nil)
		require.NoError(t, err)
		for _, sent := range []string{
			"", "GET / HTTP/1.1\r\nHo", "GET / HTTP/1.1\r\nHost: a\r\n\r\n", "PUT /bucket/key HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n",
		} {
			for range 2 * maxConnections {
				_, err := io.WriteString(f.dialServer(), sent)
				require.NoError(t, err)
			}
			f.putObject("key", "data")
		}
		f.readResponse(download, nil).expectBody(large)
	})
}

func TestStalledRequestsLeaveRoomForOthers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const largeSize, smallSize = 200 << 10, 1000
		f := newLimitedFixture(t, 8) // of which 7 can be active, and 6 can be transfers
		for range 4 {
			require.Equal(t, http.StatusContinue, f.startStalledUpload(largeSize))
		}
		f.putObject("large", generateData(largeSize))
		for range 2 {
			require.Equal(t, http.StatusContinue, f.startStalledUpload(largeSize))
		}
		assert.Equal(t, http.StatusServiceUnavailable, f.startStalledUpload(largeSize))
		assert.Equal(t, http.StatusContinue, f.startStalledUpload(smallSize))
		assert.Equal(t, http.StatusServiceUnavailable, f.startStalledUpload(smallSize))
		f.withSigner(nil).sendRequest("GET /-/health", "").expectStatus("200")
	})
}

func TestBusyConnectionYieldsToAWaitingClient(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newLimitedFixture(t, 1)
		busy := f.dialServer()
		sendOnBusyConnection := func() (isClosed bool) {
			r := f.buildRequest("HEAD /bucket", "")
			if r.Write(busy) != nil {
				return true
			}
			received, err := http.ReadResponse(bufio.NewReader(busy), r)
			return err != nil || received.Body.Close() != nil || received.Close
		}
		require.False(t, sendOnBusyConnection())
		waiting := f.sendPartially(f.buildRequest("GET /bucket", ""), 0)
		require.Eventually(t, sendOnBusyConnection, waitTimeout, pollInterval)
		f.readResponse(http.ReadResponse(bufio.NewReader(waiting), nil)).expectStatus("200")
	})
}

func TestExcessConnectionWaitsForAnActiveOne(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const size = 1000
		f := newLimitedFixture(t, 1)
		active := f.sendPartially(f.buildRequest("PUT /bucket/stalled", generateData(size), "Expect: 100-continue"), size)
		f.readResponse(http.ReadResponse(bufio.NewReader(active), nil)).expectStatus("100")

		waiting := f.sendPartially(f.buildRequest("GET /bucket", ""), 0)
		require.NoError(t, waiting.SetReadDeadline(time.Now().Add(500*time.Millisecond)))
		_, err := waiting.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		require.NoError(t, active.Close())
		require.NoError(t, waiting.SetReadDeadline(time.Now().Add(waitTimeout)))
		f.readResponse(http.ReadResponse(bufio.NewReader(waiting), nil)).expectStatus("200")
	})
}
