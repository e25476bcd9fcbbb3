package transport

import (
	"bufio"
	"io"
	"sync"
	"time"
)

const (
	// tlsRecordSize is the largest plaintext of one TLS record.
	tlsRecordSize = 16 << 10
	// backlogSize is the number of sendable bytes from which waiting for more
	// saves nothing. A backlog goes to the connection's own writer goroutine, so
	// that connections encrypt in parallel.
	backlogSize = 128 << 10
)

// flushUrgency states when queued frames must be written.
type flushUrgency uint8

const (
	flushNever  flushUrgency = iota
	flushLazily              // within lazyFlushDelay
	flushSoon                // as the write budget permits
	flushNow                 // regardless of the write budget
)

// sender is the outgoing half of a connection.
//
// One goroutine at a time has the write role: the flusher, the read loop or the
// writer goroutine. The first two never wait for the socket; they pass the role
// to the writer goroutine if the socket is full or there is a backlog.
type sender struct {
	session *session
	flusher *flusher
	clock   monotonicClock
	// writerWakeup passes the write role to the writer goroutine.
	writerWakeup chan struct{}

	mutex sync.Mutex // guards the following group
	scheduler
	delays    [ClassCount]delaySampler
	urgency   flushUrgency   // highest among the frames queued since the last batch
	writing   bool           // a goroutine has the write role
	corked    bool           // the read loop is dispatching and will call uncork
	scheduled [flushNow]bool // the flusher has this sender in its list of that urgency

	nextClockSampleAt time.Duration
	clockArgument     uint32        // of the next clock frame
	peerTimestamp     time.Duration // from the peer's latest clock sample

	// encryptMutex is held while a batch references queued messages. It is
	// acquired before mutex.
	encryptMutex sync.Mutex

	// These belong to the goroutine with the write role.
	batch     batch
	plaintext *bufio.Writer
	socket    *socket
}

// newSender returns a sender that writes to encryptor, whose output goes to socket.
func newSender(s *session, encryptor io.Writer, socket *socket) *sender {
	return &sender{
		session:      s,
		flusher:      s.transport.flusher,
		clock:        s.transport.clock,
		writerWakeup: make(chan struct{}, 1),
		scheduler:    scheduler{window: newSendWindow()},
		urgency:      flushNow,
		plaintext:    bufio.NewWriterSize(encryptor, tlsRecordSize),
		socket:       socket,
	}
}

// enqueueFrame queues a copy of a single-frame message.
func (s *sender) enqueueFrame(h header, urgency flushUrgency, parts [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queues[h.class].pushFrame(h, parts)
	s.delays[h.class].observeEnqueue(s.queues[h.class].getSize(), s.clock)
	s.requestFlushLocked(urgency)
}

func (s *sender) enqueueMessage(message *outboundMessage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	class := message.header.class
	s.queues[class].pushMessage(message)
	s.delays[class].observeEnqueue(s.queues[class].getSize(), s.clock)
	s.requestFlushLocked(flushSoon)
}

// withdrawMessage discards the unsent rest of message. When it returns, the
// sender no longer reads the message's parts.
func (s *sender) withdrawMessage(message *outboundMessage) {
	if message.encrypted.Load() {
		return
	}
	s.encryptMutex.Lock()
	defer s.encryptMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	class := message.header.class
	s.queues[class].removeMessage(message)
	s.delays[class].observeDequeue(0, s.queues[class].getSize(), s.clock.now())
}

func (s *sender) handleCredit(byteCount int, requestedAt time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.window.release(byteCount, requestedAt, s.clock.now(), time.Now())
	if s.window.needsLossSample() {
		s.window.observeLoss(s.socket.readCounters())
	}
	s.useWindowLocked()
}

// useWindowLocked follows each change of the window. A smaller one may need a credit request to open again.
func (s *sender) useWindowLocked() {
	waiting := s.getBacklog()
	canSend := s.window.getAvailable() > 0 || s.window.needsCreditRequest(waiting)
	if !waiting.isEmpty() && canSend {
		s.requestFlushLocked(flushNow)
	}
}

func (s *sender) handlePong(sentAt time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.clock.now()
	s.window.observeRoundTrip(now-sentAt, now, time.Now())
	s.useWindowLocked()
	s.session.health.RecordPong(sentAt, now)
}

func (s *sender) requestFlush(urgency flushUrgency) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requestFlushLocked(urgency)
}

