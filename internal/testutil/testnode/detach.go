package testnode

// DetachSet takes all disks of the given sets offline; every server must be running.
// The result attaches them again and waits until the cluster is healthy.
func (c *Cluster) DetachSet(sets ...int) (attach func()) {
	var attachFunctions []func()
	for _, node := range c.Nodes {
		for _, set := range sets {
			if store := node.Replicas.Store(set); store != nil {
				// A healer consumes the repair queue of one attachment, so it must restart with the replica.
				node.Healer.Detach(set)
				node.Replicas.Detach(set)
				attachFunctions = append(attachFunctions, func() {
					node.Replicas.Attach(store)
					node.Healer.Attach(store)
				})
			}
		}
	}
	return func() {
		for _, attachDisk := range attachFunctions {
			attachDisk()
		}
		c.WaitUntilHealthy()
	}
}
