package catchup

import (
	"context"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
)

// latePolls reads the change logs of the peers that are too slow for the common poll.
//
// That poll does not wait for the last replies, so that a slow peer delays nothing. A peer that is
// always last would then read the same page forever, and never see this disk reach the end of its
// log. So each late peer gets a poll of its own, which waits for it, until its log is exhausted.
// Meanwhile the common poll asks it only for what it has in memory.
type latePolls struct {
	running diskset.Mask
	results chan latePollResult // has room for one result per peer
}

type latePollResult struct {
	position int
	reply    pollReply
	err      error
}

// callPeer sends a request to one disk, and waits for it as long as its server is responsive.
func (f *Follower) callPeer(ctx context.Context, peer int, method rpc.Method, request []byte) (*quorum.Replies, error) {
	return f.set.Gather(ctx, quorum.GatherPlan{
		Class: transport.Heal, Method: method, Targets: diskset.MaskOf(peer),
		BuildRequest: func(int) []byte { return request },
		IsSufficient: func(replies *quorum.Replies) bool { return replies.Accepted != 0 },
	})
}

func (f *Follower) startLatePolls(ctx context.Context, peers diskset.Mask) {
	for position := range (peers &^ f.late.running).Positions() {
		request := wire.AppendMessage(nil, f.buildPollRequest(position))
		f.late.running |= diskset.MaskOf(position)
		f.workers.Go(func() {
			replies, err := f.callPeer(ctx, position, rpc.PollChanges, request)
			result := latePollResult{position: position, err: err}
			if err == nil {
				result.reply, result.err = decodePollReply(replies.Bodies[position])
			}
			f.late.results <- result
			if result.err == nil && (result.reply.hasMore || len(result.reply.changes) > 0) {
				f.wakeup.Send()
			}
		})
	}
}

// applyLatePolls applies the pages that have arrived. The common poll may have moved a cursor
// further in the meantime; moving it back only repeats changes.
func (f *Follower) applyLatePolls(ctx context.Context) error {
	pages := map[int]pollReply{}
	var unfinished diskset.Mask
	for len(f.late.results) > 0 {
		result := <-f.late.results
		f.late.running &^= diskset.MaskOf(result.position)
		if result.err != nil {
			continue
		}
		pages[result.position] = result.reply
		if result.reply.hasMore {
			unfinished |= diskset.MaskOf(result.position)
		}
	}
	if err := f.applyChanges(ctx, pages); err != nil {
		return err
	}
	f.startLatePolls(ctx, unfinished)
	return nil
}
