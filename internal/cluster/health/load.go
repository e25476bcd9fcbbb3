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
	// receiverRoundTrip is the mean of the sender's round trips to the receiver since its previous Load.
	receiverRoundTrip time.Duration
	// overloadDelay is the expected delay of a request to the sender if it is overloaded, and otherwise 0.
	overloadDelay time.Duration
}

// TakeLoad returns the Load that this server announces to the peer now.
func (c *Connection) TakeLoad() Load {
	d := c.detector
	load := Load{uptime: d.getUptime(), medianRoundTrip: d.MedianRoundTrip(), overloadDelay: d.overload.getDelay(d.stalls.Now())}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	load.receiverRoundTrip = c.probe.takeMeanRoundTrip()
	return load
}

// Append appends the encoding of l to b.
func (l Load) Append(b []byte) []byte {
	for _, field := range [...]time.Duration{l.uptime, l.medianRoundTrip, l.receiverRoundTrip, l.overloadDelay} {
		b = wire.AppendUint64(b, uint64(field))
	}
	return b
}

// ReadLoad decodes a value written by Load.Append.
func ReadLoad(d *wire.Decoder) Load {
	load := Load{uptime: time.Duration(d.Uint64()), medianRoundTrip: time.Duration(d.Uint64())}
	if d.Len() > 0 { // format.Protocol5 ends here.
		load.receiverRoundTrip, load.overloadDelay = time.Duration(d.Uint64()), time.Duration(d.Uint64())
	}
	return load
}
