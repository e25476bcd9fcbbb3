package health

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/base/stall"
	"skerry/internal/testutil/virtualtime"
)

// lossyLink retransmits bytesPerSample bytes between two samples.
type lossyLink struct {
	Link
	bytesPerSample, retransmittedBytes uint64
}

func (l *lossyLink) CountRetransmittedBytes() uint64 {
	l.retransmittedBytes += l.bytesPerSample
	return l.retransmittedBytes
}

func TestLatePongsHoldAPeerDownOnlyWithRetransmissions(t *testing.T) {
	for bytesPerSample, expected := range map[uint64]State{0: Healthy, 100: Stuttering} {
		virtualtime.Test(t, func(t *testing.T) {
			peer := &peerState{}
			detector := NewDetector(1, stall.NewMonitor(), slog.New(slog.DiscardHandler))
			connection := &Connection{detector: detector, peer: peer, link: &lossyLink{bytesPerSample: bytesPerSample}}
			connection.Attach(1)
			for range holdDownScore {
				connection.probe.stateAge = 2 * stallTimeout
				connection.RecordPong(0, 2*stallTimeout)
				time.Sleep(2 * stallMemory)
			}
			(&group{members: []*peerState{peer}}).updateHoldDown(detector.stalls.Now())
			peer.setState(connection, Healthy)
			assert.Equal(t, expected, peer.getState())
		})
	}
}
