package holder

import (
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/format/diskset"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// versionReports collects what the disks of one set say about a key. An ordinary round needs the
// revisions of V disks. A recovery round needs a majority, and the shards of the revision that it chooses.
type revisionReports struct {
	set        *quorum.Set
	isRecovery bool

	candidates    message.Candidates
	reporters     diskset.Mask // disks whose replies carried revisions
	scopeMinToken uint64
}

// finding is the conclusion from versionReports.
type finding struct {
	action protocol.Action
	// state is nil if action is protocol.Undecided.
	state *record.State
	// chosen is the candidate of state, or nil for a key without a revision.
	chosen *message.Candidate
	// base is nil unless the commit of chosen, which is unmarked, has carried rows. Those are lost with it unless they are sent again.
	base *record.State
}

func (f finding) hasNoRevision() bool { return f.action != protocol.Undecided && f.chosen == nil }

func (r *revisionReports) ReadReply(position int, d *wire.Decoder) {
	if d.Len() == 0 {
		return
	}
	r.reporters |= diskset.MaskOf(position)
	r.scopeMinToken = max(r.scopeMinToken, d.Uvarint())
	r.candidates.Read(position, d)
}

func (r *revisionReports) IsComplete(accepted diskset.Mask) bool {
	if r.isRecovery {
		return r.chooseRevision(r.candidates.Filter(accepted), accepted).Action != protocol.Undecided
	}
	return (accepted & r.reporters).Count() >= r.set.ValidationQuorum()
}

func (r *revisionReports) chooseRevision(candidates message.Candidates, accepted diskset.Mask) protocol.Choice {
	const typicalRevisionCount = 4
	reports := make([]protocol.RevisionReport, 0, typicalRevisionCount)
	for _, candidate := range candidates {
		reports = append(reports, candidate.Report())
	}
	if r.isRecovery {
		choice := protocol.RecoverRevision(r.set.Geometry, reports, accepted, r.scopeMinToken)
		if base, needsBase := findBase(candidates, choice); needsBase && (base == nil || !base.HasData()) {
			return protocol.Choice{Action: protocol.Undecided}
		}
		return choice
	}
	return protocol.ChooseRevision(reports)
}

// conclude decodes the revision that the round with result has found.
func (r *revisionReports) conclude(h *Holder, result quorum.Result, absenceToken uint64) (finding, error) {
	if result.Err != nil {
		// A recovery that cannot decide still has its majority, which serves blind writes.
		if r.isRecovery && result.Accepted.Count() >= r.set.LockQuorum() && !isConflict(result.Err) {
			return finding{action: protocol.Undecided}, nil
		}
		return finding{}, result.Err
	}
	candidates := r.candidates.Filter(result.Accepted)
	choice := r.chooseRevision(candidates, result.Accepted)
	switch {
	case choice.Action == protocol.Undecided:
		return finding{action: protocol.Undecided}, nil
	case choice.Index == protocol.NoRevision:
		return finding{action: choice.Action, state: record.NewAbsentState(absenceToken)}, nil
	}
	chosen := candidates[choice.Index]
	state, err := h.decodeCandidate(r.set, chosen)
	if err == nil && !chosen.IsMarked() && protocol.IsSpeculative(chosen.Revision) {
		err = recoverSpeculativeState(state, candidates[choice.Index+1:], absenceToken)
	}
	found := finding{action: choice.Action, state: state, chosen: chosen}
	if base, needsBase := findBase(candidates, choice); needsBase && err == nil {
		found.base, err = h.decodeCandidate(r.set, base)
	}
	return found, err
}

// findBase returns the newest revision below choice that is known to be committed, or nil. The
// mark of a later revision than the head's own base may have pruned that.
func findBase(candidates message.Candidates, choice protocol.Choice) (base *message.Candidate, needsBase bool) {
	if choice.Action != protocol.Rewrite || choice.Index == protocol.NoRevision {
		return nil, false
	}
	chosen := candidates[choice.Index]
	if chosen.IsMarked() || chosen.Flags&revisioned.Versioned == 0 {
		return nil, false
	}
	value, err := record.ParseValue(chosen.Record)
	if err != nil || value.Head.BaseRevision.IsZero() {
		return nil, false // The caller reports the error when it decodes the choice.
	}
	for _, older := range candidates[choice.Index+1:] {
		if order := older.Revision.Compare(value.Head.BaseRevision); order == 0 || order > 0 && older.IsMarked() {
			return older, true
		}
	}
	return nil, true
}
