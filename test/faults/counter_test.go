package faults

import (
	"context"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/test/cluster"
	"skerry/test/history"
)

var (
	serverCount   = flag.Int("faults.servers", 8, "servers in TestRandomFaults and TestManifestIncrements")
	pauseDuration = flag.Duration("faults.pause", 2*time.Second, "minimum length of each pause in TestManifestIncrements")
)

// The counter is the size of the manifest: each increment replaces it by one that is a byte longer.
func TestManifestIncrementsSurvivePausedAndKilledHolder(t *testing.T) {
	const key, clientCount, incrementsPerPhase = "manifest", 300, 5
	f := startFixture(t, cluster.Options{ServerCount: *serverCount}, 5*time.Second)
	f.putObject(0, key, inlineSize)
	startTime := time.Now()
	stopClients := startTasks(t, clientCount, func(ctx context.Context, server int) {
		for ctx.Err() == nil {
			if !f.incrementManifest(server%*serverCount, key).IsAnswered() {
				server++
			}
		}
	})
	pauseHolder := func() (holder int) {
		f.waitForWrites(key, incrementsPerPhase)
		holder = f.findHolder(key)
		f.Pause(holder)
		time.Sleep(*pauseDuration)
		f.waitForWrites(key, incrementsPerPhase)
		return holder
	}
	f.Resume(pauseHolder())
	f.waitUntilHealthy()
	holder := pauseHolder()
	f.Kill(holder)
	f.waitForWrites(key, incrementsPerPhase)
	successor := f.findHolder(key)
	f.Kill(successor)
	f.waitForWrites(key, incrementsPerPhase)
	f.Start(holder, successor)
	f.waitUntilHealthy()
	f.waitForWrites(key, incrementsPerPhase)
	stopClients()

	final := f.recorder.Get(holder, key)
	f.requireOutcome(history.Succeeded, final)
	acknowledged, unknown := f.listWrites(key, history.Succeeded, startTime), f.listWrites(key, history.Unknown, startTime)
	counter := final.Size - inlineSize
	t.Logf("counter=%d acknowledged=%d unknown=%d longestGap=%v", counter, len(acknowledged), len(unknown), findLongestGap(acknowledged))
	assert.GreaterOrEqual(t, counter, len(acknowledged), "an acknowledged increment was lost")
	assert.LessOrEqual(t, counter, len(acknowledged)+len(unknown), "a refused increment was applied")
}

func (f *fixture) incrementManifest(server int, key string) *history.Operation {
	current := f.recorder.Get(server, key)
	if current.Outcome != history.Succeeded {
		return current
	}
	return f.recorder.Put(server, history.Write{Key: key, Size: current.Size + 1, Condition: history.Condition{IfMatch: current.ETag}})
}

// findLongestGap returns the longest time between two consecutive responses.
func findLongestGap(operations []*history.Operation) (longest time.Duration) {
	var times []time.Duration
	for _, op := range operations {
		times = append(times, op.Return)
	}
	slices.Sort(times)
	for index := 1; index < len(times); index++ {
		longest = max(longest, times[index]-times[index-1])
	}
	return longest
}
