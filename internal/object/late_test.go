package object_test

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/kv/sendtime"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/multipart"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/testobject"
)

// delayRequest returns a copy of f whose requests were sent longer ago than the reordering limit.
func delayRequest(f *testobject.Fixture) *testobject.Fixture {
	delayed := *f
	delayed.Ctx = f.Writer.Records.BeginRequest(f.Ctx)
	time.Sleep(record.ReorderingLimit + time.Second)
	return &delayed
}

func TestDelayedRequestsDoNotEnterARecreatedBucket(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		sendRequests := func(ctx context.Context) []error {
			put := object.PutRequest{Bucket: testobject.Bucket, Key: "key", Body: testobject.NewBody(nil)}
			return []error{
				testobject.GetError(f.Writer.Objects.PutObject(ctx, put)),
				testobject.GetError(f.Writer.Uploads.CreateUpload(ctx, multipart.CreateUploadRequest{Bucket: testobject.Bucket, Key: "key"})),
				f.Writer.Buckets.SetBucketConfiguration(ctx, testobject.Bucket, recordname.KindCORS, []byte("rules")),
			}
		}
		delayed := delayRequest(f)
		f.RecreateBucket()
		for index, err := range sendRequests(delayed.Ctx) {
			assert.ErrorIs(f, err, record.ErrTooLate, "index=%d", index)
		}
		assert.Equal(f, []error{nil, nil, nil}, sendRequests(delayRequest(f).Ctx))
	})
}

func TestRunningPutDoesNotEnterARecreatedBucket(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		for _, size := range []int{testobject.ExtentSize, 4 << 20} {
			reader, writer := io.Pipe()
			result := make(chan error)
			go func() {
				put := object.PutRequest{Bucket: testobject.Bucket, Key: "key", Body: object.Body{Reader: reader, Size: int64(size)}}
				result <- testobject.GetError(f.Writer.Objects.PutObject(f.Ctx, put))
			}()
			data := bytes.NewReader(f.GenerateData(size))
			require.NoError(f, testobject.GetError(io.CopyN(writer, data, int64(size)-1)))
			f.RecreateBucket()
			require.NoError(f, testobject.GetError(io.Copy(writer, data)))
			require.NoError(f, writer.Close())
			require.ErrorIs(f, <-result, s3error.ErrNoSuchBucket, "size=%d", size)
			f.RequireAbsent("key")
		}
	})
}

func TestDelayedBucketDeletionUndoesNoLaterRequest(t *testing.T) {
	for name, send := range map[string]func(*testobject.Fixture, recordname.UploadRef) error{
		"CreateBucket": func(f *testobject.Fixture, _ recordname.UploadRef) error {
			return f.Reader.Buckets.CreateBucket(f.Ctx, testobject.Bucket)
		},
		"CreateUpload": func(f *testobject.Fixture, _ recordname.UploadRef) error {
			return testobject.GetError(f.Reader.Uploads.CreateUpload(f.Ctx, multipart.CreateUploadRequest{Bucket: testobject.Bucket, Key: "later"}))
		},
		"SetBucketConfiguration": func(f *testobject.Fixture, _ recordname.UploadRef) error {
			return f.Reader.Buckets.SetBucketConfiguration(f.Ctx, testobject.Bucket, recordname.KindCORS, []byte("rules"))
		},
		"PutPart": func(f *testobject.Fixture, earlier recordname.UploadRef) error {
			return testobject.GetError(f.Reader.Uploads.PutPart(f.Ctx, earlier, 2, testobject.NewBody(nil)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			testobject.Run(t, func(f *testobject.Fixture) {
				earlier := f.UploadText("earlier", "part")
				delayed := delayRequest(f)
				require.NoError(f, send(f, earlier.UploadRef))
				require.ErrorIs(f, f.Writer.Buckets.DeleteBucket(delayed.Ctx, testobject.Bucket), record.ErrTooLate)
				require.NoError(f, testobject.GetError(f.Reader.Uploads.ListParts(f.Ctx, earlier.UploadRef, 0, 1)))
				require.NoError(f, f.Writer.Buckets.DeleteBucket(delayRequest(f).Ctx, testobject.Bucket))
			})
		})
	}
}

func TestDelayedRequestUndoesNoLaterTagChange(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		tags := []codec.Pair{{Name: "retain", Value: "yes"}}
		f.PutObject("key", []byte("current"))
		delayed := delayRequest(f)
		require.NoError(f, f.Reader.Objects.SetObjectTags(f.Ctx, testobject.Bucket, "key", tags))
		require.ErrorIs(f, delayed.TryPut("key", nil), record.ErrTooLate)
		require.ErrorIs(f, f.Writer.Objects.DeleteObject(delayed.Ctx, testobject.Bucket, "key", object.Condition{}), record.ErrTooLate)
		require.ErrorIs(f, f.Writer.Objects.SetObjectTags(delayed.Ctx, testobject.Bucket, "key", nil), record.ErrTooLate)
		require.Equal(f, tags, f.RequireContent("key", []byte("current")).Tags)
	})
}

