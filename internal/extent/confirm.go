package extent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
)

// maxParallelRepairs bounds the repairs or re-encodings that one commit runs at once.
const maxParallelRepairs = 8

// deficit describes an extent that has too few durable shards.
type deficit struct {
	extent  Extent
	durable quorum.Mask
	fenced  quorum.Mask
	missing quorum.Mask // disks that answered and can receive the shard
}

// Confirm checks that each extent survives the loss of any ParityCount disks,
// counting only unfenced shards on current disk incarnations. It repairs missing
// shards where that suffices. The caller must already hold the token under which
// it commits the extents: garbage collection fences shards before it takes a
// newer token, so the commit either sees the fence or is itself fenced.
func (s *Service) Confirm(ctx context.Context, set int, extents []Extent) error {
	deficits, err := s.findDeficits(ctx, set, extents)
	if err != nil || len(deficits) == 0 {
		return err
	}
	for _, d := range deficits {
		if (d.durable | d.missing).Count() < countRequiredShards(s.geometry, d.extent) {
			return s.describeDeficit(d)
		}
	}
	repairErr := s.repairDeficits(ctx, set, deficits)
	if deficits, err = s.findDeficits(ctx, set, extents); err != nil || len(deficits) == 0 {
		return err
	}
	return errors.Join(s.describeDeficit(deficits[0]), repairErr)
}

// Reencode returns extents with each one that has too few durable shards replaced
// by a copy of the same size, encoded for the disks now available. It leaves the
// originals to garbage collection, because a part's record may reference them.
func (s *Service) Reencode(ctx context.Context, set int, extents []Extent, owner []byte) ([]Extent, error) {
	deficits, err := s.findDeficits(ctx, set, extents)
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelRepairs)
	result := slices.Clone(extents)
	for index, e := range extents {
		if len(deficits) == 0 || deficits[0].extent != e {
			continue
		}
		deficits = deficits[1:]
		group.Go(func() (err error) {
			// Where a part has more data shards than an object of its size, its copy keeps them.
			isPart := e.DataShards > chooseDataShards(s.geometry, int(e.Size), false)
			target := destination{set: set, dataID: GetDataID(e.ID), owner: owner, isPart: isPart}
			result[index], err = s.reencodeExtent(ctx, target, e)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return result, nil
}

func (s *Service) describeDeficit(d deficit) error {
	err := fmt.Errorf("%v: durableCount=%d, requiredCount=%d: %w",
		d.extent, d.durable.Count(), countRequiredShards(s.geometry, d.extent), ErrNotDurable)
	if d.fenced != 0 {
		return errors.Join(err, ErrFenced)
	}
	return err
}

// findDeficits returns the deficits of extents, in their order.
func (s *Service) findDeficits(ctx context.Context, set int, extents []Extent) ([]deficit, error) {
	var deficits []deficit
	for batch := range slices.Chunk(extents, maxBatchSize) {
		batchDeficits, err := s.findBatchDeficits(ctx, set, batch)
		if err != nil {
			return nil, err
		}
		deficits = append(deficits, batchDeficits...)
	}
	return deficits, nil
}

func (s *Service) findBatchDeficits(ctx context.Context, set int, extents []Extent) ([]deficit, error) {
	gatherContext, stopGathering := context.WithTimeout(ctx, quorumTimeout)
	defer stopGathering()
	timing := round{startedAt: time.Now()}
	confirmed := false
	replies, err := s.gatherBatch(gatherContext, set, actionStat, listIDs(extents), func(replies *quorum.Replies) bool {
		if !s.hasWriteQuorum(replies) {
			return false
		}
		if len(s.listDeficits(replies, extents)) == 0 {
			confirmed = true
			stopGathering()
		}
		if timing.quorumAt.IsZero() {
			timing.quorumAt = time.Now()
		}
		return timing.hasLagged(stragglerTimeout) && s.sets.Get(set).ResponsivePositions()&^replies.Accepted == 0 ||
			timing.hasLagged(stallTimeout/2) // Gather then waits as long again.
	})
	switch {
	case confirmed:
		return nil, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case !s.hasWriteQuorum(replies):
		return nil, fmt.Errorf("confirm extents in set=%d: %w: %v", set, ErrUnavailable, err)
	}
	return s.listDeficits(replies, extents), nil
}

func (s *Service) listDeficits(replies *quorum.Replies, extents []Extent) []deficit {
	durable := matchReports(replies, len(extents), func(index int, report shardReport) bool {
		return report.status == errcode.OK && !report.fenced && report.storedSize == extents[index].storedShardSize()
	})
	var deficits []deficit
	var fenced []quorum.Mask
	for index, e := range extents {
		if durable[index].Count() >= countRequiredShards(s.geometry, e) {
			continue
		}
		if fenced == nil {
			fenced = matchReports(replies, len(extents), isFenced)
		}
		deficits = append(deficits, deficit{
			extent: e, durable: durable[index], fenced: fenced[index],
			missing: replies.Accepted & e.getMembers(s.geometry.DiskCount) &^ durable[index] &^ fenced[index],
		})
	}
	return deficits
}

// repairDeficits has each disk that lacks a shard rebuild it, and returns the first error.
func (s *Service) repairDeficits(ctx context.Context, set int, deficits []deficit) error {
	var group errgroup.Group
	group.SetLimit(maxParallelRepairs)
	for _, d := range deficits {
		for position := range d.missing.Positions() {
			group.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
				defer cancel()
				_, err := s.callDisk(ctx, set, position, transport.Small, rpc.RepairShard, s.newExtentRequest(set, d.extent))
				if err != nil {
					s.sets.Get(set).Health[position].RecordFailure()
					return describeDiskError(position, err)
				}
				return nil
			})
		}
	}
	return group.Wait()
}
