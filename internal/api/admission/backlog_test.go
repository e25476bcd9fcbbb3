package admission

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/testutil/virtualtime"
)

// This has the downloads, the pool and the retry delays of TestServersStayWithinTheirMemoryLimit.
// The machine's speed is fixed: the backlog takes a third longer than a transfer may wait.
func TestBacklogOfTransfersDrainsWithinTwentyAttempts(t *testing.T) {
	const (
		clientCount, maxAttemptCount = 600, 20
		poolBytes                    = 12 << 20
		concurrency                  = (poolBytes - poolBytes/poolReserveDivisor) / TransferReservationBytes
		transferDuration             = maxBulkWait * 4 / 3 * concurrency / clientCount
		retryBackoff                 = 100 * time.Millisecond
	)
	virtualtime.Test(t, func(t *testing.T) {
		controller := NewController(Options{MaxBufferedBytes: 2 * poolBytes})
		ctx := controller.WithAccessKey(t.Context(), "key")
		runTransfer := func() error {
			ticket := controller.NewTicket()
			defer ticket.Release()
			err := ticket.ReserveBuffers(ctx, Downloads, TransferReservationBytes)
			if err == nil {
				assert.LessOrEqual(t, controller.Stats().BufferedBytes, int64(poolBytes))
				time.Sleep(transferDuration)
			}
			return err
		}
		var clients sync.WaitGroup
		attemptCounts := make([]int64, clientCount)
		for client := range clientCount {
			clients.Go(func() {
				random, count := rand.New(rand.NewPCG(uint64(client), 0)), &attemptCounts[client]
				for *count = 1; runTransfer() != nil && *count <= maxAttemptCount; *count++ {
					time.Sleep(time.Duration(random.Int64N(*count * int64(retryBackoff))))
				}
			})
		}
		clients.Wait()
		t.Logf("highestAttemptCount=%d", slices.Max(attemptCounts))
		assert.Greater(t, slices.Max(attemptCounts), int64(1), "no transfer was refused")
		assert.LessOrEqual(t, slices.Max(attemptCounts), int64(maxAttemptCount))
	})
}
