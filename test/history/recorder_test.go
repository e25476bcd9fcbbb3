package history

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestRecorderDetectsWrongResponses(t *testing.T) {
	for name, test := range map[string]struct {
		// alterBody returns nil for the status 500.
		alterBody     func([]byte) []byte
		expectedError string
	}{
		"correct":        {func(body []byte) []byte { return body }, ""},
		"flipped bit":    {func(body []byte) []byte { body[60] ^= 1; return body }, "wrong content"},
		"shortened":      {func(body []byte) []byte { return body[:99] }, "Content-Length"},
		"internal error": {func([]byte) []byte { return nil }, "status=500"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, read := range []func(*Recorder){
				func(r *Recorder) { r.Get(0, "key") },
				func(r *Recorder) { r.GetRange(0, "key", 50, 100) },
			} {
				recorder := NewRecorder(Options{Endpoints: []string{serveOneObject(t, test.alterBody)}, Bucket: "bucket"})
				t.Cleanup(recorder.Close)
				recorder.Put(0, Write{Key: "key", Size: 100})
				read(recorder)
				if err := recorder.Check(); test.expectedError == "" {
					assert.NoError(t, err)
				} else {
					assert.ErrorContains(t, err, test.expectedError)
				}
			}
		})
	}
}

func TestRecorderClassifiesRefusedWrites(t *testing.T) {
	for status, expected := range map[int]Outcome{
		http.StatusBadRequest: Failed, http.StatusForbidden: Failed, http.StatusInsufficientStorage: Failed, http.StatusServiceUnavailable: Unknown,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		t.Cleanup(server.Close)
		recorder := NewRecorder(Options{Endpoints: []string{server.URL}, Bucket: "bucket"})
		t.Cleanup(recorder.Close)
		assert.Equal(t, expected, recorder.Put(0, Write{Key: "key"}).Outcome, "status=%d", status)
	}
}

func serveOneObject(t *testing.T, alterBody func([]byte) []byte) (url string) {
	var stored atomic.Pointer[[]byte]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			body, err := io.ReadAll(r.Body)
			assert.NoError(t, err)
			stored.Store(&body)
			return
		}
		w.Header().Set("ETag", quoteETag(computeETag(*stored.Load(), false)))
		if body := alterBody(bytes.Clone(*stored.Load())); body != nil {
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
		} else {
			w.WriteHeader(http.StatusInternalServerError)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}
