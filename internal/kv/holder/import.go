package holder

import (
	"context"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// prepareLayout returns the layout for one lock round, and the move from whose source
// the key is imported, or nil. Tokens that are allocated afterwards exceed those of its earlier sets.
func (k *keyState) prepareLayout() (layout *topology.Topology, importing *topology.Move, err error) {
	layout = k.holder.sets.Layout.Current()
	role, move := k.key.FindRole(layout)
	if !role.IsCurrent(layout, k.set.View.State()) {
		if layout, err = k.holder.replicas.WaitForLayout(k.set); err != nil {
			return nil, nil, err
		}
		role, move = k.key.FindRole(layout)
	}
	k.set.View.ObserveToken(layout.Sets[k.set.Index].TokenFloor)
	switch role {
	case protocol.Owner, protocol.Fixed:
		return layout, nil, nil
	case protocol.Importer:
		sourceToken, err := k.holder.replicas.FenceMove(context.Background(), move, move.Number)
		k.set.View.ObserveToken(sourceToken)
		return layout, move, err
	default:
		return nil, nil, errcode.SlotMoved
	}
}

// missesSourceOfMove reports whether the key is being imported from a set whose write quorum this server does not reach.
func (k *keyState) missesSourceOfMove() bool {
	layout := k.holder.sets.Layout.Current()
	if len(layout.Moves) == 0 {
		return false
	}
	role, move := k.key.FindRole(layout)
	if role != protocol.Importer {
		return false
	}
	source := k.holder.sets.Get(move.Source)
	return source.ResponsivePositions().Count() < source.WriteQuorum()
}

// export reads a key from the fenced source of its move. It needs no lock, because nothing commits there any more.
type export struct {
	revisionReports
	round          quorum.Round
	request        message.ExportRequest
	hasClosedScope bool
	versioning     protocol.Versioning
}

func (e *export) AppendRequest(b []byte, _, _ int) (head, tail []byte) {
	return e.request.Append(b), nil
}

func (e *export) ReadReply(position int, d *wire.Decoder) {
	scope := message.ReadExportedScope(d)
	e.hasClosedScope = e.hasClosedScope || !scope.IsOpen
	e.versioning = e.versioning.SelectNewer(scope.Versioning)
	e.revisionReports.ReadReply(position, d)
}

// importRevision continues a key of which the grants of held show no revision, as local says.
//
// Two holders may choose different unmarked revisions of the source. As in any recovery,
// only the rewrite makes a choice final, after which the source is not asked again.
func (a *acquisition) importRevision(held *heldLock, local finding) (finding, error) {
	k := a.key
	source := k.holder.sets.Get(a.importing.Source)
	e := &export{
		revisionReports: revisionReports{set: source, isRecovery: a.isRecovery},
		request:         message.ExportRequest{Key: k.key.Name, MoveNumber: a.importing.Number, Detail: message.DetailRevisions},
	}
	plan := quorum.Plan{
		Class: transport.Small, Method: rpc.ExportRecord, Initial: source.ValidationQuorum(), Minimum: source.ValidationQuorum(),
		HedgeCount: grantHedgeCount, Latency: &k.holder.latency.export,
	}
	if a.isRecovery {
		e.request.Detail = message.DetailShards
		plan = quorum.Plan{Class: transport.Small, Method: rpc.ExportRecord, Initial: source.DiskCount, Minimum: source.LockQuorum()}
	}
	plan.FailsOnSilence = !a.isForced
	result := e.round.Run(source, plan, e)
	defer e.candidates.ReleaseShards()
	held.dataSet = source.Index
	// An added set may have no scope yet. Its disks would then accept the tombstone of a deletion that ignores versioning.
	held.versioning = e.versioning
	held.absenceToken = protocol.ComputeAbsenceToken(a.layout, source.Index, result.PurgeEpoch)
	held.importedAt = a.layout.Sets[source.Index].ImportedAt
	found, err := e.conclude(k.holder, result, held.absenceToken)
	if err != nil {
		return finding{}, err
	}
	// Only an open scope has the MinToken that tells a failed write of a deleted bucket from a committed one.
	if found.chosen != nil && !found.chosen.IsMarked() && found.state.Exists && e.hasClosedScope {
		return finding{}, record.ErrScopeClosed
	}
	if found.base != nil {
		// A recovery of the import would not find that base, and so could not send its rows again.
		found.state.RestoreEntries(found.base)
		found.base = nil
	}
	if found.action == protocol.Use {
		found.action = local.action // a revision that the destination's recovery skipped must be superseded
	}
	return found, nil
}
