package faults

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/test/history"
)

func TestKeyStaysWritableWhileItsHolderIsKilledRepeatedly(t *testing.T) {
	const key = "manifest"
	f := startOneSet(t)
	for range 4 {
		previous := f.putObject(0, key, inlineSize)
		holder := f.findHolder(key)
		f.Kill(holder)
		write := history.Write{Key: key, Condition: history.Condition{IfMatch: previous.ETag}}
		f.requireOutcome(history.Succeeded, f.recorder.Put(f.listServersExcept(holder)[0], write))
		f.Start(holder)
		f.waitUntilHealthy()
	}
}

func TestRestartedServerAnswersWithMissedWrites(t *testing.T) {
	f := startOneSet(t)
	keys := formatKeys("key/", 60)
	overwritten, deleted, created := keys[:20], keys[20:40], keys[40:]
	for _, key := range keys[:40] {
		f.requireRevisionEverywhere(f.putObject(0, key, inlineSize))
	}
	f.Kill(0, 1)
	for index := range overwritten {
		for range 10 {
			f.putObject(2, overwritten[index], inlineSize)
		}
		f.requireOutcome(history.Succeeded, f.recorder.Delete(3, deleted[index], 0))
		f.putObject(4, created[index], inlineSize)
	}
	// The history check rejects a stale, resurrected or unlisted key, from the first answer on.
	readEverything := func(servers ...int) {
		for _, server := range servers {
			f.WaitUntil(recoveryTimeout, func() error { return f.recorder.List(server, "key/", keys) })
			for _, key := range keys {
				require.NoError(t, f.recorder.Get(server, key).Err)
			}
		}
	}
	f.Start(0, 1)
	readEverything(f.ListServers()...)
	f.waitUntilHealthy()
	f.Kill(2, 3)
	readEverything(f.listServersExcept(2, 3)...)
}

// The history check rejects content that combines the shards of two attempts.
func TestInterruptedPutLeavesOldOrNewVersion(t *testing.T) {
	f := startOneSet(t)
	sizes := []int{inlineSize, 100 << 10, 300 << 10, 2 * extentSize}
	keys := formatKeys("key/", len(sizes))
	for _, killed := range [][]int{{0}, {0, 1, 2, 3}, f.ListServers()} {
		stopClients := startTasks(t, len(keys), func(ctx context.Context, index int) {
			for isAnswered := true; isAnswered && ctx.Err() == nil; {
				isAnswered = f.recorder.Put(0, history.Write{Key: keys[index], Size: sizes[index]}).IsAnswered()
			}
		})
		f.waitForWrites(keys[len(keys)-1], 1)
		f.Kill(killed...)
		stopClients()
		f.Start(killed[1:]...)
		f.readBack()
		for index, key := range keys {
			f.putObject(1, key, sizes[index])
		}
		f.Start(0)
		f.waitUntilHealthy()
		f.readBack()
	}
}

func TestRequestsWithoutQuorumFailAndChangeNothing(t *testing.T) {
	const key = "manifest"
	f := startOneSet(t)
	original := f.putObject(0, key, inlineSize)
	f.requireRevisionEverywhere(original)
	holder := f.findHolder(key)
	others := f.listServersExcept(holder)
	survivors, killed := []int{holder, others[0]}, others[1:]
	f.Kill(killed...)
	for _, op := range sendConcurrently(10, func(index int) *history.Operation {
		switch server := survivors[index%2]; index / 2 {
		case 0:
			return f.recorder.Put(server, history.Write{Key: key, Condition: history.Condition{IfAbsent: true}})
		case 1:
			return f.recorder.Put(server, history.Write{Key: key, Condition: history.Condition{IfMatch: "another-etag"}})
		case 2:
			return f.recorder.Put(server, history.Write{Key: "new", Condition: history.Condition{IfAbsent: true}})
		case 3:
			return f.recorder.Head(server, "absent")
		default:
			return f.recorder.Get(server, key)
		}
	}) {
		assert.Equal(t, http.StatusServiceUnavailable, op.Status, "%v", op)
	}
	assert.ErrorContains(t, f.recorder.List(holder, key, []string{key}), fmt.Sprint(http.StatusServiceUnavailable))
	f.Start(killed...)
	f.waitUntilHealthy()
	f.requireRevisionEverywhere(original)
}
