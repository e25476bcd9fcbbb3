package quorum

import (
	"context"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/fair"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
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
	Bodies   [diskset.MaxDiskCount][]byte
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
	Method  rpc.Method
	Targets diskset.Mask
	// BuildRequest returns the request body for position.
	BuildRequest func(position int) []byte
	// IsSufficient reports whether Gather may stop waiting for slow disks.
	IsSufficient func(*Replies) bool
	// AcceptsMissedPurge is as in Plan.
	AcceptsMissedPurge bool
}

// gathering is a Round that only collects replies. Its caller decides when it ends.
type gathering struct {
	round        Round
	buildRequest func(position int) []byte
	bodies       [diskset.MaxDiskCount][]byte // guarded by the mutex of round
	arrivals     chan struct{}
}

func (g *gathering) AppendRequest(b []byte, position, _ int) (head, tail []byte) {
	return b, g.buildRequest(position)
}

func (g *gathering) ReadReply(position int, d *wire.Decoder) { g.bodies[position] = d.Rest() }
func (g *gathering) IsComplete(diskset.Mask) bool            { return false }

// getReplies returns the replies so far, and the disks that have not replied.
func (g *gathering) getReplies() (replies *Replies, outstanding diskset.Mask) {
	r := &g.round
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &Replies{Tally: r.tally, Bodies: g.bodies, payloads: r.payloads}, r.asked &^ r.replied
}

func (g *gathering) newError() error {
	g.round.mutex.Lock()
	defer g.round.mutex.Unlock()
	return g.round.newErrorLocked()
}

// Gather asks every target, for background work that benefits from each reply. Once the replies
// are sufficient, it waits for slow disks only as long again, and then cancels their requests.
// It returns ErrNoQuorum, together with the replies, if they are insufficient.
func (s *Set) Gather(ctx context.Context, plan GatherPlan) (*Replies, error) {
	startTime := time.Now()
	g := &gathering{buildRequest: plan.BuildRequest, arrivals: make(chan struct{}, diskset.MaxDiskCount)}
	g.round.Start(s, Plan{
		Class: plan.Class, Method: plan.Method, Excluded: ^plan.Targets, Initial: s.DiskCount, Timeout: gatherTimeout,
		Owner: fair.GetOwner(ctx), AcceptsMissedPurge: plan.AcceptsMissedPurge, isGather: true,
		OnReply: func(int, error) { g.arrivals <- struct{}{} },
	}, g, func(Result) {})
	defer g.round.cancelOutstanding()
	ticker := time.NewTicker(gatherCheckInterval)
	defer ticker.Stop()
	maxDuration := gatherTimeout
	for {
		replies, outstanding := g.getReplies()
		elapsed := time.Since(startTime)
		isSufficient := plan.IsSufficient(replies)
		if isSufficient {
			maxDuration = min(maxDuration, 2*elapsed+gatherCheckInterval)
		}
		isStalled := outstanding&s.ResponsivePositions() == 0 && (isSufficient || elapsed > unresponsiveTimeout)
		isOver := outstanding == 0 || isStalled || elapsed > maxDuration
		switch {
		case ctx.Err() != nil:
			return replies, ctx.Err()
		case isOver && isSufficient:
			return replies, nil
		case isOver:
			return replies, g.newError()
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-g.arrivals:
		}
	}
}
