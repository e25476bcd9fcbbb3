package object_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/testutil/testobject"
)

func TestReadModifyWriteNeverUndoesAConcurrentWrite(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		const key = "key"
		bindCopy := func(request object.CopyRequest) func() error {
			request.Bucket, request.Key = testobject.Bucket, key
			request.Source = object.CopySource{Bucket: testobject.Bucket, Key: key}
			return func() error { return testobject.GetError(f.Reader.Objects.CopyObject(f.Ctx, request)) }
		}
		setTags := func() error {
			return f.Reader.Objects.SetObjectTags(f.Ctx, testobject.Bucket, key, []codec.Pair{{Name: "tag"}})
		}
		changeChecksum := bindCopy(object.CopyRequest{Algorithm: codec.ChecksumSHA256})
		for _, modify := range []func() error{changeChecksum, bindCopy(object.CopyRequest{ReplaceMetadata: true}), setTags} {
			for range testobject.RaceRoundCount {
				f.PutObject(key, []byte("old"))
				results := f.RunRace(5*time.Millisecond, modify, func() error { return f.TryPut(key, []byte("new")) })
				require.Equal(f, []error{nil, nil}, results)
				f.RequireContent(key, []byte("new"))

				f.PutObject(key, []byte("old"))
				require.Equal(f, []error{nil, nil}, f.RunRace(5*time.Millisecond, modify, setTags))
				require.Len(f, f.RequireContent(key, []byte("old")).Tags, 1)

				f.PutObject(key, []byte("old"))
				results = f.RunRace(5*time.Millisecond, modify, func() error { return f.Writer.Objects.DeleteObject(f.Ctx, testobject.Bucket, key, object.Condition{}) })
				require.NoError(f, results[1])
				f.RequireAbsent(key)
			}
		}
	})
}
