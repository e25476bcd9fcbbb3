package kv_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/kv/record"
	"skerry/internal/server"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// runWithSlowBodies provides keys that no cache holds, on disks that take readLatency for each shard.
func runWithSlowBodies(t *testing.T, readLatency time.Duration, test func(*testing.T, *testnode.Cluster, []record.Key)) {
	virtualtime.Test(t, func(t *testing.T) {
		var filesystems []*faultfs.FS
		c := testnode.Start(t, testnode.Options{ServerCount: 4, Configure: func(node *server.NodeOptions) {
			faults := faultfs.New(node.Store.FS)
			filesystems = append(filesystems, faults)
			node.Store.FS = faults
		}})
		keys := make([]record.Key, 1000)
		for index := range keys {
			keys[index] = record.Key{Name: fmt.Sprint("Data", index)}
			writeText(t, c.Nodes[0].Records, keys[index], "body")
		}
		time.Sleep(5 * time.Second)
		for server, faults := range filesystems {
			c.Nodes[server].Records.ReleaseIdleLocks()
			defer faults.Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: "/log/", Delay: readLatency})()
		}
		test(t, c, keys)
	})
}

func TestWriteDoesNotWaitForTheBodyOfARead(t *testing.T) {
	const readLatency = 200 * time.Millisecond
	runWithSlowBodies(t, readLatency, func(t *testing.T, c *testnode.Cluster, keys []record.Key) {
		startTime := time.Now()
		readResult := make(chan error)
		go func() {
			_, err := c.Nodes[0].Records.Get(t.Context(), keys[0], true)
			readResult <- err
		}()
		time.Sleep(20 * time.Millisecond)
		writeText(t, c.Nodes[1].Records, keys[0], "newer")
		writeDuration := time.Since(startTime)
		require.NoError(t, <-readResult)
		require.GreaterOrEqual(t, time.Since(startTime), readLatency)
		require.Less(t, writeDuration, readLatency/2)
	})
}

// With a new lock for each such load, the holder of a busy key would never have its body cached.
func TestHolderKeepsItsLockIfItOverwritesTheRevisionOfALoad(t *testing.T) {
	runWithSlowBodies(t, 200*time.Millisecond, func(t *testing.T, c *testnode.Cluster, keys []record.Key) {
		key, holder := keys[0], c.Nodes[c.Nodes[0].Records.FindHolder(keys[0])].Records
		_, err := holder.Write(t.Context(), key, record.Write{Condition: record.Condition{IfNoneMatch: "*"}})
		require.ErrorIs(t, err, record.ErrPreconditionFailed, "takes the write lock without loading the body")
		initial := holder.Stats()
		// The second load starts when the first has ended, which is after the overwrite.
		var reads sync.WaitGroup
		for _, expected := range []string{"body", "newer"} {
			reads.Go(func() {
				value, err := holder.Get(t.Context(), key, true)
				assert.NoError(t, err)
				assert.Equal(t, expected, string(value.Data))
			})
			time.Sleep(10 * time.Millisecond)
		}
		writeText(t, holder, key, "newer")
		reads.Wait()
		require.Equal(t, initial.AcquisitionCount, holder.Stats().AcquisitionCount)
		require.Equal(t, initial.FailoverCount, holder.Stats().FailoverCount)
	})
}

func TestDisksDropTheReadsOfDepartedClients(t *testing.T) {
	runWithSlowBodies(t, 200*time.Millisecond, func(t *testing.T, c *testnode.Cluster, keys []record.Key) {
		countReads := func() (readCount int) {
			for _, node := range c.Nodes {
				readCount += int(node.Replicas.Store(0).Stats().Reads)
			}
			return readCount
		}
		initialCount := countReads()
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		var readers sync.WaitGroup
		for _, key := range keys {
			readers.Go(func() {
				_, err := c.Nodes[0].Records.Get(ctx, key, true)
				assert.Error(t, err)
			})
		}
		readers.Wait()
		time.Sleep(20 * time.Second)
		require.Less(t, countReads()-initialCount, len(keys)/2)
	})
}
