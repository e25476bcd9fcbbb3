package object_test

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/testobject"
)

func TestPutAndGetAcrossTheInlineLimit(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		metadata := codec.Metadata{ContentType: "application/x-bam", Expires: "0", User: []codec.Pair{{Name: "sample", Value: "7"}}, Tags: []codec.Pair{{Name: "stage", Value: ""}}}
		for _, size := range []int{0, 1, object.MaxInlineBytes, object.MaxInlineBytes + 1, testobject.ExtentSize} {
			for _, declaredSize := range []int{size, -1} {
				data := f.GenerateData(size)
				md5Sum, checksum := md5.Sum(data), sha256.Sum256(data)
				info, err := f.Writer.Objects.PutObject(f.Ctx, object.PutRequest{Bucket: testobject.Bucket, Key: "key", Metadata: metadata, Body: object.Body{
					Reader: iotest.DataErrReader(bytes.NewReader(data)), Size: int64(declaredSize), ContentMD5: md5Sum[:],
					Algorithm: codec.ChecksumSHA256, GetExpectedChecksum: func() ([]byte, error) { return checksum[:], nil },
				}})
				require.NoError(f, err)
				assert.Equal(f, testobject.ComputeETag(data), info.ETag)
				o := f.RequireContent("key", data)
				assert.Equal(f, info, o.Info)
				assert.Equal(f, metadata, o.Metadata)
				assert.Equal(f, checksum[:], o.BodyChecksum.Value)
				assert.Equal(f, size > object.MaxInlineBytes, f.ScanRecords(recordname.KindObject)[0].Value.HasExtents)
			}
		}
	})
}

func TestInvalidBodyChangesNothing(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		errSignature := errors.New("signature does not match")
		failAtEnd := func(err error) func(*object.Body) {
			return func(b *object.Body) { b.Reader = iotest.DataErrReader(io.MultiReader(b.Reader, iotest.ErrReader(err))) }
		}
		cases := []struct {
			modify   func(*object.Body)
			expected error
		}{
			{func(b *object.Body) { b.Size++ }, s3error.ErrIncompleteBody},
			{func(b *object.Body) { b.Size-- }, s3error.ErrIncompleteBody},
			{func(b *object.Body) { b.Size = codec.MaxPutBytes + 1 }, s3error.ErrEntityTooLarge},
			{func(b *object.Body) { b.ContentMD5 = make([]byte, md5.Size) }, s3error.ErrBadDigest},
			{func(b *object.Body) { b.GetExpectedChecksum = func() ([]byte, error) { return make([]byte, 4), nil } }, s3error.ErrBadDigest},
			{func(b *object.Body) { b.GetExpectedChecksum = func() ([]byte, error) { return nil, errSignature } }, errSignature},
			{failAtEnd(errSignature), errSignature},
			{failAtEnd(io.ErrUnexpectedEOF), s3error.ErrIncompleteBody},
		}
		f.PutObject("key", []byte("original"))
		for _, size := range []int{10, object.MaxInlineBytes + 1, testobject.ExtentSize} {
			for index, c := range cases {
				body := testobject.NewBody(f.GenerateData(size))
				body.Algorithm = codec.ChecksumCRC32
				c.modify(&body)
				_, err := f.Writer.Objects.PutObject(f.Ctx, object.PutRequest{Bucket: testobject.Bucket, Key: "key", Body: body})
				require.ErrorIs(f, err, c.expected, "size=%d case=%d", size, index)
				f.RequireContent("key", []byte("original"))
			}
		}
	})
}

