package audit

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/object/access"
	"skerry/internal/testutil/virtualtime"
)

var testRequest = &http.Request{RemoteAddr: "192.0.2.1:5000"}

// faultyOutput is a file on a slow filesystem with limited space.
type faultyOutput struct {
	delay time.Duration

	mutex     sync.Mutex
	freeBytes int
	content   bytes.Buffer
}

func (o *faultyOutput) Write(data []byte) (int, error) {
	time.Sleep(o.delay)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	size := min(len(data), o.freeBytes)
	o.freeBytes -= size
	o.content.Write(data[:size])
	if size < len(data) {
		return size, syscall.ENOSPC
	}
	return size, nil
}

func (o *faultyOutput) Close() error { return nil }

func (o *faultyOutput) freeSpace() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.freeBytes = 1 << 30
}

func (o *faultyOutput) countLines() (requestCount, droppedCount, invalidCount int) {
	for line := range bytes.Lines(o.content.Bytes()) {
		var fields struct{ Count int }
		switch err := json.Unmarshal(line, &fields); {
		case err != nil:
			invalidCount++
		case fields.Count > 0:
			droppedCount += fields.Count
		default:
			requestCount++
		}
	}
	return requestCount, droppedCount, invalidCount
}

func recordRequests(l *Log, count int) {
	for range count {
		l.Record(testRequest, time.Now(), &Entry{IsAuthenticated: true, Operation: "GetObject", Key: strings.Repeat("k\n", 2000)})
	}
}

func TestSlowOutputDelaysNoRequestAndEveryDropIsCounted(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const sentCount = 5000
		output := &faultyOutput{delay: time.Second, freeBytes: 1 << 30}
		l := NewLog(Options{Outputs: &Outputs{Authenticated: output, Unauthenticated: &faultyOutput{}, Unprivileged: &faultyOutput{}}, Logger: slog.New(slog.DiscardHandler)})
		start := time.Now()
		recordRequests(l, sentCount)
		assert.Zero(t, time.Since(start))
		l.Close()
		requestCount, droppedCount, invalidCount := output.countLines()
		assert.Positive(t, droppedCount)
		assert.EqualValues(t, droppedCount, l.GetDroppedCount())
		assert.Equal(t, sentCount, requestCount+droppedCount)
		assert.Zero(t, invalidCount)
	})
}

func TestLogResumesAfterAFullFilesystem(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		output := &faultyOutput{freeBytes: 2500} // one line and part of a second
		l := NewLog(Options{Outputs: &Outputs{Authenticated: output, Unauthenticated: &faultyOutput{}, Unprivileged: &faultyOutput{}}, Logger: slog.New(slog.DiscardHandler)})
		recordRequests(l, 10)
		time.Sleep(time.Second)
		output.freeSpace()
		recordRequests(l, 5)
		l.Close()
		requestCount, droppedCount, invalidCount := output.countLines()
		assert.Equal(t, []int{6, 9, 1}, []int{requestCount, droppedCount, invalidCount})
	})
}

func TestFailedLoginsAreLoggedWithoutAnOutput(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		var serverLog strings.Builder
		l := NewLog(Options{Logger: slog.New(slog.NewTextHandler(&serverLog, nil))})
		mistypedSecret := strings.Repeat("S", 40)
		for range failedLoginBurst + 7 {
			l.Record(testRequest, time.Now(), &Entry{AccessKey: mistypedSecret})
		}
		assert.Equal(t, failedLoginBurst, strings.Count(serverLog.String(), "client=192.0.2.1"))
		assert.NotContains(t, serverLog.String(), mistypedSecret)
		assert.EqualValues(t, 7, l.GetDroppedCount())
	})
}

func TestOnlyTrustedProxiesNameTheClient(t *testing.T) {
	trusted := []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24")}
	for _, test := range []struct{ remote, headers, client, proxy string }{
		{remote: "192.0.2.1:1", headers: "198.51.100.9", client: "192.0.2.1"},
		{remote: "10.0.0.1:1", client: "10.0.0.1"},
		{remote: "10.0.0.1:1", headers: "198.51.100.9, unknown", client: "10.0.0.1"},
		{remote: "10.0.0.1:1", headers: "198.51.100.9\n192.0.2.1", client: "192.0.2.1", proxy: "10.0.0.1"},
		{remote: "[::ffff:10.0.0.1]:1", headers: "10.0.0.7, [2001:db8::1]:80, 10.0.0.2", client: "2001:db8::1", proxy: "10.0.0.1"},
	} {
		request := &http.Request{RemoteAddr: test.remote, Header: http.Header{"X-Forwarded-For": strings.Split(test.headers, "\n")}}
		client, proxy := findClientAddress(request, trusted)
		assert.Equal(t, []string{test.client, test.proxy}, []string{client, proxy}, "headers=%q", test.headers)
	}
}

func BenchmarkRecord(b *testing.B) {
	files, err := OpenFiles(b.TempDir(), "server0", 128<<20, slog.Default())
	require.NoError(b, err)
	l := NewLog(Options{Server: "server0", Outputs: files, Logger: slog.Default()})
	defer l.Close()
	for b.Loop() {
		l.Record(testRequest, time.Now(), &Entry{
			RequestID: "8f3a6c1d2e4b5a69", AccessKey: "SK4KVOPG6ELX5LWRHJIX", IsAuthenticated: true, Operation: "GetObject",
			Bucket: "genomes", Key: "raw/2027/sample-000123.bam", Range: "bytes=1048576-1114111", Status: 206, BytesSent: 65536,
		})
	}
}

