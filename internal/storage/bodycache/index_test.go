package bodycache

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkLoadIndex fills the index of a device of 1.92 TB with 820 GB of bodies of 15 KiB.
func BenchmarkLoadIndex(b *testing.B) {
	const segmentCount, entriesPerSegment = 6100, 8700
	for b.Loop() {
		var x index
		require.NoError(b, x.allocate(1920e9/deviceBytesPerSlot*slotSize))
		random, entries := rand.NewPCG(1, 2), make([]entryReference, entriesPerSegment)
		for range segmentCount {
			for entryIndex := range entries {
				entries[entryIndex].hash = random.Uint64()
			}
			x.segments = append(x.segments, &segment{})
			x.insert(entries)
		}
		b.StopTimer()
		random.Seed(1, 2)
		lostCount := 0
		for range segmentCount * entriesPerSegment {
			if _, isStored := x.find(random.Uint64()); !isStored {
				lostCount++
			}
		}
		b.ReportMetric(100*float64(lostCount)/(segmentCount*entriesPerSegment), "%lost")
		x.release()
		b.StartTimer()
	}
}

func TestSegmentNumbersWrapAround(t *testing.T) {
	x := index{firstNumber: numberMask - 2}
	require.NoError(t, x.allocate(bucketSize))
	defer x.release()
	const segmentCount = 2 * slotsPerBucket
	for hash := uint64(1); hash <= segmentCount; hash++ {
		x.segments = append(x.segments, &segment{size: int64(hash)})
		x.insert([]entryReference{{hash: hash, offset: uint32(hash) * entryAlignment}})
		if hash%4 == 0 {
			x.removeOldestSegment()
		}
		for earlier := uint64(1); earlier <= hash; earlier++ {
			found, isStored := x.find(earlier)
			require.Equal(t, earlier > hash/4 && earlier+slotsPerBucket > hash, isStored, "earlier=%d hash=%d", earlier, hash)
			if isStored {
				require.EqualValues(t, earlier, found.segment.size)
				require.EqualValues(t, earlier*entryAlignment, found.offset)
			}
		}
	}
}