func TestPutValidatesNamesAndMetadata(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		for _, c := range []struct {
			request  object.PutRequest
			expected error
		}{
			{object.PutRequest{Bucket: testobject.Bucket}, s3error.ErrInvalidArgument},
			{object.PutRequest{Bucket: testobject.Bucket + "\x00prefix", Key: "key"}, s3error.ErrNoSuchBucket},
			{object.PutRequest{Bucket: testobject.Bucket, Key: strings.Repeat("k", 1025)}, s3error.ErrKeyTooLong},
			{object.PutRequest{Bucket: testobject.Bucket, Key: "key", Metadata: codec.Metadata{User: []codec.Pair{{Name: "n", Value: strings.Repeat("v", 2048)}}}}, s3error.ErrMetadataTooLarge},
			{object.PutRequest{Bucket: testobject.Bucket, Key: "key", Metadata: codec.Metadata{Tags: []codec.Pair{{Name: "n", Value: "1"}, {Name: "n", Value: "2"}}}}, s3error.ErrInvalidTag},
			{object.PutRequest{Bucket: testobject.Bucket, Key: "key", Metadata: codec.Metadata{Tags: []codec.Pair{{Name: "n", Value: strings.Repeat("v", 257)}}}}, s3error.ErrInvalidTag},
		} {
			c.request.Body = testobject.NewBody(nil)
			assert.ErrorIs(f, testobject.GetError(f.Writer.Objects.PutObject(f.Ctx, c.request)), c.expected)
		}
		assert.Empty(f, f.ScanRecords(recordname.KindObject))
	})
}

func TestRanges(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		for _, size := range []int64{100, testobject.ExtentSize} {
			data := f.GenerateData(int(size))
			f.PutObject("key", data)
			for selected, expected := range map[object.Range][]byte{
				{First: 0, Last: 0}: data[:1], {First: 10, Last: 19}: data[10:20], {First: size - 1, Last: -1}: data[size-1:],
				{First: 5, Last: math.MaxInt64}: data[5:], {First: -1, Last: 7}: data[size-7:], {First: -1, Last: size + 1}: data,
			} {
				assert.True(f, f.RequireSelection(object.GetRequest{Key: "key", Range: &selected}, expected).Partial)
			}
			for _, selected := range []object.Range{{First: size, Last: -1}, {First: size, Last: size}, {First: -1, Last: 0}} {
				o, err := f.Reader.Objects.GetObject(f.Ctx, object.GetRequest{Bucket: testobject.Bucket, Key: "key", Range: &selected})
				assert.ErrorIs(f, err, s3error.ErrInvalidRange)
				assert.Equal(f, size, o.Size)
			}
			f.RequireSelection(object.GetRequest{Key: "key", PartNumber: 1}, data)
			assert.ErrorIs(f, testobject.GetError(f.Reader.Objects.HeadObject(f.Ctx, object.GetRequest{Bucket: testobject.Bucket, Key: "key", PartNumber: 2})), s3error.ErrInvalidPart)
		}
	})
}

func TestBodySpansManyLayoutGroups(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		const text, count = "0123456", 200
		require.NoError(f, testobject.GetError(f.Writer.Uploads.CompleteUpload(f.Ctx, f.UploadText("key", text))))
		o := f.RequireContent("key", []byte(text))
		require.NoError(f, o.RepeatExtents(count))
		o.Offset, o.Length = 250, 1100
		var body strings.Builder
		require.NoError(f, o.WriteBody(f.Ctx, &body))
		assert.Equal(f, strings.Repeat(text, count)[o.Offset:][:o.Length], body.String())
	})
}

