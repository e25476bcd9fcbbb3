package pack

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/testutil/virtualtime"
)

func TestVersionsOfOneKeyTakeTurns(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		var members []codec.PackMember
		for _, name := range []string{"a", "a", "unavailable", "b", "a", "unavailable"} {
			members = append(members, codec.PackMember{ObjectName: name})
		}
		startTime, endTimes := time.Now(), make([]time.Duration, len(members))
		taskErrors := runInBatches(t.Context(), members, len(members), func(work func()) { work() }, func(_ context.Context, index int) error {
			time.Sleep(time.Second)
			endTimes[index] = time.Since(startTime)
			if members[index].ObjectName == "unavailable" {
				return record.ErrUnavailable
			}
			return nil
		})
		require.Equal(t, []time.Duration{time.Second, 2 * time.Second, time.Second, time.Second, 3 * time.Second, 0}, endTimes)
		require.Equal(t, []error{nil, nil, record.ErrUnavailable, nil, nil, record.ErrUnavailable}, taskErrors)
	})
}
