package client

import (
	"time"

	"skerry/internal/extent/message"
	"skerry/internal/format/diskset"
)

const (
	// stragglerTimeout is the least time for which an operation waits for a disk that it does not require.
	stragglerTimeout = 100 * time.Millisecond
	// lingerTimeout is how much longer a late spare may take to commit its shard. After that it needs a repair.
	lingerTimeout = 2 * time.Second
	// maxAvoidedDisks allows for one server that is away and one that lags.
	maxAvoidedDisks = 2
)

// selectTargets returns the disks to send a new extent to, and the subset that
// is expected to store it.
func (c *Client) selectTargets(set int, excluded diskset.Mask) (targets, reliable diskset.Mask) {
	targets = c.sets.Get(set).ResponsivePositions() &^ excluded
	reliable = c.sets.Get(set).WritablePositions() & targets
	if reliable.Count() < c.geometry.WriteQuorum() {
		targets = c.sets.Get(set).AllPositions()
	}
	return targets, reliable
}

// round tracks the timing of one request sent to many disks of a set.
type round struct {
	startedAt time.Time
	quorumAt  time.Time // zero until a write quorum has answered
}

// hasLagged reports whether the disks still pending are more than timeout behind
// the quorum. The allowance grows with the quorum's own latency, so that
// overload is not mistaken for a stall.
func (r round) hasLagged(timeout time.Duration) bool {
	return !r.quorumAt.IsZero() && time.Since(r.quorumAt) > timeout+2*r.quorumAt.Sub(r.startedAt)
}

// deactivateStragglers runs each PollInterval while the writer waits for stripe.
func (w *stripeWriter) deactivateStragglers(stripe *stripeWrite, acknowledged diskset.Mask) {
	c := w.client
	for position := range (w.active &^ acknowledged).Positions() {
		stream := &w.streams[position]
		if time.Since(stripe.startedAt) > message.LagTimeout/3 {
			stream.window.Poll()
		}
		// A required disk that still advances only slows the stream: a rewrite would add to its load.
		isAdvancing := stream.window.HasProgressedWithin(message.LagTimeout)
		if stream.stalledTime += message.PollInterval; isAdvancing {
			stream.stalledTime = 0
		}
		if stripe.hasLagged(message.LagTimeout) && !isAdvancing || stream.stalledTime > message.QuorumTimeout {
			c.sets.Get(w.set).Health[position].RecordFailure()
			w.deactivate(position, message.ErrDiskTimeout)
		} else if w.isDurable(acknowledged) {
			w.chargeSpareDisk(position, stripe.round, isAdvancing)
		}
	}
}

// chargeSpareDisk counts one PollInterval in which only this disk held up the stream. It drops the disk
// once such waits are a third of the time. A shorter wait costs less than the repair of the shard.
func (w *stripeWriter) chargeSpareDisk(position int, timing round, isAdvancing bool) {
	stream := &w.streams[position]
	stream.causedDelay += message.PollInterval
	allowedDelay := stragglerTimeout + time.Since(w.openedAt)/3
	if isAdvancing {
		// The queues of equally busy disks differ by about their length, and a repair would lengthen them all.
		allowedDelay += max(0, timing.quorumAt.Sub(timing.startedAt))
	}
	isBottleneck := stream.causedDelay > allowedDelay
	if isBottleneck || !w.client.caller.IsResponsive(w.set, position) {
		w.client.avoidStraggler(w.set, position)
		w.deactivate(position, message.ErrDiskTimeout)
	}
}

// lingerForSpares lets the pending disks commit their shards of a durable extent in the background.
func (w *stripeWriter) lingerForSpares(commit *stripeWrite, pending diskset.Mask) {
	time.AfterFunc(stragglerTimeout+time.Since(commit.startedAt), func() {
		for position := range pending.Positions() {
			if stream := &w.streams[position]; stream.ctx.Err() == nil {
				w.client.avoidStraggler(w.set, position)
				time.AfterFunc(lingerTimeout, func() { stream.cancel(nil) })
			}
		}
	})
}

// avoidStraggler keeps new extents off a disk until it commits a shard or its penalty ends, so that they
// have a usable spare and need no repair. Each avoided disk costs space, so few are.
func (c *Client) avoidStraggler(set, position int) {
	minWritableCount := max(c.geometry.WriteQuorum()+spareShardCount, c.geometry.DiskCount-maxAvoidedDisks)
	if members := c.sets.Get(set); members.WritablePositions().Count() > minWritableCount {
		members.Health[position].RecordFailure()
	}
}
