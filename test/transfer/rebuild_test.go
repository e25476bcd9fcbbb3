package transfer

import (
	"flag"
	"slices"
	"testing"

	"skerry/internal/cluster/transport"
	"skerry/internal/maintenance/heal"
	"skerry/internal/server"
	"skerry/internal/testutil/testnode"
)

var (
	disksPerServer = flag.Int("disks", 1, "disks per server, all of which a lost server loses")
	lostCount      = flag.Int("lost", 1, "servers whose disks are replaced")
	fileCount      = flag.Int("files", 128, "files of 256 MiB per set")
	smallCount     = flag.Int("small", 10_000, "objects of 1 to 64 KiB per set")
	pausesServer   = flag.Bool("pause", true, "pause another server during the rebuild")
)

// countHealBytes returns the healing traffic that node has received from other servers.
func countHealBytes(node *server.Node) (size uint64) {
	for _, peer := range node.Transport.PeerStats() {
		if peer.Peer != node.Transport.Self() {
			size += peer.ReceivedBytes[transport.Heal]
		}
	}
	return size
}

func (c *cluster) haveReachedPhases(phases ...heal.Phase) bool {
	for _, node := range c.Nodes[:*lostCount] {
		for set := range *disksPerServer {
			if !slices.Contains(phases, node.Healer.Status(set).Phase) {
				return false
			}
		}
	}
	return true
}

func TestRebuild(t *testing.T) {
	runCluster(t, testnode.Options{ServerCount: serverCount, DisksPerServer: *disksPerServer}, func(c *cluster) {
		var sets []dataSet
		for set := range *disksPerServer {
			sets = append(sets, c.loadSet(set, *smallCount, *fileCount))
		}
		c.enableDelays()
		const pausedServer = serverCount - 1
		if *pausesServer {
			c.Network.Pause(c.Address(pausedServer))
			defer c.Network.Resume(c.Address(pausedServer))
		}
		load, stopLoad := c.startPeakLoad(c.Nodes[:pausedServer], sets)
		defer stopLoad()
		for index := range *lostCount {
			for disk := range *disksPerServer {
				c.ReplaceDisk(index, disk)
			}
		}

		load.takeLatencies()
		recordTime := c.waitUntil(func() bool { return c.haveReachedPhases(heal.PhaseExtents, heal.PhaseIdle) })
		c.t.Logf("records: %v, %.0f/s per disk, %s", recordTime, float64(*smallCount)/recordTime.Seconds(), load.takeLatencies())

		node := c.Nodes[*lostCount-1]
		startBytes := node.Reconstructor.Stats().RepairedBytes
		startTraffic := countHealBytes(node)
		extentTime := c.waitUntil(func() bool { return c.haveReachedPhases(heal.PhaseIdle) })
		rebuiltBytes := float64(node.Reconstructor.Stats().RepairedBytes - startBytes)
		c.t.Logf("extents: %v, %.1f MB/s per disk, %.2f bytes received per byte, %s", extentTime,
			rebuiltBytes/1e6/extentTime.Seconds()/float64(*disksPerServer), float64(countHealBytes(node)-startTraffic)/rebuiltBytes, load.takeLatencies())
	})
}
