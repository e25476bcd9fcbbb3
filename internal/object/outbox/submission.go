package outbox

import (
	"context"
	"errors"
	"fmt"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/fair"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/record"
)

const (
	// setsPerLane trades the size of a group commit against the load on its owner and its set.
	setsPerLane = 8
	// firstCallTimeout is far above two commits on busy hard disks. It doubles with each call that exceeds it.
	firstCallTimeout = 500 * time.Millisecond
	// submitTimeout outlasts a failover and a server restart, as the retries of package kv do.
	submitTimeout = 4 * time.Second
	// avoidancePeriod is how long a gateway prefers other lanes to one that has failed.
	avoidancePeriod = 5 * time.Second
	// maxSubmissionBytes is exceeded by at most one event.
	maxSubmissionBytes = 64 << 10
	anyLane            = -1
)

// submission is a gateway's request to the owner of a lane.
type submission struct {
	// intentID is the intent that the submission opens if it has one, and otherwise closes. 0 denotes none.
	intentID uint64
	intent   [][]byte
	entries  []entry
	// waitsForCommit delays the reply until all of this is durable.
	waitsForCommit bool
}

// entry is an encoded event for one queue.
type entry struct {
	queue   string
	encoded []byte
}

func (s *submission) countBytes() (byteCount int) {
	for _, e := range s.entries {
		byteCount += len(e.encoded)
	}
	return byteCount + countBytes(s.intent)
}

// encode omits the number of the lane, which precedes it.
func (s *submission) encode() []byte {
	b := make([]byte, 0, s.countBytes()+64)
	b = appendList(wire.AppendBool(wire.AppendUint64(b, s.intentID), s.waitsForCommit), s.intent)
	b = wire.AppendInt(b, len(s.entries))
	for _, e := range s.entries {
		b = wire.AppendBytes(wire.AppendString(b, e.queue), e.encoded)
	}
	return b
}

func readSubmission(d *wire.Decoder) submission {
	s := submission{intentID: d.Uint64(), waitsForCommit: d.Bool(), intent: readList(d)}
	for range d.Count() {
		s.entries = append(s.entries, entry{queue: d.Text(), encoded: d.Bytes()})
	}
	return s
}

// submit sends s to preferredLane or to any other, until one accepts it. Every attempt may take effect.
func (o *Outbox) submit(ctx context.Context, preferredLane int, s *submission) (laneIndex int, err error) {
	encoded, deadline, timeout := s.encode(), time.Now().Add(submitTimeout), firstCallTimeout
	backoff := clock.Backoff{Min: 2 * time.Millisecond, Max: 100 * time.Millisecond}
	for laneIndex = preferredLane; ; laneIndex = anyLane {
		if laneIndex == anyLane {
			laneIndex = o.selectLane()
		}
		if err = o.callOwner(ctx, laneIndex, timeout, encoded); err == nil {
			return laneIndex, nil
		}
		if ctx.Err() != nil {
			return anyLane, ctx.Err()
		}
		o.failureTimes[laneIndex].Store(new(time.Now()))
		if errors.Is(err, transport.ErrTimeout) {
			timeout *= 2
		}
		fair.ReleasePermit(ctx)
		if time.Now().After(deadline) || !backoff.Sleep(ctx) {
			return anyLane, fmt.Errorf("%w: store events in lane=%d: %v", record.ErrUnavailable, laneIndex, err)
		}
	}
}

// selectLane returns the first usable lane from one of the few at which gateways start, or else the one whose failure is oldest.
func (o *Outbox) selectLane() (selected int) {
	self, layout := o.options.Transport.Self(), o.options.Sets.Layout.Current()
	start := self % min((len(layout.Sets)+setsPerLane-1)/setsPerLane, laneCount)
	selected, oldestFailure := start, time.Now()
	for offset := range laneCount {
		index := (start + offset) % laneCount
		key := o.locateHead(index)
		if set := o.options.Sets.Get(key.Set); set.ResponsivePositions().Count() < set.WriteQuorum() {
			continue
		}
		var failedAt time.Time
		if stored := o.failureTimes[index].Load(); stored != nil {
			failedAt = *stored
		}
		// An intent in this server's own lane would have to wait for a commit.
		if time.Since(failedAt) >= avoidancePeriod && o.options.Records.FindHolder(key) != self {
			return index
		}
		if failedAt.Before(oldestFailure) {
			selected, oldestFailure = index, failedAt
		}
	}
	return selected
}

func (o *Outbox) callOwner(ctx context.Context, laneIndex int, timeout time.Duration, encoded []byte) error {
	t, owner := o.options.Transport, o.options.Records.FindHolder(o.locateHead(laneIndex))
	var unresponsive <-chan struct{}
	if owner != t.Self() {
		unresponsive = t.Health().WatchUnresponsive(owner)
	}
	result := make(chan error, 1)
	call := t.Go(owner, transport.Small, rpc.SubmitEvents, timeout, func(_ transport.Payload, err error) { result <- err }, []byte{byte(laneIndex)}, encoded)
	select {
	case err := <-result:
		return err
	case <-unresponsive:
	case <-ctx.Done():
	}
	call.Cancel()
	return fmt.Errorf("server=%d has not answered", owner)
}

// closeIntent does not wait, because the loss of its message costs only a read.
func (o *Outbox) closeIntent(laneIndex int, intentID uint64) {
	owner := o.options.Records.FindHolder(o.locateHead(laneIndex))
	o.options.Transport.NotifyLazy(owner, transport.Small, rpc.SubmitEvents, []byte{byte(laneIndex)}, (&submission{intentID: intentID}).encode())
}
