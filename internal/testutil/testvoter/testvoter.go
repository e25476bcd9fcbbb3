// Package testvoter provides a voter without peers, which a test takes through its states.
package testvoter

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/erasure"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/format"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/catchup"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/message"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/kv/voter"
	"skerry/internal/testutil/testmesh"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/teststore"
)

// Run calls test in virtual time, with the options for the first disk of a cluster that has two sets of 4 disks.
func Run(t *testing.T, test func(*testing.T, voter.Options)) {
	const serverCount = 4
	testmesh.Run(t, serverCount, func(t *testing.T, mesh *testmesh.Mesh) {
		layout := topology.NewTracker(testnode.NewConfig(t, testnode.Options{ServerCount: serverCount, DisksPerServer: 2}).Topology)
		set := quorum.NewSets(mesh.Servers[0], layout).Get(0)
		store := teststore.Open(t, vfs.NewMem(), format.Newest)
		queue, err := repairqueue.Load(store)
		require.NoError(t, err)
		workers := &worker.Pool{}
		t.Cleanup(workers.Close)
		test(t, voter.Options{
			Set: set, Store: store, Queue: queue, Writes: catchup.NewMissedWrites(set, store, catchup.Limits{}),
			Layout: layout, Locks: lock.NewManager(mesh.Servers[0], layout, slog.New(slog.DiscardHandler)),
			Codec: erasure.NewCodec(serverCount), Workers: workers,
			GetStoredEpoch:     func() uint64 { return layout.Current().Epoch },
			WaitForStoredEpoch: func(context.Context, uint64, time.Duration) {},
		})
	})
}

// OpenJoined returns a new incarnation that has joined its set and does not vote. It is closed when the test ends.
func OpenJoined(t *testing.T, options voter.Options) *voter.Voter {
	v, err := voter.Open(options)
	require.NoError(t, err)
	t.Cleanup(v.Close)
	require.NoError(t, v.JoinSet(t.Context(), 0))
	return v
}

// StoreRevision stores a revision of key without data, which no peer has acknowledged.
func StoreRevision(ctx context.Context, v *voter.Voter, key string, token uint64, flags revisioned.Flags) error {
	record := revisioned.Record{Revision: revisioned.Revision{Token: token, Sequence: 1}, Flags: flags}
	return v.StoreCopy(ctx, &message.WriteRequest{Key: key, PurgeEpoch: v.GetEpochs().PurgeEpoch, Record: record}, nil, 0)
}
