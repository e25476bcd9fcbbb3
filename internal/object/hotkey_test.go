package object_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/knownbug"
	"skerry/internal/testutil/testobject"
)

// startOverwrites overwrites an object from several clients until stop is called.
func startOverwrites(f *testobject.Fixture, getContent func(writer, index int) []byte) (stop func()) {
	f.PutObject("key", nil)
	ctx, cancel := context.WithCancel(f.Ctx)
	var writers sync.WaitGroup
	for writer := range 8 {
		writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				_ = f.TryPut("key", getContent(writer, index))
				time.Sleep(100 * time.Microsecond)
			}
		})
	}
	time.Sleep(20 * time.Millisecond)
	return func() {
		cancel()
		writers.Wait()
	}
}

func TestTagChangeOfAHotKeyWithConstantContentSucceeds(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		defer startOverwrites(f, func(int, int) []byte { return nil })()
		ctx, cancel := context.WithTimeout(f.Ctx, 500*time.Millisecond)
		defer cancel()
		var err error
		for index := 0; index < 5 && err == nil; index++ {
			err = f.Reader.Objects.SetObjectTags(ctx, testobject.Bucket, "key", []codec.Pair{{Name: "qc"}})
		}
		require.NoError(f, err)
	})
}

func TestMetadataChangesOfAHotKeySucceed(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		defer startOverwrites(f, func(writer, index int) []byte { return fmt.Append(nil, writer, index) })()
		startTime := time.Now()
		for range 5 {
			require.NoError(f, f.Reader.Objects.SetObjectTags(f.Ctx, testobject.Bucket, "key", []codec.Pair{{Name: "qc"}}))
			_, err := f.Reader.Objects.CopyObject(f.Ctx, object.CopyRequest{
				Bucket: testobject.Bucket, Key: "key", Source: object.CopySource{Bucket: testobject.Bucket, Key: "key"}, ReplaceMetadata: true,
			})
			require.NoError(f, err)
		}
		require.Less(f, time.Since(startTime), time.Second)
	})
}

// overwritingContext runs overwrite at each call of Err, which precedes each write of a request.
type overwritingContext struct {
	context.Context
	overwrite func()
}

func (c overwritingContext) Err() error {
	c.overwrite()
	return c.Context.Err()
}

func TestLateUploadsEraseNoAcknowledgedTags(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		f.PutObject("key", nil)
		uploads := make(chan testobject.Fixture, 24)
		for range cap(uploads) {
			upload := *f
			upload.Ctx = f.Writer.Records.BeginRequest(f.Ctx)
			uploads <- upload
		}
		close(uploads)
		time.Sleep(2 * record.ReorderingLimit)
		ctx := overwritingContext{Context: f.Ctx, overwrite: func() {
			if upload, isLeft := <-uploads; isLeft {
				_ = upload.TryPut("key", bytes.Repeat([]byte{byte(len(uploads))}, object.MaxInlineBytes+1))
			}
		}}
		tags := []codec.Pair{{Name: "retain"}}
		require.NoError(f, f.Reader.Objects.SetObjectTags(ctx, testobject.Bucket, "key", tags))
		stored, err := f.Reader.Objects.StatObject(f.Ctx, testobject.Bucket, "key")
		require.NoError(f, err)
		require.Equal(f, tags, stored.Tags)
	})
}

var checksumChange = object.CopyRequest{
	Bucket: testobject.Bucket, Key: "key", Source: object.CopySource{Bucket: testobject.Bucket, Key: "key"}, Algorithm: codec.ChecksumSHA256,
}

func TestChecksumChangeOfAHotKeySucceeds(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		f.PutObject("key", nil)
		overwriteCount := 0
		ctx := overwritingContext{Context: f.Ctx, overwrite: func() {
			overwriteCount++
			f.PutObject("key", fmt.Append(nil, overwriteCount))
		}}
		info, err := f.Reader.Objects.CopyObject(ctx, checksumChange)
		require.NoError(f, err)
		require.Equal(f, codec.ChecksumSHA256, info.Checksum.Algorithm)
		f.RequireContent("key", fmt.Append(nil, overwriteCount))
	})
}

