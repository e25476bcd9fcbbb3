package rebalance_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testnode"
)

func TestVersionsMoveWithTheirKey(t *testing.T) {
	runWithCluster(t, testnode.Options{DisksPerServer: 1}, func(f *fixture) {
		contents := map[string][]byte{"null": testbytes.Generate(0, extentSize)}
		f.putObject("key", contents["null"])
		require.NoError(f, f.GetRunningNode().Buckets.SetVersioning(f.ctx, bucket, protocol.VersioningEnabled))
		putVersion := func(size int) string {
			content := testbytes.Generate(len(contents), size)
			info, err := f.getObjects().PutObject(f.ctx, object.PutRequest{Bucket: bucket, Key: "key", Body: newBody(content)})
			require.NoError(f, err)
			contents[info.VersionID] = content
			return info.VersionID
		}
		removedID := putVersion(extentSize)
		for _, size := range []int{0, 1000, extentSize, extentSize} {
			putVersion(size)
		}
		time.Sleep(2 * time.Second) // The head stores its entries as rows.

		f.AddServers(serverCount, 1)
		require.NoError(f, f.RemoveServers(0, 1, 2, 3))
		// The mover has not seen these changes in the source.
		restored, err := f.getObjects().RestoreVersion(f.ctx, bucket, "key", removedID, revisioned.Revision{})
		require.NoError(f, err)
		contents[restored.VersionID] = contents[removedID]
		_, err = f.getObjects().DeleteVersion(f.ctx, bucket, object.DeleteEntry{Key: "key", VersionID: removedID})
		require.NoError(f, err)
		delete(contents, removedID)
		require.NoError(f, f.getObjects().DeleteObject(f.ctx, bucket, "key", object.Condition{}))
		f.WaitUntilSettled()
		for index := range serverCount {
			f.Stop(index)
		}

		listing, err := f.getObjects().ListVersions(f.ctx, object.VersionListRequest{Bucket: bucket, Limit: codec.MaxPageEntries})
		require.NoError(f, err)
		require.Len(f, listing.Versions, len(contents)+1)
		var expectedUsage codec.Usage
		for versionID, content := range contents {
			found, err := f.getObjects().GetObject(f.ctx, object.GetRequest{Bucket: bucket, Key: "key", VersionID: versionID})
			require.NoError(f, err)
			var actual bytes.Buffer
			require.NoError(f, found.WriteBody(f.ctx, &actual))
			require.True(f, bytes.Equal(content, actual.Bytes()), "versionID=%s has wrong bytes", versionID)
			expectedUsage = expectedUsage.Add(codec.Usage{ObjectCount: 1, ObjectBytes: int64(len(content))})
		}
		usage, err := f.GetRunningNode().Admin.MeasureUsage(f.ctx, []string{bucket}, true)
		require.NoError(f, err)
		require.Equal(f, expectedUsage, usage[bucket])
	})
}
