package sendtime

import (
	"sync"
	"time"
)

const (
	// minBodyPause is the shortest wait for body bytes that counts as an outage and not as a slow transfer.
	// A shorter one fits between protocol.FreshnessLimit and the documented limit.
	minBodyPause = time.Second
	// MaxBufferedBytes bounds the bytes that a client has sent and its gateway has not read. With
	// Linux's defaults of 4 MiB and 6 MiB, the socket buffers on both sides of a proxy hold 20 MiB.
	MaxBufferedBytes = 32 << 20
	// segmentBytes is the resolution of that bound.
	segmentBytes = 1 << 20
)

// bodySegment holds the delays of the reads that began in about segmentBytes of a body.
type bodySegment struct {
	offset           int64
	startedAt, delay time.Duration
}

// bodyDelays tracks the delays through which the rest of a body may have waited in buffers. Those before
// the last MaxBufferedBytes do not count: the client had not finished sending. Times are of a stall.Monitor.
type bodyDelays struct {
	mutex      sync.Mutex
	readBytes  int64
	lastReadAt time.Duration
	segments   []bodySegment // never empty
}

func (b *bodyDelays) recordRead(now, wait time.Duration, byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.readBytes-b.segments[len(b.segments)-1].offset >= segmentBytes {
		b.segments = append(b.segments, bodySegment{offset: b.readBytes, startedAt: b.lastReadAt})
	}
	// Between two reads, the gateway itself has kept the body waiting.
	delay := max(0, now-wait-b.lastReadAt)
	if wait > minBodyPause {
		delay += wait
	}
	b.segments[len(b.segments)-1].delay += delay
	b.readBytes += int64(byteCount)
	b.lastReadAt = now
	for len(b.segments) > 1 && b.readBytes-b.segments[1].offset >= MaxBufferedBytes {
		b.segments = b.segments[1:]
	}
}

// bodySummary describes the last MaxBufferedBytes that have been read.
type bodySummary struct{ startedAt, lastReadAt, delay time.Duration }

func (b *bodyDelays) getSummary() bodySummary {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	summary := bodySummary{startedAt: b.segments[0].startedAt, lastReadAt: b.lastReadAt}
	for _, segment := range b.segments {
		summary.delay += segment.delay
	}
	return summary
}
