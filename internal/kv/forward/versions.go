package forward

import (
	"bytes"

	"skerry/internal/base/wire"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// The fields in this file are sent only for buckets with versioning, or for requests that name a version.

func hasVersionFields(w *record.Write) bool {
	return w.Versioning != protocol.Versioning{} || w.DataIDs != "" || len(w.Removals) > 0 || w.Condition.IfVersion != record.VersionRef{}
}

func appendVersionFields(b []byte, w *record.Write) []byte {
	b = wire.AppendString(w.Versioning.Append(b), w.DataIDs)
	b = message.AppendRevision(message.AppendRevision(b, w.Condition.IfVersion.ID), w.Condition.IfVersion.Stamp)
	b = wire.AppendInt(b, len(w.Removals))
	for _, removal := range w.Removals {
		b = wire.AppendBool(message.AppendRevision(message.AppendRevision(b, removal.ID), removal.IfStamp), removal.KeepsCurrent)
	}
	return b
}

func readVersionFields(d *wire.Decoder, w *record.Write) {
	w.Versioning, w.DataIDs = protocol.ReadVersioning(d), d.Text()
	w.Condition.IfVersion = record.VersionRef{ID: message.ReadRevision(d), Stamp: message.ReadRevision(d)}
	for count := d.Int(record.MaxRemovalCount); count > 0; count-- {
		w.Removals = append(w.Removals, record.Removal{ID: message.ReadRevision(d), IfStamp: message.ReadRevision(d), KeepsCurrent: d.Bool()})
	}
}

func (r *Reply) appendVersionFields(b []byte, state *record.State, withHead bool) []byte {
	var head *record.Head
	if withHead {
		head = state.Head
	}
	return wire.AppendBytes(r.Result.Append(b, state.Revision), record.AppendVersionFields(nil, &state.Value, head))
}

func (r *Reply) readVersionFields(d *wire.Decoder) {
	r.Result = record.ReadResult(d, r.Value.Revision)
	fields := wire.NewDecoder(bytes.Clone(d.Bytes()))
	if record.ReadVersionFields(fields, &r.Value); fields.Err() != nil {
		d.Fail()
	}
}