func TestDelayedTagChangeOfAnUnchangedObjectApplies(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		tags := []codec.Pair{{Name: "qc", Value: "pass"}}
		f.PutObject("key", nil)
		require.NoError(f, f.Writer.Objects.SetObjectTags(delayRequest(f).Ctx, testobject.Bucket, "key", tags))
		require.Equal(f, tags, f.RequireContent("key", nil).Tags)
	})
}

func TestAbandonedWriteThatLooksFreshErasesNoTags(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		f.PutObject("key", []byte("current"))
		time.Sleep(time.Second)
		stalls := f.Writer.Transport.Clock().Stalls()
		connectedAt := stalls.Now()
		time.Sleep(2 * record.ReorderingLimit)
		require.NoError(f, f.Reader.Objects.SetObjectTags(f.Ctx, testobject.Bucket, "key", []codec.Pair{{Name: "retain"}}))
		ctx, cancel := context.WithTimeout(f.Ctx, sendtime.DisconnectDelay/2)
		defer cancel()
		ctx = sendtime.WithRequest(ctx, sendtime.NewRequest(stalls.BeginArrival(connectedAt), sendtime.Signature{}))
		require.Error(f, f.Writer.Objects.DeleteObject(ctx, testobject.Bucket, "key", object.Condition{}))
		f.RequireContent("key", []byte("current"))
	})
}

// Each upload is late when it commits, and each but the first follows a commit that is newer than its own last byte.
func TestUploadsThatWaitedTogetherAllApply(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		first, second := *f, *f
		first.Ctx, second.Ctx = f.Writer.Records.BeginRequest(f.Ctx), f.Writer.Records.BeginRequest(f.Ctx)
		content := make([]byte, object.MaxInlineBytes+1)
		require.NoError(f, delayRequest(f).TryPut("key", content))
		require.NoError(f, first.TryPut("key", content))
		content[0]++
		require.NoError(f, second.TryPut("key", content))
		f.RequireContent("key", content)
	})
}

func TestSlowUploadHidesNoNewerWriteFromALateOne(t *testing.T) {
	for name, change := range map[string]func(*testobject.Fixture) error{
		"upload": func(f *testobject.Fixture) error { return f.TryPut("key", nil) },
		"deletion": func(f *testobject.Fixture) error {
			return f.Writer.Objects.DeleteObject(f.Ctx, testobject.Bucket, "key", object.Condition{})
		},
		"tags": func(f *testobject.Fixture) error {
			return f.Writer.Objects.SetObjectTags(f.Ctx, testobject.Bucket, "key", nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			testobject.Run(t, func(f *testobject.Fixture) {
				f.PutObject("key", nil)
				stalls := f.Writer.Transport.Clock().Stalls()
				arrival, slow := stalls.BeginArrival(stalls.Now()), *f
				request := sendtime.NewRequest(arrival, sendtime.Signature{})
				slow.Ctx = sendtime.WithRequest(f.Ctx, request)
				delayed := delayRequest(f)
				require.NoError(f, change(f))
				// The client has sent these bytes after the change.
				for range 3 {
					request.RecordBodyWait(0, sendtime.MaxBufferedBytes)
				}
				arrival.Complete(0)
				content := make([]byte, object.MaxInlineBytes+1)
				slow.PutObject("key", content)
				require.ErrorIs(f, delayed.TryPut("key", nil), record.ErrTooLate)
				f.RequireContent("key", content)
			})
		})
	}
}

func TestSlowUploadHidesNoConcurrentChangeFromALateWrite(t *testing.T) {
	for name, change := range map[string]func(context.Context, *object.Store) error{
		"tags": func(ctx context.Context, store *object.Store) error {
			return store.SetObjectTags(ctx, testobject.Bucket, "key", nil)
		},
		"checksum": func(ctx context.Context, store *object.Store) error {
			return testobject.GetError(store.CopyObject(ctx, checksumChange))
		},
	} {
		testobject.Run(t, func(f *testobject.Fixture) {
			for callCount, wasPaused := int64(1), true; wasPaused; callCount++ {
				f.PutObject("key", nil)
				slow := *f
				stalls := f.Writer.Transport.Clock().Stalls()
				arrival := stalls.BeginArrival(stalls.Now())
				request := sendtime.NewRequest(arrival, sendtime.Signature{})
				slow.Ctx = sendtime.WithRequest(f.Ctx, request)
				delayed := delayRequest(f)
				ctx := &pausingContext{Context: f.Ctx, pause: func() {
					for range 3 {
						request.RecordBodyWait(0, sendtime.MaxBufferedBytes)
					}
					arrival.Complete(0)
					slow.PutObject("key", make([]byte, object.MaxInlineBytes+1))
				}}
				ctx.remainingCalls.Store(callCount)
				require.NoError(f, change(ctx, f.Reader.Objects))
				wasPaused = ctx.remainingCalls.Swap(-1) <= 0
				require.ErrorIs(f, delayed.TryPut("key", nil), record.ErrTooLate, "change=%s callCount=%d", name, callCount)
			}
		})
	}
}

