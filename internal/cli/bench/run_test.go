package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"skerry/internal/testutil/virtualtime"
)

// newTestOptions starts an endpoint per handler. The run is limited by its
// number of operations, so its result does not depend on the machine's speed.
func newTestOptions(t *testing.T, workload string, handlers ...http.Handler) Options {
	options := Options{
		AccessKey: "access", SecretKey: mockSecretKey, Region: "us-east-1", Bucket: mockBucket, Prefix: "bench",
		Workload: workload, Phase: PhaseAll, Seed: 1, KeyCount: 20, Sizes: NewSizeRange(2000, 5000),
		ManifestCount: 3, FileCount: 2, FileSize: 10_000, PartSize: 1500, RangeSize: 1000, AuditKeyCount: 1000,
		ClientCount: 8, MaxInFlight: 256, MaxOperations: 200, Duration: time.Minute,
		AttemptCount: 3, Timeout: 30 * time.Second, ProcessCount: 1,
	}
	if workload == "pipeline" {
		options.MaxOperations = 3000
	}
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		options.Endpoints = append(options.Endpoints, server.URL)
	}
	return options
}

func runWithoutWrongAnswers(t *testing.T, options Options, progress io.Writer) *Report {
	t.Helper()
	report, err := Run(t.Context(), options, progress)
	require.NoError(t, err)
	require.Empty(t, report.WrongAnswerExamples)
	require.NoError(t, report.Err())
	return report
}

func TestEveryWorkloadPassesOnCorrectServer(t *testing.T) {
	checkRun := func(t *testing.T, options Options) {
		options.KeyCount = 230
		report := runWithoutWrongAnswers(t, options, io.Discard)
		assert.Empty(t, report.Errors)
		assert.Positive(t, report.Total.All.Rate)
		assert.Equal(t, report.Total.All.Count, report.Total.All.Completed)
	}
	for _, name := range ListWorkloadNames() {
		t.Run(name, func(t *testing.T) {
			if name == "assume-role" {
				virtualtime.Test(t, func(t *testing.T) { checkRun(t, newRoleOptions(t, "s3:GetObject")) })
				return
			}
			t.Parallel()
			checkRun(t, newTestOptions(t, name, newMockServer(noDefect)))
		})
	}
}

func TestBoundarySizesWithSignedPayloadOverHTTPS(t *testing.T) {
	server := httptest.NewTLSServer(newMockServer(noDefect))
	defer server.Close()
	for _, size := range []Size{0, 1, stampSize, stampSize + 1, maxCoalescedBytes + 1, segmentSize, deadlineRenewalBytes + 1} {
		options := newTestOptions(t, "put")
		options.Endpoints, options.TLS = []string{server.URL}, server.Client().Transport.(*http.Transport).TLSClientConfig
		options.SignPayload, options.Sizes, options.MaxOperations = true, NewSizeRange(size, size), 2
		report := runWithoutWrongAnswers(t, options, io.Discard)
		assert.Empty(t, report.Errors, "size=%d", size)
		assert.EqualValues(t, 2, report.AuditedKeys, "size=%d", size)
	}
}

func TestEveryDefectIsDetected(t *testing.T) {
	for _, test := range []struct {
		workload string
		defect   defect
		expected string
	}{
		{"get", corruptsLastByte, "content differs"},
		{"get", truncatesBody, "body ends"},
		{"get", extendsBody, "body continues"},
		{"get", returnsOtherKey, "content differs"},
		{"get", returnsNotFound, "404 for a key that exists"},
		{"head", truncatesBody, "Content-Length"},
		{"head", changesETag, "differs from an earlier answer"},
		{"head", returnsNotFound, "404 for a key that exists"},
		{"range", ignoresRange, "status=200, expected 206"},
		{"range", shiftsRange, "content differs"},
		{"range", extendsBody, "Content-Range"},
		{"range-abandon", shiftsRange, "content differs"},
		{"put", dropsWrites, "404 for a key that exists"},
		{"copy", dropsWrites, "404 for a key that exists"},
		{"multipart", reversesParts, "content differs"},
		{"bulk-delete", dropsDeletes, "deleted or never written"},
		{"bulk-delete", omitsDeletedResult, "differ from the 20 requested"},
		{"hot-key", dropsWrites, "stale version"},
		{"counter", corruptsLastByte, "content differs"},
		{"counter", returnsOtherKey, "every version of this key"},
		{"counter", returnsNotFound, "404 for a key that exists"},
		{"counter", returnsPrevious, "stale version"},
		{"counter", changesETag, "differs from an earlier answer"},
		{"counter", ignoresIfMatch, "If-Match succeeded twice"},
		{"counter", rejectsIfMatch, "without a concurrent write"},
		{"counter", appliesRejected, "write was rejected"},
		{"list", omitsFirstEntry, "is missing"},
		{"list", listsWrongSize, "has size=0"},
		{"list", reversesList, "out of order"},
		{"list-one", omitsFirstEntry, "is missing"},
		{"list-one", omitsIsTruncated, "is missing"},
		{"list-one", ignoresPrefix, "never written"},
		{"list-one", ignoresMaxKeys, "exceeds max-keys"},
		{"list-delimiter", omitsFirstEntry, "common prefixes"},
		{"pipeline", returnsPrevious, "stale version"},
		{"pipeline", dropsDeletes, "HEAD .* deleted or never written"},
	} {
		t.Run(fmt.Sprintf("%s on a server that %s", test.workload, test.defect), func(t *testing.T) {
			t.Parallel()
			server := newMockServer(test.defect)
			report, err := Run(t.Context(), newTestOptions(t, test.workload, server), server)
			require.NoError(t, err)
			require.ErrorIs(t, report.Err(), ErrWrongAnswer)
			assert.Regexp(t, test.expected, report.FormatText(TextOptions{}))
		})
	}
}

