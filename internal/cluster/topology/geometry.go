package topology

// MinSetSize and MaxSetSize bound the number of disks in an erasure set.
const (
	MinSetSize = 4
	MaxSetSize = 16
)

// maxInlineDataShards limits the disk reads that one small object costs.
const maxInlineDataShards = 4

// Geometry is the shape shared by all erasure sets of a cluster.
type Geometry struct {
	// DiskCount is n, the number of disks in a set.
	DiskCount int
	// ParityCount is m, the number of disks that a set can lose.
	ParityCount int
}

// LockQuorum returns Q, the number of grants that win a lock.
func (g Geometry) LockQuorum() int { return g.DiskCount/2 + 1 }

// WriteQuorum returns W, the number of durable copies that acknowledge a write.
func (g Geometry) WriteQuorum() int { return g.DiskCount - g.ParityCount }

// ValidationQuorum returns V, the smallest number of disks that intersects
// every write quorum.
func (g Geometry) ValidationQuorum() int { return g.ParityCount + 1 }

// InlineDataShards returns the data shard count of an inline object. Q+W-n
// makes every committed version decodable from any lock quorum, and n-3m lets
// any W disks restart a set.
func (g Geometry) InlineDataShards() int {
	quorumOverlap := g.LockQuorum() + g.WriteQuorum() - g.DiskCount
	return max(1, min(maxInlineDataShards, quorumOverlap, g.DiskCount-3*g.ParityCount))
}
