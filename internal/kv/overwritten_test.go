package kv_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/kv/record"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestOnlyARevisionWhoseSuccessorIsAnOverwriteIsReportedAsOverwritten(t *testing.T) {
	for _, version := range []format.Version{format.OldestWritable, format.Newest} {
		virtualtime.Test(t, func(t *testing.T) {
			records, key := testnode.Start(t, testnode.Options{ServerCount: 4, FormatVersion: version}).Nodes[0].Records, record.Key{Name: "Key"}
			// write returns the condition of a swap of the resulting revision.
			write := func(condition record.Condition) record.Condition {
				_, err := records.Write(t.Context(), key, record.Write{ETag: "etag", Condition: condition})
				require.NoError(t, err)
				value, err := records.Get(t.Context(), key, false)
				require.NoError(t, err)
				return record.Condition{IfRevision: value.Revision}
			}
			isOverwritten := func(condition record.Condition) bool {
				_, err := records.Write(t.Context(), key, record.Write{Condition: condition})
				require.ErrorIs(t, err, record.ErrPreconditionFailed)
				return errors.Is(err, record.ErrOverwritten)
			}
			first := write(record.Condition{})
			second := write(record.Condition{})
			swapped := write(record.Condition{IfMatch: "etag"})
			require.True(t, isOverwritten(first))
			require.True(t, isOverwritten(second))
			last := write(swapped)
			require.False(t, isOverwritten(swapped))
			write(record.Condition{})
			require.False(t, isOverwritten(swapped))
			require.True(t, isOverwritten(last))
			require.False(t, isOverwritten(record.Condition{IfMatch: "other"}))
		})
	}
}
