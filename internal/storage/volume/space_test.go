package volume

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestEachClassLeavesSpaceForTheLaterOnes(t *testing.T) {
	const maxSegmentSize = 256 << 20
	for name, test := range map[string]struct {
		capacity, indexBytes int64
		diskCount            int
	}{
		"small disk":         {capacity: 160 << 20, indexBytes: 40 << 20, diskCount: 1},
		"20 TB disk":         {capacity: 20e12, indexBytes: 10e9, diskCount: 1},
		"shared flash":       {capacity: 960e9, indexBytes: 10e9, diskCount: 12},
		"small shared flash": {capacity: 1 << 30, indexBytes: 60 << 20, diskCount: 12},
	} {
		t.Run(name, func(t *testing.T) {
			space := NewSpace()
			measureSpace := func(freeBytes int64) {
				for index := range test.diskCount {
					usage := vfs.DiskUsage{TotalBytes: uint64(test.capacity), AvailBytes: uint64(freeBytes)}
					space.update(usage, fmt.Sprint(index), spaceDemand{indexBytes: test.indexBytes}, false)
				}
			}
			measureSpace(test.capacity)
			segmentSize := min(space.GetReserve()/8, maxSegmentSize)
			for _, class := range []SpaceClass{NewData, UploadRecord, CatchUp, Rewrite, Deletion, Reclamation} {
				require.GreaterOrEqual(t, space.GetAvailable(class), space.GetReserve()/9, "class=%d", class)
				require.NoError(t, space.Allocate(int(space.GetAvailable(class)), class))
				measureSpace(space.GetFree())
				require.Error(t, space.Allocate(1, class))
			}
			require.True(t, space.IsCritical())
			require.GreaterOrEqual(t, space.GetAvailable(Compaction), 2*segmentSize, "a segment and its rows of the index")
			// Tombstones and marks cannot take the space for repairs of one segment's size, or for the copies that follow.
			require.GreaterOrEqual(t, space.GetAvailable(Compaction)-space.GetReserve()/8, segmentSize)
			obsoleteBytes := int64(test.diskCount) * test.indexBytes / 8
			require.GreaterOrEqual(t, space.GetTemporaryRoom(), obsoleteBytes+min(test.indexBytes, MaxIndexCompactionBytes))

			measureSpace(2 << 20) // Another program has taken the rest.
			require.NoError(t, space.Allocate(512<<10, Deletion))
			require.Error(t, space.Allocate(1, CatchUp))
		})
	}
}
