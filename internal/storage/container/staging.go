package container

import (
	"maps"
	"time"
)

// maxStagedBytes bounds the memory of one disk's Staging.
const maxStagedBytes = 192 << 20

// Staging decides which shards of a Sequence are appended first, and written again with the last shard of their group.
// It keeps a Value for each of them. The zero value is ready. It is not safe for concurrent use.
type Staging[Value any] struct {
	groups map[groupKey]*stagedGroup[Value]
	// writingCounts has, by Sequence.ID, the number of shards between BeginWrite and EndWrite.
	writingCounts map[uint64]int
	byteCount     int64
}

type stagedGroup[Value any] struct {
	values    []Value
	byteCount int64
	expiry    time.Time
}

// BeginWrite reports whether to stage a shard. If not, it returns the staged ones to write with it.
func (s *Staging[Value]) BeginWrite(sequence Sequence, size int64, isBatched bool) (isStaged bool, staged []Value) {
	if s.groups == nil {
		s.groups, s.writingCounts = map[groupKey]*stagedGroup[Value]{}, map[uint64]int{}
	}
	key := groupKey{sequenceID: sequence.ID, groupIndex: sequence.Index / GroupLength}
	s.writingCounts[sequence.ID]++
	g, slotIndex := s.groups[key], sequence.Index%GroupLength
	isAlone := s.writingCounts[sequence.ID] == 1
	if g == nil && slotIndex == 0 && isBatched && isAlone {
		g = &stagedGroup[Value]{expiry: time.Now().Add(GroupTimeout)}
		s.groups[key] = g
	}
	if g == nil {
		return false, nil
	}
	if slotIndex < GroupLength-1 && size <= maxGroupedSize && s.byteCount+size <= maxStagedBytes && s.writingCounts[sequence.ID] <= 2 {
		g.byteCount += size
		s.byteCount += size
		return true, nil
	}
	delete(s.groups, key)
	s.byteCount -= g.byteCount
	return false, g.values
}

// Stage keeps value for a shard that BeginWrite has staged.
func (s *Staging[Value]) Stage(sequence Sequence, value Value) {
	if g := s.groups[groupKey{sequenceID: sequence.ID, groupIndex: sequence.Index / GroupLength}]; g != nil {
		g.values = append(g.values, value)
	}
}

// EndWrite follows each BeginWrite.
func (s *Staging[Value]) EndWrite(sequence Sequence) {
	if s.writingCounts[sequence.ID]--; s.writingCounts[sequence.ID] == 0 {
		delete(s.writingCounts, sequence.ID)
	}
}

// ExpireGroups leaves the shards of incomplete groups where they were appended.
func (s *Staging[Value]) ExpireGroups(now time.Time) {
	maps.DeleteFunc(s.groups, func(_ groupKey, g *stagedGroup[Value]) bool {
		if now.Before(g.expiry) {
			return false
		}
		s.byteCount -= g.byteCount
		return true
	})
}
