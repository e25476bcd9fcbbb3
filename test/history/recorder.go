package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"skerry/internal/api/sigv4"
	"skerry/internal/base/clock"
	"skerry/test/history/versions"
)

const (
	defaultTimeout      = 5 * time.Second
	retryDelay          = 20 * time.Millisecond
	readBackConcurrency = 16
)

// Options configures NewRecorder.
type Options struct {
	// Endpoints holds the S3 URL of each server.
	Endpoints                    []string
	AccessKey, SecretKey, Region string
	// No other client may write, or have written, keys under Prefix in Bucket.
	Bucket, Prefix string
	// Timeout limits each HTTP request. The default is 5 s.
	Timeout time.Duration
	// Dial opens connections. The default uses TCP.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// ClientOptions describes how one client differs from the others.
type ClientOptions struct {
	// ClockSkew is how far the clock with which it signs is ahead. Such a client repeats a write that is refused as late.
	ClockSkew time.Duration
	// CommitEndpoint, if set, receives the requests that change an object, in place of the server's endpoint.
	CommitEndpoint string
}

// Recorder is an S3 client that records its operations. It is safe for concurrent use.
type Recorder struct {
	*recording
	client ClientOptions
}

// recording is the state that a Recorder shares with the results of WithClient.
type recording struct {
	// StartTime is the origin of Operation.Call and Operation.Return.
	StartTime time.Time

	options       Options
	signer        *sigv4.Signer
	transport     *http.Transport
	lastContentID atomic.Uint64

	mutex           sync.Mutex
	contents        map[string]content      // by ETag
	operations      map[string][]*Operation // by key
	bucketDeletions []*Operation
	modeChanges     []versions.ModeChange
	violations      []error
}

// NewRecorder returns a Recorder with an empty history.
func NewRecorder(options Options) *Recorder {
	options.Timeout = cmp.Or(options.Timeout, defaultTimeout)
	return &Recorder{recording: &recording{
		StartTime: time.Now(),
		options:   options,
		signer:    sigv4.NewSigner(options.AccessKey, options.SecretKey, cmp.Or(options.Region, sigv4.DefaultRegion)),
		transport: &http.Transport{
			DialContext:         options.Dial,
			MaxIdleConnsPerHost: 512, IdleConnTimeout: 10 * time.Second, DisableCompression: true,
		},
		contents:   map[string]content{},
		operations: map[string][]*Operation{},
	}}
}

// WithClient returns a Recorder for another client, which adds to the same history.
func (r *Recorder) WithClient(client ClientOptions) *Recorder {
	return &Recorder{recording: r.recording, client: client}
}

// WaitForFinality sleeps for FinalityLimit, during which a write quorum of every set must vote and no server may
// be paused. The outcomes of the writes that returned before the call are then final. No request may be running.
func (r *Recorder) WaitForFinality() {
	finalityTime := time.Since(r.StartTime) + FinalityLimit
	for _, op := range r.ListOperations(r.ListKeys()...) {
		if op.Outcome == Unknown && op.Finality == 0 {
			op.Finality = finalityTime
		}
	}
	time.Sleep(FinalityLimit)
}

// Close closes the idle connections. The Recorder remains usable.
func (r *Recorder) Close() {
	r.transport.CloseIdleConnections()
}

func (r *Recorder) beginOperation(kind Kind, server int, key string) *Operation {
	return &Operation{Kind: kind, Server: server, Key: key, Call: time.Since(r.StartTime)}
}

func (r *Recorder) endOperation(op *Operation, answer response) *Operation {
	op.Outcome, op.Status, op.Err, op.Return = answer.outcome, answer.status, answer.err, answer.endTime.Sub(r.StartTime)
	op.Delivery, op.VersionID = answer.delivery, cmp.Or(op.VersionID, answer.header.Get(versionIDHeader))
	if op.Outcome == Unknown && !op.IsWrite() {
		op.Outcome = Failed
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	op.Size = r.contents[op.ETag].size
	if op.Kind == DeleteBucket {
		r.bucketDeletions = append(r.bucketDeletions, op)
	} else {
		r.operations[op.Key] = append(r.operations[op.Key], op)
	}
	return op
}

func (r *Recorder) listBucketDeletions() []*Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.bucketDeletions)
}

func (r *Recorder) reportViolation(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.violations = append(r.violations, fmt.Errorf(format, arguments...))
}

// createContent returns a unique body, which reads can verify from now on.
func (r *Recorder) createContent(size int, isMultipart bool) (body []byte, etag string) {
	created := content{id: r.lastContentID.Add(1), size: max(size, MinSize)}
	body = created.generatePrefix(created.size)
	etag = computeETag(body, isMultipart)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.contents[etag] = created
	return body, etag
}

// findContent returns the zero content if no write has etag.
func (r *Recorder) findContent(etag string) content {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.contents[etag]
}

// GenerateBody returns the content of the version that op wrote or read.
func (r *Recorder) GenerateBody(op *Operation) []byte {
	return r.findContent(op.ETag).generatePrefix(op.Size)
}

// ListKeys returns every key of the history, sorted.
func (r *Recorder) ListKeys() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(maps.Keys(r.operations))
}

// ListOperations returns the completed operations on keys. They are read-only.
func (r *Recorder) ListOperations(keys ...string) (operations []*Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, key := range keys {
		operations = append(operations, r.operations[key]...)
	}
	return operations
}

// ReadBack downloads every key of the history with all its versions, so that Check detects lost
// writes. It tries each key on one server after another until ctx ends.
func (r *Recorder) ReadBack(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(readBackConcurrency)
	for index, key := range r.ListKeys() {
		group.Go(func() error {
			return r.retryOnServers(ctx, index, func(server int) error {
				if op := r.Get(server, key); !op.IsAnswered() {
					return fmt.Errorf("read back: %v", op)
				}
				if r.HasVersions() {
					return r.readVersionsBack(server, key)
				}
				return nil
			})
		})
	}
	return group.Wait()
}

func (r *Recorder) retryOnServers(ctx context.Context, firstServer int, attempt func(server int) error) error {
	for server := firstServer; ; server++ {
		err := attempt(server % len(r.options.Endpoints))
		if err == nil {
			return nil
		}
		if !clock.Sleep(ctx, retryDelay) {
			return errors.Join(err, ctx.Err())
		}
	}
}

// FormatSummary returns a table of operation counts by kind and outcome.
func (r *Recorder) FormatSummary() string {
	counts := map[Kind]map[Outcome]int{}
	keys := r.ListKeys()
	operations := r.ListOperations(keys...)
	for _, op := range operations {
		if counts[op.Kind] == nil {
			counts[op.Kind] = map[Outcome]int{}
		}
		counts[op.Kind][op.Outcome]++
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%d operations on %d keys since %s\n", len(operations), len(keys), r.StartTime.Format(time.RFC3339Nano))
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	const rowFormat = "%v\t%v\t%v\t%v\t%v\t%v\t\n"
	fmt.Fprintf(table, rowFormat, "", Succeeded, NotFound, PreconditionFailed, Failed, Unknown)
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		row := counts[kind]
		fmt.Fprintf(table, rowFormat, kind, row[Succeeded], row[NotFound], row[PreconditionFailed], row[Failed], row[Unknown])
	}
	table.Flush()
	return text.String()
}
