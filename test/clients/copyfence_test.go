package clients_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// delayOnce returns the URL of a proxy to s that calls delay for the first request that isSelected accepts, and only then forwards it,
// even if its client has disconnected. With isStreamed, the server gets the headers and the start of the body before the delay.
// waitForResponse returns when the server has answered that request.
func (s *session) delayOnce(isSelected func(*http.Request) bool, isStreamed bool, delay func()) (proxyURL string, waitForResponse func()) {
	target, err := url.Parse(s.endpoint)
	require.NoError(s.t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	var hasDelayed atomic.Bool
	var delayedRequest sync.WaitGroup
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !isSelected(r) || hasDelayed.Swap(true) {
			proxy.ServeHTTP(w, r)
			return
		}
		delayedRequest.Add(1)
		defer delayedRequest.Done()
		r.Header.Del("Expect")
		if isStreamed {
			r.Body = io.NopCloser(io.MultiReader(io.LimitReader(r.Body, 1<<10), emptyReader(delay), r.Body))
		} else {
			r.Body = io.NopCloser(bytes.NewReader(s.readBody(r.Body)))
			delay()
		}
		ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context())) // The proxy would otherwise watch the connection itself.
		defer cancel()
		proxy.ServeHTTP(w, r.WithContext(ctx))
	}))
	s.t.Cleanup(server.Close)
	return server.URL, func() {
		require.True(s.t, hasDelayed.Load(), "no request was selected")
		delayedRequest.Wait()
	}
}

// emptyReader calls itself when it is read.
type emptyReader func()

func (r emptyReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func matchRequest(method, key, queryParameter string) func(*http.Request) bool {
	return func(r *http.Request) bool {
		return r.Method == method && r.URL.Path == "/genomes/"+key && strings.Contains(r.URL.RawQuery, queryParameter)
	}
}

func isListingOfAllObjects(r *http.Request) bool {
	return strings.HasPrefix(r.URL.RawQuery, "list-type=2&prefix=&")
}

func TestNoEarlierRunChangesTheDestinationAfterTheSwitch(t *testing.T) {
	isUpload := matchRequest(http.MethodPut, "sample", "")
	for name, testCase := range map[string]struct {
		step                         string
		isDelayed                    func(*http.Request) bool
		sampleSize                   int
		isStreamed, isKilled, isBack bool
	}{
		"switch before its listing":    {step: "switch", isDelayed: isListingOfAllObjects},
		"copy before its listing":      {step: "copy", isDelayed: isListingOfAllObjects},
		"PUT of a deleted key":         {step: "copy", isDelayed: isUpload},
		"PUT of a killed copy":         {step: "copy", isDelayed: isUpload, isKilled: true},
		"PUT within its body":          {step: "copy", isDelayed: isUpload, sampleSize: 15 << 20, isStreamed: true},
		"completion of an upload":      {step: "copy", isDelayed: matchRequest(http.MethodPost, "sample", "uploadId"), sampleSize: 16 << 20},
		"DELETE of a rewritten key":    {step: "switch", isDelayed: matchRequest(http.MethodDelete, "rewritten", "")},
		"PUT of a deleted key, back":   {step: "copy", isDelayed: isUpload, isBack: true},
		"DELETE of a killed run, back": {step: "switch", isDelayed: matchRequest(http.MethodDelete, "rewritten", ""), isKilled: true, isBack: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			skerry, minio := startBothStores(t, "minio")
			source, destination := minio, skerry.session
			if testCase.isBack {
				source, destination = destination, source
			}
			commands := map[string]string{
				"copy":   "skerry-copy copy --overwrite source:genomes destination:genomes",
				"switch": "skerry-copy switch source:genomes destination:genomes --inventory genomes.*.keys",
			}
			skerry.prelude = skerry.cluster.DefineCopyScript(map[string]string{"source": source.endpoint, "destination": destination.endpoint})
			destination.putInParts("rewritten", "same content")
			_, err := skerry.runShell(commands["copy"])
			require.NoError(t, err)
			source.putInParts("manifest", "old")
			source.putDescribedObject("sample", withBody(generateData(testCase.sampleSize+1)))
			skerry.listMinIODisks()

			isDelayed, isReleased := make(chan struct{}), make(chan struct{})
			release := sync.OnceFunc(func() { close(isReleased) })
			defer release()
			proxyURL, waitForResponse := destination.delayOnce(testCase.isDelayed, testCase.isStreamed, func() {
				close(isDelayed)
				<-isReleased
			})
			earlierRun := copySession{skerry.session, skerry.cluster.DefineCopyScript(map[string]string{"source": source.endpoint, "destination": proxyURL})}
			earlierError := make(chan error, 1)
			go func() {
				_, err := earlierRun.runShell("set -m; (echo $BASHPID > process-group; " + commands[testCase.step] + ") & wait $!")
				earlierError <- err
			}()
			select {
			case <-isDelayed:
			case err := <-earlierError:
				require.FailNow(t, "the run ended without the request to delay", "error: %v", err)
			}
			if testCase.isKilled {
				_, err = skerry.runShell(`kill -KILL -- "-$(cat process-group)"`)
				require.NoError(t, err)
			}

			if testCase.step == "copy" {
				_, err = skerry.runShell(commands["copy"])
				require.NoError(t, err)
				skerry.listMinIODisks()
			} else if testCase.isBack {
				_, err = skerry.runShell(commands["switch"])
				require.ErrorContains(t, err, "an earlier run may have added keys")
				skerry.listMinIODisks()
			}
			_, err = skerry.runShell(commands["switch"])
			require.NoError(t, err)
			expected := map[string]string{"manifest": "only copy", "result": "only copy", "rewritten": "same content"}
			for key, content := range expected {
				destination.putInParts(key, content)
			}
			destination.deleteObject("sample")

			release()
			if err := <-earlierError; !testCase.isKilled {
				assert.ErrorContains(t, err, "a later run has taken over")
			}
			waitForResponse()
			require.Equal(t, []string{"manifest", "result", "rewritten"}, destination.listKeys())
			assert.Equal(t, expected, destination.readBucket())
		})
	}
}

