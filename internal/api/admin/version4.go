package admin

import "skerry/internal/format"

// acceptsEveryDirectory reports whether server runs the previous release, which lacks rpc.ReplaceDirectory and checks no mount.
func (s *CommandServer) acceptsEveryDirectory(server int) bool {
	return s.options.Transport.Protocol(server) < format.Protocol6
}
