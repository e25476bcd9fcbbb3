package codec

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
	checkRewrite(new(BucketRecord).EncodeMeta(), func(value record.Value) ([]byte, error) {
		bucket, err := DecodeBucket(value)
		return bucket.EncodeMeta(), err
	})
	ref := recordname.UploadRef{Bucket: "bucket", Key: "key", UploadID: NewUploadID(time.Unix(1, 0))}
	for _, state := range []UploadState{UploadOpen, UploadCompleting, UploadCompleted} {
		checkRewrite((&UploadRecord{State: state}).EncodeMeta(), func(value record.Value) ([]byte, error) {
			upload, err := DecodeUpload(record.Key{Name: ref.FormatName(recordname.KindUpload)}, value)
			return upload.EncodeMeta(), err
		})
	}
}
