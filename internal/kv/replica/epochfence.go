package replica

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/voter"
)

// epochFence is what this server knows about the fences of one set.
type epochFence struct {
	epoch  atomic.Uint64 // of a completed fence; a race may leave an earlier one, which costs a round
	rounds singleflight.Group
}

// FenceMove returns once W disks of both sets of move have durably adopted the layout epoch, which this server must
// have. That costs a round once per process and epoch. The source's fence ends its writes, and the destination's
// keeps a disk with an older layout from skipping or purging imported keys.
//
// sourceToken is at least every token under which the source can have stored a key of move.
func (g *Registry) FenceMove(ctx context.Context, move *topology.Move, epoch uint64) (sourceToken uint64, err error) {
	var rounds []<-chan singleflight.Result
	for _, set := range []int{move.Source, move.Destination} {
		if fence := g.fences.At(set); fence.epoch.Load() < epoch {
			runRound := func() (any, error) { return nil, fence.runRound(g.sets.Get(set), epoch) }
			rounds = append(rounds, fence.rounds.DoChan(strconv.FormatUint(epoch, 10), runRound))
		}
	}
	for _, results := range rounds {
		select {
		case <-ctx.Done():
			return 0, ctx.Err()
		case result := <-results:
			if result.Err != nil {
				return 0, fmt.Errorf("fence layout epoch=%d: %w", epoch, result.Err)
			}
		}
	}
	// The TokenFloor covers the sets that had the slots earlier, even if the source never took a lock.
	return max(g.sets.Get(move.Source).View.HighestToken(), g.sets.Layout.Current().Sets[move.Source].TokenFloor), nil
}

func (f *epochFence) runRound(set *quorum.Set, epoch uint64) error {
	plan := quorum.Plan{Class: transport.Control, Method: rpc.FenceEpoch, Initial: set.DiskCount, Minimum: set.WriteQuorum(), FailsOnSilence: true}
	var round quorum.Round
	err := round.Run(set, plan, quorum.Broadcast(wire.AppendUvarint(nil, epoch))).Err
	if err == nil {
		f.epoch.Store(max(f.epoch.Load(), epoch))
	}
	return err
}

// WaitForLayout returns a layout that is current for set, or errcode.SlotMoved.
func (g *Registry) WaitForLayout(set *quorum.Set) (*topology.Topology, error) {
	return voter.WaitForLayout(g.sets.Layout, set)
}
