package holder

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"skerry/internal/base/fair"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// RowIndex reads rows without their Data, from V voting disks of each set that has their slot.
type RowIndex interface {
	// ReadRows returns the newest revision of each of the rows names, which belong to one key. That of an absent row is zero.
	ReadRows(ctx context.Context, names []string) ([]revisioned.Record, error)
	Scan(ctx context.Context, request record.ScanRequest) (entries []record.ScanEntry, truncated bool, err error)
}

var errNullVersionReplaced = wrapUnavailable(errors.New("the null version was replaced during the read"))

// rowReader is the record.RowReader of one key.
type rowReader struct {
	key *keyState
	ctx context.Context
}

func (r *rowReader) ReadRows(ids []record.VersionID) ([]record.Value, error) {
	names := make([]string, len(ids))
	for index, id := range ids {
		names[index] = recordname.FormatVersion(r.key.key.Name, id)
	}
	rows, err := r.key.holder.rows.ReadRows(r.ctx, names)
	if err != nil {
		return nil, wrapUnavailable(err)
	}
	values := make([]record.Value, len(ids))
	for index, row := range rows {
		if row.Revision.IsZero() || row.Flags&revisioned.Tombstone != 0 {
			continue
		}
		if values[index], err = record.ParseValue(row); err != nil {
			return nil, wrapUnavailable(err)
		}
		if values[index].Version.ID != ids[index] {
			return nil, wrapUnavailable(fmt.Errorf("row=%q has versionID=%v", names[index], values[index].Version.ID))
		}
	}
	return values, nil
}

func (r *rowReader) FindNewestRow(limit record.VersionID, accept func(record.VersionID) bool) (record.Value, error) {
	name := r.key.key.Name
	request := record.ScanRequest{
		IsSingleSlot: true, Prefix: recordname.FormatRowPrefix(recordname.KindVersion, name), StartAt: recordname.FormatVersion(name, limit) + "\x00", Limit: 1,
	}
	for {
		entries, isTruncated, err := r.key.holder.rows.Scan(r.ctx, request)
		if err != nil {
			return record.Value{}, wrapUnavailable(err)
		}
		if index := slices.IndexFunc(entries, func(entry record.ScanEntry) bool { return accept(entry.Value.Version.ID) }); index >= 0 {
			return entries[index].Value, nil
		}
		if !isTruncated {
			return record.Value{}, nil
		}
		request.StartAt, request.Limit = entries[len(entries)-1].Key.Name+"\x00", record.MaxRemovalCount
	}
}

func (r *rowReader) LoadRow(row record.Value) (record.Value, error) {
	return r.key.holder.loadRow(r.ctx, recordname.FormatVersion(r.key.key.Name, row.Version.ID), row.Revision)
}

// loadRow returns one revision of the row name with its Data. During a move, either set may have it.
func (h *Holder) loadRow(ctx context.Context, name string, revision revisioned.Revision) (record.Value, error) {
	layout := h.sets.Layout.Current()
	key := record.Key{Name: name}.Relocate(layout)
	plan := quorum.Plan{Class: transport.Small, Initial: h.sets.Get(key.Set).InlineDataShards(), HedgeCount: 1, Latency: &h.latency.rowShards}
	state, err := h.fetchRevision(ctx, key, revision, plan)
	if role, move := key.FindRole(layout); err != nil && role == protocol.Importer {
		state, err = h.fetchRevision(ctx, record.Key{Set: move.Source, Name: name}, revision, plan)
	}
	if err != nil {
		return record.Value{}, err
	}
	return state.Value, nil
}

// answerVersionRead answers a read by ID, from a head that was the newest at some time after the read arrived.
func (k *keyState) answerVersionRead(held *heldLock, head *record.State, op *operation) {
	value, location := head.LocateVersion(op.VersionID)
	switch {
	case location == record.VersionIsAbsent:
		op.answer(k.newReply(held, record.ErrNotFound), nil)
	case location == record.VersionMayBeInRow:
		k.holder.workers.Go(func() { k.answerFromRow(held, value.Version.ID, op) })
	case op.WithData && len(value.Data) != value.DataSize:
		k.holder.workers.Go(func() { k.loadAndAnswer(held, head, op) })
	default:
		k.answerWithVersion(held, value, op)
	}
}