func TestReadConditions(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		f.PutObject("key", nil)
		info := f.RequireContent("key", nil)
		etag, modified := `"`+info.ETag+`"`, info.ModTime.Truncate(time.Second)
		earlier := modified.Add(-time.Second)
		for condition, expected := range map[object.ReadCondition]error{
			{IfMatch: `"other", ` + etag}:                     nil,
			{IfMatch: "W/" + etag}:                            s3error.ErrPreconditionFailed,
			{IfMatch: "*", IfUnmodifiedSince: earlier}:        nil,
			{IfUnmodifiedSince: earlier}:                      s3error.ErrPreconditionFailed,
			{IfUnmodifiedSince: modified}:                     nil,
			{IfNoneMatch: "W/" + etag}:                        s3error.ErrNotModified,
			{IfNoneMatch: "other", IfModifiedSince: modified}: nil,
			{IfModifiedSince: modified}:                       s3error.ErrNotModified,
			{IfModifiedSince: earlier}:                        nil,
			{IfMatch: "other", IfNoneMatch: etag}:             s3error.ErrPreconditionFailed,
		} {
			_, err := f.Reader.Objects.HeadObject(f.Ctx, object.GetRequest{Bucket: testobject.Bucket, Key: "key", Condition: condition})
			assert.ErrorIs(f, err, expected, "%+v", condition)
		}
	})
}

// listWriters returns a function for each kind of write that creates an object.
func listWriters(f *testobject.Fixture) map[string]func(key string, condition object.Condition) error {
	f.PutObject("source", []byte("new"))
	newPut := func(data []byte) func(string, object.Condition) error {
		return func(key string, condition object.Condition) error {
			return testobject.GetError(f.Writer.Objects.PutObject(f.Ctx, object.PutRequest{Bucket: testobject.Bucket, Key: key, Body: testobject.NewBody(data), Condition: condition}))
		}
	}
	return map[string]func(string, object.Condition) error{
		"inline": newPut([]byte("new")),
		"extent": newPut(f.GenerateData(testobject.ExtentSize)),
		"copy": func(key string, condition object.Condition) error {
			return testobject.GetError(f.Writer.Objects.CopyObject(f.Ctx, object.CopyRequest{Bucket: testobject.Bucket, Key: key, Source: object.CopySource{Bucket: testobject.Bucket, Key: "source"}, Condition: condition}))
		},
		"complete": func(key string, condition object.Condition) error {
			request := f.UploadText(key, "new")
			request.Condition = condition
			return testobject.GetError(f.Writer.Uploads.CompleteUpload(f.Ctx, request))
		},
	}
}

func TestConditionsGuardEveryKindOfWrite(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		writers := listWriters(f)
		writers["delete"] = func(key string, condition object.Condition) error {
			return f.Writer.Objects.DeleteObject(f.Ctx, testobject.Bucket, key, condition)
		}
		original := []byte("original")
		etag := `"` + testobject.ComputeETag(original) + `"`
		for key, write := range writers {
			require.ErrorIs(f, write(key, object.Condition{IfMatch: "*"}), s3error.ErrNoSuchKey, key)
			f.PutObject(key, original)
			for _, condition := range []object.Condition{{IfMatch: "other"}, {IfMatch: `""`}, {IfNoneMatch: "*"}, {IfNoneMatch: etag}} {
				require.ErrorIs(f, write(key, condition), s3error.ErrPreconditionFailed, "%s %+v", key, condition)
			}
			f.RequireContent(key, original)
			require.NoError(f, write(key, object.Condition{IfMatch: etag}), key)
			require.Error(f, write(key, object.Condition{IfMatch: etag}), key)
		}
	})
}

func TestExactlyOneConcurrentCreationSucceeds(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		for key, write := range listWriters(f) {
			create := func() error { return write(key, object.Condition{IfNoneMatch: "*"}) }
			results := f.RunRace(time.Millisecond, create, create, create, create)
			assert.ElementsMatch(f, append(slices.Repeat([]error{s3error.ErrPreconditionFailed}, 3), nil), results, key)
		}
	})
}

func TestDeleteObjects(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		f.PutObject("deleted", nil)
		f.PutObject("retained", nil)
		results, err := f.Writer.Objects.DeleteObjects(f.Ctx, testobject.Bucket, []object.DeleteEntry{
			{Key: "deleted"}, {Key: "absent"}, {Key: "retained", Condition: object.Condition{IfMatch: "other"}},
		}, func(ctx context.Context, _, _ int, step func(context.Context) error) error { return step(ctx) })
		require.NoError(f, err)
		assert.Equal(f, []error{nil, nil, s3error.ErrPreconditionFailed}, results)
		f.RequireAbsent("deleted")
		f.RequireContent("retained", nil)
	})
}

