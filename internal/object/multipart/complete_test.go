package multipart_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/multipart"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/testobject"
)

func TestRepeatedCompletionWritesNothing(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		request := f.UploadText("key", "old")
		require.NoError(f, errors.Join(f.RunRace(time.Millisecond, f.BindCompletion(f.Writer, request), f.BindCompletion(f.Reader, request))...))
		expected := f.RequireContent("key", []byte("old")).Info

		f.PutObject("key", []byte("new"))
		info, err := f.Reader.Uploads.CompleteUpload(f.Ctx, request)
		require.NoError(f, err)
		assert.Equal(f, expected, info)
		f.RequireContent("key", []byte("new"))

		require.NoError(f, f.Writer.Objects.DeleteObject(f.Ctx, testobject.Bucket, "key", object.Condition{}))
		require.NoError(f, testobject.GetError(f.Reader.Uploads.CompleteUpload(f.Ctx, request)))
		f.RequireAbsent("key")

		request.Parts[0].ETag = testobject.ComputeETag(nil)
		assert.ErrorIs(f, testobject.GetError(f.Reader.Uploads.CompleteUpload(f.Ctx, request)), s3error.ErrNoSuchUpload)
	})
}

func TestCompletionAndAbortNeverBothSucceed(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		for round := range testobject.RaceRoundCount {
			request := f.UploadText(fmt.Sprint(round), "data")
			results := f.RunRace(testobject.RaceDelay, f.BindCompletion(f.Writer, request), func() error { return f.Reader.Uploads.AbortUpload(f.Ctx, request.UploadRef) })
			require.ElementsMatch(f, []error{nil, s3error.ErrNoSuchUpload}, results)
			if results[0] == nil {
				f.RequireContent(request.Key, []byte("data"))
			} else {
				f.RequireAbsent(request.Key)
			}
		}
		assert.Empty(f, f.ScanRecords(recordname.KindPart))
	})
}

func TestCompletionAndPartOverwriteNeverBothSucceed(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		for round := range testobject.RaceRoundCount {
			request := f.UploadText(fmt.Sprint(round), "old")
			results := f.RunRace(testobject.RaceDelay, f.BindCompletion(f.Writer, request), func() error {
				return testobject.GetError(f.Reader.Uploads.PutPart(f.Ctx, request.UploadRef, 1, testobject.NewBody([]byte("new"))))
			})
			if results[0] == nil {
				if !errors.Is(results[1], s3error.ErrNoSuchUpload) {
					require.ErrorIs(f, results[1], record.ErrUnavailable)
					require.ErrorContains(f, results[1], "the upload ended while its part was written")
				}
				f.RequireContent(request.Key, []byte("old"))
			} else {
				require.ErrorIs(f, results[0], s3error.ErrInvalidPart)
				require.NoError(f, results[1])
			}
		}
	})
}

func TestStalledCompletionIsRecovered(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		beginCompletion := func(key string) (multipart.CompleteRequest, func() error) {
			f.PutObject(key, []byte("predecessor"))
			request := f.UploadText(key, "upload")
			commit, err := f.Writer.Uploads.BeginCompletion(f.Ctx, request)
			require.NoError(f, err)
			return request, commit
		}

		request, commit := beginCompletion("aborted before the write")
		require.NoError(f, f.Reader.Uploads.AbortUpload(f.Ctx, request.UploadRef))
		require.Error(f, commit())
		f.RequireContent(request.Key, []byte("predecessor"))

		request, commit = beginCompletion("reopened before the write")
		require.NoError(f, testobject.GetError(f.Reader.Uploads.ListParts(f.Ctx, request.UploadRef, 0, 1)))
		require.Error(f, commit())
		f.RequireContent(request.Key, []byte("predecessor"))
		require.NoError(f, testobject.GetError(f.Reader.Uploads.CompleteUpload(f.Ctx, request)))
		f.RequireContent(request.Key, []byte("upload"))

		request, commit = beginCompletion("aborted after the write")
		require.NoError(f, commit())
		require.ErrorIs(f, f.Reader.Uploads.AbortUpload(f.Ctx, request.UploadRef), s3error.ErrNoSuchUpload)
		require.NoError(f, testobject.GetError(f.Reader.Uploads.CompleteUpload(f.Ctx, request)))
		f.RequireContent(request.Key, []byte("upload"))

		request, commit = beginCompletion("replaced after the write")
		require.NoError(f, commit())
		f.PutObject(request.Key, []byte("predecessor"))
		require.ErrorIs(f, testobject.GetError(f.Reader.Uploads.ListParts(f.Ctx, request.UploadRef, 0, 1)), s3error.ErrNoSuchUpload)
		f.RequireContent(request.Key, []byte("predecessor"))

		request, commit = beginCompletion("replaced before the write")
		f.PutObject(request.Key, []byte("other"))
		require.NoError(f, testobject.GetError(f.Reader.Uploads.CompleteUpload(f.Ctx, request)))
		f.RequireContent(request.Key, []byte("upload"))
		require.Error(f, commit())
	})
}

