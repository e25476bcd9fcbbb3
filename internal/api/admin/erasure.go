package admin

import (
	"context"
	"fmt"
	"slices"

	"skerry/internal/format"
	"skerry/internal/format/rpc"
	"skerry/internal/maintenance/erase"
	"skerry/internal/object/codec"
)

// These limits of an erase.Request are in bytes.
const (
	maxErasureIDSize     = 64
	maxErasurePrefixSize = 1024
)

// validateErasure does not require the bucket to exist, because a deleted bucket has content to erase.
func validateErasure(request erase.Request) error {
	switch {
	case request.ID == "" || len(request.ID) > maxErasureIDSize:
		return fmt.Errorf("id has %d bytes, expected 1 to %d", len(request.ID), maxErasureIDSize)
	case !slices.Contains(erase.ListPhases(), request.Phase):
		return fmt.Errorf("phase=%q, expected one of %q", request.Phase, erase.ListPhases())
	case len(request.Prefix) > maxErasurePrefixSize:
		return fmt.Errorf("prefix has %d bytes, expected at most %d", len(request.Prefix), maxErasurePrefixSize)
	case (request.Bucket != "" || request.Prefix != "") && !codec.HasBucketSyntax(request.Bucket):
		return fmt.Errorf("bucket=%q is no valid name", request.Bucket)
	default:
		return nil
	}
}

// AdvanceErasure starts one phase of `skerry heal compact` on each disk that has not started it, and reports the progress.
func (s *CommandServer) AdvanceErasure(ctx context.Context, request erase.Request) (erase.Report, error) {
	if err := validateErasure(request); err != nil {
		return erase.Report{}, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	if err := s.options.Gate.Require(format.Version5, "`skerry heal compact`"); err != nil {
		return erase.Report{}, err
	}
	layout := s.options.Layout.Current()
	replies, failures := callAllServers[[]erase.DiskProgress](ctx, s, rpc.AdvanceErasure, request)
	report := erase.Report{IsResizing: len(layout.Moves) > 0}
	for _, server := range layout.ListMembers() {
		report.Disks = append(report.Disks, replies[server]...)
		if failures[server] == nil {
			continue
		}
		unreachable := describeUnreachableServer(layout, server, failures[server])
		for _, disk := range unreachable.Disks {
			progress := erase.Progress{State: erase.Unreachable, Cause: unreachable.Cause}
			report.Disks = append(report.Disks, erase.DiskProgress{Server: disk.Server, Path: disk.Path, Set: disk.Set, Progress: progress})
		}
	}
	return report, nil
}

func (s *CommandServer) advanceLocalErasure(_ context.Context, request erase.Request) (disks []erase.DiskProgress, err error) {
	for _, local := range s.options.Disks.ListDisks() {
		progress := s.options.Healer.AdvanceErasure(local.Set, request)
		disks = append(disks, erase.DiskProgress{Server: s.getLocalName(), Path: local.Path, Set: local.Set, Progress: progress})
	}
	return disks, nil
}
