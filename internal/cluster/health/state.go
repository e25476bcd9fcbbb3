package health

// State is the health of one peer as this server sees it. A higher value is worse.
// docs/wire-format.md lists when each is entered and left.
type State int32

const (
	// Healthy is the state of a peer that gets its full share of the work.
	Healthy State = iota
	// Busy means that the peer answers in time, but has announced an overload or a recent
	// outage. It holds fewer keys. This is the last responsive state.
	Busy
	// Stalled means that nothing at all has arrived since a recent ping. Late answers are no stall.
	Stalled
	// Stuttering means that the peer has stalled repeatedly in the last seconds.
	Stuttering
	// Slow means that the peer answers, but far later than the others of its group.
	Slow
	// Silent means that pings have gone unanswered for longer.
	Silent
	// Disconnected means that there is no connection, or that it is being closed for silence.
	Disconnected
)

// IsResponsive reports whether requests should use a peer in state s.
func (s State) IsResponsive() bool { return s <= Busy }

// String returns the lowercase name of the state.
func (s State) String() string {
	return [...]string{"healthy", "busy", "stalled", "stuttering", "slow", "silent", "disconnected"}[s]
}
