package erase

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
)

func TestSegmentsAreDueWithinTheLimitAndSpreadOverDays(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Unix(1e9, 0)
	for isAgeUnknown, expectedDays := range map[bool][]int{false: {20, 21, 22, 23, 24}, true: {0, 1, 2}} {
		countsByDay := map[int]int{}
		segment := disk.DirtySegment{DeadSince: now, IsAgeUnknown: isAgeUnknown}
		for range 1000 {
			segment.Start += 256 << 20
			countsByDay[int(computeDueTime(segment, 30*day, now).Sub(now)/day)]++
		}
		require.Len(t, countsByDay, len(expectedDays))
		for _, dayNumber := range expectedDays {
			require.InEpsilon(t, 1000/len(expectedDays), countsByDay[dayNumber], 0.25, "dayNumber=%d", dayNumber)
		}
	}
	require.Equal(t, now, computeDueTime(disk.DirtySegment{DeadSince: now.Add(365 * day)}, 30*day, now), "the clock was set back")
	const centuryLimit = 100 * 365 * day
	require.False(t, computeDueTime(disk.DirtySegment{DeadSince: now, IsAgeUnknown: true}, centuryLimit, now).Before(now))
}
