package holder

import (
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/format/diskset"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// versionReports collects what the disks of one set say about a key. An ordinary round needs the
// versions of V disks. A recovery round needs a majority, and the shards of the version that it chooses.
type versionReports struct {
	set        *quorum.Set
	isRecovery bool

	candidates    message.Candidates
	reporters     diskset.Mask // disks whose replies carried versions
	scopeMinToken uint64
}

// finding is the conclusion from versionReports.
type finding struct {
	action protocol.Action
	// state is nil if action is protocol.Undecided.
	state *record.State
	// chosen is the candidate of state, or nil for a key without a version.
	chosen *message.Candidate
}

func (f finding) hasNoVersion() bool { return f.action != protocol.Undecided && f.chosen == nil }

func (r *versionReports) ReadReply(position int, d *wire.Decoder) {
	if d.Len() == 0 {
		return
	}
	r.reporters |= diskset.MaskOf(position)
	r.scopeMinToken = max(r.scopeMinToken, d.Uvarint())
	r.candidates.Read(position, d)
}

func (r *versionReports) IsComplete(accepted diskset.Mask) bool {
	if r.isRecovery {
		return r.chooseVersion(r.candidates.Filter(accepted), accepted).Action != protocol.Undecided
	}
	return (accepted & r.reporters).Count() >= r.set.ValidationQuorum()
}

func (r *versionReports) chooseVersion(candidates message.Candidates, accepted diskset.Mask) protocol.Choice {
	const typicalVersionCount = 4
	reports := make([]protocol.VersionReport, 0, typicalVersionCount)
	for _, candidate := range candidates {
		reports = append(reports, candidate.Report())
	}
	if r.isRecovery {
		return protocol.RecoverVersion(r.set.Geometry, reports, accepted, r.scopeMinToken)
	}
	return protocol.ChooseVersion(reports)
}

// conclude decodes the version that the round with result has found.
func (r *versionReports) conclude(h *Holder, result quorum.Result, absenceToken uint64) (finding, error) {
	if result.Err != nil {
		// A recovery that cannot decide still has its majority, which serves blind writes.
		if r.isRecovery && result.Accepted.Count() >= r.set.LockQuorum() && !isConflict(result.Err) {
			return finding{action: protocol.Undecided}, nil
		}
		return finding{}, result.Err
	}
	candidates := r.candidates.Filter(result.Accepted)
	choice := r.chooseVersion(candidates, result.Accepted)
	switch {
	case choice.Action == protocol.Undecided:
		return finding{action: protocol.Undecided}, nil
	case choice.Index == protocol.NoVersion:
		return finding{action: choice.Action, state: record.NewAbsentState(absenceToken)}, nil
	}
	chosen := candidates[choice.Index]
	state, err := h.decodeCandidate(r.set, chosen)
	if err == nil && !chosen.IsMarked() && protocol.IsSpeculative(chosen.Version) {
		err = recoverSpeculativeState(state, candidates[choice.Index+1:], absenceToken)
	}
	return finding{action: choice.Action, state: state, chosen: chosen}, err
}
