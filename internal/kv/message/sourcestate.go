package message

import (
	"skerry/internal/base/wire"
	"skerry/internal/format/diskset"
)

// SourceState describes the replying disk. It is the first byte of every reply that catch-up reads.
type SourceState uint8

// The bits of a SourceState have the meaning of the fields of protocol.Sources.
const (
	SourceVoting SourceState = 1 << iota
	SourceBlank
	SourceHasRecords
)

// AfterPurge counts a disk that precedes a completed purge as blank, which it is about to become.
func (state SourceState) AfterPurge(epochs diskset.DiskEpochs, purgeFloor uint64) SourceState {
	if epochs.PurgeEpoch < purgeFloor {
		return SourceBlank | state&SourceHasRecords
	}
	return state
}

// ReadSourceState decodes the first byte of a reply.
func ReadSourceState(d *wire.Decoder) SourceState { return SourceState(d.Byte()) }

// ReadIsVoting decodes the first byte of a reply to rpc.ReadRecords.
func ReadIsVoting(d *wire.Decoder) bool { return ReadSourceState(d)&SourceVoting != 0 }
