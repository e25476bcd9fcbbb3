package movemodel

import (
	"math"

	"github.com/anishathalye/porcupine"
)

// gateway issues one client operation at a time.
type gateway struct {
	process
	*recordModel
	holder *holder
}

// operation is the input of a history's entry. A read carries its result.
type operation struct {
	isWrite bool
	value   int
}

var registerSpecification = porcupine.Model{
	Init: func() any { return 0 },
	Step: func(state, input, _ any) (bool, any) {
		op := input.(operation)
		return op.isWrite || op.value == state, op.value
	},
}

func (g *gateway) runOperation() {
	entry := porcupine.Operation{Call: g.Now}
	var op operation
	result := notApplied
	isAnswered := false
	switch g.Random.IntN(5) {
	case 0:
		g.lastID++
		op = operation{isWrite: true, value: g.lastID}
		result = g.writeKey(op.value)
	case 1:
		op = operation{isWrite: true}
		result = g.writeKey(0)
	case 2:
		op.value, isAnswered = g.listKey()
	default:
		op.value, isAnswered = g.holder.readKey(g.layout.owner)
	}
	entry.Input = op
	entry.Return = g.Now
	if result == unknown {
		entry.Return = math.MaxInt64
	}
	if isAnswered || result != notApplied {
		g.history = append(g.history, entry)
	} else {
		g.refreshLayouts()
	}
}

func (g *gateway) refreshLayouts() {
	g.layout = g.layouts.getNewest()
	if g.DrawPercent(80) {
		g.holder.layout = g.layout
	}
	for set := range g.views {
		g.views[set].merge(g.holder.views[set])
	}
}

func (g *gateway) writeKey(value int) outcome {
	const ticketTokenCount, maxResolveAttempts = 16, 3
	set := g.layout.owner
	g.lastID++
	request := writeRequest{id: g.lastID, value: value, set: set, minToken: max(g.views[set].purgeFloor, g.layout.tokenFloors[set])}
	request.maxToken = max(request.minToken, g.views[set].highestToken) + ticketTokenCount*tokenStep
	if held := g.holder.lock; held != nil && held.set == set && held.token != 0 && g.DrawPercent(50) {
		// A write with a Confirm step has an exact ticket.
		request.minToken = held.token
		request.maxToken = held.token
	}
	result := unknown
	if g.DrawPercent(25) {
		// The gateway stops waiting for this holder, which may still apply the write.
		abandoned := g.holder
		g.holder = g.newHolder()
		g.StartActor(func() { abandoned.writeKey(request) })
		g.SleepUpTo(4000 >> g.Random.IntN(6))
	} else {
		result = g.holder.writeKey(request)
	}
	isAnswered := result != unknown
	for attempt := 0; !isAnswered && attempt < maxResolveAttempts; attempt++ {
		g.refreshLayouts()
		result, isAnswered = g.holder.resolveWrite(g.layout.owner, request)
	}
	if result == notApplied {
		g.refusedRequests = append(g.refusedRequests, request.id)
	}
	return result
}

// listKey scans the owner and then the exporter, which is the order that can miss an import.
func (g *gateway) listKey() (value int, isAnswered bool) {
	used := g.layout
	isValid := true
	readSet := func(set int) (newest revision) {
		var revisions []revision
		result := g.runRound(&g.process, set, validationQuorum, func(d *disk) bool {
			isAccepted := d.isVoting && g.hasCurrentLayout(d)
			if isAccepted && !g.hideForeignKey(d) {
				revisions = mergeRevisions(revisions, d.revisions...)
			}
			return isAccepted
		})
		isOutdated := used.epoch < g.views[set].layoutEpoch && g.HasRule(scanChecksEpoch)
		isValid = isValid && result.isComplete && !isOutdated
		// result.revisions lacks the replies that the round has discarded.
		if len(revisions) > 0 && len(result.revisions) > 0 {
			newest = result.revisions[len(result.revisions)-1]
		}
		return newest
	}
	newest := readSet(used.owner)
	needsHolder := newest.token != 0 && !newest.isMarked
	if newest.value == 0 && used.phase == importing {
		newest = readSet(used.getSource())
		needsHolder = needsHolder || newest.token != 0 && !newest.isMarked
		if !needsHolder && newest.value != 0 && g.HasRule(scanAsksImporter) {
			if imported := readSet(used.owner); imported.token != 0 {
				newest = imported
				needsHolder = !imported.isMarked
			}
		}
	}
	if isValid && needsHolder {
		return g.holder.readKey(used.owner)
	}
	return newest.value, isValid
}
