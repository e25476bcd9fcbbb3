package voter

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// A scan must visit every key that was live when it began, whatever is written during it and earlier scans.
func TestTombstoneRunsHideNoLiveKey(t *testing.T) {
	const keyCount = 2000
	formatKey := func(index int) string { return fmt.Sprintf("%05d", index) }
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var runs tombstoneRuns
		var isLive [keyCount]bool
		writeRandomKey := func() {
			index := random.IntN(keyCount/100) * 100
			require.NoError(t, runs.recordWrite(formatKey(index), func() error {
				isLive[index] = !isLive[index]
				return nil
			}))
		}
		scanKeys := func(start int, writeProbability float64) (visitCount int) {
			scan := runs.beginScan(false)
			defer runs.endScan(scan)
			snapshot, seekTo := isLive, ""
			for index := start; index < keyCount; index++ {
				if formatKey(index) < seekTo {
					require.False(t, snapshot[index], "seed=%d skipped index=%d", seed, index)
					continue
				}
				visitCount++
				if snapshot[index] {
					scan.closeRun()
				} else {
					seekTo = runs.addTombstone(scan, formatKey(index), false)
				}
				if random.Float64() < writeProbability {
					writeRandomKey()
				}
			}
			return visitCount
		}
		for range 50 {
			scanKeys(random.IntN(keyCount), 0.05)
		}
		scanKeys(0, 0)
		require.LessOrEqual(t, scanKeys(0, 0), 2*keyCount/100)
	}
}
