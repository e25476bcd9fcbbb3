package transport

// healthLink is the health.Link of a session with another server.
type healthLink struct{ session *session }

func (l healthLink) HasPendingCalls() bool { return l.session.calls.countCalls() > 0 }

func (l healthLink) TakeReceived() bool { return l.session.conn.socket.received.Swap(false) }

func (l healthLink) CountRetransmittedBytes() uint64 {
	return l.session.conn.socket.readCounters().retransmittedBytes
}

func (l healthLink) RequestWrite() { l.session.sender.requestFlush(flushSoon) }

func (l healthLink) AnnounceLoad() { l.session.sender.sendClockSample(0) }

func (l healthLink) Close(cause error) { l.session.close(cause) }