// A Date header from the future keeps the signature valid, so only the condition can stop the write.
func TestWriteThatOutlastsItsLeaseReplacesNoNewerObject(t *testing.T) {
	for name, testCase := range map[string]struct {
		step, method, key string
		isBack            bool
	}{
		"PUT of a new key":       {step: "copy", method: http.MethodPut, key: "added"},
		"PUT of a new key, back": {step: "copy", method: http.MethodPut, key: "added", isBack: true},
		"overwrite by a copy":    {step: "copy", method: http.MethodPut, key: "changed"},
		"overwrite by a switch":  {step: "switch", method: http.MethodPut, key: "changed"},
		"DELETE":                 {step: "switch", method: http.MethodDelete, key: "removed"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			skerry, minio := startBothStores(t, "minio")
			source, destination := minio, skerry.session
			if testCase.isBack {
				source, destination = destination, source
			}
			commands := map[string]string{
				"copy":   "skerry-copy copy source:genomes destination:genomes",
				"switch": "skerry-copy switch source:genomes destination:genomes --inventory genomes.*.keys",
			}
			skerry.prelude = skerry.cluster.DefineCopyScript(map[string]string{"source": source.endpoint, "destination": destination.endpoint})
			source.putInParts("changed", "first")
			source.putInParts("removed", "first")
			_, err := skerry.runShell(commands["copy"])
			require.NoError(t, err)
			source.putInParts("added", "second")
			source.putInParts("changed", "second")
			source.deleteObject("removed")
			skerry.listMinIODisks()

			target, err := url.Parse(destination.endpoint)
			require.NoError(t, err)
			proxy := httputil.NewSingleHostReverseProxy(target)
			proxy.ModifyResponse = func(response *http.Response) error {
				response.Header.Set("Date", time.Now().Add(10*time.Minute).UTC().Format(http.TimeFormat))
				return nil
			}
			var delayedWrite atomic.Pointer[http.Request]
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if !matchRequest(testCase.method, testCase.key, "")(r) {
					proxy.ServeHTTP(w, r)
					return
				}
				write := r.Clone(t.Context())
				write.Header.Del("Expect")
				write.Body = io.NopCloser(bytes.NewReader(skerry.readBody(r.Body)))
				delayedWrite.Store(write)
				w.WriteHeader(http.StatusForbidden)
			}))
			defer server.Close()
			earlierRun := copySession{skerry.session, skerry.cluster.DefineCopyScript(map[string]string{"source": source.endpoint, "destination": server.URL})}
			_, err = earlierRun.runShell(commands[testCase.step])
			require.ErrorContains(t, err, testCase.key)

			destination.putInParts(testCase.key, "only copy")
			response := httptest.NewRecorder()
			proxy.ServeHTTP(response, delayedWrite.Load())
			assert.Equal(t, http.StatusPreconditionFailed, response.Code)
			assert.Equal(t, "only copy", destination.readBucket()[testCase.key])
		})
	}
}

