package holder

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

const (
	// maxLockAttempts bounds the rounds lost to older requests and higher tokens.
	maxLockAttempts = 16
	grantHedgeCount = 2
)

var errNeedsRecovery = errors.New("newest revision is unmarked")

// acquisition is one round of lock requests. An ordinary round asks a majority,
// of which only V disks read the key's revisions. A recovery
// round asks every disk for everything. Under the partition lock, which has its own majority, a read asks only the V disks.
type acquisition struct {
	revisionReports
	round             quorum.Round
	key               *keyState
	priority          lock.Priority
	isForced          bool
	token             uint64
	partitionGrantors diskset.Mask // empty unless this is a read under the partition lock
	layout            *topology.Topology
	importing         *topology.Move // nil unless the key's slot is being imported
}

func (a *acquisition) AppendRequest(b []byte, _, rank int) (head, tail []byte) {
	set := a.key.set
	request := message.GrantRequest{Key: a.key.key.Name, Token: a.token, Process: a.key.holder.locks.BootID(), StartTime: a.priority.StartTime}
	isReplacement := rank >= a.countRequiredGrants()
	switch {
	case a.isRecovery:
		request.Detail = message.DetailShards
		request.Scope = a.key.key.Scope()
	case isReplacement || rank < set.ValidationQuorum():
		request.Detail = message.DetailRevisions
	}
	return request.Append(b), nil
}

func (a *acquisition) countRequiredGrants() int {
	if a.partitionGrantors != 0 {
		return a.set.ValidationQuorum()
	}
	return a.set.LockQuorum()
}

// acquireLockFor replaces the key's lock by one that serves batch.
func (k *keyState) acquireLockFor(batch []*operation) (*heldLock, error) {
	var minToken uint64
	var isForced bool
	var versioning protocol.Versioning
	if local := k.holder.replicas.GetVersioning(k.key); local.Mode != protocol.VersioningOff {
		versioning = local
	}
	for _, op := range batch {
		if op.dependsOnVersioning() {
			versioning = versioning.SelectNewer(op.Write.Versioning)
		}
		minToken = max(minToken, op.getMinToken())
		isForced = isForced || op.IsForced
	}
	mode, requiredCount := lock.Read, k.set.LockQuorum()
	if minToken > 0 {
		mode, requiredCount = lock.Write, k.set.WriteQuorum()
	}
	reachesTooFewDisks := k.set.ResponsivePositions().Count() < requiredCount || k.missesSourceOfMove()
	if k.holder.isDraining.Load() || reachesTooFewDisks && !isForced {
		return nil, errcode.HolderDeclined
	}
	k.set.View.ObserveToken(minToken)
	// Data that is cached under the previous lock is usually still current.
	previous := k.findCachedData()
	held, err := k.acquireLock(mode, isForced)
	if errors.Is(err, errcode.SlotMoved) || errors.Is(err, record.ErrScopeClosed) {
		return nil, err
	}
	if err != nil {
		return nil, wrapUnavailable(fmt.Errorf("lock key=%q: %w", k.key.Name, err))
	}
	held.versioning = versioning.SelectNewer(held.versioning)
	if previous != nil && !held.isUndecided() && !held.needsRewrite && held.latest.Revision == previous.Revision {
		k.setCurrent(held, previous)
	}
	return held, nil
}

func (k *keyState) findCachedData() *record.State {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.lock == nil || k.lock.isBroken.Load() || k.lock.current == nil || len(k.lock.current.Data) == 0 {
		return nil
	}
	return k.lock.current
}

