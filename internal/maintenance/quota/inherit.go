package quota

import (
	"context"
	"maps"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/format"
	"skerry/internal/format/rpc"
)

// inheritanceInterval bounds the grants that are lost with a coordinator while no server can measure.
const inheritanceInterval = time.Second

// inheritLedgers replaces an overdue measurement by the highest claims of the peers. A server that starts while a set
// has no quorum thus learns the quotas, and a coordinator does not grant again what its predecessor has granted.
func (e *Enforcer) inheritLedgers(ctx context.Context) {
	previous := e.current.Load()
	if e.transport.GetFormatVersion() < format.Version4 || time.Now().Before(previous.overdueTime) || previous.number > 0 && len(previous.ledgers) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	replies := e.transport.CallResponsiveServers(ctx, format.Protocol5, rpc.ListQuotaLedgers, nil)

	e.publishMutex.Lock()
	defer e.publishMutex.Unlock()
	next := *e.current.Load()
	if next.number != previous.number {
		return
	}
	next.ledgers = maps.Collect(maps.All(next.ledgers))
	for _, reply := range replies {
		for d := wire.NewDecoder(reply); d.Bool(); {
			bucket := d.Text()
			peer := summary{maxBytes: readSize(d), storedBytes: readSize(d), claimedBytes: readSize(d)}
			// A server that has listed the quotas itself does not adopt one that a peer may have failed to remove.
			if d.Err() == nil && (next.number == 0 || next.ledgers[bucket] != nil) {
				next.ledgers[bucket] = e.obtainLedgerLocked(bucket)
				next.ledgers[bucket].inheritSummary(peer)
			}
		}
	}
	e.current.Store(&next)
}

func (e *Enforcer) handleLedgers(caller *transport.Request) {
	var reply []byte
	for bucket, limited := range e.current.Load().ledgers {
		own := limited.getSummary()
		reply = wire.AppendString(wire.AppendBool(reply, true), bucket)
		for _, size := range []int64{own.maxBytes, own.storedBytes, own.claimedBytes} {
			reply = wire.AppendInt(reply, int(size))
		}
	}
	caller.Reply(wire.AppendBool(reply, false))
}
