package movemodel

const maxSetCount = 3

type phase int

const (
	stable phase = iota
	importing
	dropping
)

// layout passes one slot around setCount sets, so that it also returns to a former owner.
type layout struct {
	setCount    int
	epoch       int
	owner       int
	phase       phase
	tokenFloors [maxSetCount]int
}

func (l layout) getSource() int { return (l.owner + l.setCount - 1) % l.setCount }

func (l layout) isForeign(set int) bool {
	return set != l.owner && (l.phase != importing || set != l.getSource())
}

// layoutHistory holds the published layouts by epoch.
type layoutHistory []layout

func (h layoutHistory) getNewest() layout { return h[len(h)-1] }

// publishNextPhase is a compare-and-swap. tokenFloor applies to the end of the importing phase.
func (h *layoutHistory) publishNextPhase(current layout, tokenFloor int) {
	if current.epoch != h.getNewest().epoch {
		return
	}
	next := current
	next.epoch++
	switch current.phase {
	case stable:
		next.owner = (current.owner + 1) % current.setCount
		next.phase = importing
	case importing:
		next.tokenFloors[next.owner] = max(next.tokenFloors[next.owner], tokenFloor)
		next.phase = dropping
	case dropping:
		next.phase = stable
	}
	*h = append(*h, next)
}
