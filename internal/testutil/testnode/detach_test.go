package testnode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/testutil/virtualtime"
)

func TestRepairsRunAfterDetachSet(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		cluster := Start(t, Options{ServerCount: 4, DisksPerServer: 1})
		attach := cluster.DetachSet(0)
		attach()
		queue := cluster.Nodes[0].Replicas.RepairQueue(0)
		queue.Report(repairqueue.Item{Kind: repairqueue.Record, Key: recordname.KeyTable})
		cluster.WaitUntilHealthy()
		require.Empty(t, queue.List(repairqueue.Record))
	})
}
