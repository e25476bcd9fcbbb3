package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"skerry/internal/api/admin"
	"skerry/internal/cli/report"
)

type drainCommand struct {
	adminFlags
	Server string        `arg:"" help:"Server name, such as server3, or its host."`
	Wait   time.Duration `placeholder:"DURATION" help:"Fail if transfers still run after DURATION (default: no limit). The server keeps draining."`
	Force  bool          `help:"Drain although can-stop refuses the server."`
	Cancel bool          `help:"Return a draining server to service."`
}

func (c *drainCommand) Run(ctx context.Context) error {
	s, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	defer s.Close()
	if err := s.cluster.RefuseAmbiguousNames(c.Server); err != nil {
		return err
	}
	if !c.Cancel && !c.Force {
		if err := c.checkStop(ctx, s); err != nil {
			return err
		}
	}
	deadline := time.Now().Add(c.Wait)
	var printer progressPrinter
	for {
		requestContext, cancel := context.WithTimeout(ctx, c.Timeout)
		progress, err := s.DrainServer(requestContext, admin.DrainRequest{Server: c.Server, Cancel: c.Cancel})
		cancel()
		switch {
		case ctx.Err() != nil:
			return fmt.Errorf("interrupted; %s keeps draining until a restart or `skerry drain --cancel`", c.Server)
		case err != nil:
			return err
		case progress.Drained || c.Cancel:
			return printResult(c.adminFlags, progress, report.FormatDrain)
		case c.Wait > 0 && time.Now().After(deadline):
			return errors.Join(printResult(c.adminFlags, progress, report.FormatDrain),
				fmt.Errorf("%s is not drained after %v; repeat the command, or pass --cancel", progress.Server, c.Wait))
		}
		printer.printIfChanged(report.FormatDrain(progress))
	}
}

// checkStop keeps a loop that drains without restarting from leaving a set without lock holders.
func (c *drainCommand) checkStop(ctx context.Context, s *session) error {
	index, err := s.cluster.FindServer(c.Server)
	if err != nil {
		return err
	}
	status, err := s.GetStatus(ctx)
	if err != nil {
		return err
	}
	verdict, err := s.CheckStop(ctx, status, []string{s.cluster.Servers[index].Name})
	if err != nil {
		return err
	}
	if !verdict.Safe {
		fmt.Fprint(os.Stderr, report.FormatStopVerdict(verdict))
		return fmt.Errorf("%s cannot be stopped safely; pass --force to drain it anyway", c.Server)
	}
	return nil
}
