package container

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// GroupLength is the number of consecutive shards of a Sequence that are adjacent on the disk.
	// A hard disk reads eight shards of 8 MiB parts within one turn of its scheduler, so even a busy one
	// usually needs only one seek. See journal/download-seeks.md.
	GroupLength = 8
	// maxGroupedSize is the shard size above which a seek is cheaper than the transfer.
	maxGroupedSize = 3 << 19
	// GroupTimeout is how long the empty slots of a group wait for their shards.
	GroupTimeout = 30 * time.Second
	// maxGroupCount bounds the memory and the space of incomplete groups.
	maxGroupCount = 1024
)

// Sequence identifies a shard as one of several that are written separately and in any order, but
// read in order, such as the parts of a multipart upload. The zero value denotes no sequence.
type Sequence struct {
	ID    uint64
	Index int
}

type groupKey struct {
	sequenceID uint64
	groupIndex int
}

// group is space for GroupLength shards of one size.
type group struct {
	// emptySlots holds a reservation for each shard that has not arrived, and otherwise a zero Range.
	emptySlots [GroupLength]Range
	slotSize   int64
	expiry     time.Time
}

// Reservation is space for one shard.
type Reservation struct {
	Range
	// Preallocation is the space, including Range, that the filesystem should allocate contiguously
	// before the first write.
	Preallocation Range
}

// usage describes a container that may hold space to which no shard refers.
type usage struct {
	reservationCount int
	released         []Range
}

// Allocator assigns space in containers and tracks the space to reclaim. It does no I/O, and its
// memory depends on the work in progress, not on the number of shards. The zero value has no active
// container. It is not safe for concurrent use.
type Allocator struct {
	// free is the unassigned end of the active container.
	free      Range
	hasActive bool
	tracked   map[ID]*usage
	groups    map[groupKey]*group
}

// Activate makes id the container that receives new shards, up to size bytes.
func (a *Allocator) Activate(id ID, size int64) {
	a.track(id)
	a.free = Range{Container: id, Size: alignUp(size)}
	a.hasActive = true
}

// Deactivate ensures that id receives no further shard.
func (a *Allocator) Deactivate(id ID) {
	if a.isActive(id) {
		a.hasActive = false
	}
	for key, g := range a.groups {
		if slices.ContainsFunc(g.emptySlots[:], func(slot Range) bool { return slot.Size > 0 && slot.Container == id }) {
			a.closeGroup(key)
		}
	}
}

func (a *Allocator) isActive(id ID) bool { return a.hasActive && a.free.Container == id }

// IsTracked reports whether id is active, has reservations, or has space to reclaim.
func (a *Allocator) IsTracked(id ID) bool { return a.tracked[id] != nil }

func (a *Allocator) track(id ID) *usage {
	if a.tracked == nil {
		a.tracked = map[ID]*usage{}
		a.groups = map[groupKey]*group{}
	}
	if a.tracked[id] == nil {
		a.tracked[id] = &usage{}
	}
	return a.tracked[id]
}

// Reserve returns space for size bytes, or false if that needs a new active container. The caller
// must pass the result's Range to Finish.
func (a *Allocator) Reserve(size int64, sequence Sequence, now time.Time) (Reservation, bool) {
	size = alignUp(size)
	if sequence.ID != 0 && size <= maxGroupedSize {
		if reservation, found := a.reserveSlot(size, sequence, now); found {
			return reservation, true
		}
	}
	if !a.hasRoom(size) {
		return Reservation{}, false
	}
	reserved := a.takeFree(size)
	return Reservation{Range: reserved, Preallocation: reserved}, true
}

func (a *Allocator) hasRoom(size int64) bool { return a.hasActive && a.free.Size >= size }

func (a *Allocator) takeFree(size int64) Range {
	taken := Range{Container: a.free.Container, Offset: a.free.Offset, Size: size}
	a.free.Offset += size
	a.free.Size -= size
	a.tracked[taken.Container].reservationCount++
	return taken
}

func (a *Allocator) reserveSlot(size int64, sequence Sequence, now time.Time) (Reservation, bool) {
	key := groupKey{sequenceID: sequence.ID, groupIndex: sequence.Index / GroupLength}
	// The short last part of an upload often arrives before its predecessors.
	if g := a.groups[key]; g != nil && g.slotSize < size {
		a.closeGroup(key)
	}
	g := a.groups[key]
	if g == nil {
		if len(a.groups) >= maxGroupCount || !a.hasRoom(GroupLength*size) {
			return Reservation{}, false
		}
		g = &group{slotSize: size}
		for index := range g.emptySlots {
			g.emptySlots[index] = a.takeFree(size)
		}
		a.groups[key] = g
	}
	slotIndex := sequence.Index % GroupLength
	slot := g.emptySlots[slotIndex]
	g.emptySlots[slotIndex] = Range{}
	g.expiry = now.Add(GroupTimeout)
	if g.emptySlots == [GroupLength]Range{} {
		delete(a.groups, key)
	}
	return Reservation{Range: slot, Preallocation: g.extendOverEmptySlots(slot, slotIndex)}, slot.Size > 0
}

