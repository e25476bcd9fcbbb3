package s3api

import (
	"encoding/xml"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/httpserver"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/testhttp"
	"skerry/internal/testutil/virtualtime"
)

func TestOnlyALongOperationSendsWhitespace(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		for duration, expected := range map[time.Duration]string{24 * time.Second: "", 41 * time.Second: "   "} {
			recorder := httptest.NewRecorder()
			r := newRequest(NewHandler(Options{}), recorder, httptest.NewRequest(http.MethodPut, "/", nil))
			result, err := runWithKeepAlive(r, func() (string, error) {
				time.Sleep(duration)
				return "text", nil
			})
			require.NoError(t, err)
			assert.Equal(t, expected == "", recorder.Body.Len() == 0)
			require.NoError(t, writeXML(r, "Result", result))
			assert.Equal(t, xml.Header+expected+`<Result xmlns="`+xmlNamespace+`">text</Result>`, recorder.Body.String())
		}
	})
}

func TestFailureAfterStatus200LeavesTheResponseIncomplete(t *testing.T) {
	headerReceived := make(chan struct{})
	handler := http.HandlerFunc(func(w http.ResponseWriter, httpRequest *http.Request) {
		r := newRequest(NewHandler(Options{}), w, httpRequest)
		r.started = r.started.Add(-keepAliveDelay)
		_, err := runWithKeepAlive(r, func() (string, error) {
			<-headerReceived
			return "", s3error.ErrPreconditionFailed
		})
		r.writeError(err)
	})
	response, err := http.Get("http://" + testhttp.StartServer(t, httpserver.Options{Handler: handler}))
	close(headerReceived)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	assert.Equal(t, http.StatusOK, response.StatusCode)
	assert.Contains(t, string(body), "<Error><Code>PreconditionFailed</Code>")
	assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
}
