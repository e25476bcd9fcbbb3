package transport

// A switch with a shallow queue drops packets before the delay rises, and each drop delays all
// frames of the connection. A second limit on the window therefore follows TCP's retransmissions.
const (
	// maxLossPercent is far above the loss rate of a faulty link, which a smaller window would not lower.
	maxLossPercent = 2
	// windowsPerLossSample spaces the samples, so that each shows the effect of the previous one.
	windowsPerLossSample = 4
	// lossGrowthDivisor is the inverse of the limit's growth per sample.
	lossGrowthDivisor = 8
)

// tcpCounters are the kernel's cumulative counts for one connection.
type tcpCounters struct {
	sentBytes          uint64
	retransmittedBytes uint64
}

// lossLimit is the largest window that has not overflowed a queue recently. It performs no I/O.
type lossLimit struct {
	size     int
	previous tcpCounters
	// nextSampleAt is the value of sendWindow.deliveredBytes from which a sample is due.
	nextSampleAt int
}

func (w *sendWindow) needsLossSample() bool { return w.deliveredBytes >= w.loss.nextSampleAt }

func (w *sendWindow) observeLoss(counters tcpCounters) {
	sentBytes := counters.sentBytes - w.loss.previous.sentBytes
	retransmittedBytes := counters.retransmittedBytes - w.loss.previous.retransmittedBytes
	if 100*retransmittedBytes > maxLossPercent*sentBytes {
		w.loss.size = max(min(w.size, w.loss.size)/2, minWindow)
	} else {
		w.loss.size = min(w.loss.size+w.loss.size/lossGrowthDivisor, maxWindow)
	}
	w.loss.previous = counters
	w.loss.nextSampleAt = w.deliveredBytes + windowsPerLossSample*w.getLimit()
}
