package httpserver

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/fair"
	"skerry/internal/testutil/virtualtime"
)

func TestUnreadResponsesLeaveRoomForRequestsAndOtherOwners(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		listener, stalledOwner := newLimitedListener(nil, 64), fair.HashAccessKey("stalled")
		openConnection := func() *Connection {
			socket, client := net.Pipe()
			t.Cleanup(func() { _ = client.Close() })
			return newConnection(socket, listener)
		}
		for range listener.activeRequests.limit {
			stalled := openConnection()
			require.NoError(t, stalled.Activate(stalledOwner))
			go func() {
				defer stalled.Deactivate()
				_, _ = stalled.Write([]byte("response"))
			}()
		}
		time.Sleep(2 * excessClientWaitTimeout)
		own, other := openConnection(), openConnection()
		require.NoError(t, own.Activate(stalledOwner))
		require.ErrorIs(t, own.StartTransfer(), ErrConnectionLimit)
		require.NoError(t, other.Activate(fair.HashAccessKey("other")))
		require.NoError(t, other.StartTransfer())
	})
}
