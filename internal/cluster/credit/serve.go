package credit

import (
	"math"
	"time"

	"skerry/internal/base/fair"
	"skerry/internal/base/growing"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
)

const (
	// maxByteCount bounds each count in a message, so that no sum of them overflows.
	maxByteCount = 1 << 40
	maxDuration  = time.Hour
)

// Supply is what a disk can accept at present.
type Supply struct {
	// Bytes may be in flight from all senders together.
	Bytes int64
	// IdleTime has passed since the disk last completed a write of any sender.
	IdleTime time.Duration
	// HoldTime is how long a completed write keeps its credit. It limits the rate of writes without adding to their latency.
	HoldTime time.Duration
}

// Serve answers the requests of Windows with method. It must precede Transport.Start. getSupply must not block.
func Serve(peers *transport.Transport, sets *quorum.Sets, method rpc.Method, getSupply func(set int) (Supply, error)) {
	var ledgers growing.Array[ledger] // by set
	peers.Handle(method, func(request *transport.Request) {
		body := wire.NewDecoder(request.Payload.Bytes)
		set, _, err := quorum.ReadPrefix(body, sets)
		requested := readDemands(body)
		if err == nil {
			err = body.Err()
		}
		var supply Supply
		if err == nil {
			supply, err = getSupply(set.Index)
		}
		if err != nil {
			request.Fail(err)
			return
		}
		supply.Bytes = ledgers.At(set.Index).grantCredit(request.From, requested, supply.Bytes, time.Now())
		request.Reply(appendSupply(nil, supply))
	})
}

func appendDemands(b []byte, requested demands) []byte {
	b = wire.AppendInt(b, len(requested))
	for owner, byteCount := range requested {
		b = wire.AppendInt(wire.AppendInt(b, int(owner)), int(min(byteCount, maxByteCount)))
	}
	return b
}

func readDemands(d *wire.Decoder) demands {
	requested := demands{}
	for range d.Count() {
		owner := fair.Owner(d.Int(math.MaxUint32))
		requested[owner] = int64(d.Int(maxByteCount))
	}
	return requested
}

func appendSupply(b []byte, supply Supply) []byte {
	b = wire.AppendInt(b, int(supply.Bytes))
	return appendDuration(appendDuration(b, supply.IdleTime), supply.HoldTime)
}

func readSupply(d *wire.Decoder) Supply {
	return Supply{Bytes: int64(d.Int(maxByteCount)), IdleTime: readDuration(d), HoldTime: readDuration(d)}
}

func appendDuration(b []byte, duration time.Duration) []byte {
	return wire.AppendInt(b, int(min(max(duration, 0), maxDuration).Microseconds()))
}

func readDuration(d *wire.Decoder) time.Duration {
	return time.Duration(d.Int(int(maxDuration.Microseconds()))) * time.Microsecond
}
