package log

import (
	"skerry/internal/format/versioned"
)

// Size limits of an entry, in bytes.
const (
	MaxKeySize    = 16 << 10
	MaxHeaderSize = 64 << 10
	MaxShardSize  = 16 << 20
)

// Package versioned describes these types and flags.
type (
	Version  = versioned.Version
	Flags    = versioned.Flags
	Record   = versioned.Record
	Location = versioned.Location
)

const (
	Tombstone  = versioned.Tombstone
	Marked     = versioned.Marked
	HasExtents = versioned.HasExtents
	NoShard    = versioned.NoShard
	Essential  = versioned.Essential
	HasBody    = versioned.HasBody
)
