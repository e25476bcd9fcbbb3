package record

import (
	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
)

// Disks read the beginning of a scope record's Meta: a byte of flags, two further bytes, and the epoch as a varint.
const (
	// ScopeOpen is the flag of a scope that admits writes.
	ScopeOpen = 1
	// The next two bits are the protocol.VersioningMode.
	scopeModeShift = 1
	scopeModeMask  = 3

	scopeEpochOffset = 3
)

// EncodeScopeMode returns the flags of a scope with mode.
func EncodeScopeMode(mode protocol.VersioningMode) byte { return byte(mode) << scopeModeShift }

// DecodeScopeMode is the inverse of EncodeScopeMode, and ignores other flags.
func DecodeScopeMode(flags byte) protocol.VersioningMode {
	return protocol.VersioningMode(flags >> scopeModeShift & scopeModeMask)
}

// ParseScope decodes a stored scope record. A malformed one is closed.
func ParseScope(stored revisioned.Record) protocol.Scope {
	s, err := DecodeState(stored)
	scope := protocol.Scope{IsKnown: true, IsOpen: err == nil && stored.Header[0]&openScopeBit != 0, MinToken: s.ScopeMinToken}
	if len(s.Meta) > scopeEpochOffset {
		scope.Versioning = protocol.Versioning{Mode: DecodeScopeMode(s.Meta[0]), Epoch: wire.NewDecoder(s.Meta[scopeEpochOffset:]).Uvarint()}
	}
	return scope
}
