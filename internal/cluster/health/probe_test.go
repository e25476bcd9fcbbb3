package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOwnPauseDoesNotCountAgainstPeer(t *testing.T) {
	p := probe{state: pingRequested, roundTrip: time.Millisecond}
	require.True(t, p.takePing(0, false))
	// A ticker delivers one tick after a pause of any length.
	require.Equal(t, Healthy, p.advanceTick(false, time.Millisecond))
	p.recordPong(30*time.Second, 30*time.Second)
	require.Less(t, p.roundTrip, slowMargin)
}