// answerFromRow may find a later change than the head had, which was committed during the read too.
func (k *keyState) answerFromRow(held *heldLock, id record.VersionID, op *operation) {
	rows := rowReader{key: k, ctx: op.caller.Context()}
	found, err := rows.ReadRows([]record.VersionID{id})
	if err == nil && op.WithData && !found[0].HasData() {
		found[0], err = rows.LoadRow(found[0])
	}
	switch {
	case err != nil:
		op.fail(err)
	case !found[0].Version.ID.IsZero():
		k.answerWithVersion(held, found[0], op)
	case op.VersionID == record.NullVersionID:
		op.fail(errNullVersionReplaced) // The key may always have had one. The gateway repeats the read.
	default:
		op.answer(k.newReply(held, record.ErrNotFound), nil)
	}
}

func (k *keyState) answerWithVersion(held *heldLock, value record.Value, op *operation) {
	value.Head = nil
	state := &record.State{Value: value, Exists: !value.Version.IsDeleteMarker}
	state.Encode(k.key.Name, 0)
	reply := k.newReply(held, nil)
	if !state.Exists {
		reply.Err = record.ErrNotFound
	}
	op.answer(reply, state)
}

// rowImport writes one row to the disks of the destination of a move.
type rowImport struct {
	round      quorum.Round
	purgeEpoch uint64
	trailer    message.TrailerEncoder
}

func (r *rowImport) AppendRequest(b []byte, position, _ int) (head, tail []byte) {
	return r.trailer.Append(wire.AppendUvarint(b, r.purgeEpoch), position), nil
}

func (r *rowImport) ReadReply(int, *wire.Decoder) {}
func (r *rowImport) IsComplete(diskset.Mask) bool { return true }

// ImportRow stores the newest revision of the row name on W disks of the set that imports its slot. It takes no lock.
func (h *Holder) ImportRow(ctx context.Context, name string, known record.KnownData) error {
	set := h.sets.Get(record.Key{Name: name}.Relocate(h.sets.Layout.Current()).Set)
	// A removal that the read misses is purged under a later floor, so a paused import cannot undo it.
	r := &rowImport{purgeEpoch: set.View.State().PurgeFloor}
	rows, err := h.rows.ReadRows(ctx, []string{name})
	if err != nil || rows[0].Revision.IsZero() || rows[0].Flags&revisioned.Tombstone != 0 {
		return err
	}
	row := rows[0]
	value, err := record.ParseValue(row)
	if err == nil && known.Revision == row.Revision && len(known.Data) == value.DataSize {
		value.Data = known.Data
	} else if err == nil && !value.HasData() {
		value, err = h.loadRow(fair.WithOwner(ctx, fair.Move), name, row.Revision)
	}
	if err != nil {
		return err
	}
	row.Flags &^= revisioned.NoShard | revisioned.HasBody
	r.trailer.AddRow(h.codec, name, row, value.Data)
	defer r.trailer.Release()
	err = r.round.Run(set, quorum.Plan{
		Class: transport.Small, Method: rpc.ImportRow, Initial: set.DiskCount, Minimum: set.WriteQuorum(),
		OnReply: func(int, error) {
			if accepted, outstanding := r.round.GetProgress(); outstanding&set.ResponsivePositions() == 0 {
				mark := message.MarkRequest{Subject: message.MarksOnlyRows, Key: name, Revision: row.Revision, Acknowledged: accepted}
				set.Notify(accepted, rpc.MarkRecord, mark.Append(set.AppendPrefix(nil)), false)
			}
		},
	}, r).Err
	if quorum.CountCauses(err, errcode.DiskFull) > set.ParityCount {
		return record.ErrFull
	}
	if err != nil {
		return wrapUnavailable(fmt.Errorf("import row=%q: %w", name, err))
	}
	return nil
}
