package membership

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/maintenance/health"
	"skerry/internal/storage/localdisk"
)

const (
	stepInterval  = 250 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// refreshInterval bounds how long an update stays unknown if its server fails before it can announce it.
	refreshInterval = 10 * time.Second
)

// KeyTable is the table of access keys, which a Controller hands over to other sets.
type KeyTable interface {
	// CopyTableToNextSets makes layout.NextKeyTableSets hold every acknowledged update.
	CopyTableToNextSets(ctx context.Context, layout *topology.Topology) error
}

// ControllerOptions holds the services of one server.
type ControllerOptions struct {
	Record    *Record
	Transport *transport.Transport
	Keys      KeyTable
	GetStatus func(context.Context) *health.ClusterStatus
	ListDisks func() []localdisk.Status
	// Machine is this server's entry in its own configuration.
	Machine topology.Machine
	// Fingerprint is the result of Machine.ComputeFingerprint.
	Fingerprint uint64
	Logger      *slog.Logger
}

// Controller publishes its server's address and rack. On one server it also activates joining sets, hands
// over the layout record and the key table, and retires drained sets. Each step is a compare-and-swap
// that checks its own precondition, so a second active Controller only wastes work.
type Controller struct {
	options     ControllerOptions
	refreshedAt time.Time
	// awaitedEpoch is Tracker.GetAwaitedEpoch at the previous step.
	awaitedEpoch uint64

	replaced     chan struct{}
	replacedOnce sync.Once

	cancel  context.CancelFunc
	stopped chan struct{}
}

// StartController returns a running Controller. It performs no I/O while the cluster has its initial layout.
func StartController(options ControllerOptions) *Controller {
	ctx, cancel := context.WithCancel(context.Background())
	c := &Controller{options: options, cancel: cancel, stopped: make(chan struct{}), replaced: make(chan struct{})}
	task := worker.Task{
		Name: "layout", Step: c.runStep, Backoff: clock.Backoff{Min: stepInterval, Max: maxRetryDelay},
		Wakeup: worker.NewWakeup(), Logger: options.Logger,
	}
	options.Record.Layout.AddPreparer(func(*topology.Topology) { task.Wakeup.Send() })
	go func() {
		defer close(c.stopped)
		task.Run(ctx)
	}()
	return c
}

// Close stops the Controller.
func (c *Controller) Close() {
	c.cancel()
	<-c.stopped
}

func (c *Controller) getLayout() *topology.Topology { return c.options.Record.Layout.Current() }

func (c *Controller) runStep(ctx context.Context) (time.Duration, error) {
	if c.isReplacedMachine() {
		c.replacedOnce.Do(func() { close(c.replaced) })
		return stepInterval, nil
	}
	if err := c.refreshLayout(ctx); err != nil || c.getLayout().Epoch == topology.InitialEpoch {
		return stepInterval, err
	}
	if err := errors.Join(c.applyEdit(ctx, c.publishMachine), c.applyEdit(ctx, c.claimFingerprint)); err != nil || !c.isCoordinator() {
		return stepInterval, err
	}
	return stepInterval, errors.Join(
		c.activateJoining(ctx),
		c.applyEdit(ctx, (*topology.Topology).StartHandovers),
		c.completeKeyTableHandover(ctx),
		c.applyEdit(ctx, (*topology.Topology).RetireDrained),
	)
}

// isCoordinator reports whether this is the first responsive server.
func (c *Controller) isCoordinator() bool {
	members := c.getLayout().ListMembers()
	index := slices.IndexFunc(members, c.options.Transport.Health().IsResponsive)
	return index >= 0 && members[index] == c.options.Transport.Self()
}

// refreshLayout reads the record if it may have an epoch that no running server knows.
func (c *Controller) refreshLayout(ctx context.Context) error {
	epoch := c.getLayout().Epoch
	hasMissedGossip := c.awaitedEpoch > epoch
	c.awaitedEpoch = c.options.Record.Layout.GetAwaitedEpoch()
	isDue := epoch > topology.InitialEpoch && time.Since(c.refreshedAt) >= refreshInterval && c.isCoordinator()
	if !hasMissedGossip && !isDue {
		return nil
	}
	if _, err := c.options.Record.Refresh(ctx); err != nil {
		return err
	}
	c.refreshedAt = time.Now()
	return nil
}

// applyEdit publishes edit. It performs no I/O if edit does not change the cached layout.
func (c *Controller) applyEdit(ctx context.Context, edit func(draft *topology.Topology) (hasChanged bool)) error {
	if !edit(c.getLayout().NewDraft()) {
		return nil
	}
	_, err := c.options.Record.Update(ctx, func(draft *topology.Topology) error {
		if !edit(draft) {
			return topology.ErrUnchanged
		}
		return nil
	})
	return err
}

func (c *Controller) publishMachine(draft *topology.Topology) (hasChanged bool) {
	self := c.options.Transport.Self()
	disks := c.options.ListDisks()
	// A replaced machine must not take its address back. Before format version 3, the only sign of one is that no disk opens.
	if self >= len(draft.Servers) || !hasDiskInState(disks, localdisk.Open) || c.mayBeReplacedMachine(draft, disks) {
		return false
	}
	published := &draft.Servers[self].Machine
	if published.Equal(c.options.Machine) || len(published.Disks) != len(c.options.Machine.Disks) {
		return false
	}
	*published = c.options.Machine
	return true
}

// activateJoining waits until every joining disk is in service, so that data never moves to less redundancy.
func (c *Controller) activateJoining(ctx context.Context) error {
	layout := c.getLayout()
	if !layout.HasSets(topology.Joining) {
		return nil
	}
	for id, server := range layout.Servers {
		if server.State == topology.Joining && c.options.Transport.Health().IsSilent(id) {
			return nil
		}
	}
	spaces := c.options.GetStatus(ctx).MeasureSets()
	// The error spaces the next status requests, and is logged if it persists.
	if err := activateSets(layout.NewDraft(), spaces); err != nil {
		return err
	}
	return c.applyEdit(ctx, func(draft *topology.Topology) bool {
		return draft.HasSets(topology.Joining) && activateSets(draft, spaces) == nil
	})
}

func activateSets(draft *topology.Topology, spaces map[int]health.SetSpace) error {
	for _, set := range draft.Sets {
		if votingCount := spaces[set.Index].VotingCount; set.State == topology.Joining && votingCount < len(set.Disks) {
			return fmt.Errorf("joining set=%d has votingCount=%d, expected %d", set.Index, votingCount, len(set.Disks))
		}
	}
	draft.ActivateJoining()
	return recordCapacities(draft, spaces)
}

func (c *Controller) completeKeyTableHandover(ctx context.Context) error {
	layout := c.getLayout()
	if layout.NextKeyTableSets == nil {
		return nil
	}
	if err := c.options.Keys.CopyTableToNextSets(ctx, layout); err != nil {
		return err
	}
	return c.applyEdit(ctx, func(draft *topology.Topology) bool {
		if !draft.HasSameKeyTableSets(layout) {
			return false
		}
		draft.KeyTableSets = draft.NextKeyTableSets
		draft.NextKeyTableSets = nil
		return true
	})
}
