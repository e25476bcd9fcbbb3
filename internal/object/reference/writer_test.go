package reference_test

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/extent"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/kv/client"
	"skerry/internal/object/codec"
	"skerry/internal/object/reference"
	"skerry/internal/testutil/testobject"
)

func newWriter(f *testobject.Fixture) *reference.Writer {
	node := f.Writer
	return reference.NewWriter(reference.Options{Layout: node.Layout, Records: node.Records, Extents: node.Extents, Buckets: node.Buckets})
}

func TestWriterReferencesOnlyExtentsInTheKeysSet(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		node := f.Writer
		writer := newWriter(f)
		target := reference.Target{Bucket: testobject.Bucket, Key: node.References.LocateObject(testobject.Bucket, "key")}
		target.ClientWrite = node.Records.BeginWrite(f.Ctx, client.WriteRules{Key: target.Key})
		otherSet := 1 - target.Key.Set
		data := f.GenerateData(testobject.ExtentSize)
		stored := codec.ObjectRecord{Info: codec.Info{Size: int64(len(data))}, HasExtentMap: true}
		extents, err := node.Extents.Write(f.Ctx, extentclient.WriteRequest{
			Set: otherSet, DataID: extent.NewDataID(), Parent: []byte(target.Key.Name), Body: bytes.NewReader(data), Size: stored.Size,
		})
		require.NoError(f, err)

		stored.Content = codec.EncodeExtentMap(nil, codec.ChecksumNone, extents)
		_, err = writer.WriteObject(f.Ctx, target, &stored, func(ctx context.Context) error { return writer.ConfirmInServingSet(ctx, target, extents) })
		require.ErrorIs(f, err, reference.ErrForeignExtents)
		f.RequireAbsent("key")

		require.NoError(f, writer.CommitExtents(f.Ctx, target, &stored, extents))
		defer f.Cluster.DetachSet(otherSet)()
		f.RequireContent("key", data)
	})
}
