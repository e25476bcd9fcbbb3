package erase_test

import (
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/server"
	"skerry/internal/storage/bodycache"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
)

func TestCommandEmptiesTheBodyCaches(t *testing.T) {
	configure := func(options *server.NodeOptions) {
		require.NoError(t, options.Store.FS.MkdirAll(testdisk.FlashRoot, 0o700))
		options.Store.FS = faultfs.WithDiskUsage(options.Store.FS, func() vfs.DiskUsage { return vfs.DiskUsage{TotalBytes: 64 << 30, AvailBytes: 60 << 30} })
		cluster := *options.Config
		cluster.Servers = slices.Clone(cluster.Servers)
		cluster.Servers[options.Self].FlashDirectory = testdisk.FlashRoot
		options.Config = &cluster
	}
	testobject.RunWithOptions(t, testnode.Options{ServerCount: 4, Configure: configure}, func(objects *testobject.Fixture) {
		f := fixture{objects}
		countFiles := func() (fileCount int) {
			time.Sleep(2 * time.Second)
			for index := range f.Cluster.Nodes {
				names, err := f.Cluster.FS(index).List(path.Join(testdisk.FlashRoot, bodycache.DirectoryName))
				require.NoError(t, err)
				fileCount += len(names)
			}
			return fileCount
		}
		data := f.GenerateData(inlineSize)
		f.PutObject("key", data)
		for _, node := range f.Cluster.Nodes {
			_, err := node.Records.Get(f.Ctx, record.Key{Set: 0, Name: recordname.FormatObject(testobject.Bucket, "key")}, true)
			require.NoError(t, err)
		}
		require.Equal(t, 2, countFiles(), "the holder and its substitute")
		f.deleteObject("key")
		f.requireComplete(f.newCommand(testobject.Bucket, "key"))
		require.Zero(t, countFiles())
	})
}
