package faults

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/test/cluster"
	"skerry/test/history"
)

const (
	// maxClientClockSkew leaves a request 10 s to arrive within the 15 minutes for which its signature is valid.
	maxClientClockSkew = 15*time.Minute - 10*time.Second
	// fullDiskDetectionTime covers a disk's next measurement of its free space, and its report to the peers.
	fullDiskDetectionTime = 3 * time.Second
)

func TestWriteDelayedByALinkOutageDoesNotReplaceANewerOne(t *testing.T) {
	f := startFixture(t, cluster.Options{}, recoveryTimeout)
	f.cutClientLinks(0, "")()
	f.readBack()
}

// cutClientLinks sends each kind of write to server over links that are down, or that fail in the middle of the
// body. The result overwrites their keys once the clients have timed out, and then lets the links deliver.
func (f *fixture) cutClientLinks(server int, prefix string) (end func()) {
	type delayedWrite struct {
		key  string
		send func()
	}
	var writes []delayedWrite
	var restoreFunctions []func()
	timeout := history.Interruption{ResponseTimeout: history.ReorderingLimit, KeepsConnection: true}
	for linkIndex, options := range []cluster.LinkOptions{
		{}, {HidesDisconnect: true}, {PassedSize: inlineSize / 2}, {PassedSize: inlineSize / 2, HidesDisconnect: true},
	} {
		link := cluster.StartLink(f.T, f.Endpoints[server], options)
		restoreFunctions = append(restoreFunctions, link.Cut())
		client := f.recorder.WithClient(history.ClientOptions{CommitEndpoint: link.Endpoint})
		keys := formatKeys(fmt.Sprintf("%slink%d/", prefix, linkIndex), 4)
		for index, write := range []history.Write{{Size: inlineSize}, {Size: 160 << 10}, {IsMultipart: true}} {
			write.Key = keys[index]
			write.Interruption = timeout
			writes = append(writes, delayedWrite{key: write.Key, send: func() { client.Put(server, write) }})
		}
		writes = append(writes, delayedWrite{key: keys[3], send: func() { client.Delete(server, keys[3], timeout.ResponseTimeout) }})
	}
	waitForTimeouts := startTasks(f.T, len(writes), func(_ context.Context, index int) { writes[index].send() })
	return func() {
		waitForTimeouts()
		time.Sleep(100 * time.Millisecond)
		sendConcurrently(len(writes), func(index int) *history.Operation {
			return f.recorder.Put(index%len(f.Endpoints), history.Write{Key: writes[index].key})
		})
		for _, restore := range restoreFunctions {
			restore()
		}
		time.Sleep(time.Second) // for the server to apply the writes
	}
}

// writeWithSkewedClocks requires clients with wrong clocks to replace and delete versions that were just written.
func (f *fixture) writeWithSkewedClocks(prefix string) {
	for _, magnitude := range []time.Duration{3 * time.Second, 10 * time.Second, maxClientClockSkew} {
		for _, skew := range []time.Duration{magnitude, -magnitude} {
			client := f.recorder.WithClient(history.ClientOptions{ClockSkew: skew})
			key := prefix + skew.String()
			for server, write := range []history.Write{{}, {}, {Size: extentSize}, {IsMultipart: true}} {
				write.Key = key
				f.requireOutcome(history.Succeeded, client.Put(server, write))
			}
			condition := history.Condition{IfMatch: client.Head(0, key).ETag}
			f.requireOutcome(history.Succeeded, client.Put(1, history.Write{Key: key, Condition: condition}))
			f.requireOutcome(history.Succeeded, client.Delete(2, key, 0))
		}
	}
}

func TestWriteRefusedByAFullSetNeverApplies(t *testing.T) {
	f := startFixture(t, cluster.Options{ServerCount: 8, InjectsFaults: true}, recoveryTimeout)
	f.fillDisks(f.ListServers()[:f.config.Topology.Geometry.ParityCount+1], "")()
	f.waitUntilHealthy()
	f.readBack()
	isRefused := func(op *history.Operation) bool { return op.Status == http.StatusInsufficientStorage }
	assert.True(t, slices.ContainsFunc(f.recorder.ListOperations(f.recorder.ListKeys()...), isRefused), "no write got 507")
}

// fillDisks fills the disks of servers. It writes some keys before and after the servers can have noticed, and
// reads them. Nothing writes those keys later, so the final reads show a refused write that applied.
func (f *fixture) fillDisks(servers []int, prefix string) (end func()) {
	writeKeys := func(name string) {
		keys := formatKeys(prefix+name, len(f.Endpoints))
		sendConcurrently(len(keys), func(server int) *history.Operation {
			f.recorder.Put(server, history.Write{Key: keys[server], Size: inlineSize})
			return f.recorder.Get(server, keys[server])
		})
	}
	writeKeys("existing/")
	f.SetDisksFull(true, servers...)
	detectionTime := time.Now().Add(fullDiskDetectionTime)
	writeKeys("early/")
	time.Sleep(time.Until(detectionTime))
	writeKeys("existing/")
	writeKeys("new/")
	return func() { f.SetDisksFull(false, servers...) }
}
