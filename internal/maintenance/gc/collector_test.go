package gc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
	"skerry/internal/testutil/virtualtime"
)

func TestExtentsOfOneObjectShareABatch(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		newCandidate := func(index byte, objectName string, age time.Duration) *candidate {
			return &candidate{ExtentInfo: disk.ExtentInfo{ID: disk.ExtentID{index}, Created: time.Now().Add(-age)}, objectName: objectName}
		}
		c := NewCollector(nil, time.Minute)
		c.addCandidates(t.Context(), []*candidate{
			newCandidate(0, "recent", time.Hour), newCandidate(1, "recent", 0), newCandidate(2, "old", time.Hour),
		})
		time.Sleep(minCandidateAge)
		objects, _ := c.takeBatch()
		require.Len(t, objects, 1)
		require.Equal(t, []disk.ExtentID{{2}}, listIDs(objects[0].candidates))
		c.removeCandidates(objects[0].candidates)

		time.Sleep(minExtentAge - minCandidateAge)
		objects, _ = c.takeBatch()
		require.Len(t, objects, 1)
		require.Len(t, objects[0].candidates, 2)
	})
}
