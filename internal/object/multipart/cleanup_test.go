package multipart_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testobject"
)

func TestCompletionDoesNotWaitForTheDeletionOfManyParts(t *testing.T) {
	const partCount = 640
	testobject.Run(t, func(f *testobject.Fixture) {
		completion := f.UploadText("key", "first part")
		require.NoError(f, errors.Join(recordio.RunConcurrently(partCount-1, func(index int) error {
			return testobject.GetError(f.Writer.Uploads.PutPart(f.Ctx, completion.UploadRef, index+2, testobject.NewBody(nil)))
		})...))
		f.Cluster.Network.SetDefaultLink(memnet.Link{Delay: 10 * time.Millisecond})
		require.NoError(f, testobject.GetError(f.Writer.Uploads.CompleteUpload(f.Ctx, completion)))
		assert.NotEmpty(f, f.ScanRecords(recordname.KindPart))
		time.Sleep(5 * time.Second)
		assert.Empty(f, f.ScanRecords(recordname.KindPart))
		f.RequireContent("key", []byte("first part"))
	})
}