// collectLines returns the output of a Log on which record has run.
func collectLines(logger *slog.Logger, record func(*Log)) (authenticated, others string) {
	first, second := &faultyOutput{freeBytes: 1 << 30}, &faultyOutput{freeBytes: 1 << 30}
	l := NewLog(Options{Outputs: &Outputs{Authenticated: first, Unauthenticated: second, Unprivileged: second}, Logger: logger})
	record(l)
	l.Close()
	return first.content.String(), second.content.String()
}

func TestNamesThatAreNotUTF8StayDistinct(t *testing.T) {
	lines, _ := collectLines(slog.Default(), func(l *Log) {
		l.Record(testRequest, time.Now(), &Entry{IsAuthenticated: true, Key: "M\xfcller"})
		l.RecordServerAction(&Entry{Key: "M\xf6ller"})
	})
	assert.Contains(t, lines, `"encoded_key":"M%FCller"`)
	assert.Contains(t, lines, `"encoded_key":"M%F6ller"`)
}

func TestServerLogHasAdminActionsAndFailedLoginsAtAnyLevel(t *testing.T) {
	var serverLog strings.Builder
	collectLines(slog.New(slog.NewTextHandler(&serverLog, &slog.HandlerOptions{Level: slog.LevelError})), func(l *Log) {
		l.Record(testRequest, time.Now(), &Entry{IsAuthenticated: true, isAdminAction: true})
		l.Record(testRequest, time.Now(), &Entry{AccessKey: "claimed", Status: http.StatusForbidden})
	})
	assert.Regexp(t, "admin action.*\n.*authentication failed", serverLog.String())
}

func TestOnlyHealthChecksHaveNoLine(t *testing.T) {
	for path, expectedCount := range map[string]int{"/-/health/ready": 0, "/-/console/logout": 1, "/-/health/../admin/keys": 1} {
		_, lines := collectLines(slog.Default(), func(l *Log) {
			l.WrapHandler(http.NotFoundHandler()).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil))
		})
		assert.Equal(t, expectedCount, strings.Count(lines, "\n"), path)
	}
}

func TestUnprivilegedRequestsDisplaceFewLines(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		for role, status := range map[access.Role]int{access.Monitor: http.StatusOK, access.ReadOnly: http.StatusForbidden} {
			lines, excessLines := collectLines(slog.Default(), func(l *Log) {
				for range 1500 {
					entry := &Entry{Key: strings.Repeat("k", 1000), Status: status}
					entry.SetAuthenticatedKey(&access.Key{Role: role})
					l.Record(testRequest, time.Now(), entry)
				}
			})
			assert.InEpsilon(t, unprivilegedBurstBytes, len(lines), 0.01)
			assert.Equal(t, 1500, strings.Count(lines+excessLines, "\n"))
		}
	})
}

func TestAnonymousRequestsDisplaceNoDenial(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		key := strings.Repeat("k", 1000)
		lines, otherLines := collectLines(slog.Default(), func(l *Log) {
			for range 2000 {
				l.Record(testRequest, time.Now(), &Entry{Key: key, Status: http.StatusForbidden})
				l.Record(testRequest, time.Now(), &Entry{Key: key, Status: http.StatusForbidden, IsAuthenticated: true})
			}
		})
		assert.Equal(t, 2000, strings.Count(lines+otherLines, `"authenticated":true`))
	})
}

func TestDeniedBulkDeletionsDisplaceFewLines(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		denial := Deletion{Key: strings.Repeat("k", 1000), Error: "AccessDenied"}
		lines, _ := collectLines(slog.Default(), func(l *Log) {
			for range 2000 {
				l.Record(testRequest, time.Now(), &Entry{IsAuthenticated: true, Status: http.StatusOK, Deletions: []Deletion{denial}})
			}
			l.Record(testRequest, time.Now(), &Entry{IsAuthenticated: true, Status: http.StatusOK, Deletions: []Deletion{denial, {Key: "deleted"}}})
		})
		assert.InEpsilon(t, unprivilegedBurstBytes, len(lines), 0.01)
		assert.Equal(t, 1, strings.Count(lines, `"deleted"`))
	})
}

func TestEachLineReachesItsOutputWithinTheFlushInterval(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		output := &faultyOutput{freeBytes: 1 << 30}
		l := NewLog(Options{Outputs: &Outputs{Authenticated: output, Unauthenticated: &faultyOutput{}, Unprivileged: &faultyOutput{}}, Logger: slog.New(slog.DiscardHandler)})
		defer l.Close()
		const step, stepsPerInterval = 10 * time.Millisecond, 10
		for sentCount := 1; sentCount <= 5*stepsPerInterval; sentCount++ {
			recordRequests(l, 1)
			time.Sleep(step)
			synctest.Wait()
			output.mutex.Lock()
			writtenCount, _, _ := output.countLines()
			output.mutex.Unlock()
			assert.Less(t, sentCount-writtenCount, stepsPerInterval)
		}
	})
}
