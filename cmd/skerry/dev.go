package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"

	"al.essio.dev/pkg/shellescape"

	"skerry/internal/cli/launch"
	"skerry/internal/cli/report"
	"skerry/internal/config"
)

// readinessTimeout is how long dev waits before it reports a cluster that is not ready.
const readinessTimeout = 30 * time.Second

const devBanner = `Skerry is running: %[1]s.

  Endpoint    %[2]s
  Console     %[2]s/-/console/
  Access key  %[3]s
  Secret key  %[4]s
  Logs        %[7]s

Try it in another terminal:

  export AWS_ACCESS_KEY_ID=%[3]s AWS_SECRET_ACCESS_KEY=%[8]s
  export AWS_ENDPOINT_URL=%[2]s AWS_DEFAULT_REGION=%[5]s
  aws s3 mb s3://demo && echo hello | aws s3 cp - s3://demo/hello.txt
  skerry status --config %[6]s

Press Ctrl-C to stop. The data persists.
`

type devCommand struct {
	clusterFlags
}

func (c *devCommand) Run(ctx context.Context) error {
	cluster, err := c.loadOrCreateCluster()
	if err != nil {
		return err
	}
	processes, err := launch.StartProcesses(cluster, c.getConfigPath())
	if errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("%w; stop the program that uses the port, or pass --base-port with a new --dir", err)
	} else if err != nil {
		return err
	}
	defer processes.Stop()

	readyContext, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	switch err := processes.WaitUntilReady(readyContext); {
	case ctx.Err() != nil:
		return nil
	case errors.Is(err, context.DeadlineExceeded):
		// The servers keep running, so that `skerry status` can explain and `skerry disk replace` can repair.
		fmt.Fprintf(os.Stderr, "warning: %v; run `skerry status` for the cause\n", err)
	case err != nil:
		return err
	}
	size := report.DescribeTopology(cluster.Topology)
	if addedCount := len(cluster.Servers) - len(cluster.Topology.Servers); addedCount > 0 {
		size = fmt.Sprintf("created as %s; %d servers were added", size, addedCount)
	}
	fmt.Printf(devBanner, size, cluster.Servers[0].S3URL, cluster.AccessKey,
		cluster.SecretKey, cluster.S3.Region, shellescape.Quote(c.getConfigPath()),
		launch.FormatLogPath(c.getConfigPath(), "server<i>"), shellescape.Quote(cluster.SecretKey))

	for range cluster.Servers {
		select {
		case <-ctx.Done():
			return nil
		case err := <-processes.Exits:
			fmt.Fprintf(os.Stderr, "%v\nRestart it with `skerry server --config %s --name NAME`.\n", err, c.getConfigPath())
		}
	}
	return errors.New("all servers have ended")
}

func (c *devCommand) loadOrCreateCluster() (*config.Config, error) {
	cluster, err := config.Load(c.getConfigPath())
	if errors.Is(err, fs.ErrNotExist) {
		cluster, err = c.createCluster(config.File{}, launch.CreateOptions{RequireFreePorts: true})
		if errors.Is(err, syscall.EADDRINUSE) {
			err = fmt.Errorf("%w; stop the program that uses the port, or pass another --base-port", err)
		}
		return cluster, err
	} else if err != nil {
		return nil, err
	}
	for _, setting := range []struct {
		flag      string
		requested *int
		actual    int
	}{
		{"--servers", c.Servers, len(cluster.Topology.Servers)},
		{"--disks", c.Disks, len(cluster.Topology.Servers[0].Disks)},
		{"--parity", c.Parity, cluster.Topology.Geometry.ParityCount},
		{"--base-port", c.BasePort, cluster.Servers[0].S3Port},
	} {
		if getOrDefault(setting.requested, setting.actual) != setting.actual {
			return nil, fmt.Errorf("the cluster in %s was created with %s %d; omit the flag or choose another --dir",
				c.Dir, setting.flag, setting.actual)
		}
	}
	return cluster, nil
}