func TestTaggingKeepsContentAndNeverRevertsAWrite(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		tags := []codec.Pair{{Name: "stage", Value: "aligned"}}
		setTags := func() error { return f.Reader.Objects.SetObjectTags(f.Ctx, testobject.Bucket, "key", tags) }
		require.ErrorIs(f, setTags(), s3error.ErrNoSuchKey)
		for _, size := range []int{100, testobject.ExtentSize} {
			data := f.GenerateData(size)
			f.PutObject("key", data)
			expected := f.RequireContent("key", data).Info
			expected.Tags = tags
			time.Sleep(time.Second)
			require.NoError(f, setTags())
			assert.Equal(f, expected, f.RequireContent("key", data).Info)
		}
		for range 30 {
			data := f.GenerateData(100)
			require.NoError(f, errors.Join(f.RunRace(5*time.Millisecond, setTags, func() error { return f.TryPut("key", data) })...))
			f.RequireContent("key", data)
		}
	})
}

func TestCopyObject(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		original := codec.Metadata{ContentType: "text/plain", Tags: []codec.Pair{{Name: "origin", Value: "source"}}}
		replacement := codec.Metadata{User: []codec.Pair{{Name: "mtime", Value: "1"}}, Tags: []codec.Pair{{Name: "origin", Value: "request"}}}
		for _, size := range []int{0, 100, testobject.ExtentSize} {
			data, key := f.GenerateData(size), fmt.Sprint(size)
			body := testobject.NewBody(data)
			body.Algorithm = codec.ChecksumCRC32C
			source, err := f.Writer.Objects.PutObject(f.Ctx, object.PutRequest{Bucket: testobject.Bucket, Key: key, Body: body, Metadata: original})
			require.NoError(f, err)
			copyObject := func(request object.CopyRequest) error {
				request.Bucket, request.Source.Bucket, request.Source.Key, request.Metadata = testobject.Bucket, testobject.Bucket, key, replacement
				return testobject.GetError(f.Writer.Objects.CopyObject(f.Ctx, request))
			}

			require.NoError(f, copyObject(object.CopyRequest{Key: "copy", ReplaceTags: true}))
			copied := f.RequireContent("copy", data)
			assert.Equal(f, codec.Metadata{ContentType: original.ContentType, Tags: replacement.Tags}, copied.Metadata)
			assert.Equal(f, source.Checksum, copied.Checksum)
			assert.ErrorIs(f, copyObject(object.CopyRequest{Key: "copy", Source: object.CopySource{Condition: object.ReadCondition{IfNoneMatch: source.ETag}}}), s3error.ErrPreconditionFailed)

			assert.ErrorIs(f, copyObject(object.CopyRequest{Key: key}), s3error.ErrInvalidRequest)
			assert.ErrorIs(f, copyObject(object.CopyRequest{Key: key, ReplaceMetadata: true, Condition: object.Condition{IfNoneMatch: "*"}}), s3error.ErrPreconditionFailed)
			writtenBytes := f.Cluster.Nodes[0].Extents.Stats().WrittenBytes
			require.NoError(f, copyObject(object.CopyRequest{Key: key, ReplaceMetadata: true}))
			assert.Equal(f, writtenBytes, f.Cluster.Nodes[0].Extents.Stats().WrittenBytes)
			assert.Equal(f, codec.Metadata{User: replacement.User, Tags: original.Tags}, f.RequireContent(key, data).Metadata)

			require.NoError(f, copyObject(object.CopyRequest{Key: key, Algorithm: codec.ChecksumSHA256}))
			expected := sha256.Sum256(data)
			assert.Equal(f, expected[:], f.RequireContent(key, data).Checksum.Value)
		}
	})
}