func TestStaleListIsDetected(t *testing.T) {
	for d, expected := range map[defect]string{omitsCreatedKeys: "acknowledged key", listsDeletedKeys: "deleted key"} {
		server := newMockServer(d)
		options := newTestOptions(t, "list", server)
		r, err := newRunner(&options, io.Discard)
		require.NoError(t, err)
		t.Cleanup(r.balancer.close)
		require.NoError(t, r.loadDataSet(t.Context()))
		c := r.createClient()
		require.NoError(t, putNewKey(r, c))
		require.NoError(t, putNewKey(r, c))
		require.NoError(t, r.objects.deleteObject(c))
		require.NoError(t, listFullPage(r, c))

		server.isMeasuring.Store(true)
		assertWrongAnswer(t, listFullPage(r, c), expected)
	}
}

func assertWrongAnswer(t *testing.T, err error, expected string) {
	t.Helper()
	assert.ErrorIs(t, err, ErrWrongAnswer)
	assert.ErrorContains(t, err, expected)
}

// unreliableProxy fails some requests before or after they take effect, and
// executes others long after it has reported their failure.
type unreliableProxy struct {
	server  *mockServer
	mutex   sync.Mutex
	random  *rand.Rand
	delayed []*http.Request
}

func newUnreliableProxy(server *mockServer) *unreliableProxy {
	return &unreliableProxy{server: server, random: rand.New(rand.NewPCG(1, 2))}
}

func (p *unreliableProxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body) // The client's checks cover the body.
	r = r.Clone(context.Background())
	r.Body = io.NopCloser(bytes.NewReader(body))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch fault := p.random.IntN(60); {
	case !p.server.isMeasuring.Load() || fault > 3:
		p.server.ServeHTTP(w, r)
	case fault == 0:
		w.WriteHeader(http.StatusServiceUnavailable)
	case fault == 1:
		p.server.ServeHTTP(httptest.NewRecorder(), r)
		panic(http.ErrAbortHandler)
	default:
		w.WriteHeader(http.StatusServiceUnavailable)
		if p.delayed = append(p.delayed, r); len(p.delayed) > 5 {
			p.server.ServeHTTP(httptest.NewRecorder(), p.delayed[0])
			p.delayed = p.delayed[1:]
		}
	}
}

func TestIndeterminateWritesRaiseNoFalseAlarm(t *testing.T) {
	for _, workload := range []string{"pipeline", "counter"} {
		for _, attemptCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("%s with %d attempts", workload, attemptCount), func(t *testing.T) {
				t.Parallel()
				server := newMockServer(noDefect)
				options := newTestOptions(t, workload, newUnreliableProxy(server))
				options.AttemptCount, options.ClientCount, options.MaxOperations = attemptCount, 32, 3000
				report := runWithoutWrongAnswers(t, options, server)
				assert.Positive(t, report.Total.All.Failed+report.Total.All.Retried)
			})
		}
	}
}

// runProcesses loads and runs a workload with three generators, and merges
// their reports after a round trip through JSON.
func runProcesses(t *testing.T, options Options) *Report {
	options.ProcessCount = 3
	reports := make([]*Report, options.ProcessCount)
	for _, options.Phase = range []Phase{PhaseLoad, PhaseRun} {
		options.StartTime = time.Now()
		var group errgroup.Group
		for index := range reports {
			processOptions := options
			processOptions.ProcessIndex = index
			r, err := newRunner(&processOptions, io.Discard)
			require.NoError(t, err)
			processOptions.StartTime = time.Time{} // The run ID is now shared; start at once.
			group.Go(func() (err error) {
				reports[index], err = r.runPhases(t.Context())
				return err
			})
		}
		require.NoError(t, group.Wait())
	}
	encoded, err := json.Marshal(reports)
	require.NoError(t, err)
	var decoded []*Report
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	merged, err := Merge(decoded)
	require.NoError(t, err)
	return merged
}

