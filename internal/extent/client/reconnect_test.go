package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/stall"
	"skerry/internal/testutil/virtualtime"
)

func TestSecondPauseDoesNotShortenTheTimeToReconnect(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		stalls := stall.NewMonitor()
		for _, pause := range []time.Duration{6 * time.Second, reconnectDuration} {
			time.Sleep(pause)
			require.True(t, isReconnecting(stalls), "pause=%v", pause)
			time.Sleep(50 * time.Millisecond)
			stalls.Now()
		}
		for resumedAt := stalls.Now(); stalls.Now()-resumedAt < reconnectDuration; {
			time.Sleep(50 * time.Millisecond)
		}
		require.False(t, isReconnecting(stalls))
	})
}
