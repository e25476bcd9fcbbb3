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
	"skerry/internal/maintenance/health"
)

const copyProgressInterval = 10 * time.Second

type diskCopyCommand struct {
	localServerFlags
	directoriesFlag
}

// machineReplacement is one run of `skerry disk copy`. It implements diskcopy.Server.
type machineReplacement struct {
	client *adminclient.Client
	id     int
	server config.Server
	directoriesFlag

	waitProgress progressPrinter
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
	r := &machineReplacement{client: client, id: id, server: cluster.Servers[id], directoriesFlag: c.directoriesFlag}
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
			fmt.Printf("%s has no copy. Unless it is a mount point, run `skerry disk replace --allow-directories` after the start.\n", path)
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
	return target.MoveServer(ctx, r)
}

func (r *machineReplacement) newTarget(ctx context.Context) (*diskcopy.Target, error) {
	source, disks, err := r.inspectSource(ctx)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(os.Stderr, "Copying %d of %d disks from %s.\n", len(disks), len(source.Disks), source.URL)
	return diskcopy.NewTarget(r.client.NewCopySource(source.Name, source.URL), r.server.Machine, disks.ListIndexes())
}

func (r *machineReplacement) ListDisksInService(ctx context.Context) (diskcopy.DisksInService, error) {
	_, disks, err := r.inspectSource(ctx)
	if err == nil && len(disks) == 0 {
		r.waitProgress.printIfChanged(fmt.Sprintf("Waiting. No disk of %s is in service.\n", r.server.Name))
	}
	return disks, err
}

// inspectSource returns the disks in service, or an error if one does not fit on this machine.
func (r *machineReplacement) inspectSource(ctx context.Context) (source *health.ServerStatus, disks diskcopy.DisksInService, err error) {
	status, err := r.client.GetStatus(ctx)
	if err != nil {
		return nil, nil, err
	}
	source = status.FindServer(r.server.Name)
	if source == nil || len(source.Disks) != len(r.server.Disks) {
		return nil, nil, fmt.Errorf("the cluster has no %s with %d disks", r.server.Name, len(r.server.Disks))
	}
	if source.State == health.ServerUnreachable {
		return nil, nil, fmt.Errorf("%s is unreachable; the copy needs it running on its previous machine", source.Name)
	}
	disks = diskcopy.DisksInService{}
	for index, disk := range source.Disks {
		if !disk.State.IsInService() {
			continue
		}
		path := r.server.Disks[index]
		if err := r.requireMount(r.server, path); err != nil {
			return nil, nil, err
		}
		// A directory that does not exist yet has no size.
		if usage, err := vfs.Default.GetDiskUsage(path); err == nil && usage.TotalBytes < disk.UsedBytes {
			return nil, nil, fmt.Errorf("the filesystem at %s has %s, but the disk to copy holds %s",
				path, humanize.IBytes(usage.TotalBytes), humanize.IBytes(disk.UsedBytes))
		}
		disks[index] = disk.FailureCount
	}
	return source, disks, nil
}

func printCopyProgress(ctx context.Context, target *diskcopy.Target) {
	for clock.Sleep(ctx, copyProgressInterval) {
		progress := target.GetProgress()
		fmt.Fprintf(os.Stderr, "Pass %d: %s of %s.\n",
			progress.PassNumber, humanize.IBytes(uint64(progress.CopiedBytes)), humanize.IBytes(uint64(progress.TotalBytes)))
	}
}

func (r *machineReplacement) CanStop(ctx context.Context) (bool, error) {
	status, err := r.client.GetStatus(ctx)
	if err != nil {
		return false, err
	}
	verdict, err := r.client.CheckStop(ctx, status, []string{r.server.Name})
	if err != nil {
		return false, err
	}
	if !verdict.Safe {
		r.waitProgress.printIfChanged("Waiting. " + report.FormatStopVerdict(verdict))
	}
	return verdict.Safe, nil
}

func (r *machineReplacement) Drain(ctx context.Context) error {
	var progress progressPrinter
	for {
		drain, err := r.client.DrainServer(ctx, admin.DrainRequest{Server: r.server.Name})
		if err != nil || drain.Drained {
			return err
		}
		progress.printIfChanged(report.FormatDrain(drain))
	}
}

func (r *machineReplacement) CancelDrain(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), admin.StatusTimeout)
	defer cancel()
	_, err := r.client.DrainServer(ctx, admin.DrainRequest{Server: r.server.Name, Cancel: true})
	return err
}
