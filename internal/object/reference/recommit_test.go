package reference_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/multipart"
	"skerry/internal/object/reference"
	"skerry/internal/testutil/testobject"
)

func TestCopyOntoItsSourceRestoresRedundancy(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		first, last := f.GenerateData(codec.MinPartBytes), f.GenerateData(1000)
		require.NoError(f, f.BindCompletion(f.Writer, f.UploadParts(multipart.CreateUploadRequest{Key: "key"}, first, last))())
		original, originalParts, err := f.Writer.Objects.GetObjectParts(f.Ctx, testobject.Bucket, "key")
		require.NoError(f, err)
		f.Cluster.Crash(3)
		source := object.CopySource{Bucket: testobject.Bucket, Key: "key"}
		_, err = f.Writer.Objects.CopyObject(f.Ctx, object.CopyRequest{Bucket: testobject.Bucket, Key: "key", Source: source, ReplaceMetadata: true})
		require.NoError(f, err)

		key := f.Writer.References.LocateObject(testobject.Bucket, "key")
		value, err := f.Writer.Records.Get(f.Ctx, key, true)
		require.NoError(f, err)
		extents, err := codec.ListExtents(key.Name, value)
		require.NoError(f, err)
		for _, e := range extents {
			require.NoError(f, f.Cluster.Nodes[2].Replicas.Store(key.Set).RemoveExtents(e.ID))
		}
		require.Equal(f, original.ETag, f.RequireContent("key", slices.Concat(first, last)).ETag)
		_, parts, err := f.Writer.Objects.GetObjectParts(f.Ctx, testobject.Bucket, "key")
		require.NoError(f, err)
		require.Equal(f, originalParts, parts)
	})
}

func TestCopyOntoItsSourceReusesItsExtentsAfterAConflict(t *testing.T) {
	for _, overwrites := range []bool{false, true} {
		testobject.Run(t, func(f *testobject.Fixture) {
			data := f.GenerateData(codec.MinPartBytes)
			f.PutObject("key", data)
			replacement := f.GenerateData(len(data))
			f.Cluster.Crash(3)
			target := reference.Target{Bucket: testobject.Bucket, Key: f.Writer.References.LocateObject(testobject.Bucket, "key")}
			readRecord := func() *codec.ObjectRecord {
				value, err := f.Writer.Records.Get(f.Ctx, target.Key, true)
				require.NoError(f, err)
				stored, err := codec.DecodeObject(value)
				require.NoError(f, err)
				target.Condition.IfRevision = stored.Revision
				return &stored
			}
			recommit := newWriter(f).BeginRecommit()
			defer recommit.End()
			outdated := readRecord()
			originalContent := slices.Clone(outdated.Content)
			require.NoError(f, f.Writer.Objects.SetObjectTags(f.Ctx, testobject.Bucket, "key", nil))
			require.True(f, reference.IsRefused(recommit.WriteObject(f.Ctx, target, outdated)))
			require.NotEqual(f, originalContent, outdated.Content)

			expectedContent := outdated.Content
			if overwrites {
				data = replacement
				f.PutObject("key", data)
				expectedContent = readRecord().Content
			}
			current := readRecord()
			require.NoError(f, recommit.WriteObject(f.Ctx, target, current))
			require.Equal(f, expectedContent, readRecord().Content, "overwrites=%v", overwrites)
			f.RequireContent("key", data)
		})
	}
}
