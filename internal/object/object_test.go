package object_test

import (
	"bytes"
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
)

const extentSize = 3 * object.MaxInlineBytes

func TestPutAndGetAcrossTheInlineLimit(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		metadata := object.Metadata{ContentType: "application/x-bam", Expires: "0", User: []object.Pair{{Name: "sample", Value: "7"}}, Tags: []object.Pair{{Name: "stage", Value: ""}}}
		for _, size := range []int{0, 1, object.MaxInlineBytes, object.MaxInlineBytes + 1, extentSize} {
			for _, declaredSize := range []int{size, -1} {
				data := f.generateData(size)
				md5Sum, checksum := md5.Sum(data), sha256.Sum256(data)
				info, err := f.writer.PutObject(f.ctx, object.PutRequest{Bucket: bucket, Key: "key", Metadata: metadata, Body: object.Body{
					Reader: iotest.DataErrReader(bytes.NewReader(data)), Size: int64(declaredSize), ContentMD5: md5Sum[:],
					Algorithm: object.ChecksumSHA256, GetExpectedChecksum: func() ([]byte, error) { return checksum[:], nil },
				}})
				require.NoError(f, err)
				assert.Equal(f, computeETag(data), info.ETag)
				o := f.requireContent("key", data)
				assert.Equal(f, info, o.Info)
				assert.Equal(f, metadata, o.Metadata)
				assert.Equal(f, checksum[:], o.BodyChecksum.Value)
				assert.Equal(f, size > object.MaxInlineBytes, f.scanRecords(recordname.KindObject)[0].Value.HasExtents)
			}
		}
	})
}

func TestInvalidBodyChangesNothing(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		errSignature := errors.New("signature does not match")
		failAtEnd := func(err error) func(*object.Body) {
			return func(b *object.Body) { b.Reader = iotest.DataErrReader(io.MultiReader(b.Reader, iotest.ErrReader(err))) }
		}
		cases := []struct {
			modify   func(*object.Body)
			expected error
		}{
			{func(b *object.Body) { b.Size++ }, object.ErrIncompleteBody},
			{func(b *object.Body) { b.Size-- }, object.ErrIncompleteBody},
			{func(b *object.Body) { b.Size = object.MaxPutBytes + 1 }, object.ErrEntityTooLarge},
			{func(b *object.Body) { b.ContentMD5 = make([]byte, md5.Size) }, object.ErrBadDigest},
			{func(b *object.Body) { b.GetExpectedChecksum = func() ([]byte, error) { return make([]byte, 4), nil } }, object.ErrBadDigest},
			{func(b *object.Body) { b.GetExpectedChecksum = func() ([]byte, error) { return nil, errSignature } }, errSignature},
			{failAtEnd(errSignature), errSignature},
			{failAtEnd(io.ErrUnexpectedEOF), object.ErrIncompleteBody},
		}
		f.putObject("key", []byte("original"))
		for _, size := range []int{10, object.MaxInlineBytes + 1, extentSize} {
			for index, c := range cases {
				body := newBody(f.generateData(size))
				body.Algorithm = object.ChecksumCRC32
				c.modify(&body)
				_, err := f.writer.PutObject(f.ctx, object.PutRequest{Bucket: bucket, Key: "key", Body: body})
				require.ErrorIs(f, err, c.expected, "size=%d case=%d", size, index)
				f.requireContent("key", []byte("original"))
			}
		}
	})
}

func TestPutValidatesNamesAndMetadata(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		for _, c := range []struct {
			request  object.PutRequest
			expected error
		}{
			{object.PutRequest{Bucket: bucket}, object.ErrInvalidArgument},
			{object.PutRequest{Bucket: bucket + "\x00prefix", Key: "key"}, object.ErrNoSuchBucket},
			{object.PutRequest{Bucket: bucket, Key: strings.Repeat("k", 1025)}, object.ErrKeyTooLong},
			{object.PutRequest{Bucket: bucket, Key: "key", Metadata: object.Metadata{User: []object.Pair{{Name: "n", Value: strings.Repeat("v", 2048)}}}}, object.ErrMetadataTooLarge},
			{object.PutRequest{Bucket: bucket, Key: "key", Metadata: object.Metadata{Tags: []object.Pair{{Name: "n", Value: "1"}, {Name: "n", Value: "2"}}}}, object.ErrInvalidTag},
			{object.PutRequest{Bucket: bucket, Key: "key", Metadata: object.Metadata{Tags: []object.Pair{{Name: "n", Value: strings.Repeat("v", 257)}}}}, object.ErrInvalidTag},
		} {
			c.request.Body = newBody(nil)
			assert.ErrorIs(f, getError(f.writer.PutObject(f.ctx, c.request)), c.expected)
		}
		assert.Empty(f, f.scanRecords(recordname.KindObject))
	})
}

