package object_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/object"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/testobject"
)

func TestRangeDiscardsBytesOfAnOutdatedExtentMap(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		const key = "key"
		request := object.GetRequest{Bucket: testobject.Bucket, Key: key, Range: &object.Range{First: 1000, Last: 1999}}
		for _, size := range []int{1 << 20, 1 << 20, 4096, 1 << 20} {
			data := f.GenerateData(size)
			f.PutObject(key, data)
			for range 2 {
				f.RequireSelection(request, data[1000:2000])
			}
		}
		require.NoError(f, f.Writer.Objects.DeleteObject(f.Ctx, testobject.Bucket, key, object.Condition{}))
		require.ErrorIs(f, testobject.GetError(f.Reader.Objects.GetObject(f.Ctx, request)), s3error.ErrNoSuchKey)
	})
}
