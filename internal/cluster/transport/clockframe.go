package transport

import (
	"fmt"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/clock"
	"skerry/internal/cluster/health"
)

// requestsClockSample is the argument of a clock frame that must be answered by another.
const requestsClockSample = 1

// encodeClockFrameLocked returns a clock frame for the next batch: a clock.Sample and a health.Load.
func (s *sender) encodeClockFrameLocked(now time.Duration) []byte {
	t := s.session.transport
	payload := t.clusterClock.NewSample(s.session.peer.index, now, s.peerTimestamp).Append(nil)
	payload = s.session.health.TakeLoad().Append(payload)
	h := header{kind: kindClock, length: len(payload), size: len(payload), argument: s.clockArgument}
	s.clockArgument = 0
	s.nextClockSampleAt = now + clock.SampleInterval
	return append(appendHeader(nil, h), payload...)
}

// sendClockSample sends a clock frame at once.
func (s *sender) sendClockSample(argument uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.clockArgument |= argument
	s.nextClockSampleAt = 0
	s.requestFlushLocked(flushNow)
}

func (s *sender) setPeerTimestamp(timestamp time.Duration) (isFirst bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isFirst = s.peerTimestamp == 0
	s.peerTimestamp = timestamp
	return isFirst
}

// RequestClockSample makes peer answer a new sample, if it is connected.
func (t *Transport) RequestClockSample(peer int) {
	if s := t.getPeer(peer).session.Load(); s != nil {
		s.sender.sendClockSample(requestsClockSample)
	}
}

func (s *session) handleClockFrame(h header, payload []byte) {
	decoder := wire.NewDecoder(payload)
	sample := clock.ReadSample(decoder)
	load := health.ReadLoad(decoder)
	if err := decoder.Err(); err != nil {
		s.close(fmt.Errorf("%w: clock frame: %w", errProtocol, err))
		return
	}
	s.transport.clusterClock.RecordSample(s.peer.index, sample)
	s.health.RecordLoad(load)
	isFirst := s.sender.setPeerTimestamp(sample.Timestamp)
	// The first sample is answered at once, because no freeze can be detected before one has an echo.
	if h.argument == requestsClockSample || isFirst {
		s.sender.sendClockSample(0)
	}
}