func TestSwitchOutlastsItsOwnWriteOfUnknownOutcome(t *testing.T) {
	t.Parallel()
	skerry, minio := startBothStores(t, "minio")
	skerry.runProcedure(migrationPage, "Copy")
	minio.putInParts("sample", "old")
	skerry.listMinIODisks()
	target, err := url.Parse(skerry.endpoint)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	var firstAttempt atomic.Pointer[http.Request]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !matchRequest(http.MethodPut, "sample", "")(r) || firstAttempt.Load() != nil {
			proxy.ServeHTTP(w, r)
			return
		}
		attempt := r.Clone(t.Context())
		attempt.Body = io.NopCloser(bytes.NewReader(skerry.readBody(r.Body)))
		firstAttempt.Store(attempt)
		w.WriteHeader(http.StatusGatewayTimeout)
	}))
	defer server.Close()
	skerry.prelude = skerry.cluster.DefineCopyScript(map[string]string{"minio": minio.endpoint, "skerry": server.URL})
	skerry.runProcedure(migrationPage, "Switch")

	skerry.deleteObject("sample")
	response := httptest.NewRecorder()
	proxy.ServeHTTP(response, firstAttempt.Load())
	assert.Equal(t, http.StatusForbidden, response.Code)
	assert.Empty(t, skerry.listKeys())
}

func TestEarlierRestoreChangesNothingAfterALaterOne(t *testing.T) {
	t.Parallel()
	skerry, backup := startBothStores(t, "backup")
	skerry.putInParts("sample", "old")
	skerry.runProcedure(backupPage, "Back up")
	_, err := skerry.runShell("skerry-copy restore backup:genomes skerry:genomes")
	require.ErrorContains(t, err, "required: --time")

	proxyURL, waitForResponse := skerry.delayOnce(matchRequest(http.MethodPut, "sample", ""), false, func() {
		_, err := skerry.tryProcedure(backupPage, "Restore", latestBackup)
		assert.NoError(t, err)
		skerry.deleteObject("sample")
	})
	earlierRun := copySession{skerry.session, skerry.cluster.DefineCopyScript(map[string]string{"backup": backup.endpoint, "skerry": proxyURL})}
	_, err = earlierRun.tryProcedure(backupPage, "Restore", latestBackup)
	assert.ErrorContains(t, err, "a later run has taken over")
	waitForResponse()
	assert.Empty(t, skerry.listKeys())
}

func TestDelayedManifestDoesNotReplaceThatOfALaterBackup(t *testing.T) {
	for name, hasManifest := range map[string]bool{"first": false, "later": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			skerry, backup := startBothStores(t, "backup")
			skerry.putInParts("sample", "old")
			if hasManifest {
				skerry.runProcedure(backupPage, "Back up")
			}
			proxyURL, waitForResponse := backup.delayOnce(matchRequest(http.MethodPut, ".skerry-backup/manifest.jsonl.gz", ""), false, func() {
				skerry.putInParts("sample", "new")
				_, err := skerry.tryProcedure(backupPage, "Back up")
				assert.NoError(t, err)
			})
			earlierRun := copySession{skerry.session, skerry.cluster.DefineCopyScript(map[string]string{"skerry": skerry.endpoint, "backup": proxyURL})}
			_, err := earlierRun.tryProcedure(backupPage, "Back up")
			assert.ErrorContains(t, err, "another backup")
			waitForResponse()
			skerry.deleteObject("sample")
			skerry.runProcedure(backupPage, "Restore", latestBackup)
			assert.Equal(t, map[string]string{"sample": "new"}, skerry.readBucket())
		})
	}
}

func TestUploadOfAnEmptyObjectHasNoExpectHeader(t *testing.T) {
	t.Parallel()
	skerry, backup := startBothStores(t, "backup")
	skerry.putDescribedObject("_SUCCESS", withBody(nil))
	proxyURL := backup.interceptOnce(matchRequest(http.MethodPut, "_SUCCESS", ""), func(response *http.Response) {
		assert.Empty(t, response.Request.Header.Get("Expect"))
	})
	skerry.prelude = skerry.cluster.DefineCopyScript(map[string]string{"skerry": skerry.endpoint, "backup": proxyURL})
	skerry.runProcedure(backupPage, "Back up")
}

func TestInventoryHasObjectsInMinIOsOlderFormat(t *testing.T) {
	t.Parallel()
	skerry, minio := startBothStores(t, "minio")
	minio.putInParts("new", "content")
	skerry.writeFile("minio-data/genomes/old/xl.json", []byte("{}"))
	skerry.listMinIODisks()
	paths, err := filepath.Glob(filepath.Join(skerry.directory, "genomes.*.keys"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	inventory, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	assert.Equal(t, "genomes/new\x00genomes/old\x00", string(inventory))
}
