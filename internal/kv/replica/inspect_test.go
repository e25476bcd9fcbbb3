package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/kv/record"
	"skerry/internal/kv/replica"
	"skerry/internal/server"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestInspectReportsEveryDiskDuringPurge(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		var lastDisk *faultfs.FS
		c := testnode.Start(t, testnode.Options{Configure: func(options *server.NodeOptions) {
			lastDisk = faultfs.New(options.Store.FS)
			options.Store.FS = lastDisk
		}})
		node := c.Nodes[0]
		for name, write := range map[string]record.Write{"Live": {Data: []byte("data")}, "Deleted": {Delete: true}} {
			_, err := node.Records.Write(t.Context(), record.Key{Name: name}, write)
			require.NoError(t, err)
		}
		time.Sleep(2 * time.Second)
		lastDisk.Inject(faultfs.Fault{Operations: hookfs.Read, Delay: time.Second})
		inspected := make(chan []replica.Copy, 1)
		go func() { inspected <- node.Replicas.Inspect(t.Context(), 0, "Live") }()
		time.Sleep(100 * time.Millisecond)
		purgedCount, err := node.Replicas.Purge(t.Context(), 0, func(revisioned.Record) bool { return true })
		require.NoError(t, err)
		require.Equal(t, 1, purgedCount)
		for _, diskCopy := range <-inspected {
			require.NoError(t, diskCopy.Err)
		}
	})
}