func TestRanges(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		for _, size := range []int64{100, extentSize} {
			data := f.generateData(int(size))
			f.putObject("key", data)
			for selected, expected := range map[object.Range][]byte{
				{First: 0, Last: 0}: data[:1], {First: 10, Last: 19}: data[10:20], {First: size - 1, Last: -1}: data[size-1:],
				{First: 5, Last: math.MaxInt64}: data[5:], {First: -1, Last: 7}: data[size-7:], {First: -1, Last: size + 1}: data,
			} {
				assert.True(f, f.requireSelection(object.GetRequest{Key: "key", Range: &selected}, expected).Partial)
			}
			for _, selected := range []object.Range{{First: size, Last: -1}, {First: size, Last: size}, {First: -1, Last: 0}} {
				o, err := f.reader.GetObject(f.ctx, object.GetRequest{Bucket: bucket, Key: "key", Range: &selected})
				assert.ErrorIs(f, err, object.ErrInvalidRange)
				assert.Equal(f, size, o.Size)
			}
			f.requireSelection(object.GetRequest{Key: "key", PartNumber: 1}, data)
			assert.ErrorIs(f, getError(f.reader.HeadObject(f.ctx, object.GetRequest{Bucket: bucket, Key: "key", PartNumber: 2})), object.ErrInvalidPart)
		}
	})
}

func TestBodySpansManyLayoutGroups(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		const text, count = "0123456", 200
		require.NoError(f, getError(f.writer.CompleteUpload(f.ctx, f.uploadText("key", text))))
		o := f.requireContent("key", []byte(text))
		require.NoError(f, o.RepeatExtents(count))
		o.Offset, o.Length = 250, 1100
		var body strings.Builder
		require.NoError(f, o.WriteBody(f.ctx, &body))
		assert.Equal(f, strings.Repeat(text, count)[o.Offset:][:o.Length], body.String())
	})
}

func TestReadConditions(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		f.putObject("key", nil)
		info := f.requireContent("key", nil)
		etag, modified := `"`+info.ETag+`"`, info.ModTime.Truncate(time.Second)
		earlier := modified.Add(-time.Second)
		for condition, expected := range map[object.ReadCondition]error{
			{IfMatch: `"other", ` + etag}:                     nil,
			{IfMatch: "W/" + etag}:                            object.ErrPreconditionFailed,
			{IfMatch: "*", IfUnmodifiedSince: earlier}:        nil,
			{IfUnmodifiedSince: earlier}:                      object.ErrPreconditionFailed,
			{IfUnmodifiedSince: modified}:                     nil,
			{IfNoneMatch: "W/" + etag}:                        object.ErrNotModified,
			{IfNoneMatch: "other", IfModifiedSince: modified}: nil,
			{IfModifiedSince: modified}:                       object.ErrNotModified,
			{IfModifiedSince: earlier}:                        nil,
			{IfMatch: "other", IfNoneMatch: etag}:             object.ErrPreconditionFailed,
		} {
			_, err := f.reader.HeadObject(f.ctx, object.GetRequest{Bucket: bucket, Key: "key", Condition: condition})
			assert.ErrorIs(f, err, expected, "%+v", condition)
		}
	})
}

// listWriters returns a function for each kind of write that creates an object.
func (f *fixture) listWriters() map[string]func(key string, condition object.Condition) error {
	f.putObject("source", []byte("new"))
	newPut := func(data []byte) func(string, object.Condition) error {
		return func(key string, condition object.Condition) error {
			return getError(f.writer.PutObject(f.ctx, object.PutRequest{Bucket: bucket, Key: key, Body: newBody(data), Condition: condition}))
		}
	}
	return map[string]func(string, object.Condition) error{
		"inline": newPut([]byte("new")),
		"extent": newPut(f.generateData(extentSize)),
		"copy": func(key string, condition object.Condition) error {
			return getError(f.writer.CopyObject(f.ctx, object.CopyRequest{Bucket: bucket, Key: key, Source: object.CopySource{Bucket: bucket, Key: "source"}, Condition: condition}))
		},
		"complete": func(key string, condition object.Condition) error {
			request := f.uploadText(key, "new")
			request.Condition = condition
			return getError(f.writer.CompleteUpload(f.ctx, request))
		},
	}
}

func TestConditionsGuardEveryKindOfWrite(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		writers := f.listWriters()
		writers["delete"] = func(key string, condition object.Condition) error {
			return f.writer.DeleteObject(f.ctx, bucket, key, condition)
		}
		original := []byte("original")
		etag := `"` + computeETag(original) + `"`
		for key, write := range writers {
			require.ErrorIs(f, write(key, object.Condition{IfMatch: "*"}), object.ErrNoSuchKey, key)
			f.putObject(key, original)
			for _, condition := range []object.Condition{{IfMatch: "other"}, {IfMatch: `""`}, {IfNoneMatch: "*"}, {IfNoneMatch: etag}} {
				require.ErrorIs(f, write(key, condition), object.ErrPreconditionFailed, "%s %+v", key, condition)
			}
			f.requireContent(key, original)
			require.NoError(f, write(key, object.Condition{IfMatch: etag}), key)
			require.Error(f, write(key, object.Condition{IfMatch: etag}), key)
		}
	})
}

