package healing

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/record"
	"skerry/internal/server"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
)

func TestFullDisksRecoverAndCatchUp(t *testing.T) {
	var isFull [8]atomic.Bool
	configure := func(node *server.NodeOptions) { node.Store.FS = faultfs.NewFillable(node.Store.FS, &isFull[node.Self]) }
	runSimulation(t, testnode.Options{Configure: configure}, func(f *fixture) {
		f.cluster.Stop(6)
		f.cluster.Stop(7)
		f.putObject("key", inlineSize)
		holder := f.cluster.Nodes[0].Records.FindHolder(f.getGateway().LocateObject(bucket, "key"))
		for index := range isFull {
			isFull[index].Store(index != holder)
		}
		time.Sleep(2 * time.Second)

		// The refused write reaches one disk, so the next read has to rewrite the old version.
		require.ErrorIs(f, f.tryPutObject("key", inlineSize), record.ErrFull)
		f.requireExpectedObjects()

		f.cluster.Restart(6)
		f.cluster.Restart(7)
		f.waitForVotingDisks(8)
	})
}
