package message

import (
	"skerry/internal/base/wire"
	"skerry/internal/format/versioned"
)

// RecordOverheadBytes bounds the encoding of a record apart from its header and shard.
const RecordOverheadBytes = 40

// AppendVersion appends the encoding of v to b.
func AppendVersion(b []byte, v versioned.Version) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(b, v.Token), v.Sequence)
}

// ReadVersion decodes a value written by AppendVersion.
func ReadVersion(d *wire.Decoder) versioned.Version {
	return versioned.Version{Token: d.Uvarint(), Sequence: d.Uvarint()}
}

// maxShardSize bounds an inline shard on the wire.
const maxShardSize = 4 << 20

func appendRecord(b []byte, r *versioned.Record) []byte {
	b = append(AppendVersion(b, r.Version), byte(r.Flags), r.DataShards)
	return wire.AppendBytes(wire.AppendInt(b, int(r.ShardSize)), r.Header)
}

func readRecord(d *wire.Decoder) versioned.Record {
	return versioned.Record{
		Version: ReadVersion(d), Flags: versioned.Flags(d.Byte()), DataShards: d.Byte(),
		ShardSize: uint32(d.Int(maxShardSize)), Header: d.Bytes(),
	}
}

// AppendChanges appends the encoding of changes to b.
func AppendChanges(b []byte, changes []versioned.Change) []byte {
	b = wire.AppendInt(b, len(changes))
	for _, change := range changes {
		b = append(AppendVersion(wire.AppendString(b, change.Key), change.Version), byte(change.Flags))
	}
	return b
}

// ReadChanges decodes a value written by AppendChanges.
func ReadChanges(d *wire.Decoder) (changes []versioned.Change) {
	for count := d.Count(); count > 0 && d.Err() == nil; count-- {
		changes = append(changes, versioned.Change{Key: d.Text(), Version: ReadVersion(d), Flags: versioned.Flags(d.Byte())})
	}
	return changes
}
