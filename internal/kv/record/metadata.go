package record

import (
	"skerry/internal/format/recordname"
)

// IsClusterMetadata reports whether k may use the reserve of a full disk. Otherwise
// a full cluster could not add the servers that would give it space.
func (k Key) IsClusterMetadata() bool {
	return k.Name == recordname.Layout || k.Name == recordname.KeyTable
}
