// Command holdlocks checks that key locks survive links that are saturated by
// healing traffic. Run one process for each server of a formatted, empty
// cluster, in place of `skerry server` and with equal flags but --name. The
// processes synchronize over their peer connections. Each prints the totals
// of all, and exits with status 1 if a check fails.
package main

import (
	"context"
	"fmt"
	"time"

	"github.com/alecthomas/kong"

	"skerry/internal/config"
	"skerry/internal/server"
)

type command struct {
	Config string `required:"" placeholder:"FILE" help:"Cluster configuration."`
	Name   string `required:"" help:"This server, as server<i> or by its host."`

	LockCount    int           `name:"locks" default:"200000" help:"Key locks of all servers together; half are write locks."`
	Duration     time.Duration `default:"10m" help:"Length of the saturation; locks are reacquired after 30m."`
	IdleDuration time.Duration `default:"5s" help:"Length of each measurement on idle links."`
	Streams      int           `default:"2" help:"Peers to which each server sends 64 MB messages without pause."`
	MaxRefresh   time.Duration `default:"25ms" help:"Limit on the p99.9 of the refresh round trip; 0 is none."`
	SetupTimeout time.Duration `default:"5m" help:"Time for everything but the saturation."`
}

func main() {
	var c command
	parser := kong.Parse(&c, kong.Description("Hold key locks beside streams of Heal-class messages."))
	parser.FatalIfErrorf(c.runScenario())
}

func (c *command) runScenario() error {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	self, err := cluster.FindServer(c.Name)
	if err != nil {
		return err
	}
	if maxStreams := cluster.Topology.Geometry.DiskCount - 1; c.Streams < 1 || c.Streams > maxStreams {
		return fmt.Errorf("streams=%d is outside 1 to %d", c.Streams, maxStreams)
	}
	ctx, cancel := context.WithTimeout(context.Background(), c.SetupTimeout+c.Duration)
	defer cancel()
	server.TuneRuntime(ctx, cluster.CountColocatedServers(self))
	m, err := startMember(cluster, self)
	if err != nil {
		return err
	}
	defer m.leaveCluster(ctx)
	result, err := (&scenario{command: c, member: m}).measurePhases(ctx)
	if err != nil {
		return err
	}
	fmt.Print(result.formatTable())
	// A read lock under a partition lock is in the tables of only V disks.
	return result.check(c, cluster.Topology.Geometry.ValidationQuorum())
}
