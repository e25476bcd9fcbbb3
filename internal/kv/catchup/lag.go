package catchup

import (
	"context"
	"slices"
	"sync"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/revisioned"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
	"skerry/internal/kv/voter"
)

const (
	// The marks of most writes in flight arrive within minMarkWait, which saves the queries for them.
	// A disk waits up to maxMarkWait while it has more writes without a mark than one query may name.
	minMarkWait, maxMarkWait = 50 * time.Millisecond, 400 * time.Millisecond
	// queryInterval separates the queries of one disk, however often it is asked.
	queryInterval = 200 * time.Millisecond
	// arrivalTimeout is how long a queried disk waits for a write that is still on its way to it.
	arrivalTimeout      = 300 * time.Millisecond
	arrivalPollInterval = 10 * time.Millisecond
	// confirmTimeout bounds a query, including the queried disk's fsync.
	confirmTimeout = time.Second
	// maxConfirmCount bounds a query. A peer with more unconfirmed writes is lagging, and is not asked.
	maxConfirmCount = 256
)

// queryHistory describes the queries of FindLaggingPeers.
type queryHistory struct {
	mutex    sync.Mutex
	nextTime time.Time
	// Each peer has confirmed the writes up to its position, so no write is named twice to a peer that holds it.
	positions [diskset.MaxDiskCount]uint64
}

func (h *queryHistory) getState() (nextTime time.Time, positions [diskset.MaxDiskCount]uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.nextTime, h.positions
}

func (h *queryHistory) addQuery(confirmed diskset.Mask, position uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.nextTime = time.Now().Add(queryInterval)
	for peer := range confirmed.Positions() {
		h.positions[peer] = max(h.positions[peer], position)
	}
}

// FindLaggingPeers returns the peers that may lack a write that the disk stored before the call.
//
// Marks alone cannot tell. A mark omits a disk that is merely slower than the next
// overwrite of the key, and the mark of a write that a disk missed arrives late or never.
// So a peer is asked about the writes that neither a mark nor its cursor has confirmed, if they are few.
func (s *Source) FindLaggingPeers(ctx context.Context) diskset.Mask {
	nextQueryTime, queriedPositions := s.queries.getState()
	recent := s.missed.listRecentWrites(queriedPositions)
	if recent.targets == 0 {
		return recent.lagging
	}
	startTime := time.Now()
	clock.Sleep(ctx, max(minMarkWait, time.Until(nextQueryTime)))
	for s.missed.dropAcknowledged(&recent) > maxConfirmCount && time.Since(startTime) < maxMarkWait {
		if !clock.Sleep(ctx, minMarkWait) {
			break
		}
	}
	unconfirmed, lagging := s.missed.listUnconfirmed(&recent)

	var requests [diskset.MaxDiskCount][]byte
	var targets diskset.Mask
	isRemoved := map[revisioned.Change]bool{}
	for peer, changes := range unconfirmed {
		changes = slices.DeleteFunc(changes, func(change revisioned.Change) bool {
			if _, isKnown := isRemoved[change]; !isKnown {
				isRemoved[change] = s.isRemoved(change)
			}
			return isRemoved[change]
		})
		if len(changes) > 0 {
			targets |= diskset.MaskOf(peer)
			requests[peer] = message.AppendChanges(nil, changes)
		}
	}
	if targets == 0 {
		return lagging
	}
	confirmed := s.queryPeers(ctx, targets, &requests)
	s.queries.addQuery(confirmed, recent.endPosition)
	return lagging | targets&^confirmed
}

// isRemoved reports whether a purge or a slot move has removed change from this disk. The peers
// remove it too, so all of them would seem to lack it.
func (s *Source) isRemoved(change revisioned.Change) bool {
	records, err := s.store.Get(change.Key)
	return err == nil && !slices.ContainsFunc(records, func(r revisioned.Record) bool { return r.Revision.Compare(change.Revision) >= 0 })
}

// queryPeers returns the targets that durably hold every write in their request.
func (s *Source) queryPeers(ctx context.Context, targets diskset.Mask, requests *[diskset.MaxDiskCount][]byte) (confirmed diskset.Mask) {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	startTime := time.Now()
	// An error means only that some target did not confirm.
	replies, _ := s.set.Gather(ctx, quorum.GatherPlan{
		Class: transport.Small, Method: rpc.ConfirmWrites, Targets: targets,
		BuildRequest: func(position int) []byte { return requests[position] },
		IsSufficient: func(replies *quorum.Replies) bool {
			mayIgnoreSilent := time.Since(startTime) >= arrivalTimeout
			for position := range (targets &^ replies.Accepted).Positions() {
				if !mayIgnoreSilent || !s.set.Transport.Health().IsSilent(s.set.Servers[position]) {
					return false
				}
			}
			return true
		},
	})
	defer replies.Release()
	for position := range replies.Accepted.Positions() {
		if wire.NewDecoder(replies.Bodies[position]).Bool() {
			confirmed |= diskset.MaskOf(position)
		}
	}
	return confirmed
}

func (s *Source) handleConfirmWrites(c voter.Call, body []byte) error {
	d := wire.NewDecoder(body)
	changes := message.ReadChanges(d)
	if err := s.voter.CheckRequest(c, d, true); err != nil {
		return err
	}
	s.voter.Serve(c, func() ([]byte, error) {
		holdsAll, err := s.confirmWrites(changes)
		return wire.AppendBool(nil, holdsAll), err
	})
	return nil
}

// confirmWrites reports whether each change, or a newer committed revision, is durable on this disk.
func (s *Source) confirmWrites(changes []revisioned.Change) (holdsAll bool, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), confirmTimeout)
	defer cancel()
	deadline := time.Now().Add(arrivalTimeout)
	for len(changes) > 0 {
		if err := ctx.Err(); err != nil {
			return false, err
		}
		records, err := s.store.Get(changes[0].Key)
		switch {
		case err != nil:
			return false, err
		case coversRevision(records, changes[0].Revision, 0):
			changes = changes[1:]
		case time.Now().After(deadline):
			return false, nil
		default:
			clock.Sleep(ctx, arrivalPollInterval)
		}
	}
	return true, s.store.Sync(ctx)
}
