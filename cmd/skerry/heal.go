package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/term"

	"skerry/internal/api/admin"
	"skerry/internal/cli/report"
	"skerry/internal/maintenance/health"
)

// clearScreen moves the cursor to the top left corner and erases the terminal.
const clearScreen = "\x1b[H\x1b[J"

type healCommand struct {
	Status   healStatusCommand   `cmd:"" default:"withargs" help:"Show progress, rate, ETA and unrepairable objects (the default)."`
	Throttle healThrottleCommand `cmd:"" help:"Bound the share of time spent healing, until the servers restart."`
	Sweep    healSweepCommand    `cmd:"" help:"Verify and repair shards now."`
	Compact  healCompactCommand  `cmd:"" help:"Erase the content of deleted and overwritten objects from the disks now."`
}

type healStatusCommand struct {
	adminFlags
	Watch bool `short:"w" help:"Refresh until the cluster is healthy and no requested sweep remains."`
}

func (c *healStatusCommand) Run(ctx context.Context) error {
	deadline := time.Now()
	if c.Watch {
		deadline = deadline.Add(unlimitedWait)
	}
	err := c.pollStatus(ctx, deadline, func(status *health.ClusterStatus) (bool, error) {
		if c.Watch && !c.JSON && term.IsTerminal(int(os.Stdout.Fd())) {
			fmt.Print(clearScreen)
		}
		isIdle := status.State == health.Healthy && status.Healing.PendingSweeps == 0
		return !c.Watch || isIdle, printResult(c.adminFlags, status, report.FormatHealing)
	})
	if c.Watch && ctx.Err() != nil {
		return nil
	}
	return err
}

type healThrottleCommand struct {
	adminFlags
	Min *float64 `placeholder:"SHARE" help:"Share under any client load, from 0.01 to 1 (default: as configured)."`
	Max *float64 `placeholder:"SHARE" help:"Share without client load, from --min to 1 (default: as configured)."`
}

func (c *healThrottleCommand) Run(ctx context.Context) error {
	return runRequest(ctx, c.adminFlags, report.FormatThrottle, func(ctx context.Context, s *session) (admin.ThrottleReport, error) {
		limits := s.cluster.Heal.Limits()
		limits.MaxDutyCycle = getOrDefault(c.Max, limits.MaxDutyCycle)
		limits.MinDutyCycle = getOrDefault(c.Min, min(limits.MinDutyCycle, limits.MaxDutyCycle))
		return s.SetThrottle(ctx, limits)
	})
}

type healSweepCommand struct {
	adminFlags
	Target string `arg:"" optional:"" name:"bucket[/prefix]" help:"One bucket, or its keys with a prefix (default: everything)."`
	Set    []int  `placeholder:"INDEX" help:"Only these sets."`
}

func (c *healSweepCommand) Run(ctx context.Context) error {
	bucket, prefix := splitObjectPath(c.Target)
	if bucket == "" && c.Target != "" {
		return fmt.Errorf("%q names no bucket; omit the argument to sweep everything", c.Target)
	}
	return runRequest(ctx, c.adminFlags, report.FormatSweep, func(ctx context.Context, s *session) (admin.SweepReport, error) {
		return s.StartSweep(ctx, admin.SweepRequest{Sets: c.Set, Bucket: bucket, Prefix: prefix})
	})
}
