package s3api_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admission"
	"skerry/internal/api/s3api"
)

func TestSlowSmallUploadsLeaveRoomForRequests(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newLimitedFixture(t, 16) // of which 14 can be active, and 13 can wait for their clients
		for range 13 {
			require.Equal(t, http.StatusContinue, f.startStalledUpload(1000))
		}
		excess := f.sendPartially(f.buildRequest("PUT /bucket/stalled", "data"), 1)
		require.NoError(t, excess.SetReadDeadline(time.Now().Add(waitTimeout)))
		_, err := excess.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		require.Eventually(t, func() bool { return f.sendRequest("HEAD /bucket", "").status == http.StatusOK }, waitTimeout, pollInterval)
	})
}

// observedWriter calls observeWrite where a response could wait for its client.
type observedWriter struct {
	*httptest.ResponseRecorder
	observeWrite func()
}

func (w observedWriter) Write(p []byte) (int, error) {
	w.observeWrite()
	return w.ResponseRecorder.Write(p)
}

func TestResponseOfDeleteObjectsHoldsNoCapacity(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		controller := admission.NewController(admission.Options{})
		f := newFixture(t, s3api.Options{Admission: controller})
		writer := observedWriter{httptest.NewRecorder(), func() { assert.Zero(t, controller.Stats()) }}
		document := "<Delete>" + strings.Repeat("<Object><Key>key</Key></Object>"+strings.Repeat(" ", 10<<10), 20) + "</Delete>"
		f.handler.ServeHTTP(writer, f.buildRequest("POST /bucket?delete", document))
		assert.Equal(t, http.StatusOK, writer.Code)
	})
}
