package multipart_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
		resolved := completeAndDelete("resolved by an expiry pass")
		time.Sleep(tombstoneAge * 2 / 3)
		f.ExpireUploads(time.Hour)
		unresolved := completeAndDelete("unresolved")
		time.Sleep(3 * tombstoneAge)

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
