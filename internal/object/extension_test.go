package object

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
)

func TestBucketsAndUploadsKeepUnknownFieldsUnlessRequired(t *testing.T) {
	checkRewrite := func(meta []byte, rewrite func(record.Value) ([]byte, error)) {
		withOptional := appendTextField(slices.Clone(meta), 100, "optional")
		rewritten, err := rewrite(record.Value{Meta: withOptional})
		require.NoError(t, err)
		require.Equal(t, withOptional, rewritten)
		_, err = rewrite(record.Value{Meta: appendTextField(meta, 101, "required")})
		require.ErrorIs(t, err, wire.ErrMalformed)
	}
	checkRewrite(new(bucketRecord).encodeMeta(), func(value record.Value) ([]byte, error) {
		bucket, err := decodeBucket(value)
		return bucket.encodeMeta(), err
	})
	ref := UploadRef{Bucket: "bucket", Key: "key", UploadID: newUploadID(time.Unix(1, 0))}
	for _, state := range []uploadState{uploadOpen, uploadCompleting, uploadCompleted} {
		checkRewrite((&uploadRecord{state: state}).encodeMeta(), func(value record.Value) ([]byte, error) {
			upload, err := decodeUpload(record.Key{Name: ref.FormatName(recordname.KindUpload)}, value)
			return upload.encodeMeta(), err
		})
	}
}
