package bucket

import "skerry/internal/format"

// mayHaveVersion5Records is false only while no server's Gate can have reached format.Version5. This server's
// Gate may lag behind another's, but its disks do not. A server of version 4 cannot move a record of a new kind.
func (c *Catalog) mayHaveVersion5Records() bool {
	return c.getVersions == nil || c.getVersions().Disk >= format.Version5
}
