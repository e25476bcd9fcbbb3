package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/repair"
)

func TestMarkedHeadWithEntriesIsAbandonedAtAnyAge(t *testing.T) {
	isAbandoned := func(age time.Duration, mark revisioned.Flags, entries ...record.Entry) bool {
		id := revisioned.Revision{Token: 1, Sequence: 2}
		head := record.State{Exists: true, Value: record.Value{
			Revision: id, ModTime: time.Now().Add(-age), Version: record.Version{ID: id, Stamp: id}, Head: &record.Head{LastStamp: id, Entries: entries},
		}}
		stored := head.Encode(recordname.FormatObject("bucket", "key"), 1)
		stored.Flags |= mark
		return repair.IsAbandoned([]revisioned.Record{stored})
	}
	olderID := revisioned.Revision{Token: 1, Sequence: 1}
	entry := record.Entry{Value: record.Value{Version: record.Version{ID: olderID, Stamp: olderID}}}
	assert.True(t, isAbandoned(0, revisioned.Marked, entry))
	assert.False(t, isAbandoned(time.Hour, revisioned.Marked))
	assert.False(t, isAbandoned(0, 0, entry), "a write in flight")
	assert.True(t, isAbandoned(time.Hour, 0, entry))
}
