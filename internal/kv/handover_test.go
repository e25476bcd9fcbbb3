package kv_test

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/diskset"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

const (
	normalLinkDelay = 4 * time.Millisecond
	// slowLinkDelay makes the two servers of a link regard each other as slow, but not as silent.
	slowLinkDelay = 80 * time.Millisecond
	// healthDetectionTime suffices to detect a slow peer or an overload.
	healthDetectionTime = 3 * time.Second
)

// hotKeyCluster has one key that all servers read and overwrite.
type hotKeyCluster struct {
	*testnode.Cluster
	t   *testing.T
	key record.Key
	// choices lists the servers in the order in which they become the holder of key.
	choices []int
}

func runHotKeyCluster(t *testing.T, test func(c *hotKeyCluster)) {
	virtualtime.Test(t, func(t *testing.T) {
		c := &hotKeyCluster{Cluster: testnode.Start(t, testnode.Options{}), t: t, key: record.Key{Name: "Key"}}
		c.Network.SetDefaultLink(memnet.Link{Delay: normalLinkDelay, Jitter: normalLinkDelay})
		set := c.Nodes[0].Replicas.Sets().Get(0)
		for remaining := set.AllPositions(); remaining != 0; {
			position := protocol.SelectHolder(protocol.HashKey(set.Index, c.key.Name), remaining)
			c.choices = append(c.choices, set.Servers[position])
			remaining &^= diskset.MaskOf(position)
		}
		writeText(t, c.Nodes[0].Records, c.key, "text")
		time.Sleep(healthDetectionTime)
		test(c)
	})
}

func (c *hotKeyCluster) setLinkDelay(firstChoice, secondChoice int, delay time.Duration) {
	first, second := c.Address(c.choices[firstChoice]), c.Address(c.choices[secondChoice])
	c.Network.SetLink(first, second, memnet.Link{Delay: delay})
	c.Network.SetLink(second, first, memnet.Link{Delay: delay})
}

// overloadFirstChoice delays all links of that server, as a lack of CPU time does.
func (c *hotKeyCluster) overloadFirstChoice() {
	for choice := range c.choices {
		c.setLinkDelay(0, choice, 5*normalLinkDelay)
	}
	time.Sleep(healthDetectionTime)
	require.Equal(c.t, c.choices[1], c.Nodes[c.choices[1]].Records.FindHolder(c.key))
}

// startLoad sends a read or an overwrite each millisecond, from any server but the first choice.
func (c *hotKeyCluster) startLoad() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var requests sync.WaitGroup
	requests.Go(func() {
		for random := rand.New(rand.NewPCG(1, 1)); ctx.Err() == nil; time.Sleep(time.Millisecond) {
			gateway, isWrite := c.choices[1+random.IntN(len(c.choices)-1)], random.IntN(2) == 0
			requests.Go(func() { assert.NoError(c.t, c.sendRequest(gateway, isWrite)) })
		}
	})
	return func() {
		cancel()
		requests.Wait()
	}
}

func (c *hotKeyCluster) sendRequest(gateway int, isWrite bool) (err error) {
	records := c.Nodes[gateway].Records
	if isWrite {
		_, err = records.Write(c.t.Context(), c.key, record.Write{Data: []byte(strings.Repeat(time.Now().String(), 10))})
	} else {
		_, err = records.Get(c.t.Context(), c.key, true)
	}
	return err
}

// countLockLosses adds the revocations and the failed attempts of all servers.
func (c *hotKeyCluster) countLockLosses() (lossCount uint64) {
	for _, node := range c.Nodes {
		stats := node.Records.Stats()
		lossCount += stats.RevocationCount + stats.FailoverCount
	}
	return lossCount
}

func (c *hotKeyCluster) requireStableLock() {
	initialCount := c.countLockLosses()
	time.Sleep(500 * time.Millisecond)
	require.Equal(c.t, initialCount, c.countLockLosses())
}

func TestSlowLinksGiveNoKeyASecondHolder(t *testing.T) {
	for name, test := range map[string]struct {
		isFirstChoiceOverloaded bool
		slowLinks               [][2]int // indexes into choices
	}{
		"to a server that has given up its keys": {isFirstChoiceOverloaded: true, slowLinks: [][2]int{{0, 5}}},
		"to its successor":                       {isFirstChoiceOverloaded: true, slowLinks: [][2]int{{1, 5}}},
		"from a gateway and the second choice":   {slowLinks: [][2]int{{0, 5}, {0, 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			runHotKeyCluster(t, func(c *hotKeyCluster) {
				if test.isFirstChoiceOverloaded {
					c.overloadFirstChoice()
				}
				for _, link := range test.slowLinks {
					c.setLinkDelay(link[0], link[1], slowLinkDelay)
				}
				time.Sleep(healthDetectionTime)
				defer c.startLoad()()
				time.Sleep(time.Second)
				c.requireStableLock()
			})
		})
	}
}
