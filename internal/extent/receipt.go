package extent

import (
	"encoding/binary"

	"skerry/internal/cluster/quorum"
)

// Receipt records which disks acknowledged their shard of a part, and as which incarnation. Hours can
// pass before the upload is completed, and Confirm then needs evidence about disks whose server is down.
//
// It is empty, or has receiptEntrySize bytes for each position: the low bits of the incarnation's
// random nonce, or zeros for a disk that did not acknowledge.
type Receipt string

const receiptEntrySize = 4

// newReceipt takes the state of the set from before the write, so that no wipe after an
// acknowledgment can share its incarnation.
func newReceipt(state *quorum.SetState, acknowledged quorum.Mask, diskCount int) Receipt {
	encoded := make([]byte, diskCount*receiptEntrySize)
	for position := range acknowledged.Positions() {
		binary.LittleEndian.PutUint32(encoded[position*receiptEntrySize:], uint32(state.Incarnations[position]))
	}
	return Receipt(encoded)
}

// findUnchangedDisks returns the disks that acknowledged, and have not since been restarted,
// replaced or declared lost.
func (r Receipt) findUnchangedDisks(state *quorum.SetState) (unchanged quorum.Mask) {
	for position := range min(len(r)/receiptEntrySize, quorum.MaxDiskCount) {
		nonce := binary.LittleEndian.Uint32([]byte(r[position*receiptEntrySize:][:receiptEntrySize]))
		if nonce != 0 && nonce == uint32(state.Incarnations[position]) {
			unchanged |= quorum.MaskOf(position)
		}
	}
	return unchanged
}

// findAbsentHolders returns the disks on unresponsive servers that still count as holding their shard
// of e. Such a shard is as durable as one whose server stops just after the commit. answered is a write
// quorum, which knows the incarnation of every disk that has joined the set, and fenced is its subset.
//
// Garbage collection removes a shard only after it has fenced a write quorum. Either an answering
// disk then shows the fence, or at most ParityCount of them still hold a shard. With more data shards
// than that, the extent can be neither repaired nor confirmed.
func (s *Service) findAbsentHolders(set int, e Extent, answered, fenced quorum.Mask) quorum.Mask {
	if fenced != 0 || e.DataShards <= s.geometry.ParityCount {
		return 0
	}
	return e.Receipt.findUnchangedDisks(s.sets[set].View.State()) &^ answered &^ s.sets[set].ResponsivePositions()
}