func TestCompletionReencodesPartsAfterAServerStops(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		data := f.GenerateData(testobject.ExtentSize)
		request := f.UploadParts(multipart.CreateUploadRequest{Key: "key"}, data)
		f.Cluster.Stop(3)
		require.NoError(f, testobject.GetError(f.Writer.Uploads.CompleteUpload(f.Ctx, request)))
		f.RequireContent("key", data)
		entry := f.ScanRecords(recordname.KindObject)[0]
		extents, err := codec.ListExtents(entry.Key.Name, entry.Value)
		require.NoError(f, err)
		assert.Equal(f, 2, extents[0].DataShards, "3 durable shards must include 1 parity shard")
	})
}

func TestRetryOfCanceledCompletionAppliesExactlyOnce(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		countsByOutcome := map[bool]int{}
		for timeout := time.Duration(0); timeout < 2*testobject.RaceDelay; timeout += 500 * time.Microsecond {
			request := f.UploadText(timeout.String(), "upload")
			ctx, cancel := context.WithTimeout(f.Ctx, timeout)
			_, _ = f.Writer.Uploads.CompleteUpload(ctx, request)
			cancel()
			time.Sleep(testobject.RaceDelay)
			wasApplied := testobject.GetError(f.Reader.Objects.StatObject(f.Ctx, testobject.Bucket, request.Key)) == nil
			countsByOutcome[wasApplied]++

			f.PutObject(request.Key, []byte("other"))
			require.NoError(f, testobject.GetError(f.Reader.Uploads.CompleteUpload(f.Ctx, request)), "timeout=%v", timeout)
			if wasApplied {
				f.RequireContent(request.Key, []byte("other"))
			} else {
				f.RequireContent(request.Key, []byte("upload"))
			}
		}
		assert.Len(f, countsByOutcome, 2, "the timeouts must cover both outcomes")
	})
}

func TestConditionOfAnUploadsCreationAppliesAtItsCompletion(t *testing.T) {
	currentETag := testobject.ComputeETag([]byte("current"))
	testobject.Run(t, func(f *testobject.Fixture) {
		for key, test := range map[string]struct {
			creation, completion object.Condition
			expected             error
		}{
			"written meanwhile": {creation: object.Condition{IfNoneMatch: "*"}, expected: s3error.ErrPreconditionFailed},
			"other ETag":        {creation: object.Condition{IfMatch: "other"}, completion: object.Condition{IfMatch: "*"}, expected: s3error.ErrPreconditionFailed},
			"same ETag twice":   {creation: object.Condition{IfMatch: currentETag}, completion: object.Condition{IfMatch: currentETag}},
			"contradiction":     {creation: object.Condition{IfMatch: "other"}, completion: object.Condition{IfMatch: currentETag}, expected: s3error.ErrInvalidRequest},
		} {
			request := f.UploadParts(multipart.CreateUploadRequest{Key: key, Condition: test.creation}, []byte("upload"))
			request.Condition = test.completion
			f.PutObject(key, []byte("current"))
			require.ErrorIs(f, testobject.GetError(f.Reader.Uploads.CompleteUpload(f.Ctx, request)), test.expected, key)
			if test.expected != nil {
				f.RequireContent(key, []byte("current"))
			}
		}
	})
}

func TestRunningCompletionDoesNotEnterARecreatedBucket(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		commit, err := f.Writer.Uploads.BeginCompletion(f.Ctx, f.UploadText("key", "upload"))
		require.NoError(f, err)
		f.RecreateBucket()
		require.ErrorIs(f, commit(), s3error.ErrNoSuchBucket)
		f.RequireAbsent("key")
	})
}

func TestRetriesWithAShortTimeoutTakeOverAnOftenInterruptedCompletion(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		request := f.UploadText("key", "upload")
		for range codec.MaxTakeoverCount {
			require.NoError(f, testobject.GetError(f.Writer.Uploads.BeginCompletion(f.Ctx, request)))
			require.NoError(f, testobject.GetError(f.Reader.Uploads.ListParts(f.Ctx, request.UploadRef, 0, 1)))
		}
		err := testobject.GetError(f.Writer.Uploads.BeginCompletion(f.Ctx, request))
		require.NoError(f, err)
		for range 8 {
			ctx, cancel := context.WithTimeout(f.Ctx, record.ReorderingLimit)
			_, err = f.Reader.Uploads.CompleteUpload(ctx, request)
			cancel()
		}
		require.NoError(f, err)
		f.RequireContent("key", []byte("upload"))
	})
}
