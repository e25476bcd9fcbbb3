package message

import (
	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
)

// RecordOverheadBytes bounds the encoding of a record apart from its header and shard.
const RecordOverheadBytes = 40

// AppendRevision appends the encoding of v to b.
func AppendRevision(b []byte, v revisioned.Revision) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(b, v.Token), v.Sequence)
}

// ReadRevision decodes a value written by AppendRevision.
func ReadRevision(d *wire.Decoder) revisioned.Revision {
	return revisioned.Revision{Token: d.Uvarint(), Sequence: d.Uvarint()}
}

// maxShardSize bounds an inline shard on the wire.
const maxShardSize = 4 << 20

func appendRecord(b []byte, r *revisioned.Record) []byte {
	b = append(AppendRevision(b, r.Revision), byte(r.Flags), r.DataShards)
	return wire.AppendBytes(wire.AppendInt(b, int(r.ShardSize)), r.Header)
}

func readRecord(d *wire.Decoder) revisioned.Record {
	return revisioned.Record{
		Revision: ReadRevision(d), Flags: revisioned.Flags(d.Byte()), DataShards: d.Byte(),
		ShardSize: uint32(d.Int(maxShardSize)), Header: d.Bytes(),
	}
}

// AppendChanges appends the encoding of changes to b.
func AppendChanges(b []byte, changes []revisioned.Change) []byte {
	b = wire.AppendInt(b, len(changes))
	for _, change := range changes {
		b = append(AppendRevision(wire.AppendString(b, change.Key), change.Revision), byte(change.Flags))
	}
	return b
}

// ReadChanges decodes a value written by AppendChanges.
func ReadChanges(d *wire.Decoder) (changes []revisioned.Change) {
	for count := d.Count(); count > 0 && d.Err() == nil; count-- {
		changes = append(changes, revisioned.Change{Key: d.Text(), Revision: ReadRevision(d), Flags: revisioned.Flags(d.Byte())})
	}
	return changes
}
