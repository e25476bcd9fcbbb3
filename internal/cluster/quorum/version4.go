package quorum

import "skerry/internal/format"

// hasMemoryMethods reports whether the server of the disk at position knows Plan.MemoryMethod.
func (s *Set) hasMemoryMethods(position int) bool {
	return position == s.Position || s.Transport.Protocol(s.Servers[position]) >= format.Protocol6
}
