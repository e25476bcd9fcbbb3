package recordio

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/record"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/virtualtime"
)

func TestOnlyConflictsAreRetried(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			writeErr, expectedErr error
			expectedAttemptCount  int
		}{
			{nil, nil, 1},
			{record.ErrUnavailable, record.ErrUnavailable, 1},
			{record.ErrPreconditionFailed, s3error.ErrOperationAborted, MaxAttemptCount},
			{record.ErrNotFound, s3error.ErrOperationAborted, MaxAttemptCount},
		} {
			attemptCount := 0
			err := RetryOnConflict(t.Context(), func() error {
				attemptCount++
				return ConvertToConflict(c.writeErr)
			})
			require.ErrorIs(t, err, c.expectedErr)
			require.Equal(t, c.expectedAttemptCount, attemptCount, "writeErr=%v", c.writeErr)
		}
	})
}
