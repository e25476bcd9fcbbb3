package catchup

import (
	"context"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
)

// sources are the disks, this one included, whose replies a round of catch-up counts.
type sources struct {
	set                          *quorum.Set
	present, voting, blank, lost diskset.Mask
	hasRecords                   bool
	purgeEpoch                   uint64 // lowest among present
}

func (s *sources) add(position int, state message.SourceState) {
	s.present |= diskset.MaskOf(position)
	if state&message.SourceVoting != 0 {
		s.voting |= diskset.MaskOf(position)
	}
	if state&message.SourceBlank != 0 {
		s.blank |= diskset.MaskOf(position)
	}
	s.hasRecords = s.hasRecords || state&message.SourceHasRecords != 0
}

func (s *sources) describe() protocol.Sources {
	return protocol.Sources{
		Geometry: s.set.Geometry, Present: s.present, Voting: s.voting, Blank: s.blank, Lost: s.lost, HasRecords: s.hasRecords,
	}
}

// isSufficient counts this disk together with subset.
func (s *sources) isSufficient(subset diskset.Mask) bool {
	return s.describe().IsSufficient(subset | diskset.MaskOf(s.set.Position))
}

// gatherSources asks every peer and fails unless the replies are sufficient. A reply
// counts only if the same incarnation of the peer had recorded this disk's
// incarnation before the round began, so that all sources were running at one instant.
func (c *Copier) gatherSources(ctx context.Context, method rpc.Method, buildRequest func(position int) []byte) (*quorum.Replies, sources, error) {
	c.mutex.Lock()
	recordedBy := c.recordedBy
	c.mutex.Unlock()
	findSources := func(replies *quorum.Replies) sources {
		found := sources{set: c.set, purgeEpoch: replies.LowestPurgeEpoch()}
		purgeFloor := c.set.View.State().PurgeFloor
		found.add(c.set.Position, c.voter.GetSourceState().AfterPurge(c.voter.GetEpochs(), purgeFloor))
		for position := range replies.Accepted.Positions() {
			if replies.Epochs[position].Incarnation == recordedBy[position] {
				state := message.ReadSourceState(wire.NewDecoder(replies.Bodies[position]))
				found.add(position, state.AfterPurge(replies.Epochs[position], purgeFloor))
			}
		}
		for position, incarnation := range c.set.View.State().Incarnations {
			if incarnation.IsLost() {
				found.lost |= diskset.MaskOf(position)
			}
		}
		return found
	}
	replies, err := c.set.Gather(ctx, quorum.GatherPlan{
		Class: transport.Heal, Method: method, Targets: c.peers, BuildRequest: buildRequest,
		// Joining reads no records. Disks that missed a purge discard theirs only after
		// a sufficient round, so they would wait for each other if they were not counted.
		AcceptsMissedPurge: !c.voter.HasJoined(),
		IsSufficient: func(replies *quorum.Replies) bool {
			found := findSources(replies)
			return found.isSufficient(found.present)
		},
	})
	return replies, findSources(replies), err
}

// observePollReplies notes which incarnations of the peers have recorded that of this disk.
func (c *Copier) observePollReplies(replies *quorum.Replies) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for position := range replies.Accepted.Positions() {
		c.recordedBy[position] = replies.Epochs[position].Incarnation
	}
}
