package audit

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/object/access"
	"skerry/internal/testutil/virtualtime"
)

const testMaxBytes = 8 << 20

func openTestLog(t *testing.T, directory string) *Log {
	logger := slog.New(slog.DiscardHandler)
	outputs, err := OpenFiles(directory, "server1", testMaxBytes, logger)
	require.NoError(t, err)
	return NewLog(Options{Outputs: outputs, Logger: logger})
}

func readAllFiles(t *testing.T, directory string) string {
	paths, err := filepath.Glob(filepath.Join(directory, "*.jsonl"))
	require.NoError(t, err)
	var lines strings.Builder
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		lines.Write(content)
	}
	return lines.String()
}

func recordKey(l *Log, key string) {
	l.Record(testRequest, time.Now(), &Entry{IsAuthenticated: true, Key: key})
	time.Sleep(2 * flushInterval)
}

func TestFilesStayWithinTheirLimit(t *testing.T) {
	const fileBytes = 1000
	directory := t.TempDir()
	foreignPath := filepath.Join(directory, "server10-2001-01-01T00-00-00.000.jsonl")
	require.NoError(t, os.WriteFile(foreignPath, nil, 0o600))
	files := &rotatingFile{stem: filepath.Join(directory, "server1"), maxTotalBytes: fileCount * fileBytes}
	defer files.Close()
	var written string
	for index := range 2 * (fileCount + 3) {
		flush := strings.Repeat(string(rune('A'+index)), fileBytes/2)
		_, err := files.Write([]byte(flush))
		require.NoError(t, err)
		written += flush
	}
	assert.Equal(t, written[3*fileBytes:], readAllFiles(t, directory))
	assert.FileExists(t, foreignPath)
}

func TestUnauthenticatedRequestsDisplaceNoOtherLine(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		l := openTestLog(t, directory)
		recordKey(l, "evidence")
		text := strings.Repeat("<", maxTextBytes)
		for index := range 1000 {
			l.Record(testRequest, time.Now(), &Entry{Bucket: text, Key: text, Prefix: text, Source: text})
			if isBelowRateLimit := index < 500; isBelowRateLimit {
				time.Sleep(time.Second)
				require.Zero(t, l.GetDroppedCount())
			}
		}
		recordKey(l, "evidence")
		l.Close()
		lines := readAllFiles(t, directory)
		assert.Equal(t, 2, strings.Count(lines, "evidence"))
		assert.Positive(t, strings.Count(lines, "LinesDropped"))
		assert.Greater(t, l.GetDroppedCount(), uint64(400))
	})
}

func TestLogContinuesAfterItsFileIsShipped(t *testing.T) {
	for name, shipFile := range map[string]func(path string) error{
		"deleted":           os.Remove,
		"renamed":           func(path string) error { return os.Rename(path, path+".shipped") },
		"truncated":         func(path string) error { return os.Truncate(path, 0) },
		"directory deleted": func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
	} {
		virtualtime.Test(t, func(t *testing.T) {
			directory := t.TempDir()
			l := openTestLog(t, directory)
			recordKey(l, "before")
			require.NoError(t, shipFile(filepath.Join(directory, "server1.jsonl")))
			recordKey(l, "after")
			l.Close()
			assert.Regexp(t, `^\{.*"after".*\}\n$`, readAllFiles(t, directory), name)
		})
	}
}

func TestHungFilesystemDoesNotBlockTheStart(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	// Opening a FIFO blocks until it has a reader.
	path := filepath.Join(directory, "server1.jsonl")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	var serverLog strings.Builder
	_, err := OpenFiles(directory, "server1", testMaxBytes, slog.New(slog.NewTextHandler(&serverLog, nil)))
	require.NoError(t, err)
	assert.Contains(t, serverLog.String(), "the audit directory does not respond")
	assert.Empty(t, readAllFiles(t, directory))

	_, err = OpenFiles(path, "server1", testMaxBytes, slog.Default())
	assert.ErrorIs(t, err, syscall.ENOTDIR)
}

func TestAbortedRequestIsLoggedWithoutItsSecrets(t *testing.T) {
	directory := t.TempDir()
	l := openTestLog(t, directory)
	handler := l.WrapHandler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		GetEntry(r.Context()).SetAuthenticatedKey(&access.Key{ID: "operator"})
		panic(http.ErrAbortHandler)
	}))
	request := httptest.NewRequest(http.MethodGet, "/-/admin/copy/server1/file?name=identity&secret_key=CONFIDENTIAL&CONFIDENTIAL", nil)
	assert.Panics(t, func() { handler.ServeHTTP(httptest.NewRecorder(), request) })
	l.Close()
	line := readAllFiles(t, directory)
	assert.Contains(t, line, `"parameters":"name=identity","status":200,"error":"Aborted"`)
	assert.NotContains(t, line, "CONFIDENTIAL")
}
