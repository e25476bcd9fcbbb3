package transport

import "time"

const (
	// maxBatchSize bounds the bytes that are committed to one write, and with it
	// the time for which a new Control frame waits.
	maxBatchSize = 256 << 10
	// minFragmentSize keeps a nearly full window from producing tiny frames.
	minFragmentSize = 16 << 10
)

// getByteCost returns the inverse weight of a class: Small, Bulk and Heal share
// a saturated connection 8:4:1.
func getByteCost(class Class) uint64 {
	return [ClassCount]uint64{Small: 1, Bulk: 2, Heal: 8}[class]
}

func isWindowed(class Class) bool { return class >= Bulk }

// scheduler decides the order in which queued frames leave. It performs no I/O.
type scheduler struct {
	queues      [ClassCount]classQueue
	window      sendWindow
	virtualTime uint64
}

func (s *scheduler) countWindowedBytes() int {
	return s.queues[Bulk].getSize() + s.queues[Heal].getSize()
}

func (s *scheduler) getBacklog() backlog {
	return backlog{hasBulk: s.queues[Bulk].getSize() > 0, hasHeal: s.queues[Heal].getSize() > 0}
}

// countSendableBytes returns the queued bytes that the window permits sending.
func (s *scheduler) countSendableBytes() int {
	return s.queues[Control].getSize() + s.queues[Small].getSize() + min(s.countWindowedBytes(), s.window.getAvailable())
}

// selectClass returns Control if it has frames, or else the sendable class that
// is furthest behind its share.
func (s *scheduler) selectClass() (selected Class, found bool) {
	if s.queues[Control].getSize() > 0 {
		return Control, true
	}
	for class := Small; class < ClassCount; class++ {
		queue := &s.queues[class]
		if queue.getSize() == 0 || (isWindowed(class) && s.window.getAvailable() == 0) {
			continue
		}
		if !found || queue.virtualTime < s.queues[selected].virtualTime {
			selected, found = class, true
		}
	}
	return selected, found
}

// chargeClass implements start-time fair queuing: a class resumes at the
// virtual time of the scheduler, so it accumulates no share while idle.
func (s *scheduler) chargeClass(class Class, size int) {
	queue := &s.queues[class]
	start := max(queue.virtualTime, s.virtualTime)
	queue.virtualTime = start + uint64(size)*getByteCost(class)
	s.virtualTime = start
}

// fillBatch moves frames to b and returns the number of bytes added per class.
func (s *scheduler) fillBatch(b *batch, now time.Duration) (sizes [ClassCount]int) {
	for {
		if byteCount := s.window.takeCreditRequest(s.getBacklog()); byteCount > 0 {
			b.addHeader(header{kind: kindCreditRequest, argument: uint32(byteCount), id: uint64(now)})
		}
		class, found := s.selectClass()
		if !found || b.size >= maxBatchSize {
			return sizes
		}
		available, fragmentLimit := s.window.getAvailable(), maxFramePayload
		if isWindowed(class) {
			fragmentLimit = min(max(available, minFragmentSize), maxFramePayload)
		}
		previousSize := b.size
		s.queues[class].popInto(b, fragmentLimit)
		size := b.size - previousSize
		sizes[class] += size
		if isWindowed(class) {
			s.window.consume(size)
		}
		// While the window is full, Small has no competitor and is not charged.
		if class != Control && available > 0 {
			s.chargeClass(class, size)
		}
	}
}
