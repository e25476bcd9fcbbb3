package quota

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/format"
	"skerry/internal/format/rpc"
	"skerry/internal/storage/disk"
)

const (
	// inheritanceInterval bounds the grants that are lost with a coordinator while no server can measure.
	inheritanceInterval = time.Second
	// ledgersStateName is the state value in which each disk has the result of its server's encodeLedgers.
	ledgersStateName = "quota-ledgers"
)

// ledgerList is a decoded result of encodeLedgers.
type ledgerList struct {
	summaries  map[string]summary // by bucket
	isMeasured bool
	listTime   int64 // see measurement
}

// inheritLedgers replaces an overdue measurement by the highest claims of the peers. A server that starts while a set
// has no quorum thus learns the quotas, and a coordinator does not grant again what its predecessor has granted.
// If no server has measured since its start, the ledgers on the local disks count like those of a peer.
func (e *Enforcer) inheritLedgers(ctx context.Context) {
	previous := e.current.Load()
	if time.Now().Before(previous.overdueTime) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var sources []ledgerList
	hasMeasurement := previous.number > 0
	for _, reply := range e.transport.CallResponsiveServers(ctx, format.OldestProtocol, rpc.ListQuotaLedgers, nil) {
		source := decodeLedgers(reply)
		sources = append(sources, source)
		hasMeasurement = hasMeasurement || source.isMeasured
	}
	if !hasMeasurement {
		for _, store := range e.listStores() {
			sources = append(sources, decodeLedgers(store.State(ledgersStateName)))
		}
	}
	slices.SortStableFunc(sources, func(a, b ledgerList) int { return cmp.Compare(b.listTime, a.listTime) })

	e.publishMutex.Lock()
	defer e.publishMutex.Unlock()
	next := *e.current.Load()
	if next.number != previous.number {
		return
	}
	next.ledgers = maps.Collect(maps.All(next.ledgers))
	for _, source := range sources {
		order := cmp.Compare(source.listTime, next.listTime)
		if next.number > 0 {
			order-- // A server that has listed the quotas itself only adds or lowers one, and only from a later listing.
		}
		if order > 0 {
			next.listTime = source.listTime
			maps.DeleteFunc(next.ledgers, func(bucket string, _ *ledger) bool {
				_, isListed := source.summaries[bucket]
				return !isListed
			})
		}
		for bucket, peer := range source.summaries {
			if order >= 0 || next.ledgers[bucket] != nil {
				next.ledgers[bucket] = e.obtainLedgerLocked(bucket)
				next.ledgers[bucket].inheritSummary(peer, order)
			}
		}
	}
	e.current.Store(&next)
}

// storeLedgers writes the ledgers to each local disk that has different ones.
func (e *Enforcer) storeLedgers() {
	current := e.current.Load()
	if current.listTime == 0 && len(current.ledgers) == 0 {
		return // The disks may know more.
	}
	encoded := current.encodeLedgers()
	for _, store := range e.listStores() {
		stored := store.State(ledgersStateName)
		if !bytes.Equal(stored, encoded) && (stored != nil || len(current.ledgers) > 0) {
			_ = store.SetState(ledgersStateName, encoded) // The next call repeats it.
		}
	}
}

// listStores returns the open local disks.
func (e *Enforcer) listStores() (stores []*disk.Store) {
	for _, local := range e.options.ListDisks() {
		if local.Store != nil {
			stores = append(stores, local.Store)
		}
	}
	return stores
}

func (e *Enforcer) handleLedgers(caller *transport.Request) {
	caller.Reply(e.current.Load().encodeLedgers())
}

func (m *measurement) encodeLedgers() (encoded []byte) {
	for _, bucket := range slices.Sorted(maps.Keys(m.ledgers)) {
		own := m.ledgers[bucket].getSummary()
		encoded = wire.AppendString(wire.AppendBool(encoded, true), bucket)
		for _, size := range []int64{own.maxBytes, own.storedBytes, own.claimedBytes} {
			encoded = wire.AppendInt(encoded, int(size))
		}
	}
	encoded = wire.AppendBool(wire.AppendBool(encoded, false), m.number > 0)
	return wire.AppendUint64(encoded, uint64(m.listTime))
}

// decodeLedgers returns the zero value for invalid input. The fields after the summaries are optional.
func decodeLedgers(encoded []byte) ledgerList {
	d, list := wire.NewDecoder(encoded), ledgerList{summaries: map[string]summary{}}
	for d.Bool() {
		bucket := d.Text()
		list.summaries[bucket] = summary{maxBytes: readSize(d), storedBytes: readSize(d), claimedBytes: readSize(d)}
	}
	if d.Len() > 0 {
		list.isMeasured = d.Bool()
	}
	if d.Len() > 0 {
		list.listTime = int64(d.Uint64())
	}
	if d.Err() != nil {
		return ledgerList{}
	}
	return list
}
