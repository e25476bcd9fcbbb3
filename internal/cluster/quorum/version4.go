package quorum

import "skerry/internal/format"

// hasMemoryMethods reports whether the server of the disk at position knows Plan.MemoryMethod.
func (s *Set) hasMemoryMethods(position int) bool {
	return position == s.Position || s.Transport.Protocol(s.Servers[position]) >= format.Protocol6
}

// HasBundleMethods reports whether the connected servers of the set know rpc.ForwardBundle and rpc.WriteRecordBundle.
// One that connects later with an older release refuses them, which fails its part of one round.
func (s *Set) HasBundleMethods() bool {
	for position := range s.ResponsivePositions().Positions() {
		if !s.hasMemoryMethods(position) {
			return false
		}
	}
	return true
}
