package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/virtualtime"
)

func TestWriteLimitFallsOnlyWhileASharedSetIsSlow(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const set, slowLatency = 3, 2 * targetWriteLatency
		controller := NewController(Options{})
		runWrite := func(accessKeyID string, latency time.Duration) (limit int) {
			ticket := controller.NewTicket()
			_, err := ticket.AdmitWrite(controller.WithAccessKey(t.Context(), accessKeyID), set, 1000)
			require.NoError(t, err)
			time.Sleep(latency)
			ticket.Release()
			return int(controller.getSetQueues(set).writes.bytes.GetOccupancy().Limit)
		}
		assert.Equal(t, maxWriteBytes, runWrite("first", slowLatency))
		assert.Equal(t, maxWriteBytes, runWrite("second", targetWriteLatency))
		assert.Equal(t, minWriteBytes, runWrite("second", slowLatency))
		assert.Greater(t, runWrite("second", 0), minWriteBytes)
		time.Sleep(sharingTime)
		assert.Equal(t, maxWriteBytes, runWrite("second", slowLatency))
		assert.Zero(t, controller.getSetQueues(set).writes.bytes.GetOccupancy().HeldWeight)
	})
}
