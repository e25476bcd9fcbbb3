package object_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/object"
	"skerry/internal/storage/disk"
)

const (
	raceRoundCount = 30
	raceDelay      = 30 * time.Millisecond
)

func (f *fixture) bindCompletion(service *object.Service, request object.CompleteRequest) func() error {
	return func() error { return getError(service.CompleteUpload(f.ctx, request)) }
}

func TestRepeatedCompletionWritesNothing(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		request := f.uploadText("key", "old")
		require.NoError(f, errors.Join(f.runRace(time.Millisecond, f.bindCompletion(f.writer, request), f.bindCompletion(f.reader, request))...))
		expected := f.requireContent("key", []byte("old")).Info

		f.putObject("key", []byte("new"))
		info, err := f.reader.CompleteUpload(f.ctx, request)
		require.NoError(f, err)
		assert.Equal(f, expected, info)
		f.requireContent("key", []byte("new"))

		require.NoError(f, f.writer.DeleteObject(f.ctx, bucket, "key", object.Condition{}))
		require.NoError(f, getError(f.reader.CompleteUpload(f.ctx, request)))
		f.requireAbsent("key")

		request.Parts[0].ETag = computeETag(nil)
		assert.ErrorIs(f, getError(f.reader.CompleteUpload(f.ctx, request)), object.ErrNoSuchUpload)
	})
}

func TestCompletionAndAbortNeverBothSucceed(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		for round := range raceRoundCount {
			request := f.uploadText(fmt.Sprint(round), "data")
			results := f.runRace(raceDelay, f.bindCompletion(f.writer, request), func() error { return f.reader.AbortUpload(f.ctx, request.UploadRef) })
			require.ElementsMatch(f, []error{nil, object.ErrNoSuchUpload}, results)
			if results[0] == nil {
				f.requireContent(request.Key, []byte("data"))
			} else {
				f.requireAbsent(request.Key)
			}
		}
		assert.Empty(f, f.scanRecords(recordname.KindPart))
	})
}

func TestCompletionAndPartOverwriteNeverBothSucceed(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		for round := range raceRoundCount {
			request := f.uploadText(fmt.Sprint(round), "old")
			results := f.runRace(raceDelay, f.bindCompletion(f.writer, request), func() error {
				return getError(f.reader.PutPart(f.ctx, request.UploadRef, 1, newBody([]byte("new"))))
			})
			if results[0] == nil {
				require.ErrorIs(f, results[1], object.ErrNoSuchUpload)
				f.requireContent(request.Key, []byte("old"))
			} else {
				require.ErrorIs(f, results[0], object.ErrInvalidPart)
				require.NoError(f, results[1])
			}
		}
	})
}

func TestStalledCompletionIsRecovered(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		beginCompletion := func(key string) (object.CompleteRequest, func() error) {
			f.putObject(key, []byte("predecessor"))
			request := f.uploadText(key, "upload")
			commit, err := f.writer.BeginCompletion(f.ctx, request)
			require.NoError(f, err)
			return request, commit
		}

		request, commit := beginCompletion("aborted before the write")
		require.NoError(f, f.reader.AbortUpload(f.ctx, request.UploadRef))
		require.Error(f, commit())
		f.requireContent(request.Key, []byte("predecessor"))

		request, commit = beginCompletion("reopened before the write")
		require.NoError(f, getError(f.reader.ListParts(f.ctx, request.UploadRef, 0, 1)))
		require.Error(f, commit())
		f.requireContent(request.Key, []byte("predecessor"))
		require.NoError(f, getError(f.reader.CompleteUpload(f.ctx, request)))
		f.requireContent(request.Key, []byte("upload"))

		request, commit = beginCompletion("aborted after the write")
		require.NoError(f, commit())
		require.ErrorIs(f, f.reader.AbortUpload(f.ctx, request.UploadRef), object.ErrNoSuchUpload)
		require.NoError(f, getError(f.reader.CompleteUpload(f.ctx, request)))
		f.requireContent(request.Key, []byte("upload"))

		request, commit = beginCompletion("replaced after the write")
		require.NoError(f, commit())
		f.putObject(request.Key, []byte("predecessor"))
		require.NoError(f, getError(f.reader.ListParts(f.ctx, request.UploadRef, 0, 1)))
		f.requireContent(request.Key, []byte("predecessor"))

		request, commit = beginCompletion("replaced before the write")
		f.putObject(request.Key, []byte("other"))
		require.NoError(f, getError(f.reader.CompleteUpload(f.ctx, request)))
		f.requireContent(request.Key, []byte("upload"))
		require.Error(f, commit())
	})
}

// findPartShards returns the set and the shard of the only part record.
func (f *fixture) findPartShards() (int, []disk.ExtentInfo) {
	entries := f.scanRecords(recordname.KindPart)
	require.Len(f, entries, 1)
	extents, err := object.ListExtents(entries[0].Key.Name, entries[0].Value)
	require.NoError(f, err)
	return entries[0].Key.Set, []disk.ExtentInfo{{ID: extents[0].ID, Owner: []byte(entries[0].Key.Name)}}
}

func TestReferenceIsVisibleThroughoutCompletion(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		for round := range raceRoundCount {
			request := f.uploadText(fmt.Sprint(round), "data")
			_, shards := f.findPartShards()
			expected := true
			checkReference := func() error {
				isReferenced, err := f.reader.CheckReferences(f.ctx, shards, round%2 == 0)
				assert.Equal(f, []bool{expected}, isReferenced)
				return err
			}
			require.NoError(f, errors.Join(f.runRace(raceDelay, f.bindCompletion(f.writer, request), checkReference, checkReference, checkReference)...))
			require.NoError(f, checkReference())
			f.putObject(request.Key, nil)
			expected = false
			require.NoError(f, checkReference())
		}
		assert.Error(f, getError(f.reader.CheckReferences(f.ctx, []disk.ExtentInfo{{Owner: []byte("unknown")}}, true)))
	})
}

func TestCompletionNeverReferencesFencedShards(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		request := f.uploadText("key", "data")
		set, shards := f.findPartShards()
		require.NoError(f, getError(f.cluster.Nodes[1].Extents.Quarantine(f.ctx, set, []disk.ExtentID{shards[0].ID})))
		require.NoError(f, getError(f.writer.CompleteUpload(f.ctx, request)))
		f.requireContent("key", []byte("data"))
		isReferenced, err := f.reader.CheckReferences(f.ctx, shards, true)
		require.NoError(f, err)
		assert.Equal(f, []bool{false}, isReferenced)
	})
}

func TestCompletionReencodesPartsAfterAServerStops(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		data := f.generateData(extentSize)
		request := f.uploadParts(object.CreateUploadRequest{Key: "key"}, data)
		f.cluster.Stop(3)
		require.NoError(f, getError(f.writer.CompleteUpload(f.ctx, request)))
		f.requireContent("key", data)
		entry := f.scanRecords(recordname.KindObject)[0]
		extents, err := object.ListExtents(entry.Key.Name, entry.Value)
		require.NoError(f, err)
		assert.Equal(f, 2, extents[0].DataShards, "3 durable shards must include 1 parity shard")
	})
}
