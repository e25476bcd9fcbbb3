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
	if b = wire.AppendBool(w.Versioning.Lock.Append(b), w.BypassesGovernance); !w.Versioning.Lock.IsEnabled {
		return b
	}
	if b = wire.AppendBool(w.Protection.Append(b), w.ProtectionChange != nil); w.ProtectionChange != nil {
		b = wire.AppendBool(message.AppendRevision(b, w.ProtectionChange.VersionID), w.ProtectionChange.SetsRetention)
	}
	return b
}

func readVersionFields(d *wire.Decoder, w *record.Write) {
	w.Versioning, w.DataIDs = protocol.ReadVersioning(d), d.Text()
	w.Condition.IfVersion = record.VersionRef{ID: message.ReadRevision(d), Stamp: message.ReadRevision(d)}
	for count := d.Int(record.MaxRemovalCount); count > 0; count-- {
		w.Removals = append(w.Removals, record.Removal{ID: message.ReadRevision(d), IfStamp: message.ReadRevision(d), KeepsCurrent: d.Bool()})
	}
	if w.Versioning.Lock, w.BypassesGovernance = protocol.ReadObjectLock(d), d.Bool(); !w.Versioning.Lock.IsEnabled {
		return
	}
	if w.Protection = protocol.ReadProtection(d); d.Bool() {
		w.ProtectionChange = &record.ProtectionChange{VersionID: message.ReadRevision(d), SetsRetention: d.Bool()}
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