// extendOverEmptySlots returns the whole group for its first shard, and otherwise slot. Another
// shard's slot may already be a hole again, which a preallocation would fill for good.
func (g *group) extendOverEmptySlots(slot Range, slotIndex int) Range {
	for index, other := range g.emptySlots {
		if index != slotIndex && other.Size == 0 {
			return slot
		}
	}
	return Range{Container: slot.Container, Offset: slot.Offset - int64(slotIndex)*g.slotSize, Size: GroupLength * g.slotSize}
}

func (a *Allocator) closeGroup(key groupKey) {
	for _, slot := range a.groups[key].emptySlots {
		if slot.Size > 0 {
			a.Finish(slot, 0)
		}
	}
	delete(a.groups, key)
}

// ExpireGroups releases the slots that have been empty for GroupTimeout at now.
func (a *Allocator) ExpireGroups(now time.Time) {
	for key, g := range a.groups {
		if !now.Before(g.expiry) {
			a.closeGroup(key)
		}
	}
}

// Finish ends a reservation, and releases all but its first usedSize bytes. The shard that refers to
// those bytes must already be visible.
func (a *Allocator) Finish(reserved Range, usedSize int64) {
	u := a.tracked[reserved.Container]
	if u == nil || u.reservationCount == 0 || usedSize > reserved.Size {
		panic(fmt.Sprintf("finish range=%+v with usedSize=%d: no such reservation", reserved, usedSize))
	}
	u.reservationCount--
	used := Range{Container: reserved.Container, Offset: reserved.Offset, Size: usedSize}
	u.released = append(u.released, reserved.Subtract([]Range{used})...)
}

// Release notes that no shard refers to r any longer.
func (a *Allocator) Release(r Range) {
	r.Size = alignUp(r.Size)
	u := a.track(r.Container)
	u.released = append(u.released, r)
}

// ReleaseUnreferenced notes that any part of id may be unreferenced. It has no effect on a container
// that is being written, in which unreferenced space may be reserved.
func (a *Allocator) ReleaseUnreferenced(id ID) {
	if a.track(id).reservationCount == 0 && !a.isActive(id) {
		a.Release(Range{Container: id, Size: MaxSize})
	}
}

// Reclamation is the work of returning one container's released space to the filesystem.
type Reclamation struct {
	Container ID
	// Released is sorted and includes no reservation. It may include shards.
	Released []Range

	// These describe the container when the work began.
	hadReservations bool
	freeOffset      int64
}

// BeginReclamations returns the pending work. The caller passes each element to EndReclamation.
func (a *Allocator) BeginReclamations() []Reclamation {
	var reclamations []Reclamation
	for _, id := range slices.Sorted(maps.Keys(a.tracked)) {
		u := a.tracked[id]
		if len(u.released) == 0 && !a.isIdle(id) {
			continue
		}
		work := Reclamation{Container: id, Released: mergeRanges(u.released), hadReservations: u.reservationCount > 0, freeOffset: -1}
		if a.isActive(id) {
			work.freeOffset = a.free.Offset
		}
		u.released = nil
		reclamations = append(reclamations, work)
	}
	return reclamations
}

func (a *Allocator) isIdle(id ID) bool { return a.tracked[id].reservationCount == 0 && !a.isActive(id) }

// TryRetire reports whether the container may be deleted, given that a search after
// BeginReclamations found no shard in it. That search is conclusive only if no shard can have
// become visible since. After true, the container receives no further shard.
func (a *Allocator) TryRetire(work Reclamation) bool {
	wasActive := work.freeOffset >= 0
	mayHaveGrown := wasActive && (!a.isActive(work.Container) || a.free.Offset != work.freeOffset)
	if work.hadReservations || mayHaveGrown {
		return false
	}
	a.Deactivate(work.Container)
	return true
}

// EndReclamation reports whether the container is no longer tracked. Unless isComplete is set,
// BeginReclamations returns the work again.
func (a *Allocator) EndReclamation(work Reclamation, isComplete bool) (isUntracked bool) {
	u := a.tracked[work.Container]
	if !isComplete {
		u.released = append(u.released, work.Released...)
		return false
	}
	if len(u.released) > 0 || !a.isIdle(work.Container) {
		return false
	}
	delete(a.tracked, work.Container)
	return true
}
