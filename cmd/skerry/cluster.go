package main

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"skerry/internal/api/admin"
	"skerry/internal/cli/report"
	"skerry/internal/maintenance/health"
)

// waitProgressInterval keeps the output of a wait of several days readable.
const waitProgressInterval = 5 * time.Second

type clusterCommand struct {
	Add    clusterAddCommand    `cmd:"" help:"Add a group of servers. Data starts to move once they run."`
	Remove clusterRemoveCommand `cmd:"" help:"Move all data off a group of servers."`
	Wait   clusterWaitCommand   `cmd:"" help:"Show the progress until no data has to move."`
}

type clusterRemoveCommand struct {
	adminFlags
	confirmationFlag
	Servers []string `arg:"" name:"server" help:"All servers of the group, by name or host."`
}

func (c *clusterRemoveCommand) Run(ctx context.Context) error {
	request := admin.RemoveRequest{Servers: c.Servers, DryRun: true}
	removeServers := func(ctx context.Context, s *session) (admin.ResizePlan, error) {
		if err := s.cluster.RefuseAmbiguousNames(c.Servers...); err != nil {
			return admin.ResizePlan{}, err
		}
		return s.RemoveServers(ctx, request)
	}
	plan, err := sendRequest(ctx, c.adminFlags, removeServers)
	if err != nil {
		return err
	}
	if err := c.showAndConfirmPlan(ctx, report.FormatRemovalPlan(plan)); err != nil {
		return err
	}
	request.DryRun = false
	formatResult := func(admin.ResizePlan) string {
		return "The removal has started. Keep these servers running until `skerry cluster wait` has returned.\n"
	}
	return runRequest(ctx, c.adminFlags, formatResult, removeServers)
}

type clusterWaitCommand struct {
	adminFlags
}

func (c *clusterWaitCommand) Run(ctx context.Context) error {
	var printer progressPrinter
	printLimit := rate.Sometimes{Interval: waitProgressInterval}
	return c.pollStatus(ctx, time.Now().Add(unlimitedWait), func(status *health.ClusterStatus) (isDone bool, err error) {
		progress := report.FormatResizeProgress(status)
		if status.Layout.Settled {
			// The server that answered may not know the latest change yet.
			epoch, err := sendRequest(ctx, c.adminFlags, func(ctx context.Context, s *session) (uint64, error) { return s.GetLayoutEpoch(ctx) })
			if err == nil && epoch == status.Layout.Epoch {
				return true, printResult(c.adminFlags, status.Layout, report.FormatSettledLayout)
			} else if err == nil {
				return false, nil
			}
			progress = fmt.Sprintf("Waiting: %v\n", err)
		}
		printLimit.Do(func() { printer.printIfChanged(progress) })
		return false, nil
	})
}
