package quota

import (
	"context"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/format"
	"skerry/internal/format/rpc"
)

// callTimeout bounds the wait for a server that stalls, beyond the time that its answer may take.
const callTimeout = 300 * time.Millisecond

func (e *Enforcer) selectCoordinator(bucket string) int {
	return e.transport.SelectResponsiveServer(xxh3.HashString(bucket), format.Protocol5)
}

func (e *Enforcer) callCoordinator(ctx context.Context, bucket string, size int64) (decision, error) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout+callTimeout)
	defer cancel()
	request := wire.AppendInt(wire.AppendString(nil, bucket), int(size))
	reply, err := e.transport.Call(ctx, e.selectCoordinator(bucket), transport.Small, rpc.ReserveQuota, request)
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
func (e *Enforcer) sumActiveBytes(ctx context.Context) map[string]int64 {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	totals := map[string]int64{}
	// The writes of a gateway that does not answer are unlikely to finish.
	for _, reply := range e.transport.CallResponsiveServers(ctx, format.Protocol5, rpc.ListActiveBytes, nil) {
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
