package topology

import "fmt"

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

// ChooseGeometry returns the set shape for a cluster, or an error that names
// the nearest cluster that can form sets.
func ChooseGeometry(serverCount, disksPerServer, parityCount int) (Geometry, error) {
	if serverCount > MaxServerCount {
		return Geometry{}, fmt.Errorf("%d servers exceed the limit of %d", serverCount, MaxServerCount)
	}
	if serverCount < MinSetSize {
		return Geometry{}, fmt.Errorf("%s cannot form sets: a set needs disks on at least %d servers; "+
			"the nearest valid topology is %s",
			describeSize(serverCount, disksPerServer), MinSetSize, describeSize(MinSetSize, disksPerServer))
	}
	setSize := min(serverCount, MaxSetSize)
	if err := checkDiskCounts(serverCount, disksPerServer, setSize); err != nil {
		return Geometry{}, err
	}
	if parityCount == 0 {
		parityCount = setSize / 4
	}
	if maxParity := (setSize - 1) / 2; parityCount < 1 || parityCount > maxParity {
		return Geometry{}, fmt.Errorf("parity %d is invalid for sets of %d disks: it must be at least 1 and "+
			"below half of the set; the nearest valid parity is %d",
			parityCount, setSize, max(1, min(parityCount, maxParity)))
	}
	return Geometry{DiskCount: setSize, ParityCount: parityCount}, nil
}

func checkDiskCounts(serverCount, disksPerServer, setSize int) error {
	if disksPerServer < 1 || disksPerServer > MaxDisksPerServer {
		return fmt.Errorf("%d disks per server cannot form sets: the count must be between 1 and %d",
			disksPerServer, MaxDisksPerServer)
	}
	if !canFormSets(serverCount, disksPerServer, setSize) {
		return fmt.Errorf("%s cannot form sets: %d disks are not a multiple of the set size %d; "+
			"the nearest valid topology is %s",
			describeSize(serverCount, disksPerServer), serverCount*disksPerServer, setSize,
			describeNearestSizes(serverCount, disksPerServer, setSize))
	}
	return nil
}

func canFormSets(serverCount, disksPerServer, setSize int) bool {
	return serverCount >= setSize && disksPerServer > 0 && serverCount*disksPerServer%setSize == 0
}

func describeSize(serverCount, disksPerServer int) string {
	if disksPerServer == 1 {
		return fmt.Sprintf("%d servers x 1 disk", serverCount)
	}
	return fmt.Sprintf("%d servers x %d disks", serverCount, disksPerServer)
}

// describeNearestSizes proposes one change of each dimension.
func describeNearestSizes(serverCount, disksPerServer, setSize int) string {
	nearestServers := findNearest(serverCount, func(count int) bool { return canFormSets(count, disksPerServer, setSize) })
	nearestDisks := findNearest(disksPerServer, func(count int) bool { return canFormSets(serverCount, count, setSize) })
	return describeSize(nearestServers, disksPerServer) + " or " + describeSize(serverCount, nearestDisks)
}

func findNearest(start int, isValid func(int) bool) int {
	for distance := 1; ; distance++ {
		for _, candidate := range []int{start - distance, start + distance} {
			if isValid(candidate) {
				return candidate
			}
		}
	}
}
