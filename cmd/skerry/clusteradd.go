package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"al.essio.dev/pkg/shellescape"

	"skerry/internal/api/admin"
	"skerry/internal/cli/launch"
	"skerry/internal/cli/report"
	"skerry/internal/cluster/topology"
	"skerry/internal/config"
)

// clusterAddCommand has no --endpoint, because it edits the configuration file.
type clusterAddCommand struct {
	configFlag
	Servers *int `placeholder:"N" help:"Number of local servers to add."`
	Disks   *int `placeholder:"D" help:"Number of disks per local server (default: that of the last server)."`
	hostFlags
	BasePort *int `placeholder:"PORT" help:"S3 port of each of --hosts (default: that of the last server)."`
	racksFlag
	confirmationFlag
	JSON    bool          `help:"Print JSON."`
	Timeout time.Duration `default:"1m" help:"Time limit of each request."`
}

func (c *clusterAddCommand) Validate() error {
	switch {
	case c.isLocal() && c.Servers == nil:
		return errors.New("expected --servers, or --hosts and --mounts")
	case c.isLocal() && c.BasePort != nil:
		return errors.New("--base-port needs --hosts; local servers continue the cluster's ports")
	}
	return c.validateHosts(c.Servers != nil || c.Disks != nil)
}

func (c *clusterAddCommand) isLocal() bool { return len(c.Hosts) == 0 }

func (c *clusterAddCommand) getAdminFlags() adminFlags {
	return adminFlags{configFlag: c.configFlag, JSON: c.JSON, Timeout: c.Timeout}
}

// Run changes the layout before the file, because only the former can be repeated after a failure.
func (c *clusterAddCommand) Run(ctx context.Context) error {
	cluster, err := c.loadConfig()
	if err != nil {
		return err
	}
	groups, err := c.listGroups(cluster)
	if err != nil {
		return err
	}
	grown, err := cluster.WithServers(groups)
	if err != nil {
		return err
	}
	firstID := len(cluster.Servers)
	if c.isLocal() {
		if err := launch.CheckUnformatted(grown.Servers[firstID:]); err != nil {
			return err
		}
	}
	plan, err := c.addToLayout(ctx, admin.AddRequest{FirstID: firstID, Machines: grown.ListMachines()[firstID:]})
	if err != nil {
		return err
	}
	if err := cluster.AppendServers(c.Config, groups); err != nil {
		return fmt.Errorf("the servers were added to the cluster, but not to the file; repeat the command after fixing this: %w", err)
	}
	if c.isLocal() {
		if err := c.formatDisks(ctx, grown, firstID); err != nil {
			return err
		}
	}
	return printResult(c.getAdminFlags(), plan, c.describeNextSteps)
}

func (c *clusterAddCommand) listGroups(cluster *config.Config) ([]config.ServerGroup, error) {
	last := cluster.Servers[len(cluster.Servers)-1]
	if !c.isLocal() {
		return c.listHostGroups(getOrDefault(c.BasePort, last.S3Port), c.Racks)
	}
	groups, err := cluster.ContinueLocalGroups(*c.Servers, getOrDefault(c.Disks, len(last.Disks)))
	if err != nil {
		return nil, err
	}
	return groups, c.labelGroups(groups)
}

func (c *clusterAddCommand) addToLayout(ctx context.Context, request admin.AddRequest) (admin.ResizePlan, error) {
	request.DryRun = true
	addServers := func(ctx context.Context, s *session) (admin.ResizePlan, error) { return s.AddServers(ctx, request) }
	plan, err := sendRequest(ctx, c.getAdminFlags(), addServers)
	if err != nil {
		return plan, err
	}
	if err := c.getAdminFlags().checkConfigIsCurrent(ctx, len(request.Machines)); err != nil {
		return plan, err
	}
	if err := c.showAndConfirmPlan(ctx, report.FormatAdditionPlan(plan)); err != nil {
		return plan, err
	}
	request.DryRun = false
	return sendRequest(ctx, c.getAdminFlags(), addServers)
}

func (c *clusterAddCommand) formatDisks(ctx context.Context, grown *config.Config, firstID int) error {
	layout, err := sendRequest(ctx, c.getAdminFlags(), getLayout)
	if err != nil {
		return fmt.Errorf("%w; the servers were added, so finish with `skerry disk format` for each", err)
	}
	return launch.FormatServers(grown, layout, firstID)
}

func getLayout(ctx context.Context, s *session) (*topology.Topology, error) { return s.GetLayout(ctx) }

func (c *clusterAddCommand) describeNextSteps(plan admin.ResizePlan) string {
	steps := hostStartSteps
	if c.isLocal() {
		steps = fmt.Sprintf("Restart `skerry dev`, or start each of them:\n  skerry server --config %s --name %s", shellescape.Quote(c.Config), plan.Servers[0])
	}
	return fmt.Sprintf("Added %s to %s, and updated %s.\n\n%s\n\nData starts to move once they all run. Watch it with `skerry cluster wait`.\n",
		plan.Servers[0], plan.Servers[len(plan.Servers)-1], c.Config, steps)
}
