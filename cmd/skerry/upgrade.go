package main

import (
	"context"
	"fmt"

	"skerry/internal/api/admin"
	"skerry/internal/cli/report"
)

type upgradeCommand struct {
	Status   upgradeStatusCommand   `cmd:"" default:"withargs" help:"Show each server's versions and the next step (the default)."`
	Finalize upgradeFinalizeCommand `cmd:"" help:"Raise the cluster's format version. Afterwards a rollback is impossible."`
	Migrate  upgradeMigrateCommand  `cmd:"" help:"Raise this machine's disks of a stopped cluster from format version 1, 2 or 3 to 4."`
}

func getUpgradeStatus(ctx context.Context, s *session) (admin.UpgradeStatus, error) {
	return s.GetUpgradeStatus(ctx)
}

type upgradeStatusCommand struct {
	adminFlags
}

func (c *upgradeStatusCommand) Run(ctx context.Context) error {
	return runRequest(ctx, c.adminFlags, report.FormatUpgradeStatus, getUpgradeStatus)
}

type upgradeFinalizeCommand struct {
	adminFlags
	confirmationFlag
}

func (c *upgradeFinalizeCommand) Run(ctx context.Context) error {
	status, err := sendRequest(ctx, c.adminFlags, getUpgradeStatus)
	if err != nil {
		return err
	}
	if err := status.CheckFinalizable(); err != nil {
		return err
	}
	if status.FormatVersion < status.TargetVersion {
		plan := fmt.Sprintf("This raises the format version of %d servers from %d to %d. Older releases can then no longer open the disks.",
			len(status.Servers), status.FormatVersion, status.TargetVersion)
		if err := c.confirmPlan(ctx, plan); err != nil {
			return err
		}
	}
	return runRequest(ctx, c.adminFlags, report.FormatUpgradeStatus, func(ctx context.Context, s *session) (admin.UpgradeStatus, error) {
		return s.FinalizeUpgrade(ctx, admin.FinalizeRequest{FormatVersion: status.TargetVersion})
	})
}