func TestAssumedFreezeDoesNotBackdateAnUpload(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		otherGateway := *f
		otherGateway.Writer = f.Reader
		delayed := delayRequest(&otherGateway)
		stalls := f.Writer.Transport.Clock().Stalls()
		arrival, upload := stalls.BeginArrival(stalls.Now()), *f
		request := sendtime.NewRequest(arrival, sendtime.Signature{})
		upload.Ctx = sendtime.WithRequest(f.Ctx, request)
		time.Sleep(record.ReorderingLimit)
		stalls.AdvanceTo(stalls.Now() + record.ReorderingLimit)
		for range 3 {
			request.RecordBodyWait(0, sendtime.MaxBufferedBytes)
		}
		arrival.Complete(0)
		content := make([]byte, object.MaxInlineBytes+1)
		upload.PutObject("key", content)
		require.ErrorIs(f, delayed.TryPut("key", nil), record.ErrTooLate)
		f.RequireContent("key", content)
	})
}

// pausingContext runs pause at one call of Err, which precedes each write of a request.
type pausingContext struct {
	context.Context
	remainingCalls atomic.Int64
	pause          func()
}

func (c *pausingContext) Err() error {
	if c.remainingCalls.Add(-1) == 0 {
		c.pause()
	}
	return c.Context.Err()
}

// requireNoLossAtAnyPause pauses discard at each of its steps in turn, and requires that it does not undo a write that begins meanwhile.
func requireNoLossAtAnyPause(t *testing.T, discard func(context.Context, *testobject.Fixture, recordname.UploadRef) error,
	write func(*testobject.Fixture, recordname.UploadRef) error,
) {
	acknowledgedCount := 0
	for callCount, wasPaused := int64(1), true; wasPaused; callCount++ {
		testobject.Run(t, func(f *testobject.Fixture) {
			ref := f.UploadText("key", "part").UploadRef
			var writeErr error
			ctx := &pausingContext{Context: f.Writer.Records.BeginRequest(f.Ctx), pause: func() {
				time.Sleep(record.ReorderingLimit + time.Second)
				writeErr = write(f, ref)
			}}
			ctx.remainingCalls.Store(callCount)
			err := discard(ctx, f, ref)
			if wasPaused = ctx.remainingCalls.Swap(-1) <= 0; wasPaused && writeErr == nil {
				acknowledgedCount++
				require.ErrorIs(f, err, record.ErrTooLate, "callCount=%d", callCount)
			}
		})
	}
	require.Positive(t, acknowledgedCount)
}

func putSecondPart(f *testobject.Fixture, ref recordname.UploadRef) error {
	return testobject.GetError(f.Reader.Uploads.PutPart(f.Ctx, ref, 2, testobject.NewBody(nil)))
}

func TestPausedAbortDiscardsNoLaterPart(t *testing.T) {
	requireNoLossAtAnyPause(t, func(ctx context.Context, f *testobject.Fixture, ref recordname.UploadRef) error {
		return f.Writer.Uploads.AbortUpload(ctx, ref)
	}, putSecondPart)
}

func TestPausedBucketDeletionDiscardsNoLaterContent(t *testing.T) {
	for name, write := range map[string]func(*testobject.Fixture, recordname.UploadRef) error{
		"part": putSecondPart,
		"upload": func(f *testobject.Fixture, _ recordname.UploadRef) error {
			return testobject.GetError(f.Reader.Uploads.CreateUpload(f.Ctx, multipart.CreateUploadRequest{Bucket: testobject.Bucket, Key: "key"}))
		},
		"rule": func(f *testobject.Fixture, _ recordname.UploadRef) error {
			return f.Reader.Buckets.SetBucketConfiguration(f.Ctx, testobject.Bucket, recordname.KindCORS, []byte("rules"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			requireNoLossAtAnyPause(t, func(ctx context.Context, f *testobject.Fixture, _ recordname.UploadRef) error {
				return f.Writer.Buckets.DeleteBucket(ctx, testobject.Bucket)
			}, write)
		})
	}
}

func TestPausedCompletionFailsNoConditionBecauseOfItsRepetition(t *testing.T) {
	for callCount, wasPaused := int64(1), true; wasPaused; callCount++ {
		testobject.Run(t, func(f *testobject.Fixture) {
			request := f.UploadText("key", "part")
			request.Condition.IfNoneMatch = "*"
			ctx := &pausingContext{Context: f.Ctx, pause: func() {
				require.NoError(f, testobject.GetError(f.Reader.Uploads.CompleteUpload(f.Ctx, request)))
			}}
			ctx.remainingCalls.Store(callCount)
			_, err := f.Writer.Uploads.CompleteUpload(ctx, request)
			wasPaused = ctx.remainingCalls.Swap(-1) <= 0
			require.NoError(f, err, "callCount=%d", callCount)
		})
	}
}
