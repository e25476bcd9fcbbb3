package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/membership"
)

const (
	// activationTimeout lets a removal directly follow the start of added servers.
	activationTimeout = 15 * time.Second
	// layoutCopyTimeout bounds the wait for a local disk to store a published layout.
	layoutCopyTimeout = 2 * time.Second
)

// AddRequest describes a group of new servers.
type AddRequest struct {
	// FirstID is the number of servers in the caller's configuration. It makes a repeated request harmless.
	FirstID  int                `json:"first_id"`
	Machines []topology.Machine `json:"machines"`
	DryRun   bool               `json:"dry_run,omitempty"`
}

// RemoveRequest names servers whose data is to move to the others.
type RemoveRequest struct {
	Servers []string `json:"servers"`
	DryRun  bool     `json:"dry_run,omitempty"`
}

// ResizePlan describes an addition or a removal.
type ResizePlan struct {
	Servers []string `json:"servers"`
	// Sets are those of Servers.
	Sets []int `json:"sets"`
	// MovedBytes is raw space, parity included. For an addition it assumes disks of the present average size.
	MovedBytes uint64 `json:"moved_bytes"`
	// SetCount is the number of sets after the change.
	SetCount    int `json:"set_count"`
	ParityCount int `json:"parity"`
	// HighestRackLoad covers Sets.
	HighestRackLoad topology.RackLoad `json:"highest_rack_load"`
}

// EncodedLayout is the result of GetLayout.
type EncodedLayout struct {
	Epoch   uint64 `json:"epoch"`
	Encoded []byte `json:"encoded"`
}

// GetLayout returns the newest layout.
func (s *CommandServer) GetLayout(ctx context.Context) (EncodedLayout, error) {
	layout, err := s.options.LayoutRecord.Refresh(ctx)
	if err != nil {
		return EncodedLayout{}, err
	}
	encoded, err := layout.Encode()
	return EncodedLayout{Epoch: layout.Epoch, Encoded: encoded}, err
}

// AddServers makes servers join. Data starts to move once all their disks are in service.
func (s *CommandServer) AddServers(ctx context.Context, request AddRequest) (ResizePlan, error) {
	layout, err := s.changeLayout(ctx, request.DryRun, request.editDraft)
	if err != nil {
		return ResizePlan{}, err
	}
	var ids []int
	for offset := range request.Machines {
		ids = append(ids, request.FirstID+offset)
	}
	plan := describeResize(layout, ids)
	plan.MovedBytes = s.GetStatus(ctx).UsedBytes / uint64(plan.SetCount) * uint64(len(plan.Sets))
	return plan, nil
}

func (r AddRequest) editDraft(draft *topology.Topology) error {
	if r.FirstID == len(draft.Servers) {
		return draft.AddServers(r.Machines)
	}
	isAdded := func(server topology.Server, machine topology.Machine) bool {
		return server.State != topology.Retired && server.Equal(machine)
	}
	if r.FirstID > 0 && r.FirstID < len(draft.Servers) && slices.EqualFunc(draft.Servers[r.FirstID:], r.Machines, isAdded) {
		return topology.ErrUnchanged
	}
	return fmt.Errorf("the configuration lists %d servers, but the cluster has had %d; use the file that `skerry cluster add` last wrote",
		r.FirstID, len(draft.Servers))
}

// RemoveServers starts to move all data off servers.
func (s *CommandServer) RemoveServers(ctx context.Context, request RemoveRequest) (ResizePlan, error) {
	if len(request.Servers) == 0 {
		return ResizePlan{}, fmt.Errorf("%w: the list of servers is empty", ErrInvalidRequest)
	}
	var ids []int
	for _, name := range request.Servers {
		id, err := s.findServer(name)
		if err != nil {
			return ResizePlan{}, err
		}
		ids = append(ids, id)
	}
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	s.waitForActivation(ctx, ids)
	status := s.GetStatus(ctx)
	layout, err := s.changeLayout(ctx, request.DryRun, func(draft *topology.Topology) error {
		return membership.RemoveServers(draft, ids, status.MeasureSets())
	})
	if err != nil {
		return ResizePlan{}, err
	}
	plan := describeResize(layout, ids)
	plan.MovedBytes = sumUsedBytes(status, plan.Sets)
	return plan, nil
}

// waitForActivation gives joining servers that have connected, other than removedIDs, the time to become active.
// A removal that is valid without them and moves no data does not wait.
func (s *CommandServer) waitForActivation(ctx context.Context, removedIDs []int) {
	ctx, cancel := context.WithTimeout(ctx, activationTimeout)
	defer cancel()
	for {
		layout, superseded := s.options.Layout.Watch()
		draft := layout.NewDraft()
		isRetiring := func(id int) bool { return draft.Servers[id].State == topology.Retiring }
		if draft.RemoveServers(removedIDs) == nil && !slices.ContainsFunc(removedIDs, isRetiring) {
			return
		}
		isStarting := func(id int) bool {
			return layout.Servers[id].State == topology.Joining && !slices.Contains(removedIDs, id) && !s.options.Transport.Health().IsSilent(id)
		}
		if !slices.ContainsFunc(layout.ListMembers(), isStarting) {
			return
		}
		select {
		case <-superseded:
		case <-ctx.Done():
			return
		}
	}
}

// changeLayout returns the newest layout after edit, and publishes it unless isDryRun.
func (s *CommandServer) changeLayout(ctx context.Context, isDryRun bool, edit func(draft *topology.Topology) error) (*topology.Topology, error) {
	var edited *topology.Topology
	published, err := s.options.LayoutRecord.Update(ctx, func(draft *topology.Topology) error {
		edited = draft
		err := edit(draft)
		switch {
		case err != nil && !errors.Is(err, topology.ErrUnchanged):
			return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
		case isDryRun:
			return topology.ErrUnchanged
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if !isDryRun {
		// After a power cut, servers that know only the initial layout would not look for the record.
		s.options.Disks.WaitForStoredEpoch(ctx, published.Epoch, layoutCopyTimeout)
	}
	return edited, nil
}

func describeResize(layout *topology.Topology, ids []int) ResizePlan {
	plan := ResizePlan{ParityCount: layout.Geometry.ParityCount}
	for _, id := range ids {
		plan.Servers = append(plan.Servers, layout.Servers[id].Name)
	}
	for _, set := range layout.Sets {
		if slices.Contains(ids, set.Disks[0].Server) {
			plan.Sets = append(plan.Sets, set.Index)
		}
		if set.State == topology.Joining || set.State == topology.Active {
			plan.SetCount++
		}
	}
	plan.HighestRackLoad = layout.FindHighestRackLoad(plan.Sets)
	return plan
}

func sumUsedBytes(status *health.ClusterStatus, sets []int) (usedBytes uint64) {
	for disk := range status.AllDisks() {
		if slices.Contains(sets, disk.Set) {
			usedBytes += disk.UsedBytes
		}
	}
	return usedBytes
}
