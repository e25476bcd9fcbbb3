package transfer

import (
	"context"
	"flag"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"skerry/internal/server"
	"skerry/internal/testutil/testnode"
)

var (
	stopTime = flag.Duration("stop-time", 30*time.Millisecond, "mean time for which the starved server does not run")
	runTime  = flag.Duration("run-time", 10*time.Millisecond, "mean time for which it runs")
)

func TestStarvedServer(t *testing.T) {
	runCluster(t, testnode.Options{ServerCount: serverCount}, func(c *cluster) {
		const starvedServer, detectionTime, measurementTime = 3, 3 * time.Second, 20 * time.Second
		data := c.loadSet(0, *smallCount, *fileCount)
		c.enableDelays()
		gateways := c.Nodes[:serverCount-1]
		if *pausesServer {
			c.Network.Pause(c.Address(serverCount - 1))
			defer c.Network.Resume(c.Address(serverCount - 1))
		}
		load, stopLoad := c.startPeakLoad(gateways, []dataSet{data})
		defer stopLoad()
		load.takeLatencies()
		if *stopTime > 0 {
			defer c.starveServer(starvedServer)()
		}
		time.Sleep(detectionTime)
		c.t.Logf("detection: %s", load.takeLatencies())
		time.Sleep(measurementTime)
		c.t.Logf("starved: %s", load.takeLatencies())
	})
}

// starveServer stops and resumes the network of a server at exponentially distributed intervals.
func (c *cluster) starveServer(index int) (end func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	random := rand.New(rand.NewPCG(*seed, 1))
	var task sync.WaitGroup
	task.Go(func() {
		for ctx.Err() == nil {
			c.Network.Pause(c.Address(index))
			time.Sleep(time.Duration(random.ExpFloat64() * float64(*stopTime)))
			c.Network.Resume(c.Address(index))
			time.Sleep(time.Duration(random.ExpFloat64() * float64(*runTime)))
		}
	})
	return func() {
		cancel()
		task.Wait()
	}
}

// selectBalancedGateway avoids an overloaded server, as packaging/haproxy.cfg does.
func selectBalancedGateway(gateways []*server.Node, random *rand.Rand) *server.Node {
	for {
		gateway := gateways[random.IntN(len(gateways))]
		if !gateway.Transport.Health().IsOverloaded(gateway.Transport.Self()) {
			return gateway
		}
	}
}
