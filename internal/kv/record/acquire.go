package record

import (
	"errors"
	"fmt"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/replica"
)

// maxLockAttempts bounds the rounds lost to older requests and higher tokens.
const maxLockAttempts = 16

// acquisition is one round of lock requests. An ordinary round asks a majority,
// of which only V disks read the key's versions and only k its shards. A recovery
// round asks every disk for everything.
type acquisition struct {
	round      quorum.Round
	state      *keyState
	priority   lock.Priority
	token      uint64
	withData   bool
	isRecovery bool

	candidates replica.Candidates
	reporters  quorum.Mask // disks whose grants carried versions
}

func (a *acquisition) AppendRequest(b []byte, _, rank int) (head, tail []byte) {
	set := a.state.set
	request := replica.GrantRequest{Key: a.state.key.Name, Token: a.token, StartTime: a.priority.StartTime}
	isReplacement := rank >= set.LockQuorum()
	if a.isRecovery || a.withData && (isReplacement || rank < set.InlineDataShards()) {
		request.Detail = replica.DetailShards
	} else if isReplacement || rank < set.ValidationQuorum() {
		request.Detail = replica.DetailVersions
	}
	return request.Append(b), nil
}

func (a *acquisition) ReadReply(position int, d *wire.Decoder) {
	if d.Len() > 0 {
		a.reporters |= quorum.MaskOf(position)
		a.candidates.Read(position, d)
	}
}

func (a *acquisition) IsComplete(accepted quorum.Mask) bool {
	if a.isRecovery {
		_, isDecided := a.chooseVersion(accepted)
		return isDecided
	}
	return (accepted & a.reporters).Count() >= a.state.set.ValidationQuorum()
}

// chooseVersion returns the newest version that may be committed, or nil if there
// is none. Recovery skips a version only if it can no longer reach a write quorum.
func (a *acquisition) chooseVersion(accepted quorum.Mask) (chosen *replica.Candidate, isDecided bool) {
	for _, c := range a.candidates.Filter(accepted) {
		if c.IsMarked() || a.isRecovery && c.HasData() {
			return c, true
		}
		if !a.isRecovery || (accepted&^c.Holders).Count() <= a.state.set.ParityCount {
			return nil, false
		}
	}
	return nil, true
}

// acquireLock replaces the key's lock by a new one.
func (k *keyState) acquireLock(mode lock.Mode, withData bool) (held *heldLock, err error) {
	k.mutex.Lock()
	k.unlockAndRelease()
	startTime, isRecovery := time.Now(), false
	for attempt := 1; ; attempt++ {
		a := &acquisition{state: k, withData: withData, isRecovery: isRecovery}
		a.priority = lock.Priority{StartTime: uint64(startTime.UnixNano()), Position: k.set.Position}
		if mode == lock.Write || isRecovery {
			a.token = k.set.View.AllocateToken(k.set.Transport.Self())
		}
		held, err = a.requestGrants()
		if errors.Is(err, errNeedsRecovery) {
			isRecovery = true
			k.service.counters.recoveries.Add(1)
		} else if attempt >= maxLockAttempts || !isConflict(err) {
			break
		}
	}
	k.mutex.Lock()
	k.lock, k.acquisition = held, nil
	k.mutex.Unlock()
	k.service.counters.acquisitions.Add(1)
	k.service.counters.lockWaitNanoseconds.Add(int64(time.Since(startTime)))
	if err != nil {
		return nil, fmt.Errorf("lock key=%q: %w", k.key.Name, err)
	}
	k.service.counters.heldLocks.Add(1)
	return held, nil
}

var errNeedsRecovery = errors.New("newest version is unmarked")

func (a *acquisition) requestGrants() (*heldLock, error) {
	k := a.state
	k.mutex.Lock()
	k.acquisition = a
	k.mutex.Unlock()
	majority := k.set.LockQuorum()
	plan := quorum.Plan{Class: transport.Control, Method: replica.MethodGrant, Initial: majority, Minimum: majority, Latency: &k.service.latency.grant, HedgeCount: 2}
	if a.isRecovery {
		plan.Initial, plan.Latency, plan.HedgeCount = k.set.DiskCount, nil, 0
	}
	held := &heldLock{token: a.token, lossCount: k.service.locks.LossCount(), acquiredAt: time.Now()}
	result := a.round.Run(k.set, plan, a)
	defer a.candidates.ReleaseShards()
	held.purgeEpoch, held.grantors, held.contacted = result.PurgeEpoch, result.Accepted, result.Asked
	// A recovery that cannot decide still has the lock, which serves unconditional writes.
	err := result.Err
	if err == nil || a.isRecovery && result.Accepted.Count() >= majority && !isConflict(err) {
		err = a.adoptVersion(held)
	}
	if err != nil {
		k.sendRelease(result.Asked, true)
		return nil, err
	}
	return held, nil
}

// adoptVersion sets the current or the recovered version of held.
func (a *acquisition) adoptVersion(held *heldLock) error {
	k := a.state
	chosen, isDecided := a.chooseVersion(held.grantors)
	if !isDecided {
		if a.isRecovery {
			return nil
		}
		return errNeedsRecovery
	}
	// Every purged version has a token below the purge epoch.
	value := &snapshot{requests: requestList{firstToken: held.purgeEpoch}}
	if chosen != nil {
		var err error
		if value, err = decodeSnapshot(chosen.Record); err == nil && chosen.HasData() {
			value.Data, err = k.service.decodeData(k.set, chosen, value.DataSize)
		}
		if err != nil {
			return err
		}
		if lacking := a.reporters &^ chosen.Holders; lacking != 0 && !a.isRecovery {
			notifyKey(k.set, lacking, replica.MethodRepair, k.key.Name, false)
		}
	}
	if a.isRecovery && (chosen == nil || !chosen.IsMarked() || chosen != a.candidates[0]) {
		held.recovered = value
	} else {
		k.setCurrent(held, value)
	}
	return nil
}

// isConflict reports whether a lock request lost against a higher token or an older request.
func isConflict(err error) bool {
	conflictCount := quorum.CountCauses(err, errcode.Fenced) + quorum.CountCauses(err, errcode.LockCanceled)
	return conflictCount > 0 || errors.Is(err, errcode.LockCanceled)
}