// requestFlushLocked arranges for another goroutine to write the queued frames.
func (s *sender) requestFlushLocked(urgency flushUrgency) {
	s.urgency = max(s.urgency, urgency)
	switch {
	case s.writing || s.urgency == flushNever:
	case s.countSendableBytes() >= backlogSize || (s.urgency == flushNow && !s.corked):
		s.writing = true
		s.writerWakeup <- struct{}{}
	case !s.corked && !s.scheduled[s.urgency]:
		s.scheduled[s.urgency] = true
		s.flusher.schedule(s, s.urgency)
	}
}

// cork defers flushes until uncork, so that the replies to one batch of requests
// leave in one write.
func (s *sender) cork() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.corked = true
}

// uncork writes on the calling read loop if the write budget permits, which
// saves waking the flusher.
func (s *sender) uncork() {
	s.mutex.Lock()
	s.corked = false
	acquired := !s.writing && (s.urgency == flushNow || (s.urgency == flushSoon && s.flusher.hasBudget()))
	if acquired {
		s.writing = true
	} else {
		s.requestFlushLocked(flushNever)
	}
	s.mutex.Unlock()
	if acquired {
		s.writeWithoutBlocking()
	}
}

// flushScheduled is the flusher's response to schedule(s, urgency).
func (s *sender) flushScheduled(urgency flushUrgency) {
	s.mutex.Lock()
	s.scheduled[urgency] = false
	acquired := !s.writing && s.urgency >= urgency
	s.writing = s.writing || acquired
	s.mutex.Unlock()
	if acquired {
		s.writeWithoutBlocking()
	}
}

// writeWithoutBlocking writes one batch and gives up the write role.
func (s *sender) writeWithoutBlocking() {
	if s.encryptBatch() {
		s.flusher.chargeWrite()
		if !s.socket.tryFlush() {
			s.writerWakeup <- struct{}{}
			return
		}
	}
	s.releaseWriteRole()
}

// runWriter is the writer goroutine. It returns when the session closes.
func (s *sender) runWriter() {
	for {
		select {
		case <-s.session.ctx.Done():
			return
		case <-s.writerWakeup:
		}
		if !s.socket.hasUnsent() {
			s.encryptBatch()
		}
		if err := s.socket.flush(); err != nil {
			s.session.close(err)
			return
		}
		s.releaseWriteRole()
	}
}

func (s *sender) releaseWriteRole() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writing = false
	s.requestFlushLocked(flushNever)
}

// encryptBatch moves one batch from the queues to the socket's output buffer
// and reports whether there is anything to write.
func (s *sender) encryptBatch() bool {
	s.encryptMutex.Lock()
	defer s.encryptMutex.Unlock()
	defer s.batch.reset()
	for class, size := range s.collectBatch() {
		if size > 0 {
			s.session.peer.sentBytes[class].Add(uint64(size))
		}
	}
	if s.batch.size == 0 {
		return false
	}
	for _, segment := range s.batch.segments {
		_, _ = s.plaintext.Write(segment) // Flush returns the error
	}
	if err := s.plaintext.Flush(); err != nil {
		s.session.close(err)
		return false
	}
	s.session.peer.writeCount.Add(1)
	return true
}

func (s *sender) collectBatch() (sizes [ClassCount]int) {
	hasCalls := s.session.calls.countCalls() > 0
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Under the mutex, the clock is read after every frame of the batch was queued.
	now := s.clock.now()
	if now >= s.nextClockSampleAt {
		s.batch.addSegment(s.encodeClockFrameLocked(now))
	}
	if s.session.health.TakePing(now, hasCalls) {
		s.queues[Control].pushFrame(header{kind: kindPing, id: uint64(now)}, nil)
	}
	sizes = s.fillBatch(&s.batch, now)
	for class, size := range sizes {
		s.delays[class].observeDequeue(size, s.queues[class].getSize(), now)
	}
	s.urgency = flushNever
	if s.countSendableBytes() > 0 {
		s.urgency = flushNow
	}
	return sizes
}
