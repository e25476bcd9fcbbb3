// The race detector multiplies the running time of these tests, which use one processor.
//go:build !race

package lagging

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/virtualtime"
)

const (
	laggingServer = 0
	// maxStall bounds every request, also before the fault is detected and after it ends.
	maxStall = 1500 * time.Millisecond
	// maxP99Ratio applies from detectionTime after the start of the fault.
	maxP99Ratio     = 1.5
	detectionTime   = 5 * time.Second
	measurementTime = 6 * time.Second
)

type laggingScenario struct {
	// unhealthyServers are exempt from maxP99Ratio. They receive requests only with sendsToUnhealthy.
	unhealthyServers []int
	sendsToUnhealthy bool
	start            func(*fixture) (end func())
}

func TestLaggingPeers(t *testing.T) {
	for name, scenario := range listLaggingScenarios() {
		t.Run(name, func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) { startFixture(t).checkLatency(scenario) })
		})
	}
}

func listLaggingScenarios() map[string]laggingScenario {
	onServer := func(start func(*fixture) func()) laggingScenario {
		return laggingScenario{[]int{laggingServer}, false, start}
	}
	return map[string]laggingScenario{
		"slow server":     onServer(func(f *fixture) func() { return f.delayServer(200 * time.Millisecond) }),
		"late grants":     onServer(func(f *fixture) func() { return f.delayServer(3 * time.Second) }),
		"dropped packets": onServer(func(f *fixture) func() { return f.cutLinks(f.listPeers()...) }),
		"paused server":   onServer((*fixture).pauseServer),
		"long stutter": onServer(func(f *fixture) func() {
			return f.repeatFault(f.pauseServer, 500*time.Millisecond, 500*time.Millisecond)
		}),
		"short stutter": onServer(func(f *fixture) func() {
			return f.repeatFault(f.pauseServer, 150*time.Millisecond, 350*time.Millisecond)
		}),
		"starved server": {[]int{laggingServer}, true, func(f *fixture) func() {
			return f.repeatFault(f.pauseServer, 30*time.Millisecond, 10*time.Millisecond)
		}},
		"slow disk": {[]int{laggingServer}, true, func(f *fixture) func() { return f.delayDisk(laggingServer, time.Second) }},
		"flapping link": {[]int{laggingServer, 1}, true, func(f *fixture) func() {
			return f.repeatFault(func() func() { return f.cutLinks(1) }, time.Second, time.Second)
		}},
		"disagreeing holders": {[]int{laggingServer, 1, 2}, true, func(f *fixture) func() { return f.cutLinks(1, 2) }},
	}
}

func (f *fixture) checkLatency(scenario laggingScenario) {
	allServers := append(f.listPeers(), laggingServer)
	gateways := slices.DeleteFunc(slices.Clone(allServers), func(server int) bool {
		return !scenario.sendsToUnhealthy && slices.Contains(scenario.unhealthyServers, server)
	})
	before := f.runLoad(gateways, measurementTime)
	endFault := scenario.start(f)
	f.runLoad(gateways, detectionTime)
	detected := f.runLoad(gateways, measurementTime)
	endFault()
	f.runLoad(allServers, 2*time.Second)

	var slowest sample
	for _, s := range f.samples {
		require.NoError(f, s.err, "%+v", s)
		if s.latency > slowest.latency {
			slowest = s
		}
	}
	f.Logf("slowest request: %s through server=%d, %v", slowest.name, slowest.server, slowest.latency)
	assert.LessOrEqual(f, slowest.latency, maxStall)
	baseline, actual := computeP99(before, scenario.unhealthyServers), computeP99(detected, scenario.unhealthyServers)
	for _, name := range slices.Sorted(maps.Keys(baseline)) {
		f.Logf("p99 of %s: %v before, %v during the fault", name, baseline[name], actual[name])
		assert.LessOrEqual(f, float64(actual[name])/float64(baseline[name]), maxP99Ratio, "p99 ratio of %s", name)
	}
	assert.NoError(f, f.recorder.Check())
}

func (f *fixture) listPeers() (peers []int) {
	for server := laggingServer + 1; server < len(f.Nodes); server++ {
		peers = append(peers, server)
	}
	return peers
}

// delayServer delays everything that laggingServer sends.
func (f *fixture) delayServer(delay time.Duration) (end func()) {
	setLinks := func(link memnet.Link) {
		for _, peer := range f.listPeers() {
			f.Network.SetLink(f.Address(laggingServer), f.Address(peer), link)
		}
	}
	setLinks(newLink(delay))
	return func() {
		setLinks(newLink(0))
		f.runLoad(f.listPeers(), delay) // The fault lasts until the delayed bytes have arrived.
	}
}

func (f *fixture) pauseServer() (end func()) {
	f.Network.Pause(f.Address(laggingServer))
	return f.Network.ClearFaults
}

// cutLinks drops the packets between laggingServer and peers.
func (f *fixture) cutLinks(peers ...int) (end func()) {
	for _, peer := range peers {
		f.Network.SetBlackhole(f.Address(laggingServer), f.Address(peer), true)
		f.Network.SetBlackhole(f.Address(peer), f.Address(laggingServer), true)
	}
	return f.Network.ClearFaults
}

func (f *fixture) repeatFault(start func() (end func()), faultTime, normalTime time.Duration) (end func()) {
	ctx, cancel := context.WithCancel(f.Context())
	var task sync.WaitGroup
	task.Go(func() {
		for ctx.Err() == nil {
			endFault := start()
			time.Sleep(faultTime)
			endFault()
			time.Sleep(normalTime)
		}
	})
	return func() {
		cancel()
		task.Wait()
	}
}
