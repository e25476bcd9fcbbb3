package object_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/decay"
	"skerry/internal/object"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/testobject"
)

// hotRequestCount requests in a row make a key hot.
const hotRequestCount = 25

// hotWriter writes as the S3 handler does, and counts the writes that were admitted as inline.
type hotWriter struct {
	*testobject.Fixture
	inlineCount atomic.Int64
}

func (w *hotWriter) putBody(key string, body object.Body, condition object.Condition) error {
	return testobject.GetError(w.Writer.Objects.PutObject(w.Ctx, object.PutRequest{
		Bucket: testobject.Bucket, Key: key, Body: body, Condition: condition,
		AdmitInline: func(context.Context, int, int64) error {
			w.inlineCount.Add(1)
			return nil
		},
	}))
}

// heatKey needs no commit, because failed conditions count too.
func (w *hotWriter) heatKey(key string) {
	data := make([]byte, object.MaxInlineBytes+1)
	for range hotRequestCount {
		require.Error(w, w.putBody(key, testobject.NewBody(data), object.Condition{IfMatch: "other"}))
	}
}

func (w *hotWriter) isStoredInline(key string, data []byte, condition object.Condition) bool {
	require.NoError(w, w.putBody(key, testobject.NewBody(data), condition))
	w.RequireContent(key, data)
	value, err := w.Reader.Records.Get(w.Ctx, w.Reader.Objects.LocateObject(testobject.Bucket, key), false)
	require.NoError(w, err)
	return !value.HasExtents
}

func TestOnlyHotKeysStoreLargerBodiesInline(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		w, data := &hotWriter{Fixture: f}, f.GenerateData(object.MaxHotBytes+1)
		w.heatKey("hot")
		overwrite, update := object.Condition{}, object.Condition{IfMatch: "*"}
		require.False(f, w.isStoredInline("cold", data[:object.MaxInlineBytes+1], overwrite))
		require.False(f, w.isStoredInline("hot", data[:object.MaxHotBytes/2+1], overwrite))
		require.True(f, w.isStoredInline("hot", data[:object.MaxHotBytes/2], overwrite))
		require.False(f, w.isStoredInline("hot", data, update))
		require.True(f, w.isStoredInline("hot", data[1:], update))
		require.EqualValues(f, 2, w.inlineCount.Load(), "each inline body needs credits")

		for index := range f.Cluster.Nodes {
			f.Cluster.Stop(index)
		}
		for index := range 3 {
			f.Cluster.Restart(index)
		}
		time.Sleep(decay.Window)
		f.Writer, f.Reader = f.Cluster.Nodes[0], f.Cluster.Nodes[1]
		f.RequireContent("hot", data[1:])
	})
}

func TestKeyCoolsDown(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		w := &hotWriter{Fixture: f}
		w.heatKey("key")
		time.Sleep(decay.Window / 2)
		require.False(f, w.isStoredInline("key", f.GenerateData(object.MaxInlineBytes+1), object.Condition{}))
	})
}

func TestInvalidBodyOfAHotKeyChangesNothing(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		w, data := &hotWriter{Fixture: f}, f.GenerateData(object.MaxHotBytes)
		condition := object.Condition{IfMatch: "*"}
		f.PutObject("key", []byte("old"))
		w.heatKey("key")
		size := int64(len(data))
		// Together these exceed the buffers of a gateway, so a leak would end the inline writes.
		for range 40 {
			for _, body := range []object.Body{
				{Reader: bytes.NewReader(data[1:]), Size: size},
				{Reader: bytes.NewReader(data), Size: size - 1},
				{Reader: bytes.NewReader(data), Size: size, ContentMD5: make([]byte, 16)},
				{Reader: io.MultiReader(bytes.NewReader(data), iotest.ErrReader(io.ErrClosedPipe)), Size: size},
			} {
				require.Error(f, w.putBody("key", body, condition))
			}
		}
		f.RequireContent("key", []byte("old"))
		require.True(f, w.isStoredInline("key", data, condition))
	})
}

func TestOneUpdateOfAHotKeyWins(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		w, current := &hotWriter{Fixture: f}, []byte("old")
		f.PutObject("key", current)
		w.heatKey("key")
		const roundCount, writerCount = 5, 4
		for range roundCount {
			var bodies [][]byte
			var updates []func() error
			for range writerCount {
				body, condition := f.GenerateData(object.MaxInlineBytes+1), object.Condition{IfMatch: testobject.ComputeETag(current)}
				bodies = append(bodies, body)
				updates = append(updates, func() error { return w.putBody("key", testobject.NewBody(body), condition) })
			}
			winnerCount := 0
			for index, err := range f.RunRace(time.Millisecond, updates...) {
				if !errors.Is(err, s3error.ErrPreconditionFailed) {
					require.NoError(f, err)
					current = bodies[index]
					winnerCount++
				}
			}
			require.Equal(f, 1, winnerCount)
			f.RequireContent("key", current)
		}
		require.EqualValues(f, roundCount, w.inlineCount.Load(), "a loser must not reach the holder")
	})
}

func TestPopularObjectIsReadFromItsCachedPrefix(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		// Each size replaces the previous object, whose prefix stays cached.
		for _, size := range []int64{object.MaxInlineBytes + 1, object.MaxInlineBytes + 1, object.MaxHotBytes, object.MaxHotBytes + 1, 2 * object.MaxHotBytes} {
			data := f.GenerateData(int(size))
			f.PutObject("key", data)
			measureReadBytes := func() int64 {
				before := f.Reader.Extents.Stats().ReadBytes
				f.RequireContent("key", data)
				return int64(f.Reader.Extents.Stats().ReadBytes - before)
			}
			require.Equal(f, size, measureReadBytes())
			for range hotRequestCount {
				measureReadBytes()
			}
			require.Equal(f, max(size-object.MaxHotBytes, 0), measureReadBytes())
			for range 10 {
				first := random.Int64N(size)
				last := first + random.Int64N(size-first)
				f.RequireSelection(object.GetRequest{Bucket: testobject.Bucket, Key: "key", Range: &object.Range{First: first, Last: last}}, data[first:last+1])
			}
		}
	})
}

func TestInterruptedDownloadCachesNothing(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		data := f.GenerateData(object.MaxHotBytes)
		f.PutObject("key", data)
		reader, writer := io.Pipe()
		require.NoError(f, reader.Close())
		for range hotRequestCount {
			found, err := f.Reader.Objects.GetObject(f.Ctx, object.GetRequest{Bucket: testobject.Bucket, Key: "key"})
			require.NoError(f, err)
			require.ErrorIs(f, found.WriteBody(f.Ctx, writer), io.ErrClosedPipe)
		}
		f.RequireContent("key", data)
		f.RequireContent("key", data)
	})
}
