package health

import (
	"time"

	"skerry/internal/base/wire"
)

// Load is what a server announces about itself, so that all peers reach the same decision about its keys.
type Load struct {
	uptime time.Duration // see Detector.getUptime
	// medianRoundTrip is the median of the sender's round trips to its peers.
	medianRoundTrip time.Duration
}

// GetLoad returns the Load that this server announces now.
func (d *Detector) GetLoad() Load {
	return Load{uptime: d.getUptime(), medianRoundTrip: d.MedianRoundTrip()}
}

// Append appends the encoding of l to b.
func (l Load) Append(b []byte) []byte {
	b = wire.AppendUint64(b, uint64(l.uptime))
	return wire.AppendUint64(b, uint64(l.medianRoundTrip))
}

// ReadLoad decodes a value written by Load.Append.
func ReadLoad(d *wire.Decoder) Load {
	return Load{uptime: time.Duration(d.Uint64()), medianRoundTrip: time.Duration(d.Uint64())}
}
