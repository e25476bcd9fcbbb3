package reference_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/multipart"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/testobject"
)

// raiseRecordSize makes the extents of a record one byte too short, without the check of WriteObject.
func raiseRecordSize(f *testobject.Fixture, key record.Key, kind recordname.Kind) {
	value, err := f.Writer.Records.Get(f.Ctx, key, true)
	require.NoError(f, err)
	stored, err := codec.DecodeObject(value)
	require.NoError(f, err)
	stored.Size++
	_, err = f.Writer.Records.Write(f.Ctx, key, stored.Encode(kind))
	require.NoError(f, err)
}

func TestTruncatedObjectIsReportedAndNeverRead(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		data := f.GenerateData(testobject.ExtentSize)
		f.PutObject("key", data)
		raiseRecordSize(f, f.Writer.References.LocateObject(testobject.Bucket, "key"), recordname.KindObject)

		for _, request := range []object.GetRequest{{}, {Range: &object.Range{Last: 10}}, {PartNumber: 1}} {
			request.Bucket, request.Key = testobject.Bucket, "key"
			_, err := f.Reader.Objects.GetObject(f.Ctx, request)
			require.ErrorIs(f, err, codec.ErrSizeMismatch)
		}
		source := object.CopySource{Bucket: testobject.Bucket, Key: "key"}
		for _, key := range []string{"key", "copy"} {
			_, err := f.Writer.Objects.CopyObject(f.Ctx, object.CopyRequest{Bucket: testobject.Bucket, Key: key, Source: source, ReplaceMetadata: true})
			require.ErrorIs(f, err, codec.ErrSizeMismatch)
		}
		location, err := f.Writer.Admin.LocateObject(f.Ctx, admin.LocateRequest{Bucket: testobject.Bucket, Key: "key"})
		require.NoError(f, err)
		require.Contains(f, location.SizeError, codec.ErrSizeMismatch.Error())

		for _, node := range f.Cluster.Nodes {
			_, err := node.Healer.StartSweep(heal.SweepRequest{})
			require.NoError(f, err)
		}
		status := f.Cluster.WaitForStatus(func(status *health.ClusterStatus) bool { return status.Healing.UnrepairableCount > 0 })
		require.NotEqual(f, health.Healthy, status.State)
		var listed []heal.UnrepairableObject
		for disk := range status.AllDisks() {
			listed = append(listed, disk.Heal.Unrepairable...)
		}
		require.Equal(f, []heal.UnrepairableObject{{Bucket: testobject.Bucket, Key: "key", Reason: location.SizeError}}, listed)

		f.PutObject("key", data)
		f.Cluster.WaitUntilHealthy()
	})
}

func TestCompletionRefusesATruncatedPart(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		request := f.UploadParts(multipart.CreateUploadRequest{Key: "key"}, f.GenerateData(1000))
		key := f.Writer.References.LocateObject(testobject.Bucket, "key")
		key.Name = request.FormatPartName(request.Parts[0].Number)
		raiseRecordSize(f, key, recordname.KindPart)
		require.ErrorIs(f, f.BindCompletion(f.Writer, request)(), s3error.ErrInvalidPart)
		f.RequireAbsent("key")
	})
}
