package healing

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/health"
	"skerry/internal/server"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
)

func TestStateIsUnavailableOnceFullDisksFailWrites(t *testing.T) {
	var isFull [8]atomic.Bool
	configure := func(node *server.NodeOptions) { node.Store.FS = faultfs.NewFillable(node.Store.FS, &isFull[node.Self]) }
	runSimulation(t, testnode.Options{Configure: configure}, func(f *fixture) {
		for index, expected := range []health.State{health.Degraded, health.Degraded, health.Unavailable} {
			isFull[index].Store(true)
			status := f.cluster.WaitForStatus(func(s *health.ClusterStatus) bool { return s.CountProblems()[health.ProblemDiskFull] > index })
			assert.Equal(f, expected, status.State)
			err := f.tryPutObject("key", inlineSize)
			assert.Equal(f, expected == health.Unavailable, err != nil, "state=%s, error=%v", status.State, err)
		}
	})
}

func TestStateIsUnavailableWhileLargeReadsFail(t *testing.T) {
	const objectCount = 4
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		for index := range objectCount {
			f.putObject(fmt.Sprint(index), 4<<20)
			f.removeSpareParity(fmt.Sprint(index))
		}
		c := f.cluster
		setLinks := func(link memnet.Link) {
			for index := range c.Nodes {
				c.Network.SetLink(c.Address(index), c.Address(1), link)
			}
		}
		setLinks(memnet.Link{BytesPerSecond: 200 << 10})
		c.ReplaceDisk(1, 0)
		f.waitForVotingDisks(8)
		c.Stop(6)
		c.Stop(7)
		// The rebuild now lacks sources. On the slow links, server1 would count as unreachable.
		setLinks(memnet.Link{})
		time.Sleep(3 * time.Second)

		failureCount := 0
		for index := range objectCount {
			if _, err := f.readObject(fmt.Sprint(index)); err != nil {
				failureCount++
			}
		}
		require.NotZero(f, failureCount)
		status := c.GetStatus()
		assert.Equal(f, health.Unavailable, status.State)
		assert.Equal(f, health.TooFewShards, status.Sets[0].Outage, "problems=%+v", status.Problems)
	})
}
