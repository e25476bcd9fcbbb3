// Package testobject runs tests of buckets, objects and uploads against a cluster in virtual time.
package testobject

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/object/multipart"
	"skerry/internal/object/s3error"
	"skerry/internal/server"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// ExtentSize is the size of a body that is stored in an extent.
const ExtentSize = 3 * object.MaxInlineBytes

// The number of rounds of a race, and the usual maxDelay of RunRace.
const (
	RaceRoundCount = 30
	RaceDelay      = 30 * time.Millisecond
)

// Bucket is the name of a Fixture's bucket.
const Bucket = "genomes"

// Fixture is a cluster in virtual time with one bucket.
type Fixture struct {
	*testing.T
	Ctx     context.Context
	Cluster *testnode.Cluster
	// Writer and Reader belong to different servers.
	Writer, Reader *server.Node
	random         *rand.ChaCha8
}

// Run runs test on 4 servers with 2 sets.
func Run(t *testing.T, test func(f *Fixture)) {
	virtualtime.Test(t, func(t *testing.T) {
		cluster := testnode.Start(t, testnode.Options{ServerCount: 4, DisksPerServer: 2})
		cluster.Network.SetDefaultLink(memnet.Link{Delay: 100 * time.Microsecond, Jitter: time.Millisecond})
		f := &Fixture{t, t.Context(), cluster, cluster.Nodes[0], cluster.Nodes[1], rand.NewChaCha8([32]byte{})}
		require.NoError(t, f.Writer.Buckets.CreateBucket(f.Ctx, Bucket))
		test(f)
	})
}

// GenerateData returns size random bytes.
func (f *Fixture) GenerateData(size int) []byte {
	data := make([]byte, size)
	_, _ = f.random.Read(data)
	return data
}

// RunRace starts each operation after a random delay below maxDelay and returns their errors.
func (f *Fixture) RunRace(maxDelay time.Duration, operations ...func() error) []error {
	results := make([]error, len(operations))
	var group sync.WaitGroup
	for index, operation := range operations {
		delay := time.Duration(f.random.Uint64() % uint64(maxDelay))
		group.Go(func() {
			time.Sleep(delay)
			results[index] = operation()
		})
	}
	group.Wait()
	return results
}

// NewBody returns a body of known size.
func NewBody(data []byte) object.Body {
	return object.Body{Reader: bytes.NewReader(data), Size: int64(len(data))}
}

// ComputeETag returns the ETag of a PUT of data.
func ComputeETag(data []byte) string { return fmt.Sprintf("%x", md5.Sum(data)) }

// TryPut stores data at key.
func (f *Fixture) TryPut(key string, data []byte) error {
	return GetError(f.Writer.Objects.PutObject(f.Ctx, object.PutRequest{Bucket: Bucket, Key: key, Body: NewBody(data)}))
}

// PutObject requires TryPut to succeed.
func (f *Fixture) PutObject(key string, data []byte) {
	f.Helper()
	require.NoError(f, f.TryPut(key, data))
}

// GetError discards the first result of a call.
func GetError[T any](_ T, err error) error { return err }

// RequireSelection requires that request returns the expected bytes.
func (f *Fixture) RequireSelection(request object.GetRequest, expected []byte) object.Object {
	f.Helper()
	request.Bucket = Bucket
	o, err := f.Reader.Objects.GetObject(f.Ctx, request)
	require.NoError(f, err)
	var body bytes.Buffer
	require.NoError(f, o.WriteBody(f.Ctx, &body))
	require.Equal(f, len(expected), body.Len())
	require.True(f, bytes.Equal(expected, body.Bytes()), "content of key %q differs", request.Key)
	return o
}

// RequireContent requires that key has the expected content.
func (f *Fixture) RequireContent(key string, expected []byte) object.Object {
	f.Helper()
	return f.RequireSelection(object.GetRequest{Key: key}, expected)
}

// RequireAbsent requires that key has no object.
func (f *Fixture) RequireAbsent(key string) {
	f.Helper()
	require.ErrorIs(f, GetError(f.Reader.Objects.StatObject(f.Ctx, Bucket, key)), s3error.ErrNoSuchKey)
}

// UploadParts creates an upload with the given parts and returns the request that completes it.
func (f *Fixture) UploadParts(create multipart.CreateUploadRequest, parts ...[]byte) multipart.CompleteRequest {
	f.Helper()
	create.Bucket = Bucket
	upload, err := f.Writer.Uploads.CreateUpload(f.Ctx, create)
	require.NoError(f, err)
	request := multipart.CompleteRequest{UploadRef: upload.UploadRef}
	for index, data := range parts {
		part, err := f.Writer.Uploads.PutPart(f.Ctx, upload.UploadRef, index+1, NewBody(data))
		require.NoError(f, err)
		request.Parts = append(request.Parts, multipart.CompletedPart{Number: part.Number, ETag: part.ETag, Checksum: part.Checksum})
	}
	return request
}

// UploadText is UploadParts with one part.
func (f *Fixture) UploadText(key, text string) multipart.CompleteRequest {
	f.Helper()
	return f.UploadParts(multipart.CreateUploadRequest{Key: key}, []byte(text))
}

// ScanRecords returns the first page of the records of kind.
func (f *Fixture) ScanRecords(kind recordname.Kind) []record.ScanEntry {
	f.Helper()
	entries, _, err := f.Cluster.Nodes[0].Records.Scan(f.Ctx, record.ScanRequest{Prefix: string(kind), Limit: 1000})
	require.NoError(f, err)
	return entries
}

// RunWithOptions runs test on a cluster with options. Its last server is both Writer and Reader.
func RunWithOptions(t *testing.T, options testnode.Options, test func(f *Fixture)) {
	virtualtime.Test(t, func(t *testing.T) {
		cluster := testnode.Start(t, options)
		last := cluster.Nodes[len(cluster.Nodes)-1]
		f := &Fixture{T: t, Ctx: t.Context(), Cluster: cluster, Writer: last, Reader: last, random: rand.NewChaCha8([32]byte{})}
		require.NoError(t, f.Writer.Buckets.CreateBucket(f.Ctx, Bucket))
		test(f)
	})
}

// ExpireUploads runs an expiry pass in each set and returns the sum of the results.
func (f *Fixture) ExpireUploads(maxIdle time.Duration) (total multipart.UploadStats) {
	for set := range f.Cluster.Topology.Sets {
		stats, err := f.Reader.Uploads.ExpireUploads(f.Ctx, set, maxIdle)
		require.NoError(f, err)
		total.OpenCount += stats.OpenCount
		total.OpenBytes += stats.OpenBytes
		total.ExpiredCount += stats.ExpiredCount
	}
	return total
}

// BindCompletion returns an operation for RunRace that sends request to node.
func (f *Fixture) BindCompletion(node *server.Node, request multipart.CompleteRequest) func() error {
	return func() error { return GetError(node.Uploads.CompleteUpload(f.Ctx, request)) }
}

// RecreateBucket deletes the empty bucket and creates it again.
func (f *Fixture) RecreateBucket() {
	f.Helper()
	require.NoError(f, f.Reader.Buckets.DeleteBucket(f.Ctx, Bucket))
	require.NoError(f, f.Reader.Buckets.CreateBucket(f.Ctx, Bucket))
}
