package reference_test

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/extent"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/kv/client"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/reference"
	"skerry/internal/server"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
)

// startPausedPut sends the first sentSize bytes of data. finishPut sends the rest, and returns the result.
func startPausedPut(f *testobject.Fixture, key string, data []byte, sentSize int) (finishPut func() error) {
	reader, writer := io.Pipe()
	var running sync.WaitGroup
	var putErr error
	running.Go(func() {
		body := object.Body{Reader: io.MultiReader(bytes.NewReader(data[:sentSize]), reader, bytes.NewReader(data[sentSize:])), Size: int64(len(data))}
		_, putErr = f.Writer.Objects.PutObject(f.Ctx, object.PutRequest{Bucket: testobject.Bucket, Key: key, Body: body})
	})
	time.Sleep(5 * time.Second)
	return func() error {
		require.NoError(f, writer.Close())
		running.Wait()
		return putErr
	}
}

func TestPutThatLosesTwoServersBesidePausedUploadsIsComplete(t *testing.T) {
	// Uploads get half of the buffers, which is 6.5 stripes of 8 MiB. The paused ones leave the copy only two.
	limitBuffers := func(node *server.NodeOptions) { node.Config.Memory.StreamBuffers = 104 << 20 }
	testobject.RunWithOptions(t, testnode.Options{Configure: limitBuffers}, func(f *testobject.Fixture) {
		data := f.GenerateData(26 << 20)
		finishPut := startPausedPut(f, "large", data, len(data)-1)
		for index := range 4 {
			finishPausedPut := startPausedPut(f, fmt.Sprint("paused", index), data[:5<<20], 1<<20)
			defer func() { require.NoError(f, finishPausedPut()) }()
		}
		f.Cluster.Crash(0)
		f.Cluster.Crash(1)
		require.NoError(f, finishPut())
		require.Positive(f, f.Writer.Extents.Stats().ReencodedCount)
		f.RequireContent("large", data)
	})
}

func TestCommitRefusesExtentsThatLackBytesOfTheObject(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		data := f.GenerateData(testobject.ExtentSize)
		target := reference.Target{Bucket: testobject.Bucket, Key: f.Writer.References.LocateObject(testobject.Bucket, "key")}
		target.ClientWrite = f.Writer.Records.BeginWrite(f.Ctx, client.WriteRules{Key: target.Key})
		extents, err := f.Writer.Extents.Write(f.Ctx, extentclient.WriteRequest{
			Set: target.Key.Set, DataID: extent.NewDataID(), Parent: []byte(target.Key.Name), Body: bytes.NewReader(data), Size: int64(len(data)),
		})
		require.NoError(f, err)
		stored := codec.ObjectRecord{Info: codec.Info{Size: int64(len(data)) + 1}, HasExtentMap: true}
		require.ErrorIs(f, newWriter(f).CommitExtents(f.Ctx, target, &stored, extents), codec.ErrSizeMismatch)
		f.RequireAbsent("key")
	})
}
