package transport

// IsStuttering reports whether peer has stalled repeatedly in the last seconds.
func (t *Transport) IsStuttering(peer int) (isStuttering bool) {
	t.accessProbe(peer, func(p *probe) { isStuttering = p.stallCount >= stutterStallCount })
	return isStuttering
}

// WatchForStalls pings peer at every health tick for the next seconds, so that no stall goes unnoticed.
func (t *Transport) WatchForStalls(peer int) {
	t.accessProbe(peer, func(p *probe) { p.remainingWatchTime = stallMemory })
}

// accessProbe does nothing unless peer is connected.
func (t *Transport) accessProbe(peer int, access func(*probe)) {
	s := t.getPeer(peer).session.Load()
	if s == nil || s.isLocal() {
		return
	}
	s.sender.mutex.Lock()
	defer s.sender.mutex.Unlock()
	access(&s.sender.probe)
}
