package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPeerClockRevealsOnlyALocalFreeze(t *testing.T) {
	const peerStart = time.Hour // the peer's clock when the local one showed 10 s
	tests := map[string]struct {
		sample   Sample
		localNow time.Duration
		isFrozen bool
	}{
		"no fault":       {sample: Sample{monotonic: peerStart + time.Second}, localNow: 11 * time.Second},
		"delayed sample": {sample: Sample{monotonic: peerStart + time.Second}, localNow: time.Minute},
		"frozen peer":    {sample: Sample{monotonic: peerStart, echo: time.Minute}, localNow: time.Minute},
		"drift in a day": {sample: Sample{monotonic: peerStart + 24*time.Hour + 40*time.Second}, localNow: 24*time.Hour + 10*time.Second},
		"local freeze":   {sample: Sample{monotonic: peerStart + 30*time.Second}, localNow: 11 * time.Second, isFrozen: true},
	}
	for name, test := range tests {
		var c peerClock
		c.recordSample(Sample{monotonic: peerStart, echo: 10 * time.Second}, 10*time.Second)
		require.Equal(t, test.isFrozen, c.recordSample(test.sample, test.localNow) > test.localNow, name)
	}
}

func TestPeerClockRevealsALocalFreezeAfterItsOwn(t *testing.T) {
	var c peerClock
	c.recordSample(Sample{monotonic: 10 * time.Second, echo: 10 * time.Second}, 10*time.Second)
	c.recordSample(Sample{monotonic: 11 * time.Second, echo: 100 * time.Second}, 100*time.Second)
	earliest := c.recordSample(Sample{monotonic: 41 * time.Second, echo: 100 * time.Second}, 100*time.Second)
	require.InDelta(t, 130, earliest.Seconds(), 0.1)
}
