package object_test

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
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

const bucket = "genomes"

// fixture is a cluster of 4 servers and 2 sets, in virtual time, with one bucket.
type fixture struct {
	*testing.T
	ctx     context.Context
	cluster *testnode.Cluster
	// writer and reader belong to different servers.
	writer, reader *object.Service
	random         *rand.ChaCha8
}

func runClusterTest(t *testing.T, test func(f *fixture)) {
	virtualtime.Test(t, func(t *testing.T) {
		cluster := testnode.Start(t, testnode.Options{ServerCount: 4, DisksPerServer: 2})
		cluster.Network.SetDefaultLink(memnet.Link{Delay: 100 * time.Microsecond, Jitter: time.Millisecond})
		f := &fixture{t, t.Context(), cluster, cluster.Nodes[0].Objects, cluster.Nodes[1].Objects, rand.NewChaCha8([32]byte{})}
		require.NoError(t, f.writer.CreateBucket(f.ctx, bucket))
		test(f)
	})
}

func (f *fixture) generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = f.random.Read(data)
	return data
}

// runRace starts each operation after a random delay below maxDelay and returns their errors.
func (f *fixture) runRace(maxDelay time.Duration, operations ...func() error) []error {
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

func newBody(data []byte) object.Body {
	return object.Body{Reader: bytes.NewReader(data), Size: int64(len(data))}
}

func computeETag(data []byte) string { return fmt.Sprintf("%x", md5.Sum(data)) }

func (f *fixture) tryPut(key string, data []byte) error {
	return getError(f.writer.PutObject(f.ctx, object.PutRequest{Bucket: bucket, Key: key, Body: newBody(data)}))
}

func (f *fixture) putObject(key string, data []byte) {
	f.Helper()
	require.NoError(f, f.tryPut(key, data))
}

func getError[T any](_ T, err error) error { return err }

func (f *fixture) requireSelection(request object.GetRequest, expected []byte) object.Object {
	f.Helper()
	request.Bucket = bucket
	o, err := f.reader.GetObject(f.ctx, request)
	require.NoError(f, err)
	var body bytes.Buffer
	require.NoError(f, o.WriteBody(f.ctx, &body))
	require.Equal(f, len(expected), body.Len())
	require.True(f, bytes.Equal(expected, body.Bytes()), "content of key %q differs", request.Key)
	return o
}

func (f *fixture) requireContent(key string, expected []byte) object.Object {
	f.Helper()
	return f.requireSelection(object.GetRequest{Key: key}, expected)
}

func (f *fixture) requireAbsent(key string) {
	f.Helper()
	require.ErrorIs(f, getError(f.reader.StatObject(f.ctx, bucket, key)), object.ErrNoSuchKey)
}

// uploadParts creates an upload with the given parts and returns the request that completes it.
func (f *fixture) uploadParts(create object.CreateUploadRequest, parts ...[]byte) object.CompleteRequest {
	f.Helper()
	create.Bucket = bucket
	upload, err := f.writer.CreateUpload(f.ctx, create)
	require.NoError(f, err)
	request := object.CompleteRequest{UploadRef: upload.UploadRef}
	for index, data := range parts {
		part, err := f.writer.PutPart(f.ctx, upload.UploadRef, index+1, newBody(data))
		require.NoError(f, err)
		request.Parts = append(request.Parts, object.CompletedPart{Number: part.Number, ETag: part.ETag, Checksum: part.Checksum})
	}
	return request
}

func (f *fixture) uploadText(key, text string) object.CompleteRequest {
	f.Helper()
	return f.uploadParts(object.CreateUploadRequest{Key: key}, []byte(text))
}

func (f *fixture) scanRecords(kind recordname.Kind) []record.ScanEntry {
	f.Helper()
	entries, _, err := f.cluster.Nodes[0].Records.Scan(f.ctx, record.ScanRequest{Prefix: string(kind), Limit: 1000})
	require.NoError(f, err)
	return entries
}
