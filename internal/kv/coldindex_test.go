package kv_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/worker"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/server"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestReadsNeedNoSeeksWithHalfOfTheIndexInMemory(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const keyCount, metaSize, readCount = 500, 4000, 100
		c := testnode.Start(t, testnode.Options{ServerCount: 16, HasHardDisks: true, Configure: func(node *server.NodeOptions) {
			node.Config = new(*node.Config)
			node.Config.Memory.IndexCache = 1
			node.Store.IndexMemoryBytes = keyCount * metaSize / 2
		}})
		require.NoError(t, c.Nodes[0].Buckets.CreateBucket(t.Context(), "bucket"))
		locateKey := func(index int) record.Key {
			return record.Key{Name: recordname.FormatObject("bucket", fmt.Sprint(index))}
		}
		c.SetDisksInstant(true)
		worker.RunConcurrently(make([]struct{}, keyCount), 64, func(index int, _ struct{}) {
			_, err := c.Nodes[0].Records.Write(t.Context(), locateKey(index), record.Write{Meta: testbytes.Generate(index, metaSize)})
			assert.NoError(t, err)
		})
		// Several checkpoints start a compaction into the last level.
		for range 8 {
			_, err := c.Nodes[0].Records.Write(t.Context(), locateKey(keyCount), record.Write{})
			require.NoError(t, err)
			time.Sleep(time.Second)
			for _, node := range c.Nodes {
				require.NoError(t, node.Replicas.Store(0).Checkpoint())
			}
		}
		for index := range c.Nodes {
			c.PowerOff(index)
			c.Restart(index)
		}
		c.WaitUntilHealthy()
		c.SetDisksInstant(false)
		c.Stop(1)
		time.Sleep(10 * time.Second)

		countSeeks := func() (count uint64) {
			for _, node := range c.Nodes {
				if node != nil {
					count += node.Replicas.Store(0).Stats().IndexSeeks
				}
			}
			return count
		}
		previousCount := countSeeks()
		for range 2 { // The second read of a key validates its cached lock.
			for index := 0; index < keyCount; index += keyCount / readCount {
				value, err := c.Nodes[0].Records.Get(t.Context(), locateKey(index), false)
				require.NoError(t, err)
				require.Equal(t, testbytes.Generate(index, metaSize), value.Meta)
			}
		}
		t.Logf("seekCount=%d", countSeeks()-previousCount)
		// Five disks look each key up, twice. Without refusals that takes about 250 seeks.
		require.Less(t, countSeeks()-previousCount, uint64(readCount))

		previousCount = countSeeks()
		var names []string
		for request := (record.ScanRequest{Prefix: recordname.FormatObject("bucket", ""), Limit: 10}); len(names) <= keyCount; {
			request.StartAt = slices.Max(append(names, "")) + "\x00"
			entries, _, err := c.Nodes[0].Records.Scan(t.Context(), request)
			require.NoError(t, err)
			require.NotEmpty(t, entries)
			for _, entry := range entries {
				names = append(names, entry.Key.Name)
			}
		}
		require.Len(t, slices.Compact(names), keyCount+1)
		t.Logf("seekCount=%d for scans", countSeeks()-previousCount)
		require.Less(t, countSeeks()-previousCount, uint64(readCount))
	})
}