func TestChecksumChangeBesideConstantMultipartUploadsSucceeds(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		overwrite := func() { require.NoError(f, f.BindCompletion(f.Writer, f.UploadText("key", "part"))()) }
		overwrite()
		ctx, cancel := context.WithTimeout(f.Ctx, time.Second)
		defer cancel()
		_, err := f.Reader.Objects.CopyObject(overwritingContext{Context: ctx, overwrite: overwrite}, checksumChange)
		knownbug.Expect(f.T, "multipart uploads starve a self-copy that changes the checksum algorithm", err)
	})
}

func TestOnlyAnUploadAbsorbsAConcurrentTagChange(t *testing.T) {
	tags := []codec.Pair{{Name: "retain"}}
	for name, expected := range map[string][]codec.Pair{"upload": nil, "self-copy": tags, "upload and self-copy": tags} {
		testobject.Run(t, func(f *testobject.Fixture) {
			f.PutObject("key", nil)
			remainingCount := 12
			ctx := overwritingContext{Context: f.Ctx, overwrite: func() {
				if remainingCount--; remainingCount < 0 {
					return
				}
				if strings.Contains(name, "upload") {
					f.PutObject("key", nil)
				}
				if strings.Contains(name, "self-copy") {
					_, err := f.Writer.Objects.CopyObject(f.Ctx, object.CopyRequest{
						Bucket: testobject.Bucket, Key: "key", Source: checksumChange.Source, ReplaceMetadata: true,
					})
					require.NoError(f, err)
				}
			}}
			require.NoError(f, f.Reader.Objects.SetObjectTags(ctx, testobject.Bucket, "key", tags))
			require.ElementsMatch(f, expected, f.RequireContent("key", nil).Tags, name)
		})
	}
}

func TestSelfCopyWithADateConditionDoesNotPrecedeAnOverwrite(t *testing.T) {
	for _, algorithm := range []codec.ChecksumAlgorithm{codec.ChecksumNone, codec.ChecksumSHA256} {
		testobject.Run(t, func(f *testobject.Fixture) {
			for callCount, wasPaused := int64(1), true; wasPaused; callCount++ {
				f.PutObject("key", nil)
				request := object.CopyRequest{Bucket: testobject.Bucket, Key: "key", Source: checksumChange.Source, ReplaceMetadata: true, Algorithm: algorithm}
				request.Source.Condition.IfUnmodifiedSince = time.Now().Add(time.Second)
				time.Sleep(3 * time.Second)
				ctx := &pausingContext{Context: f.Ctx, pause: func() { f.PutObject("key", []byte("new")) }}
				ctx.remainingCalls.Store(callCount)
				_, err := f.Reader.Objects.CopyObject(ctx, request)
				if wasPaused = ctx.remainingCalls.Swap(-1) <= 0; wasPaused {
					require.ErrorIs(f, err, s3error.ErrPreconditionFailed, "callCount=%d", callCount)
				}
			}
		})
	}
}

func TestSelfCopyOfAHotKeySucceedsIfItsDateConditionIsInTheFuture(t *testing.T) {
	for _, algorithm := range []codec.ChecksumAlgorithm{codec.ChecksumNone, codec.ChecksumSHA256} {
		testobject.Run(t, func(f *testobject.Fixture) {
			f.PutObject("key", nil)
			ctx, cancel := context.WithTimeout(f.Ctx, time.Second)
			defer cancel()
			request := object.CopyRequest{Bucket: testobject.Bucket, Key: "key", Source: checksumChange.Source, ReplaceMetadata: true, Algorithm: algorithm}
			request.Source.Condition.IfUnmodifiedSince = time.Now().Add(time.Hour)
			_, err := f.Reader.Objects.CopyObject(overwritingContext{Context: ctx, overwrite: func() { f.PutObject("key", nil) }}, request)
			require.NoError(f, err)
		})
	}
}