func TestExactlyOneConcurrentCreationSucceeds(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		for key, write := range f.listWriters() {
			create := func() error { return write(key, object.Condition{IfNoneMatch: "*"}) }
			results := f.runRace(time.Millisecond, create, create, create, create)
			assert.ElementsMatch(f, append(slices.Repeat([]error{object.ErrPreconditionFailed}, 3), nil), results, key)
		}
	})
}

func TestDeleteObjects(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		f.putObject("deleted", nil)
		f.putObject("retained", nil)
		results, err := f.writer.DeleteObjects(f.ctx, bucket, []object.DeleteEntry{
			{Key: "deleted"}, {Key: "absent"}, {Key: "retained", Condition: object.Condition{IfMatch: "other"}},
		})
		require.NoError(f, err)
		assert.Equal(f, []error{nil, nil, object.ErrPreconditionFailed}, results)
		f.requireAbsent("deleted")
		f.requireContent("retained", nil)
	})
}

func TestTaggingKeepsContentAndNeverRevertsAWrite(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		tags := []object.Pair{{Name: "stage", Value: "aligned"}}
		setTags := func() error { return f.reader.SetObjectTags(f.ctx, bucket, "key", tags) }
		require.ErrorIs(f, setTags(), object.ErrNoSuchKey)
		for _, size := range []int{100, extentSize} {
			data := f.generateData(size)
			f.putObject("key", data)
			expected := f.requireContent("key", data).Info
			expected.Tags = tags
			time.Sleep(time.Second)
			require.NoError(f, setTags())
			assert.Equal(f, expected, f.requireContent("key", data).Info)
		}
		for range 30 {
			data := f.generateData(100)
			require.NoError(f, errors.Join(f.runRace(5*time.Millisecond, setTags, func() error { return f.tryPut("key", data) })...))
			f.requireContent("key", data)
		}
	})
}

func TestCopyObject(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		original := object.Metadata{ContentType: "text/plain", Tags: []object.Pair{{Name: "origin", Value: "source"}}}
		replacement := object.Metadata{User: []object.Pair{{Name: "mtime", Value: "1"}}, Tags: []object.Pair{{Name: "origin", Value: "request"}}}
		for _, size := range []int{0, 100, extentSize} {
			data, key := f.generateData(size), fmt.Sprint(size)
			body := newBody(data)
			body.Algorithm = object.ChecksumCRC32C
			source, err := f.writer.PutObject(f.ctx, object.PutRequest{Bucket: bucket, Key: key, Body: body, Metadata: original})
			require.NoError(f, err)
			copyObject := func(request object.CopyRequest) error {
				request.Bucket, request.Source.Bucket, request.Source.Key, request.Metadata = bucket, bucket, key, replacement
				return getError(f.writer.CopyObject(f.ctx, request))
			}

			require.NoError(f, copyObject(object.CopyRequest{Key: "copy", ReplaceTags: true}))
			copied := f.requireContent("copy", data)
			assert.Equal(f, object.Metadata{ContentType: original.ContentType, Tags: replacement.Tags}, copied.Metadata)
			assert.Equal(f, source.Checksum, copied.Checksum)
			assert.ErrorIs(f, copyObject(object.CopyRequest{Key: "copy", Source: object.CopySource{Condition: object.ReadCondition{IfNoneMatch: source.ETag}}}), object.ErrPreconditionFailed)

			assert.ErrorIs(f, copyObject(object.CopyRequest{Key: key}), object.ErrInvalidRequest)
			assert.ErrorIs(f, copyObject(object.CopyRequest{Key: key, ReplaceMetadata: true, Condition: object.Condition{IfNoneMatch: "*"}}), object.ErrPreconditionFailed)
			writtenBytes := f.cluster.Nodes[0].Extents.Stats().WrittenBytes
			require.NoError(f, copyObject(object.CopyRequest{Key: key, ReplaceMetadata: true}))
			assert.Equal(f, writtenBytes, f.cluster.Nodes[0].Extents.Stats().WrittenBytes)
			assert.Equal(f, object.Metadata{User: replacement.User, Tags: original.Tags}, f.requireContent(key, data).Metadata)

			require.NoError(f, copyObject(object.CopyRequest{Key: key, Algorithm: object.ChecksumSHA256}))
			expected := sha256.Sum256(data)
			assert.Equal(f, expected[:], f.requireContent(key, data).Checksum.Value)
		}
	})
}