func (k *keyState) acquireLock(mode lock.Mode, isForced bool) (held *heldLock, err error) {
	k.releaseLock()
	startTime := time.Now()
	priority := lock.Priority{StartTime: uint64(startTime.UnixNano()), Position: k.set.Position}
	isRecovery := false
	for attempt := 1; ; attempt++ {
		a := &acquisition{revisionReports: revisionReports{set: k.set, isRecovery: isRecovery}, key: k, priority: priority, isForced: isForced}
		if a.layout, a.importing, err = k.prepareLayout(); err != nil {
			break
		}
		if mode == lock.Write || isRecovery {
			a.token = k.set.View.AllocateToken(k.set.Transport.Self())
		} else if k.isInOwnPartition() {
			a.partitionGrantors = k.holder.findPartitionGrantors(k.set, k.set.View.HighestToken()+1)
		}
		held, err = a.requestGrants()
		if errors.Is(err, errNeedsRecovery) {
			isRecovery = true
			k.holder.counters.recoveries.Add(1)
		} else if attempt >= maxLockAttempts || !isConflict(err) && !errors.Is(err, errcode.LayoutOutdated) {
			break
		}
	}
	k.mutex.Lock()
	k.lock = held
	k.acquisition = nil
	k.mutex.Unlock()
	k.holder.counters.acquisitions.Add(1)
	k.holder.counters.lockWaitNanoseconds.Add(int64(time.Since(startTime)))
	if err == nil {
		k.holder.counters.heldLocks.Add(1)
	}
	return held, err
}

// isConflict reports whether a lock request lost against a higher token or an older request.
func isConflict(err error) bool {
	conflictCount := quorum.CountCauses(err, errcode.Fenced) + quorum.CountCauses(err, errcode.LockCanceled)
	return conflictCount > 0 || errors.Is(err, errcode.LockCanceled)
}

func (a *acquisition) planRound() quorum.Plan {
	k := a.key
	grantCount := a.countRequiredGrants()
	plan := quorum.Plan{Class: transport.Control, Method: rpc.GrantLock, Initial: grantCount, Minimum: grantCount, FailsOnSilence: !a.isForced}
	if a.isRecovery {
		plan.Initial = k.set.DiskCount
		return plan
	}
	if a.token == 0 { // A disk would fence the repetition of a token.
		plan.MemoryMethod = rpc.GrantFromMemory
	}
	plan.HedgeCount = grantHedgeCount
	plan.Latency = &k.holder.latency.grant
	return plan
}

func (a *acquisition) requestGrants() (*heldLock, error) {
	k := a.key
	k.mutex.Lock()
	k.acquisition = a
	k.mutex.Unlock()
	held := &heldLock{token: a.token, lossCount: k.holder.locks.LossCount(), acquiredAt: time.Now(), dataSet: k.set.Index}
	result := a.round.Run(k.set, a.planRound(), a)
	defer a.candidates.ReleaseShards()
	held.purgeEpoch = result.PurgeEpoch
	held.grantors = result.Accepted | a.partitionGrantors
	held.contacted = result.Asked
	held.absenceToken = protocol.ComputeAbsenceToken(a.layout, k.set.Index, held.purgeEpoch)
	held.importedAt = a.layout.Sets[k.set.Index].ImportedAt
	if err := a.adoptRevision(held, result); err != nil {
		notifyKey(k.set, result.Asked, rpc.ReleaseLock, k.key.Name, true)
		return nil, err
	}
	return held, nil
}

// adoptRevision sets the revisions of held from the grants.
func (a *acquisition) adoptRevision(held *heldLock, result quorum.Result) error {
	k := a.key
	if role, _ := k.key.FindRole(a.layout); !role.IsCurrent(a.layout, k.set.View.State()) {
		return errcode.LayoutOutdated
	}
	found, err := a.conclude(k.holder, result, held.absenceToken)
	if err == nil && a.importing != nil && found.hasNoRevision() {
		found, err = a.importRevision(held, found)
	} else if found.chosen != nil {
		held.hasLocalBody = k.mayHaveLocalBody(found.chosen, a.reporters)
		if lacking := a.reporters &^ found.chosen.Disks; lacking != 0 && !a.isRecovery {
			notifyKey(k.set, lacking, rpc.RepairRecord, k.key.Name, false)
		}
	}
	switch {
	case err != nil:
		return err
	case found.action == protocol.Undecided && !a.isRecovery:
		return cmp.Or(a.checkWriteQuorum(), errNeedsRecovery)
	case found.action == protocol.Rewrite:
		held.latest, held.recoveredBase = found.state, found.base
		held.needsRewrite = true
	case found.action == protocol.Use:
		k.setCurrent(held, found.state)
	}
	return nil
}
