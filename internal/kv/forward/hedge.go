package forward

import (
	"context"
	"errors"

	"skerry/internal/cluster/quorum"
	"skerry/internal/format/diskset"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// sendHedge repeats a read at the key's next holder, which answers it without the lock and
// without the disk of the silent holder. It returns nil unless that gives a definite answer.
func sendHedge(ctx context.Context, set *quorum.Set, silentHolder int, request Request) *Reply {
	request.SilentHolder = diskset.MaskOf(silentHolder)
	request.RelayTargets = 0
	others := set.ResponsivePositions() &^ request.SilentHolder
	cost := quorum.MessageCost
	if request.WithData && request.CachedRevision.IsZero() {
		cost = set.InlineDataShards() * quorum.SeekCost
	}
	if others == 0 || !set.Hedges.TrySpend(cost) {
		return nil
	}
	reply := Send(ctx, set, protocol.SelectHolder(protocol.HashKey(set.Index, request.Key.Name), others), &request)
	if reply.Err != nil && !errors.Is(reply.Err, record.ErrNotFound) {
		return nil
	}
	return &reply
}
