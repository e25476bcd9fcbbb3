package healing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/worker"
	"skerry/internal/object"
)

// The last 3% of the missed writes occupy most of the log.
func TestCatchUpEstimateDoesNotDependOnTheOrderOfSizes(t *testing.T) {
	const tinyCount, largeCount = 3000, 100
	runAtLowestRate(t, func(f *fixture) {
		time.Sleep(5 * time.Second)
		f.cluster.Stop(damagedServer)
		putObjects := func(count, size int) {
			content := f.generateData(size)
			worker.RunConcurrently(make([]struct{}, count), 16, func(index int, _ struct{}) {
				_, err := f.getGateway().PutObject(f.Context(), object.PutRequest{Bucket: bucket, Key: fmt.Sprint(size, "/", index), Body: newBody(content)})
				assert.NoError(f, err)
			})
		}
		putObjects(tinyCount, 10)
		putObjects(largeCount, object.MaxInlineBytes/4)
		f.cluster.Restart(damagedServer)

		var highestEstimate uint64
		for _, sample := range f.sampleProgress(isIdle) {
			highestEstimate = max(highestEstimate, sample.RepairedObjects+sample.RemainingObjects)
		}
		require.InEpsilon(f, tinyCount+largeCount, highestEstimate, 0.25)
	})
}
