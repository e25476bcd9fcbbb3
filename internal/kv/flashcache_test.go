package kv_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/kv/record"
	"skerry/internal/server"
	"skerry/internal/storage/bodycache"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

const flashKeyCount = 40

type flashCluster struct {
	*testnode.Cluster
	t *testing.T
}

// runFlashCluster starts a cluster in which each key evicts the previous one from memory.
func runFlashCluster(t *testing.T, version format.Version, test func(*testing.T, flashCluster)) {
	virtualtime.Test(t, func(t *testing.T) {
		configure := func(node *server.NodeOptions) {
			require.NoError(t, node.Store.FS.MkdirAll("/flash", 0o700))
			node.Store.FS = faultfs.WithDiskUsage(node.Store.FS, func() vfs.DiskUsage { return vfs.DiskUsage{TotalBytes: 64 << 30, AvailBytes: 60 << 30} })
			if node.Config.Memory.ObjectCache != 1 { // The servers share their configuration.
				node.Config.Memory.ObjectCache = 1
				for index := range node.Config.Servers {
					node.Config.Servers[index].FlashDirectory = "/flash"
				}
			}
		}
		c := flashCluster{Cluster: testnode.Start(t, testnode.Options{ServerCount: 4, FormatVersion: version, Configure: configure}), t: t}
		c.writeKeys("first")
		test(t, c)
	})
}

func formatFlashText(prefix string, index int) string {
	return strings.Repeat(fmt.Sprint(prefix, index), 1+50*index)
}

func (c flashCluster) writeKeys(prefix string) {
	for index := range flashKeyCount {
		_, err := c.GetRunningNode().Records.Write(c.t.Context(), record.Key{Name: fmt.Sprint("Key", index)}, record.Write{Data: []byte(formatFlashText(prefix, index))})
		require.NoError(c.t, err)
	}
	time.Sleep(2 * time.Second)
	c.evictKeys()
}

func (c flashCluster) evictKeys() {
	for index := range 100 {
		_, err := c.GetRunningNode().Records.Get(c.t.Context(), record.Key{Name: fmt.Sprint("Absent", index)}, true)
		require.ErrorIs(c.t, err, record.ErrNotFound)
	}
}

func (c flashCluster) sumStats() (sum bodycache.Stats) {
	for _, node := range c.Nodes {
		if node != nil {
			stats := node.BodyCache.GetStats()
			sum.HitCount += stats.HitCount
			sum.WrittenBytes += stats.WrittenBytes
		}
	}
	return sum
}

// readKeys returns the number of bodies that came from flash.
func (c flashCluster) readKeys(prefix string) int {
	before := c.sumStats()
	for index := range flashKeyCount {
		value, err := c.GetRunningNode().Records.Get(c.t.Context(), record.Key{Name: fmt.Sprint("Key", index)}, true)
		require.NoError(c.t, err)
		require.Equal(c.t, formatFlashText(prefix, index), string(value.Data))
	}
	time.Sleep(2 * time.Second)
	c.evictKeys()
	return int(c.sumStats().HitCount - before.HitCount)
}

func TestFlashServesOnlyTheCurrentRevision(t *testing.T) {
	runFlashCluster(t, format.Newest, func(t *testing.T, c flashCluster) {
		require.Zero(t, c.sumStats().WrittenBytes, "a body that nobody has read causes no wear")
		require.Zero(t, c.readKeys("first"))
		require.Equal(t, flashKeyCount, c.readKeys("first"))
		c.writeKeys("other") // with the same sizes and ETags
		require.Zero(t, c.readKeys("other"))
		require.Equal(t, flashKeyCount, c.readKeys("other"))
		for _, node := range c.Nodes {
			require.NoError(t, node.BodyCache.Clear(t.Context()))
		}
		require.Zero(t, c.readKeys("other"))
	})
}

func TestFlashIsWarmAfterARestartAndAtTheSubstituteHolder(t *testing.T) {
	runFlashCluster(t, format.Newest, func(t *testing.T, c flashCluster) {
		c.readKeys("first")
		c.readKeys("first")
		for index := range c.Nodes {
			c.Restart(index)
		}
		c.WaitUntilHealthy()
		time.Sleep(time.Minute) // The servers get their keys back.
		c.Stop(3)
		time.Sleep(2 * time.Second)
		require.Equal(t, flashKeyCount, c.readKeys("first"))
	})
}

func TestFlashCachesNothingBeforeTheUpgradeIsFinalized(t *testing.T) {
	runFlashCluster(t, format.Version4, func(t *testing.T, c flashCluster) {
		c.readKeys("first")
		require.Zero(t, c.readKeys("first"))
		require.Zero(t, c.sumStats().WrittenBytes)
	})
}
