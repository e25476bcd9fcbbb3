package cluster

// WaitForExit waits until a server exits by itself, and returns its exit code.
func (c *Cluster) WaitForExit(server int) int {
	c.t.Helper()
	return c.waitForExit(server)
}
