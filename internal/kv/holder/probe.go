package holder

import (
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
)

// probe reads no key. Disks answer it even if they do not vote yet, as they accept writes.
type probe struct{}

func (probe) AppendRequest(b []byte, _, _ int) (head, tail []byte) {
	request := message.ReadRequest{Detail: message.DetailRevisions}
	return request.Append(b), nil
}

func (probe) ReadReply(int, *wire.Decoder) {}

func (probe) IsComplete(diskset.Mask) bool { return true }

// checkWriteQuorum prevents a recovery whose commit would fail like an earlier one. Without a write quorum,
// each attempt would leave another revision on the remaining disks, which every later recovery reads.
func (a *acquisition) checkWriteQuorum() error {
	if len(a.candidates) < 2 || a.candidates[0].IsMarked() || a.candidates[1].IsMarked() {
		return nil
	}
	var round quorum.Round
	return round.Run(a.set, quorum.Plan{
		Class: transport.Small, Method: rpc.ReadRecords, Initial: a.set.DiskCount, Minimum: a.set.WriteQuorum(), FailsOnSilence: !a.isForced,
	}, probe{}).Err
}
