package events

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/health"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
)

var (
	seedCount = flag.Uint64("seeds", 1, "number of schedules of TestEventsMatchWritesUnderFaults")
	firstSeed = flag.Uint64("first-seed", 1, "seed of the first of them")
)

// schedule injects faults into a fixture while its workload runs.
type schedule struct {
	*fixture
	random      *rand.Rand
	load        *workload
	powerLosses []time.Time
}

const busyThinkTime, calmThinkTime = 20 * time.Millisecond, 3 * time.Second

// runBusy raises the load around inject, so that the fault meets writes in every stage.
func (s *schedule) runBusy(inject func()) {
	stopClients := s.load.startClients(12, busyThinkTime)
	time.Sleep(100*time.Millisecond + time.Duration(s.random.Int64N(int64(20*time.Millisecond))))
	inject()
	time.Sleep(100 * time.Millisecond)
	stopClients()
}

func (s *schedule) crashServers(indexes ...int) {
	s.runBusy(func() {
		// No server may outlive another by a message.
		for _, index := range indexes {
			s.Network.Pause(s.Address(index))
		}
		if len(indexes) > 1 {
			s.powerLosses = append(s.powerLosses, time.Now())
		}
		for _, index := range indexes {
			s.Crash(index)
		}
	})
	s.Network.ClearFaults()
	time.Sleep(time.Duration(s.random.Int64N(int64(3 * time.Second))))
	for _, index := range indexes {
		s.Restart(index)
	}
	s.updateGateways()
	s.WaitUntilHealthy()
}

func (s *schedule) pauseServer(index int) {
	s.runBusy(func() {
		s.Network.Pause(s.Address(index))
		time.AfterFunc(time.Duration(s.random.Int64N(int64(4*time.Second))), s.Network.ClearFaults)
	})
	time.Sleep(4 * time.Second)
	s.WaitUntilHealthy()
}

// injectFaults hits each of servers, so that every role is hit: gateway, holder and owner of a lane.
func (s *schedule) injectFaults(servers []int) {
	for _, index := range servers {
		if s.random.IntN(3) == 0 {
			s.pauseServer(index)
		} else {
			s.crashServers(index)
		}
	}
	s.crashServers(servers...)
}

func (f *fixture) countSegments() int {
	entries, _, err := f.GetRunningNode().Records.Scan(f.t.Context(), record.ScanRequest{Prefix: recordname.KindOutboxSegment.FormatPrefix(), Limit: 1000})
	require.NoError(f.t, err)
	return len(entries)
}

// While the webhook is down for ten minutes, servers fail, a disk is rebuilt, and all data moves to new servers.
func TestEventsMatchWritesUnderFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithFixture(t, testnode.Options{ServerCount: 4, DisksPerServer: 2, Seed: seed}, func(f *fixture) { runSchedule(f, seed) })
		})
	}
}

func runSchedule(f *fixture, seed uint64) {
	s := &schedule{fixture: f, random: rand.New(rand.NewPCG(seed, 0)), load: &workload{client: f.client, seed: seed}}
	stopClients := s.load.startClients(4, calmThinkTime)
	oldServers := s.random.Perm(4)
	s.injectFaults(oldServers)

	f.receiver.status.Store(http.StatusServiceUnavailable)
	outageEnd := time.Now().Add(10 * time.Minute)
	s.injectFaults(oldServers)
	s.runBusy(func() { f.ReplaceDisk(oldServers[0], 0) })
	f.WaitUntilHealthy()
	time.Sleep(time.Until(outageEnd))
	assert.Positive(f.t, f.countSegments())
	assert.Equal(f.t, 1, f.GetStatus().CountProblems()[health.ProblemEventsDelayed])

	newServers := f.AddServers(4, 1)
	f.updateGateways()
	s.crashServers(newServers[0])
	f.WaitUntilSettled()
	s.runBusy(func() { require.NoError(f.t, f.RemoveServers(oldServers...)) })
	f.WaitUntilSettled()
	for _, index := range oldServers {
		f.Stop(index)
	}
	f.updateGateways()

	f.receiver.status.Store(0)
	f.webhooks.SetDefaultLink(memnet.Link{Delay: time.Second}) // The next faults then meet the delivery of the backlog.
	s.injectFaults(newServers)
	stopClients()
	f.waitForDelivery()
	history{writes: s.load.writes, deliveries: f.receiver.listDeliveries(), versions: f.listVersions(f.t), powerLosses: s.powerLosses}.assertGuarantees(f.t)
	assert.Zero(f.t, f.countSegments())
}
