package s3api_test

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admission"
	"skerry/internal/api/s3api"
	"skerry/internal/api/sigv4"
	"skerry/internal/format/recordname"
	"skerry/internal/object/access"
	"skerry/internal/object/lifecycle"
)

// createWriter returns a copy of f that signs with a new read-write key.
func (f *fixture) createWriter() (writer *fixture, accessKeyID string) {
	key, err := f.cluster.Nodes[0].Keys.CreateKey(f.t.Context(), access.CreateRequest{Role: access.ReadWrite})
	require.NoError(f.t, err)
	return f.withSigner(sigv4.NewSigner(key.ID, string(key.Secret), sigv4.DefaultRegion)), key.ID
}

func TestUploadThatOutlastsItsKeyDoesNotApply(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		keys := f.cluster.Nodes[0].Keys
		for _, size := range []int{1000, 200 << 10} {
			writer, accessKeyID := f.createWriter()
			body := generateData(size)
			conn := f.sendPartially(writer.buildRequest("PUT /bucket/key", body, "Expect: 100-continue"), size)
			responses := bufio.NewReader(conn)
			f.readResponse(http.ReadResponse(responses, nil)).expectStatus("100")
			require.NoError(t, keys.RevokeKey(t.Context(), accessKeyID))
			require.Eventually(t, func() bool {
				_, err := keys.LookupKey(t.Context(), accessKeyID)
				return err != nil
			}, waitTimeout, pollInterval)
			_, _ = io.WriteString(conn, body) // The server may have ended the request already.
			if received, err := http.ReadResponse(responses, nil); err == nil {
				assert.Contains(t, []int{http.StatusForbidden, http.StatusServiceUnavailable}, received.StatusCode)
				_ = received.Body.Close()
			}
			f.sendRequest("HEAD /bucket/key", "").expectStatus("404")
		}
	})
}

func TestRevocationCancelsAWaitingRequest(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		controller := admission.NewController(admission.Options{MaxBufferedBytes: 2 << 20})
		f := newFixture(t, s3api.Options{Admission: controller})
		f.putObject("source", "data")
		ticket := controller.NewTicket()
		require.NoError(t, ticket.ReserveBuffers(t.Context(), admission.Uploads, 1<<20))
		defer ticket.Release()
		writer, accessKeyID := f.createWriter()
		request, recorder, finished := writer.buildRequest("PUT /bucket/copy", "", "x-amz-copy-source: bucket/source"), httptest.NewRecorder(), make(chan struct{})
		go func() {
			defer close(finished)
			f.handler.ServeHTTP(recorder, request)
		}()
		require.Eventually(t, func() bool { return controller.Stats().QueuedRequests == 1 }, waitTimeout, time.Millisecond)
		require.NoError(t, f.cluster.Nodes[0].Keys.RevokeKey(t.Context(), accessKeyID))
		<-finished
		assert.Equal(t, http.StatusServiceUnavailable, recorder.Code)
		assert.Contains(t, recorder.Body.String(), "revoked")
	})
}

func TestStoredRulesNameTheirAccessKey(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		writer, accessKeyID := newFixture(t, s3api.Options{}).createWriter()
		writer.sendRequest("PUT /bucket?lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/>"+
			"<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration><?access-key other?>").expectStatus("200")
		document, err := writer.cluster.Nodes[0].Buckets.GetBucketConfiguration(t.Context(), "bucket", recordname.KindLifecycle)
		require.NoError(t, err)
		assert.Equal(t, accessKeyID, lifecycle.FindAuthor(document))
	})
}

func TestRulesOfARevokedKeyAreNotAnnounced(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.putObject("key", "data")
		writer, accessKeyID := f.createWriter()
		writer.sendRequest("PUT /bucket?lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/>"+
			"<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>").expectStatus("200")
		isAnnounced := func() bool { return f.sendRequest("HEAD /bucket/key", "").header.Get("X-Amz-Expiration") != "" }
		require.Eventually(t, isAnnounced, waitTimeout, pollInterval)
		require.NoError(t, f.cluster.Nodes[0].Keys.RevokeKey(t.Context(), accessKeyID))
		require.Eventually(t, func() bool { return !isAnnounced() }, waitTimeout, pollInterval)
	})
}

func TestReadWaitsForAnOutageOnlyOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.putObject("key", "data")
		f.sendRequest("GET /bucket/key", "").expectStatus("200")
		for set := range f.cluster.Topology.Sets {
			f.cluster.DetachSet(set)
		}
		started := time.Now()
		f.sendRequest("GET /bucket/key", "").expectStatus("503 ServiceUnavailable")
		require.Less(t, time.Since(started), 5*time.Second)
	})
}
