package message

import (
	"skerry/internal/base/buffer"
	"skerry/internal/base/erasure"
	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
)

// Row is one disk's part of a row.
type Row struct {
	Key    string
	Record revisioned.Record
	Shard  []byte
}

// WriteTrailer follows the shard of a WriteRequest. A request without one has no rows, and was made under the zero protocol.Versioning.
type WriteTrailer struct {
	// Versioning is nil if the revision is right under any versioning state.
	Versioning *protocol.Versioning
	// Rows are stored before the revision.
	Rows []Row
}

var defaultVersioning protocol.Versioning

// ReadWriteTrailer decodes a value written by TrailerEncoder.Append. The result aliases the input of d.
func ReadWriteTrailer(d *wire.Decoder) (t WriteTrailer) {
	if d.Len() == 0 {
		return WriteTrailer{Versioning: &defaultVersioning}
	}
	if d.Bool() {
		t.Versioning = new(protocol.ReadVersioning(d))
	}
	for count := d.Count(); count > 0 && d.Err() == nil; count-- {
		t.Rows = append(t.Rows, Row{Key: d.Text(), Record: readRecord(d), Shard: d.Bytes()})
	}
	return t
}

// TrailerEncoder builds the WriteTrailer of each disk.
type TrailerEncoder struct {
	Versioning *protocol.Versioning
	rows       []encodedRow
}

type encodedRow struct {
	head    []byte
	shards  [][]byte // nil without data
	backing []byte
}

// AddRow adds the row key with data.
func (e *TrailerEncoder) AddRow(codec *erasure.Codec, key string, record revisioned.Record, data []byte) {
	row := encodedRow{head: appendRecord(wire.AppendString(nil, key), &record)}
	if len(data) > 0 {
		row.shards, row.backing = codec.Encode(data, int(record.DataShards))
	}
	e.rows = append(e.rows, row)
}

// Append appends the trailer for the disk at position.
func (e *TrailerEncoder) Append(b []byte, position int) []byte {
	if b = wire.AppendBool(b, e.Versioning != nil); e.Versioning != nil {
		b = e.Versioning.Append(b)
	}
	b = wire.AppendInt(b, len(e.rows))
	for _, row := range e.rows {
		var shard []byte
		if row.shards != nil {
			shard = row.shards[position]
		}
		b = wire.AppendBytes(append(b, row.head...), shard)
	}
	return b
}

// Release recycles the buffers of the shards. It accepts a nil receiver.
func (e *TrailerEncoder) Release() {
	if e == nil {
		return
	}
	for _, row := range e.rows {
		buffer.Put(row.backing)
	}
}
