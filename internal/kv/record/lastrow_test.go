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

// A tombstone can be purged, and no sweep stores its entries. The row of the removed version would then stay for good.
func TestHeadBecomesATombstoneOnlyWithTheRowOfItsLastRemoval(t *testing.T) {
	name := recordname.FormatObject("bucket", "key")
	stamp := revisioned.Revision{Token: 1}
	commit := func(base *record.State, write record.Write) *record.State {
		stamp.Sequence++
		write.Versioning = protocol.Versioning{Mode: protocol.VersioningEnabled, Epoch: 1}
		next, _, err := record.Apply(base, record.History{Base: base}, record.Change{Write: &write, Now: time.Unix(1, 0), DrawStamp: func() revisioned.Revision { return stamp }})
		require.NoError(t, err)
		next.Revision = stamp
		require.Empty(t, next.TakeRows(name, base))
		return &next
	}
	first := commit(record.NewAbsentState(0), record.Write{ETag: "first"})
	removed := commit(first, record.Write{Removals: []record.Removal{{ID: first.Version.ID}}})
	require.Zero(t, removed.Encode(name, 1).Flags&revisioned.Tombstone)

	flushed := record.State{Value: removed.Value}
	rows := flushed.TakeRows(name, removed)
	require.Len(t, rows, 1)
	require.NotZero(t, rows[0].State.Encode(rows[0].Name, 1).Flags&flushed.Encode(name, 1).Flags&revisioned.Tombstone)
}
