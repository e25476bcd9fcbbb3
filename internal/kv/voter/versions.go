package voter

import (
	"cmp"
	"context"
	"fmt"

	"skerry/internal/base/wire"
	"skerry/internal/format/errcode"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
)

// GetVersioning returns the newest versioning state of scope that the disk knows.
func (v *Voter) GetVersioning(scope string) protocol.Versioning {
	return v.scopes.get(scope).Versioning
}

// checkVersioning refuses a write in scope that was made under an outdated state. assumed may be nil.
func (v *Voter) checkVersioning(scope string, assumed *protocol.Versioning) error {
	if scope != "" && assumed != nil && assumed.IsOutdatedBy(v.GetVersioning(scope)) {
		return errcode.VersioningOutdated
	}
	return nil
}

// EncodeVersioningStates returns the argument of a joining peer's AdoptVersioningStates.
func (v *Voter) EncodeVersioningStates() (encoded []byte) {
	v.scopes.mutex.RLock()
	defer v.scopes.mutex.RUnlock()
	for name, scope := range v.scopes.scopes {
		if scope.Versioning.Mode != protocol.VersioningOff {
			encoded = scope.Versioning.Append(wire.AppendString(encoded, name))
		}
	}
	return encoded
}

// AdoptVersioningStates must precede JoinSet, for each reply of its round. The disk then refuses outdated
// writes like one that has lost nothing, although it accepts writes long before it has copied the scope records.
func (v *Voter) AdoptVersioningStates(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	v.scopes.mutex.Lock()
	defer v.scopes.mutex.Unlock()
	for d := wire.NewDecoder(encoded); d.Len() > 0; {
		name, versioning := d.Text(), protocol.ReadVersioning(d)
		if d.Err() != nil {
			return d.Err()
		}
		scope := v.scopes.scopes[name]
		scope.Versioning = scope.Versioning.SelectNewer(versioning)
		v.scopes.scopes[name] = scope
	}
	return nil
}

// handleFenceVersioning adopts a state that W disks have stored. A later incarnation adopts it from them.
func (v *Voter) handleFenceVersioning(c Call, body []byte) error {
	if _, err := v.getTableForAnySender(wire.NewDecoder(body), false); err != nil {
		return err
	}
	if err := v.AdoptVersioningStates(body); err != nil {
		return errcode.Malformed
	}
	c.Reply(nil, nil)
	return nil
}

// storeRows stores the rows of commit, which then makes them durable. The caller holds the head's shard of the lock table.
func (v *Voter) storeRows(commit *message.WriteRequest, rows []message.Row) error {
	if len(rows) == 0 {
		return nil
	}
	if err := v.checkWrite(commit); err != nil {
		return err
	}
	for _, row := range rows {
		if !recordname.IsRow(row.Key) || recordname.FindHead(row.Key) != recordname.FindHead(commit.Key) {
			return fmt.Errorf("key=%q is no row of key=%q: %w", row.Key, commit.Key, errcode.Malformed)
		}
		row.Record.Flags |= revisioned.Marked | commit.Record.Flags&revisioned.Essential
		err := v.tombstones.recordWrite(row.Key, func() error {
			return v.options.Writes.PutRow(row.Key, row.Record, row.Shard, revisioned.Change{Key: commit.Key, Revision: commit.Record.Revision})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// handleImportRow stores a row that a move has read in its source. The row keeps its revision, so it replaces no later change.
func (v *Voter) handleImportRow(c Call, body []byte) error {
	d := wire.NewDecoder(body)
	purgeEpoch, rows := d.Uvarint(), message.ReadWriteTrailer(d).Rows
	table, err := v.getTableForAnySender(d, false)
	if err != nil || len(rows) != 1 {
		return cmp.Or[error](err, errcode.Malformed)
	}
	commit := message.WriteRequest{Key: rows[0].Key, PurgeEpoch: purgeEpoch, Record: rows[0].Record}
	if err := table.AcceptCopy(recordname.FindHead(commit.Key), revisioned.Revision{}, func() error { return v.storeRows(&commit, rows) }); err != nil {
		return err
	}
	v.hasRecords.Store(true)
	v.Serve(c, func() ([]byte, error) { return nil, v.store.Sync(context.Background()) })
	return nil
}
