package quorum

import (
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/format"
)

// appendDelayFlags appends what a fault report of format.Protocol5 has instead of delays: the sets of the slow disks, and of the busy ones.
func appendDelayFlags(b []byte, disks []reportedDelays) []byte {
	var slowSets, busySets []int
	for _, disk := range disks {
		if disk.delays[StreamRead] > 0 {
			slowSets = append(slowSets, disk.set)
		} else if disk.delays[RecordRead] > 0 {
			busySets = append(busySets, disk.set)
		}
	}
	return appendIndexes(appendIndexes(b, slowSets), busySets)
}

func readDelayFlags(d *wire.Decoder) (disks []reportedDelays) {
	slowSets := readIndexes(d)
	for _, set := range readIndexes(d) {
		disks = append(disks, reportedDelays{set, ComputeDelays(0, time.Millisecond, false)})
	}
	for _, set := range slowSets {
		disks = append(disks, reportedDelays{set, ComputeDelays(time.Second, 0, false)})
	}
	return disks
}

// hasMemoryMethods reports whether the server of the disk at position knows Plan.MemoryMethod.
func (s *Set) hasMemoryMethods(position int) bool {
	return position == s.Position || s.Transport.Protocol(s.Servers[position]) >= format.Protocol6
}

// HasBundleMethods reports whether the connected servers of the set know rpc.ForwardBundle and rpc.WriteRecordBundle.
// One that connects later with an older release refuses them, which fails its part of one round.
func (s *Set) HasBundleMethods() bool {
	for position := range s.ResponsivePositions().Positions() {
		if !s.hasMemoryMethods(position) {
			return false
		}
	}
	return true
}