func TestProcessesShareKeysWithoutFalseAlarm(t *testing.T) {
	for _, workload := range []string{"pipeline", "counter"} {
		t.Run(workload, func(t *testing.T) {
			t.Parallel()
			options := newTestOptions(t, workload, newMockServer(noDefect))
			options.MaxOperations = 1000
			merged := runProcesses(t, options)
			assert.Empty(t, merged.WrongAnswerExamples)
			assert.EqualValues(t, 3000, merged.Total.All.Completed)
			assert.NotEmpty(t, merged.ReplacedVersions)
			if workload == "counter" {
				assert.Equal(t, merged.Counter.Acknowledged, merged.Counter.Final)
			}
		})
	}
}

func TestOneDataSetServesSeveralRuns(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t, "pipeline", newMockServer(noDefect))
	options.Phase, options.MaxOperations = PhaseRun, 1500
	_, err := Run(t.Context(), options, io.Discard)
	require.ErrorContains(t, err, "--phase load")

	for _, options.Phase = range []Phase{PhaseAll, PhaseRun, PhaseAll} {
		runWithoutWrongAnswers(t, options, io.Discard)
	}
}

func TestOpenLoopLatencyIncludesQueueing(t *testing.T) {
	t.Parallel()
	const serviceTime = 20 * time.Millisecond
	server := newMockServer(noDefect)
	options := newTestOptions(t, "head", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(serviceTime)
		server.ServeHTTP(w, r)
	}))
	options.Rate, options.MaxOperations, options.MaxInFlight = 100_000, 20, 1
	report := runWithoutWrongAnswers(t, options, io.Discard)
	assert.Greater(t, report.Total.All.Max, float64(19*serviceTime.Milliseconds()))
}

func TestConnectionClosedByServerIsNotReused(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(newMockServer(noDefect))
	defer server.Close()
	options := newTestOptions(t, "put")
	options.Endpoints, options.AttemptCount = []string{server.URL}, 1
	r, err := newRunner(&options, io.Discard)
	require.NoError(t, err)
	defer r.balancer.close()
	require.NoError(t, putNewKey(r, r.createClient()))
	server.CloseClientConnections()
	time.Sleep(2 * uncheckedIdleTime)
	require.NoError(t, putNewKey(r, r.createClient()))
}

func TestInvalidOptionsAreRejected(t *testing.T) {
	for expected, modify := range map[string]func(*Options){
		"unknown workload":      func(o *Options) { o.Workload = "unknown" },
		"no endpoint":           func(o *Options) { o.Endpoints = nil },
		"expected http://":      func(o *Options) { o.Endpoints[0] += "/path" },
		"no credentials":        func(o *Options) { o.SecretKey = "" },
		"SignatureDoesNotMatch": func(o *Options) { o.SecretKey = "incorrect" },
		"prefix=":               func(o *Options) { o.Prefix = "a b" },
		"keys=-1":               func(o *Options) { o.KeyCount = -1 },
		"rate=-1":               func(o *Options) { o.Rate = -1 },
		"part-size=0":           func(o *Options) { o.PartSize = 0 },
		"exceeds maximum":       func(o *Options) { o.Sizes = NewSizeRange(2, 1) },
		"identify a version":    func(o *Options) { o.Workload, o.Sizes = "hot-key", NewSizeRange(1, 1) },
		"--start-at":            func(o *Options) { o.ProcessCount = 2 },
		"before the generator":  func(o *Options) { o.StartTime = time.Unix(1, 0) },
		"ends after duration":   func(o *Options) { o.Windows = []Interval{{"late", 0, 61}} },
	} {
		options := newTestOptions(t, "get", newMockServer(noDefect))
		modify(&options)
		_, err := Run(t.Context(), options, io.Discard)
		assert.ErrorContains(t, err, expected)
	}
}

func TestPipelineWeightsArePercentages(t *testing.T) {
	weightByKind := map[string]float64{}
	for _, o := range listPipelineOperations() {
		kind, _, _ := strings.Cut(o.name, "-")
		weightByKind[kind] += o.weight
	}
	assert.InDeltaMapValues(t, map[string]float64{"index": 63, "manifest": 30, "file": 7}, weightByKind, 1e-9)
}
