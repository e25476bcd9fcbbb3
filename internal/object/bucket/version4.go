package bucket

import (
	"skerry/internal/format"
	"skerry/internal/format/recordname"
)

// mayHaveVersion5Records is false only while no server's Gate can have reached format.Version5. This server's
// Gate may lag behind another's, but its disks do not. A server of version 4 cannot move a record of a new kind.
func (c *Catalog) mayHaveVersion5Records() bool {
	return c.getVersions == nil || c.getVersions().Disk >= format.Version5
}

// isKindUnused reports whether no document of kind can exist yet.
func (c *Catalog) isKindUnused(kind recordname.Kind) bool {
	return kind == recordname.KindAccess && !c.mayHaveVersion5Records()
}
