package record_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// singleRow is a record.RowReader with one live row.
type singleRow struct{ row record.Value }

func (s singleRow) ReadRows(ids []record.VersionID) ([]record.Value, error) {
	values := make([]record.Value, len(ids))
	for index, id := range ids {
		if id == s.row.Version.ID {
			values[index] = s.row
		}
	}
	return values, nil
}

func (s singleRow) FindNewestRow(limit record.VersionID, accept func(record.VersionID) bool) (record.Value, error) {
	if id := s.row.Version.ID; id.Compare(limit) < 0 && accept(id) {
		return s.row, nil
	}
	return record.Value{}, nil
}

func (s singleRow) LoadRow(row record.Value) (record.Value, error) { return row, nil }

func TestVersionWhoseRemovalRowIsInFlightDoesNotBecomeCurrent(t *testing.T) {
	name := recordname.FormatObject("bucket", "key")
	var rows singleRow
	var stampCount uint64
	// startCommit returns the head that follows previous, without the entries of base.
	startCommit := func(previous, base *record.State, write record.Write) *record.State {
		write.Versioning = protocol.Versioning{Mode: protocol.VersioningEnabled, Epoch: 1}
		next, _, err := record.Apply(previous, record.History{Base: base, Rows: rows}, record.Change{Write: &write, Now: time.Unix(1, 0), DrawStamp: func() revisioned.Revision {
			stampCount++
			return revisioned.Revision{Token: 1, Sequence: stampCount}
		}})
		require.NoError(t, err)
		next.Revision = revisioned.Revision{Token: 1, Sequence: stampCount}
		next.TakeRows(name, base)
		return &next
	}
	first := startCommit(record.NewAbsentState(0), nil, record.Write{ETag: "first"})
	second := startCommit(first, first, record.Write{ETag: "second"})
	rows.row = record.Value{ETag: "first", Version: first.Version}
	committed := startCommit(second, second, record.Write{Removals: []record.Removal{{ID: first.Version.ID}}})
	inFlight := startCommit(committed, committed, record.Write{ETag: "third"})
	require.Nil(t, inFlight.Head.FindEntry(first.Version.ID), "only the row in flight has the removal")

	last := startCommit(inFlight, committed, record.Write{Removals: []record.Removal{{ID: inFlight.Version.ID}, {ID: second.Version.ID}}})
	require.Zero(t, last.Version.ID, "etag=%q is current", last.ETag)
}
