package replica

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"skerry/internal/base/clock"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
)

// epochFence is what this server knows about the fences of one set.
type epochFence struct {
	epoch  atomic.Uint64 // of a completed fence; a race may leave an earlier one, which costs a round
	rounds singleflight.Group
}

// FenceEpoch returns once W disks of set have durably adopted the layout epoch, which this server must have.
// highestToken is at least every token under which the set can have stored a key that it no longer serves in that epoch.
func (s *Service) FenceEpoch(ctx context.Context, setIndex int, epoch uint64) (highestToken uint64, err error) {
	set, fence := s.sets.Get(setIndex), s.fences.At(setIndex)
	if fence.epoch.Load() < epoch {
		results := fence.rounds.DoChan(strconv.FormatUint(epoch, 10), func() (any, error) { return nil, fence.runRound(set, epoch) })
		select {
		case <-ctx.Done():
			return 0, ctx.Err()
		case result := <-results:
			if result.Err != nil {
				return 0, fmt.Errorf("fence layout epoch=%d: %w", epoch, result.Err)
			}
		}
	}
	// The TokenFloor covers the sets that had the slots earlier, even if this one never took a lock.
	return max(set.View.HighestToken(), s.sets.Layout.Current().Sets[setIndex].TokenFloor), nil
}

func (f *epochFence) runRound(set *quorum.Set, epoch uint64) error {
	plan := quorum.Plan{Class: transport.Control, Method: methodFenceEpoch, Initial: set.DiskCount, Minimum: set.WriteQuorum()}
	var round quorum.Round
	err := round.Run(set, plan, quorum.Broadcast(wire.AppendUvarint(nil, epoch))).Err
	if err == nil {
		f.epoch.Store(max(f.epoch.Load(), epoch))
	}
	return err
}

func (r *replica) handleFenceEpoch(c call, body []byte) error {
	d := wire.NewDecoder(body)
	epoch := d.Uvarint()
	// Only a disk that has joined knows the tokens that it granted before its start.
	if _, err := r.getTableForAnySender(d, false); err != nil {
		return err
	}
	r.serve(c, func() ([]byte, error) {
		err := r.syncLayoutEpoch(context.Background(), epoch)
		r.observeRangeTokens()
		return nil, err
	})
	return nil
}

// syncLayoutEpoch returns once the disk has durably adopted epoch.
func (r *replica) syncLayoutEpoch(ctx context.Context, epoch uint64) error {
	const pollInterval = 5 * time.Millisecond
	if r.durableLayoutEpoch.Load() >= epoch {
		return nil
	}
	r.service.sets.Layout.ExpectEpoch(epoch)
	for deadline := time.Now().Add(layoutTimeout); r.adoptLayoutEpoch(epoch) != nil; clock.Sleep(ctx, pollInterval) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return errcode.LayoutOutdated
		}
	}
	return r.syncMembership(ctx)
}
