package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"skerry/internal/api/admin"
	"skerry/internal/api/adminclient"
	"skerry/internal/base/clock"
	"skerry/internal/cli/report"
	"skerry/internal/config"
	"skerry/internal/maintenance/diskcopy"
)

const copyProgressInterval = 10 * time.Second

type diskCopyCommand struct {
	localServerFlags
}

// machineReplacement is one run of `skerry disk copy`.
type machineReplacement struct {
	client *adminclient.Client
	id     int
	server config.Server
}

func (c *diskCopyCommand) Run(ctx context.Context) error {
	cluster, id, err := c.loadServer()
	if err != nil {
		return err
	}
	client, err := adminclient.NewClient(cluster)
	if err != nil {
		return err
	}
	defer client.Close()
	r := &machineReplacement{client: client, id: id, server: cluster.Servers[id]}
	// An earlier run may have ended just after the layout changed.
	if isDone, err := r.activateCopies(ctx); isDone || err != nil {
		return err
	}
	copyErr := r.copyDisks(ctx)
	isDone, err := r.activateCopies(ctx)
	if isDone {
		return nil
	}
	return errors.Join(copyErr, err, errors.New("the disks were not switched over; the command resumes if it is repeated"))
}

func (r *machineReplacement) activateCopies(ctx context.Context) (isDone bool, err error) {
	layout, err := r.client.GetLayout(ctx)
	if err != nil {
		return false, err
	}
	if !slices.Contains(layout.ListMembers(), r.id) {
		return false, fmt.Errorf("%s is not a member of the cluster", r.server.Name)
	}
	activePaths, err := diskcopy.ActivateCopies(vfs.Default, layout, r.id, r.server.Disks)
	if len(activePaths) == 0 {
		return false, err
	}
	for _, path := range r.server.Disks {
		if !slices.Contains(activePaths, path) {
			fmt.Printf("%s has no copy. Unless it is a mount point, run `skerry disk replace` after the start.\n", path)
		}
	}
	fmt.Printf("This machine now holds the disks of %s, and the previous one stops. Start %[1]s here now.\n", r.server.Name)
	return true, nil
}

func (r *machineReplacement) copyDisks(ctx context.Context) error {
	target, err := r.newTarget(ctx)
	if err != nil {
		return err
	}
	defer target.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go printCopyProgress(ctx, target)
	if err := target.CopyOpenDisks(ctx); err != nil {
		return err
	}
	if err := r.waitUntilStoppable(ctx); err != nil {
		return err
	}
	// That wait and the drain can be long, so further passes and another check follow them.
	for _, step := range []func(context.Context) error{r.drainSource, target.CopyOpenDisks, r.waitUntilStoppable, target.ReplaceDisks} {
		if err := step(ctx); err != nil {
			return errors.Join(err, r.cancelDrain(ctx))
		}
	}
	return nil
}

func (r *machineReplacement) newTarget(ctx context.Context) (*diskcopy.Target, error) {
	status, err := r.client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	source := status.FindServer(r.server.Name)
	if source == nil || len(source.Disks) != len(r.server.Disks) {
		return nil, fmt.Errorf("the cluster has no %s with %d disks", r.server.Name, len(r.server.Disks))
	}
	var indexes []int
	for index, disk := range source.Disks {
		if !disk.State.IsInService() {
			continue
		}
		// This also catches most mount points without their disk. A directory that does not exist yet has no size.
		path := r.server.Disks[index]
		if usage, err := vfs.Default.GetDiskUsage(path); err == nil && usage.TotalBytes < disk.UsedBytes {
			return nil, fmt.Errorf("the filesystem at %s has %s, but the disk to copy holds %s",
				path, humanize.IBytes(usage.TotalBytes), humanize.IBytes(disk.UsedBytes))
		}
		indexes = append(indexes, index)
	}
	if len(indexes) == 0 {
		return nil, fmt.Errorf("no disk of %s is in service; the copy needs it running on its previous machine", source.Name)
	}
	fmt.Fprintf(os.Stderr, "Copying %d of %d disks from %s.\n", len(indexes), len(source.Disks), source.URL)
	return diskcopy.NewTarget(r.client.NewCopySource(source.Name, source.URL), r.server.Machine, indexes)
}

func printCopyProgress(ctx context.Context, target *diskcopy.Target) {
	for clock.Sleep(ctx, copyProgressInterval) {
		progress := target.GetProgress()
		fmt.Fprintf(os.Stderr, "Pass %d: %s of %s.\n",
			progress.PassNumber, humanize.IBytes(uint64(progress.CopiedBytes)), humanize.IBytes(uint64(progress.TotalBytes)))
	}
}

func (r *machineReplacement) waitUntilStoppable(ctx context.Context) error {
	var progress progressPrinter
	for {
		status, err := r.client.GetStatus(ctx)
		if err != nil {
			return err
		}
		verdict, err := r.client.CheckStop(ctx, status, []string{r.server.Name})
		if err != nil {
			return err
		}
		if verdict.Safe {
			return nil
		}
		progress.printIfChanged("Waiting. " + report.FormatStopVerdict(verdict))
		if !clock.Sleep(ctx, statusPollInterval) {
			return ctx.Err()
		}
	}
}

func (r *machineReplacement) drainSource(ctx context.Context) error {
	var progress progressPrinter
	for {
		drain, err := r.client.DrainServer(ctx, admin.DrainRequest{Server: r.server.Name})
		if err != nil || drain.Drained {
			return err
		}
		progress.printIfChanged(report.FormatDrain(drain))
	}
}

func (r *machineReplacement) cancelDrain(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), admin.StatusTimeout)
	defer cancel()
	_, err := r.client.DrainServer(ctx, admin.DrainRequest{Server: r.server.Name, Cancel: true})
	return err
}
