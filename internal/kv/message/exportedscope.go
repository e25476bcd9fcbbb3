package message

import (
	"skerry/internal/base/wire"
	"skerry/internal/kv/protocol"
)

// The flags of an exported scope. Earlier releases know only the first, and their buckets have no versioning state.
const (
	exportedScopeIsOpen = 1 << iota
	exportedScopeHasVersioning
)

// AppendExportedScope appends IsOpen and Versioning of scope to b.
func AppendExportedScope(b []byte, scope protocol.Scope) []byte {
	var flags byte
	if scope.IsOpen {
		flags = exportedScopeIsOpen
	}
	if scope.Versioning.Mode == protocol.VersioningOff {
		return append(b, flags)
	}
	return scope.Versioning.Append(append(b, flags|exportedScopeHasVersioning))
}

// ReadExportedScope decodes a value written by AppendExportedScope.
func ReadExportedScope(d *wire.Decoder) (scope protocol.Scope) {
	flags := d.Byte()
	scope.IsOpen = flags&exportedScopeIsOpen != 0
	if flags&exportedScopeHasVersioning != 0 {
		scope.Versioning = protocol.ReadVersioning(d)
	}
	return scope
}
