package quorum

import (
	"context"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
)

const (
	gatherTimeout       = time.Minute
	gatherCheckInterval = 100 * time.Millisecond
	// unresponsiveTimeout is how long Gather waits for servers that the transport reports as unresponsive.
	unresponsiveTimeout = 2 * time.Second
)

// Replies holds the bodies of the accepted replies of a Gather.
type Replies struct {
	Tally
	Bodies   [MaxDiskCount][]byte
	payloads [][]byte
}

// Release recycles the buffers of Bodies. Calling it is optional.
func (r *Replies) Release() {
	for _, payload := range r.payloads {
		buffer.Put(payload)
	}
}

// GatherPlan describes a Gather.
type GatherPlan struct {
	Class   transport.Class
	Method  transport.Method
	Targets Mask
	// BuildRequest returns the request body for position.
	BuildRequest func(position int) []byte
	// IsSufficient reports whether Gather may stop waiting for slow disks.
	IsSufficient func(*Replies) bool
	// AcceptsMissedPurge keeps the replies of disks that precede a completed purge. The
	// caller must not use their records.
	AcceptsMissedPurge bool
}

// Gather asks every target, for background work that benefits from each reply.
// Once the replies are sufficient, it waits for slow disks only as long again.
// It returns ErrNoQuorum, together with the replies, if they are insufficient.
func (s *Set) Gather(ctx context.Context, plan GatherPlan) (*Replies, error) {
	type arrival struct {
		position int
		payload  []byte
		err      error
	}
	arrivals := make(chan arrival, MaxDiskCount)
	prefix, startTime := s.AppendPrefix(nil), time.Now()
	for position := range plan.Targets.Positions() {
		s.Transport.Go(s.Servers[position], plan.Class, plan.Method, gatherTimeout, func(payload transport.Payload, err error) {
			arrivals <- arrival{position, payload.Keep(), err}
		}, prefix, plan.BuildRequest(position))
	}
	ticker := time.NewTicker(gatherCheckInterval)
	defer ticker.Stop()
	replies, maxDuration := &Replies{Tally: Tally{acceptsMissedPurge: plan.AcceptsMissedPurge}}, gatherTimeout
	var causes []error
	for outstanding := plan.Targets; outstanding != 0; {
		select {
		case <-ctx.Done():
			return replies, ctx.Err()
		case <-ticker.C:
		case reply := <-arrivals:
			outstanding &^= MaskOf(reply.position)
			d := wire.NewDecoder(reply.payload)
			if reply.err == nil {
				reply.err = replies.readReplyPrefix(s.View, reply.position, d)
			}
			if reply.err == nil {
				replies.Accepted |= MaskOf(reply.position)
				replies.Bodies[reply.position] = d.Rest()
				replies.payloads = append(replies.payloads, reply.payload)
			} else {
				causes = append(causes, diskError{reply.position, reply.err})
			}
			replies.DropSuperseded(s.View)
		}
		elapsed, isSufficient := time.Since(startTime), plan.IsSufficient(replies)
		if isSufficient {
			maxDuration = min(maxDuration, 2*elapsed+gatherCheckInterval)
		}
		isStalled := outstanding&s.ResponsivePositions() == 0 && (isSufficient || elapsed > unresponsiveTimeout)
		if len(arrivals) == 0 && (isStalled || elapsed > maxDuration) {
			break
		}
	}
	if !plan.IsSufficient(replies) {
		return replies, newQuorumError(s, replies.Accepted, causes)
	}
	return replies, nil
}
