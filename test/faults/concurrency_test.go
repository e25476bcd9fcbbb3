package faults

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
	"skerry/test/history"
)

func TestOverwritesProceedDuringOverlappingDownloads(t *testing.T) {
	const key, size = "large", 12 << 20
	f := startFixture(t, cluster.Options{ExtraConfig: rapidReclamation}, recoveryTimeout)
	f.putObject(0, key, size)
	startTasks(t, len(f.Endpoints), func(ctx context.Context, server int) {
		for ctx.Err() == nil {
			assert.NoError(t, f.recorder.Get(server, key).Err)
		}
	})
	for _, server := range f.ListServers() {
		f.requireOutcome(history.Succeeded, f.recorder.Put(server, history.Write{Key: key, Size: size, IsMultipart: server%2 == 0}))
	}
}

func TestExactlyOneCreationSucceedsAcrossServers(t *testing.T) {
	f := startOneSet(t)
	for _, key := range formatKeys("lock/", 10) {
		operations := sendConcurrently(2*len(f.Endpoints), func(index int) *history.Operation {
			return f.recorder.Put(index/2, history.Write{Key: key, IsMultipart: index%4 == 0, Condition: history.Condition{IfAbsent: true}})
		})
		winner := slices.IndexFunc(operations, func(op *history.Operation) bool { return op.Outcome == history.Succeeded })
		require.GreaterOrEqual(t, winner, 0, "no creation succeeded: %v", operations)
		f.requireRevisionEverywhere(operations[winner])
		f.requireOutcome(history.PreconditionFailed, slices.Delete(operations, winner, winner+1)...)
	}
}

// Each server has one processor, which its uploads keep busy.
func TestCPUSaturationLosesNoLeaseOrConnection(t *testing.T) {
	f := startSerialFixture(t, cluster.Options{Environment: []string{"GOMAXPROCS=1"}}, recoveryTimeout)
	stopClients := startTasks(t, 64, func(ctx context.Context, index int) {
		write := history.Write{Key: fmt.Sprint("key/", index), Size: inlineSize << (index % 7)}
		for ctx.Err() == nil {
			if op := f.recorder.Put(index%len(f.Endpoints), write); !op.IsAnswered() {
				assert.ErrorContains(t, op.Err, "SlowDown")
			}
		}
	})
	time.Sleep(3 * time.Second)
	stopClients()
	f.readBack()

	peers, err := f.admin.ListPeers(t.Context())
	require.NoError(t, err)
	require.Empty(t, peers.Failures)
	for _, link := range peers.Links {
		assert.EqualValues(t, 1, link.ConnectCount, "%+v", link)
	}
	for _, server := range f.ListServers() {
		log, err := os.ReadFile(f.LogPath(server))
		require.NoError(t, err)
		assert.NotContains(t, string(log), "lease expired")
	}
}
