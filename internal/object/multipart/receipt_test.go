package multipart_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/heal"
	"skerry/internal/object"
	"skerry/internal/object/multipart"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
)

// interruptCompletion sends the object's write and returns its error, as on a gateway that crashes before it updates the upload.
func interruptCompletion(f *testobject.Fixture, request multipart.CompleteRequest) error {
	commit, err := f.Writer.Uploads.BeginCompletion(f.Ctx, request)
	require.NoError(f, err)
	return commit()
}

func deleteObject(f *testobject.Fixture, key string) {
	require.NoError(f, f.Writer.Objects.DeleteObject(f.Ctx, testobject.Bucket, key, object.Condition{}))
}

func TestRetryOfInterruptedCompletionUndoesNoLaterWrite(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		request := f.UploadText("overwritten", "upload")
		require.NoError(f, interruptCompletion(f, request))
		expected := f.RequireContent(request.Key, []byte("upload"))
		f.PutObject(request.Key, []byte("newer"))
		f.PutObject(request.Key, []byte("newest"))
		actual, err := f.Reader.Uploads.CompleteUpload(f.Ctx, request)
		require.NoError(f, err)
		require.Equal(f, expected.ETag, actual.ETag)
		f.RequireContent(request.Key, []byte("newest"))

		request = f.UploadText("deleted", "upload")
		require.NoError(f, interruptCompletion(f, request))
		deleteObject(f, request.Key)
		require.NoError(f, f.BindCompletion(f.Reader, request)())
		f.RequireAbsent(request.Key)
	})
}

func TestRetryOfCompletionWhoseWriteWasRefusedApplies(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		f.PutObject("key", []byte("predecessor"))
		request := f.UploadText("key", "upload")
		request.Condition.IfNoneMatch = "*"
		require.ErrorIs(f, interruptCompletion(f, request), record.ErrPreconditionFailed)
		deleteObject(f, "key")
		require.NoError(f, f.BindCompletion(f.Reader, request)())
		f.RequireContent("key", []byte("upload"))
	})
}

func TestRetryOfInterruptedCompletionUndoesNoPurgedDeletion(t *testing.T) {
	const tombstoneAge = time.Minute
	testobject.RunWithOptions(t, testnode.Options{ServerCount: 4, Heal: heal.Settings{TombstoneAge: tombstoneAge}}, func(f *testobject.Fixture) {
		completeAndDelete := func(key string) multipart.CompleteRequest {
			request := f.UploadText(key, "upload")
			require.NoError(f, interruptCompletion(f, request))
			deleteObject(f, key)
			return request
		}
		resolved := completeAndDelete("resolved before a periodic purge")
		time.Sleep(3 * tombstoneAge)
		unresolved := completeAndDelete("unresolved")
		time.Sleep(2 * time.Second)
		_, err := f.Writer.Replicas.Purge(f.Ctx, 0, func(revisioned.Record) bool { return true })
		require.NoError(f, err)

		require.NoError(f, f.BindCompletion(f.Reader, resolved)())
		require.ErrorContains(f, f.BindCompletion(f.Reader, unresolved)(), "abort the upload")
		require.NoError(f, f.Reader.Uploads.AbortUpload(f.Ctx, unresolved.UploadRef))
		f.RequireAbsent(resolved.Key)
		f.RequireAbsent(unresolved.Key)
	})
}

func TestReceiptOfAKeyWithManyWritersSurvivesAnIdlePeriod(t *testing.T) {
	testobject.RunWithOptions(t, testnode.Options{ServerCount: 12}, func(f *testobject.Fixture) {
		for _, node := range f.Cluster.Nodes {
			f.Writer = node
			f.PutObject("key", nil)
		}
		request := f.UploadText("key", "upload")
		require.NoError(f, interruptCompletion(f, request))
		time.Sleep(70 * time.Second)
		for _, node := range f.Cluster.Nodes {
			node.Records.ReleaseIdleLocks()
		}
		f.PutObject("key", []byte("newer"))
		require.NoError(f, f.BindCompletion(f.Reader, request)())
		f.RequireContent("key", []byte("newer"))
	})
}

// interruptUploads leaves count uploads of partCount parts with a completion whose write has not applied.
func interruptUploads(f *testobject.Fixture, count, partCount int) (requests []multipart.CompleteRequest) {
	for index := range count {
		request := f.UploadText(fmt.Sprint("key", index), "upload")
		for number := 2; number <= partCount; number++ {
			require.NoError(f, testobject.GetError(f.Writer.Uploads.PutPart(f.Ctx, request.UploadRef, number, testobject.NewBody([]byte("part")))))
		}
		requests = append(requests, request)
		request.Condition.IfMatch = "*"
		require.ErrorIs(f, interruptCompletion(f, request), record.ErrNotFound)
	}
	return requests
}

func TestInterruptedCompletionOfANewKeyCanBeRetriedAfterAGrowth(t *testing.T) {
	testobject.RunWithOptions(t, testnode.Options{ServerCount: 4}, func(f *testobject.Fixture) {
		requests := interruptUploads(f, 16, 1)
		f.Cluster.AddServers(4, 1)
		f.Cluster.WaitUntilSettled()
		for _, request := range requests {
			require.NoError(f, f.BindCompletion(f.Reader, request)())
			f.RequireContent(request.Key, []byte("upload"))
		}
	})
}

func TestRelocationWaitsOnceForAnInterruptedCompletion(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		const partCount = 4
		upload := interruptUploads(f, 1, partCount)[0].UploadRef
		startTime := time.Now()
		for number := 1; number <= partCount; number++ {
			require.NoError(f, f.Reader.References.RelocateRecord(f.Ctx, upload.FormatPartName(number), nil, nil))
		}
		require.Less(f, time.Since(startTime), 10*time.Second)
	})
}

// A rewrite gives an old tombstone a new token, so its purge also passes the tickets of young receipts.
func TestInterruptedCompletionSurvivesThePurgeOfARewrittenTombstone(t *testing.T) {
	const tombstoneAge = time.Minute
	testobject.RunWithOptions(t, testnode.Options{ServerCount: 4, Heal: heal.Settings{TombstoneAge: tombstoneAge}}, func(f *testobject.Fixture) {
		time.Sleep(time.Until(time.Now().Truncate(tombstoneAge).Add(tombstoneAge * 3 / 2))) // between two purges
		f.PutObject("deleted", nil)
		deleteObject(f, "deleted")
		time.Sleep(tombstoneAge)
		request := interruptUploads(f, 1, 1)[0]
		_, err := f.Writer.Records.Rewrite(f.Ctx, f.Writer.Objects.LocateObject(testobject.Bucket, "deleted"))
		require.ErrorIs(f, err, record.ErrNotFound)
		time.Sleep(tombstoneAge)
		require.NoError(f, f.BindCompletion(f.Reader, request)())
	})
}
