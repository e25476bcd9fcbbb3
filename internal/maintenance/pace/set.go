package pace

import "time"

// SetStateInterval is the period of Pacer.ObserveSet.
const SetStateInterval = time.Second

// SetState describes the disks of an erasure set.
type SetState struct {
	// LostDiskCount counts the disks that are being rebuilt or need a replacement.
	LostDiskCount int
	// IsRotating means that reads cost seeks, so that batches must be large.
	IsRotating bool
	// Disk is this server's disk of the set.
	Disk DiskTimeSource
}

// setPacing is what a Pacer keeps for one set. Sets share no disk, so each has its own budgets:
// with one for the server, its 12 replaced disks would take 12 times as long as one.
type setPacing struct {
	state          SetState
	records, bytes budget
}

// ObserveSet records the state of a set's disks. Callers report it every SetStateInterval.
func (p *Pacer) ObserveSet(set int, state SetState) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.getSetLocked(set).state = state
}

func (p *Pacer) getSet(set int) setPacing {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return *p.getSetLocked(set)
}

func (p *Pacer) getSetLocked(set int) *setPacing {
	if p.sets[set] == nil {
		p.sets[set] = &setPacing{records: newBudget(), bytes: newBudget()}
	}
	return p.sets[set]
}

// DutyCycle returns the share of the time that background work on set may use.
func (p *Pacer) DutyCycle(set int) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.requests.update(now, p.limits)
	state := p.getSetLocked(set).state
	dutyCycle := p.requests.selectDutyCycle(now, p.limits)
	// A server's requests spread over all sets, so they hardly show that the hard disks of one are busy.
	if state.IsRotating && !p.requests.isIdle(now) {
		dutyCycle = p.limits.MinDutyCycle
	}
	// Each further lost disk brings the set closer to losing data, so it raises the floor.
	return p.limits.clamp(max(dutyCycle, p.limits.MinDutyCycle*float64(state.LostDiskCount)))
}
