package object_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/object"
)

func TestRangeDiscardsBytesOfAnOutdatedLayout(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		const key = "key"
		request := object.GetRequest{Bucket: bucket, Key: key, Range: &object.Range{First: 1000, Last: 1999}}
		for _, size := range []int{1 << 20, 1 << 20, 4096, 1 << 20} {
			data := f.generateData(size)
			f.putObject(key, data)
			for range 2 {
				f.requireSelection(request, data[1000:2000])
			}
		}
		require.NoError(f, f.writer.DeleteObject(f.ctx, bucket, key, object.Condition{}))
		require.ErrorIs(f, getError(f.reader.GetObject(f.ctx, request)), object.ErrNoSuchKey)
	})
}
