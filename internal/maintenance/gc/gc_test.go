package gc

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/diskset"
	"skerry/internal/maintenance/local"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/virtualtime"
)

func TestExactlyOneHolderCollects(t *testing.T) {
	for holders := diskset.Mask(1); holders < 1<<8; holders++ {
		collectorCount := 0
		for position := range holders.Positions() {
			finder := Finder{Disk: &local.Disk{Set: &quorum.Set{Geometry: topology.Geometry{DiskCount: 8}, Position: position}}}
			if finder.isCollector(fmt.Sprint("object", holders), holders) {
				collectorCount++
			}
		}
		assert.Equal(t, 1, collectorCount, "holders=%b", holders)
	}
}

func newCandidate(index int, created time.Time) *candidate {
	c := &candidate{ExtentInfo: disk.ExtentInfo{Created: created}, objectName: "object"}
	binary.LittleEndian.PutUint32(c.ID[:], uint32(index))
	return c
}

func TestClockStepNeitherHastensNorPostponesCollection(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const step = 8 * 24 * time.Hour
		collector := NewCollector(nil, time.Minute)
		collector.addCandidates(t.Context(), []*candidate{newCandidate(0, time.Now().Add(-step)), newCandidate(1, time.Now().Add(step))})
		time.Sleep(2 * time.Second) // An upload has pinned its data by now.
		objects, _ := collector.takeBatch()
		assert.Empty(t, objects)

		time.Sleep(minExtentAge)
		objects, _ = collector.takeBatch()
		require.Len(t, objects, 1)
		assert.Len(t, objects[0].candidates, 2)
	})
}

func TestFailingCandidatesDoNotBlockNewOnes(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		collector := NewCollector(nil, time.Minute)
		for index := range maxCandidates {
			require.True(t, collector.tryAddCandidate(newCandidate(index, time.Time{})))
		}
		added := newCandidate(maxCandidates, time.Time{})
		for startTime := time.Now(); !collector.tryAddCandidate(added); {
			if _, remainingCount := collector.takeBatch(); remainingCount == 0 {
				time.Sleep(retryDelay)
			}
			require.LessOrEqual(t, time.Since(startTime), maxAttemptsWhenFull*retryDelay)
		}
	})
}

func TestConflictingCollectorsRetryInDifferentSteps(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		retrySteps := map[int]bool{}
		for range 32 {
			collector, pinned := NewCollector(nil, time.Minute), newCandidate(0, time.Time{})
			require.True(t, collector.tryAddCandidate(pinned))
			collector.takeBatch()
			retrySteps[int(time.Until(pinned.dueTime)/collectInterval)] = true
		}
		assert.Greater(t, len(retrySteps), 1)
	})
}
