package membership

import (
	"slices"

	"skerry/internal/cluster/topology"
	"skerry/internal/storage/localdisk"
)

// Replaced is closed once the layout shows that this is a machine whose disks were copied to a successor,
// although they have been emptied or exchanged since. The process must then end: its peers accept only one per server.
func (c *Controller) Replaced() <-chan struct{} { return c.replaced }

// isReplacedMachine waits for the disks that are opening, any of which may be a copy.
func (c *Controller) isReplacedMachine() bool {
	disks := c.options.ListDisks()
	return !hasDiskInState(disks, localdisk.Opening) && c.mayBeReplacedMachine(c.getLayout(), disks)
}

// mayBeReplacedMachine reports whether this machine has the address or the fingerprint of a replaced one, and none of the copies.
// With a copy it is the successor, which may take over its predecessor's address.
func (c *Controller) mayBeReplacedMachine(layout *topology.Topology, disks []localdisk.Status) bool {
	self := c.options.Transport.Self()
	if self >= len(layout.Servers) {
		return false
	}
	server := &layout.Servers[self]
	isListed := server.IsAddressReplaced(c.options.Machine.PeerAddress) || slices.Contains(server.ReplacedMachines, c.options.Fingerprint)
	return isListed && !hasBoundCopy(server, disks)
}

// claimFingerprint lets a successor that has the fingerprint of a replaced machine start after it has lost its copies.
func (c *Controller) claimFingerprint(draft *topology.Topology) (hasChanged bool) {
	self := c.options.Transport.Self()
	if self >= len(draft.Servers) {
		return false
	}
	server := &draft.Servers[self]
	return hasBoundCopy(server, c.options.ListDisks()) && server.ForgetReplacedMachine(c.options.Fingerprint)
}

func hasBoundCopy(server *topology.Server, disks []localdisk.Status) bool {
	return slices.ContainsFunc(disks, func(local localdisk.Status) bool { return local.Store != nil && server.IsCopyBound(local.Store.ID()) })
}

func hasDiskInState(disks []localdisk.Status, state localdisk.State) bool {
	return slices.ContainsFunc(disks, func(local localdisk.Status) bool { return local.State == state })
}
