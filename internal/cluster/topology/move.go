package topology

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrMoveAdvanced means that a move has left the phase in which the caller saw it.
var ErrMoveAdvanced = errors.New("the move has advanced")

// MovePhase is the published progress of a Move.
type MovePhase uint8

// The values are stored.
const (
	// MoveImporting has the destination as the owner. It imports keys from the source.
	MoveImporting MovePhase = iota + 1
	// MoveDropping is complete. The source's data remains to be dropped.
	MoveDropping
)

func (p MovePhase) String() string {
	return [...]string{"unknown", "importing", "dropping"}[p]
}

// Move transfers slots from one set to another.
type Move struct {
	// Number is the epoch that published the intent, so a later move of a slot has a higher one.
	Number              uint64
	Source, Destination int
	// Slots is in ascending order.
	Slots []Slot
	Phase MovePhase
}

// HasSlot reports whether m transfers slot.
func (m *Move) HasSlot(slot Slot) bool {
	_, found := slices.BinarySearch(m.Slots, slot)
	return found
}

// FindMove returns the move of slot that is in progress, or nil.
func (t *Topology) FindMove(slot Slot) *Move {
	owner := t.GetSlotOwner(slot)
	for index := range t.Moves {
		if t.Moves[index].Destination == owner && t.Moves[index].HasSlot(slot) {
			return &t.Moves[index]
		}
	}
	return nil
}

// StartMove assigns slots to destination in the draft t, and adds a move in MoveImporting.
// Its Number is t.Epoch, so a draft starts at most one.
func (t *Topology) StartMove(source, destination int, slots []Slot) error {
	slots = slices.Compact(slices.Sorted(slices.Values(slots)))
	switch {
	case len(slots) == 0:
		return errors.New("a move needs at least one slot")
	case destination == source || uint(destination) >= uint(len(t.Sets)) || t.Sets[destination].State != Active:
		return fmt.Errorf("destination=%d is not an active set other than source=%d", destination, source)
	case slices.ContainsFunc(t.Moves, func(m Move) bool { return m.Number == t.Epoch }):
		return fmt.Errorf("epoch=%d has already started a move", t.Epoch)
	}
	for _, slot := range slots {
		if owner := t.GetSlotOwner(slot); owner != source {
			return fmt.Errorf("slot=%d has owner=%d, expected source=%d", slot, owner, source)
		}
		if move := t.FindMove(slot); move != nil {
			return fmt.Errorf("slot=%d is still part of move=%d", slot, move.Number)
		}
	}
	t.slotSets = slices.Clone(t.slotSets) // A draft shares the table with its predecessor.
	for _, slot := range slots {
		t.slotSets[slot] = uint16(destination)
	}
	t.slotCounts = countSlots(t.slotSets)
	t.Moves = append(t.Moves, Move{Number: t.Epoch, Source: source, Destination: destination, Slots: slots, Phase: MoveImporting})
	return nil
}

// CompleteMove advances a move of the draft t to MoveDropping and raises its destination's TokenFloor and ImportedAt.
func (t *Topology) CompleteMove(number, tokenFloor uint64, now time.Time) error {
	index, err := t.findMoveInPhase(number, MoveImporting)
	if err != nil {
		return err
	}
	t.Moves[index].Phase = MoveDropping
	destination := &t.Sets[t.Moves[index].Destination]
	destination.TokenFloor = max(destination.TokenFloor, tokenFloor)
	destination.ImportedAt = now.UnixMilli()
	return nil
}

// RemoveMove ends a move of the draft t whose source has dropped the slots.
func (t *Topology) RemoveMove(number uint64) error {
	index, err := t.findMoveInPhase(number, MoveDropping)
	if err != nil {
		return err
	}
	t.Moves = slices.Delete(t.Moves, index, index+1)
	return nil
}

func (t *Topology) findMoveInPhase(number uint64, phase MovePhase) (index int, err error) {
	index = slices.IndexFunc(t.Moves, func(m Move) bool { return m.Number == number && m.Phase == phase })
	if index < 0 {
		return 0, fmt.Errorf("%w: move=%d is not in phase=%v", ErrMoveAdvanced, number, phase)
	}
	return index, nil
}
