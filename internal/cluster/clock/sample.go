package clock

import (
	"time"

	"skerry/internal/base/wire"
)

// SampleInterval is the largest age of the latest Sample that precedes any frame.
// A server that was frozen therefore learns of it before it reads a newer message.
const SampleInterval = 100 * time.Millisecond

// Sample is a reading of the sender's clocks.
type Sample struct {
	// Timestamp is the sender's stall.Monitor. The receiver echoes it in its own samples.
	Timestamp time.Duration

	monotonic time.Duration // the sender's system clock, which stops in a freeze
	wall      time.Time
	echo      time.Duration // latest Timestamp that the sender received on this connection, or 0
	// receivedCount is the number of samples that the sender's process has received from the receiver.
	receivedCount uint64
}

// Append appends the encoding of s to b.
func (s Sample) Append(b []byte) []byte {
	b = wire.AppendUint64(b, uint64(s.monotonic))
	b = wire.AppendUint64(b, uint64(s.wall.UnixMicro()))
	b = wire.AppendUint64(b, uint64(s.Timestamp))
	b = wire.AppendUint64(b, uint64(s.echo))
	return wire.AppendUint64(b, s.receivedCount)
}

// ReadSample decodes a value written by Sample.Append.
func ReadSample(d *wire.Decoder) (s Sample) {
	s.monotonic = time.Duration(d.Uint64())
	s.wall = time.UnixMicro(int64(d.Uint64()))
	s.Timestamp = time.Duration(d.Uint64())
	s.echo = time.Duration(d.Uint64())
	s.receivedCount = d.Uint64()
	return s
}
