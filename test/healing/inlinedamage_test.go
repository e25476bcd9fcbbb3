package healing

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/kv/repairqueue"
	"skerry/internal/maintenance/heal"
	"skerry/internal/server"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/pagecache"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/teststore"
)

func TestCorruptInlineShardIsRepairedAlthoughTheQueueIsFull(t *testing.T) {
	// A compaction, which follows a checkpoint, would find the shard by itself.
	configure := func(options *server.NodeOptions) { options.Store.CheckpointInterval = time.Hour }
	runSimulation(t, testnode.Options{Configure: configure}, func(f *fixture) {
		f.putObject("key", inlineSize)
		time.Sleep(time.Minute) // The first sweep ends.
		f.corruptInlineShard("key")
		queue := f.cluster.Nodes[0].Replicas.RepairQueue(0)
		reportKey := func(key string) {
			queue.Report(repairqueue.Item{Kind: repairqueue.Record, Key: f.getGateway().LocateObject(bucket, key).Name})
		}
		for index := range repairqueue.Capacity {
			reportKey(fmt.Sprint(index))
		}
		reportKey("key")
		f.requireFullRedundancy()
	})
}

type byteLocation struct {
	path   string
	offset int64
}

// cachedDamageFS shows one corrupt byte only to direct reads, as if the page cache held it intact.
type cachedDamageFS struct {
	vfs.FS
	damage *atomic.Pointer[byteLocation]
}

func (fs cachedDamageFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if !slices.Contains(options, pagecache.Direct) {
		return fs.FS.Open(path, options...)
	}
	return hookfs.Wrap(fs.FS, func(call hookfs.Call) (int, error) {
		size, err := call.Run()
		if damage := fs.damage.Load(); damage != nil && damage.path == path && uint64(damage.offset-call.Offset) < uint64(size) {
			call.Data[damage.offset-call.Offset] ^= 1
		}
		return size, err
	}).Open(path, options...)
}

func TestSweepRepairsInlineShardThatThePageCacheHoldsIntact(t *testing.T) {
	var damage atomic.Pointer[byteLocation]
	configure := func(options *server.NodeOptions) {
		if options.Self == 0 {
			options.Store.FS = cachedDamageFS{FS: options.Store.FS, damage: &damage}
		}
	}
	runSimulation(t, testnode.Options{Configure: configure}, func(f *fixture) {
		f.putObject("key", inlineSize)
		time.Sleep(time.Minute) // The first sweep ends.
		for _, segment := range f.listFiles(0, "log") {
			content, err := teststore.ReadPlaintext(f.cluster.FS(0), testnode.DiskPath(0), f.cluster.Config.ListEncryptionKeys(), segment.path)
			require.NoError(f, err)
			if offset := bytes.Index(content, f.expected["key"][:32]); offset >= 0 {
				damage.Store(&byteLocation{path: segment.path, offset: int64(offset)})
			}
		}
		for range 2 {
			f.runSweep(0, heal.SweepRequest{})
			require.EqualValues(f, 1, f.getHealStatus(0).Sweep.DamagedShards)
		}
	})
}
