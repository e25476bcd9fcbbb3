package quota

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"skerry/internal/base/clock"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/format"
	"skerry/internal/format/rpc"
)

const (
	// callTimeout bounds the wait for a server that stalls, beyond the time that its answer may take.
	callTimeout = 300 * time.Millisecond
	// retryDelay precedes the repetition of a failed reservation.
	retryDelay = 20 * time.Millisecond
)

// selectCoordinator skips the peers that cannot measure.
func (e *Enforcer) selectCoordinator(bucket string) int {
	candidates := e.transport.ListResponsiveServers(format.OldestProtocol)
	for {
		server := e.transport.SelectServer(candidates, xxh3.HashString(bucket))
		if server == e.transport.Self() || !e.sets.IsServerCutOff(server) {
			return server
		}
		candidates = slices.DeleteFunc(candidates, func(candidate int) bool { return candidate == server })
	}
}

// hasSubstituteCoordinator reports whether this server has skipped a coordinator of bucket, which others may still reach.
func (e *Enforcer) hasSubstituteCoordinator(bucket string) bool {
	return !e.transport.HasHighestScore(e.selectCoordinator(bucket), xxh3.HashString(bucket))
}

// callCoordinator asks the next coordinator as soon as one stops being responsive. The last candidate is this server.
func (e *Enforcer) callCoordinator(ctx context.Context, bucket string, size int64) (decision, error) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout+2*callTimeout)
	defer cancel()
	for {
		result, err := e.callServer(ctx, e.selectCoordinator(bucket), bucket, size)
		if err == nil || !clock.Sleep(ctx, retryDelay) {
			return result, err
		}
	}
}

func (e *Enforcer) callServer(ctx context.Context, coordinator int, bucket string, size int64) (decision, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unresponsive := e.transport.Health().WatchUnresponsive(coordinator)
	if !e.transport.Health().IsResponsive(coordinator) {
		cancel()
	}
	go func() {
		select {
		case <-unresponsive:
			cancel()
		case <-ctx.Done():
		}
	}()
	request := wire.AppendInt(wire.AppendString(nil, bucket), int(size))
	reply, err := e.transport.Call(ctx, coordinator, transport.Small, rpc.ReserveQuota, request)
	if err != nil {
		return decision{}, err
	}
	d := wire.NewDecoder(reply)
	result := decision{outcome: outcome(d.Int(int(blockedByReservations))), usedBytes: readSize(d), maxBytes: readSize(d)}
	return result, d.Err()
}

func (e *Enforcer) handleReservation(caller *transport.Request) {
	d := wire.NewDecoder(caller.Payload.Bytes)
	bucket := d.Text()
	size := readSize(d)
	if d.Err() != nil {
		caller.Fail(d.Err())
		return
	}
	// The gateways' maxWaiterCount bounds these goroutines, and each ends with its connection.
	go func() {
		result := e.reserveBytes(caller.Context(), bucket, size)
		reply := wire.AppendInt(nil, int(result.outcome))
		reply = wire.AppendInt(reply, int(result.usedBytes))
		caller.Reply(wire.AppendInt(reply, int(result.maxBytes)))
	}()
}

// sumActiveBytes returns, by bucket, the size of the writes in progress on the gateways that answer.
// Any other gateway confirms its writes before it commits them.
func (e *Enforcer) sumActiveBytes(ctx context.Context) map[string]int64 {
	replies := make([][]byte, e.transport.CountServers())
	var calls sync.WaitGroup
	for server := range replies {
		timeout := callTimeout
		if e.transport.Health().IsSilent(server) {
			timeout = propagationDelay // A gateway that has just resumed, and confirms a write, still counts as silent.
		}
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			replies[server], _ = e.transport.Call(ctx, server, transport.Small, rpc.ListActiveBytes, nil)
		})
	}
	calls.Wait()
	totals := map[string]int64{}
	for _, reply := range replies {
		d := wire.NewDecoder(reply)
		for d.Bool() {
			bucket := d.Text()
			totals[bucket] += readSize(d)
		}
	}
	return totals
}

func (e *Enforcer) handleActiveBytes(caller *transport.Request) {
	var reply []byte
	for bucket, limited := range e.current.Load().ledgers {
		if size := limited.activeBytes.Load(); size > 0 {
			reply = wire.AppendBool(reply, true)
			reply = wire.AppendInt(wire.AppendString(reply, bucket), int(size))
		}
	}
	caller.Reply(wire.AppendBool(reply, false))
}

func readSize(d *wire.Decoder) int64 { return int64(d.Int(math.MaxInt)) }
