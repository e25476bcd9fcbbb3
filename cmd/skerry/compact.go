package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"skerry/internal/cli/report"
	"skerry/internal/maintenance/erase"
)

// compactProgressInterval keeps a command that runs for hours from printing a line for each poll.
const compactProgressInterval = 5 * time.Second

type healCompactCommand struct {
	adminFlags
	Target string        `arg:"" optional:"" name:"bucket[/prefix]" help:"One bucket, which may be deleted, or its keys with a prefix (default: everything)."`
	Wait   time.Duration `default:"1m" help:"How long to wait for a disk that is out of service, before continuing without it."`
}

func (c *healCompactCommand) Run(ctx context.Context) error {
	command := erase.Command{UnreachableTimeout: c.Wait}
	if command.Bucket, command.Prefix = splitObjectPath(c.Target); command.Bucket == "" && c.Target != "" {
		return fmt.Errorf("%q names no bucket; omit the argument to compact everything", c.Target)
	}
	s, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	defer s.Close()
	var retryTimeout time.Duration // The first request is not repeated, so that a wrong endpoint fails at once.
	command.Advance = func(ctx context.Context, request erase.Request) (erase.Report, error) {
		deadline := time.Now().Add(retryTimeout)
		retryTimeout = c.Wait
		return retryWhileUnreachable(ctx, deadline, func(ctx context.Context) (erase.Report, error) {
			ctx, cancel := context.WithTimeout(ctx, c.Timeout)
			defer cancel()
			return s.AdvanceErasure(ctx, request)
		})
	}
	var printer progressPrinter
	printTime := time.Now()
	command.OnProgress = func(progress erase.PhaseProgress) {
		if progress.FinishedCount == progress.DiskCount || time.Since(printTime) >= compactProgressInterval {
			printer.printIfChanged(report.FormatErasureProgress(progress))
			printTime = time.Now()
		}
	}
	result, err := command.Run(ctx)
	if err != nil {
		return err
	}
	if err := printResult(c.adminFlags, result, report.FormatErasure); err != nil || result.IsComplete() {
		return err
	}
	return errors.New("deleted content may remain; repeat the command once the cluster is healthy")
}
