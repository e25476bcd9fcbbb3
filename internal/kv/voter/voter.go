// Package voter answers the requests of holders and gateways to one disk: it grants locks,
// accepts fenced writes, validates reads and scans keys. It never waits for another disk.
//
// A Voter passes through three states, and package catchup decides when:
//
//	Open         it only reports what it stores
//	JoinSet      it also accepts writes
//	StartVoting  it also grants locks and validates reads
package voter

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/erasure"
	"skerry/internal/base/wire"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/message"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/storage/disk"
)

// WriteTracker stores revisions, and learns which peers have them.
type WriteTracker interface {
	// PutRecord is disk.Store.Put. The disks in acknowledged are known to have the revision.
	PutRecord(key string, record revisioned.Record, shard []byte, acknowledged diskset.Mask, done func(error)) error
	// PutRow stores a marked row without an fsync. The mark of commit tells which peers have it.
	PutRow(key string, record revisioned.Record, shard []byte, commit revisioned.Change) error
	// RecordMark notes which disks have acknowledged a revision.
	RecordMark(mark message.MarkRequest)
}

// Options configures a Voter.
type Options struct {
	Set    *quorum.Set
	Store  *disk.Store
	Queue  *repairqueue.Queue // outlives the incarnation
	Writes WriteTracker

	Layout  *topology.Tracker
	Locks   *lock.Manager
	Codec   *erasure.Codec
	Workers *worker.Pool
	// VotingWakeup, if set, is sent when the disk starts to vote.
	VotingWakeup worker.Wakeup
	// GetStoredEpoch returns the epoch of the newest layout that is durable on this server.
	GetStoredEpoch func() uint64
	// WaitForStoredEpoch returns once GetStoredEpoch has reached epoch, or after timeout.
	WaitForStoredEpoch func(ctx context.Context, epoch uint64, timeout time.Duration)
}

// Voter is one incarnation of a disk as a member of its set.
type Voter struct {
	options     Options
	set         *quorum.Set
	store       *disk.Store
	incarnation diskset.Incarnation

	table      atomic.Pointer[lock.Table] // nil until the disk has joined its set
	isVoting   atomic.Bool
	isBlank    atomic.Bool // started empty and is not yet rebuilt
	hasRecords atomic.Bool

	// mutex serializes changes of the stored state. The atomics may be read without it.
	mutex              sync.Mutex
	isClosed           bool
	tokenCeiling       atomic.Uint64 // in the log; no granted or accepted token exceeds it
	durableCeiling     atomic.Uint64
	purgeEpoch         atomic.Uint64
	durableLayoutEpoch atomic.Uint64
	// durableIncarnations is what this disk has recorded of its peers.
	durableIncarnations [diskset.MaxDiskCount]diskset.Incarnation

	partitions [diskset.MaxDiskCount]partitionState
	scopes     scopeTable
	tombstones tombstoneRuns
}

// Open starts an incarnation above every one that this disk and server know.
func Open(options Options) (*Voter, error) {
	set := options.Set
	v := &Voter{options: options, set: set, store: options.Store}
	_, err := LoadState(v.store, membershipStateName, func(d *wire.Decoder) {
		v.tokenCeiling.Store(d.Uvarint())
		v.purgeEpoch.Store(d.Uvarint())
		set.View.Merge(diskset.ReadSetState(d))
	})
	if err = errors.Join(err, v.loadScopes(), v.detectRecords()); err != nil {
		return nil, err
	}
	v.incarnation = set.View.State().Incarnations[set.Position].Next()
	set.View.RaiseIncarnation(set.Position, v.incarnation)
	return v, v.updateMembership(func() error { return nil })
}

// Set returns the set of the disk.
func (v *Voter) Set() *quorum.Set { return v.set }

// Store returns the disk. Revisions must be added and removed through the Voter.
func (v *Voter) Store() *disk.Store { return v.store }

// HasJoined reports whether the disk accepts writes.
func (v *Voter) HasJoined() bool { return v.table.Load() != nil }

// IsVoting reports whether the disk grants locks and validates reads.
func (v *Voter) IsVoting() bool { return v.isVoting.Load() }

// IsBlank reports whether the disk started empty and is not yet rebuilt.
func (v *Voter) IsBlank() bool { return v.isBlank.Load() }

// SetBlank sets the result of IsBlank.
func (v *Voter) SetBlank(isBlank bool) { v.isBlank.Store(isBlank) }

// StartVoting requires that the disk durably has every revision that was committed before it joined.
func (v *Voter) StartVoting() {
	v.isBlank.Store(false)
	v.isVoting.Store(true)
	v.options.VotingWakeup.Send()
}

// GetSourceState returns what a peer that copies from this disk must know about it.
func (v *Voter) GetSourceState() (state message.SourceState) {
	if v.isVoting.Load() {
		state |= message.SourceVoting
	}
	if v.isBlank.Load() {
		state |= message.SourceBlank
	}
	if v.hasRecords.Load() {
		state |= message.SourceHasRecords
	}
	return state
}

func (v *Voter) appendSourceState(b []byte) []byte { return append(b, byte(v.GetSourceState())) }

func (v *Voter) detectRecords() error {
	v.hasRecords.Store(false)
	return v.store.Scan("", "", func(string, []revisioned.Record) (string, bool) {
		v.hasRecords.Store(true)
		return "", false
	})
}

// Close makes the incarnation refuse every further change, before another starts.
func (v *Voter) Close() {
	if table := v.table.Load(); table != nil {
		table.Close()
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.isVoting.Store(false)
	// A repeated call must not clear the epochs of a successor.
	if !v.isClosed {
		v.isClosed = true
		v.set.View.SetLocalEpochs(diskset.DiskEpochs{})
	}
}

func (v *Voter) checkWrite(write *message.WriteRequest) error {
	if write.PurgeEpoch < v.set.View.State().PurgeFloor {
		return errcode.Purged
	}
	return v.checkStoring(write.Key)
}

// storeRecord is the only path by which a revision reaches the disk, apart from storeRows. The caller
// holds the key's shard of the lock table. The peers in acknowledged are known to have the revision.
func (v *Voter) storeRecord(write *message.WriteRequest, shard []byte, acknowledged diskset.Mask, done func(error)) error {
	if err := v.checkWrite(write); err != nil {
		return err
	}
	err := v.tombstones.recordWrite(write.Key, func() error {
		return v.options.Writes.PutRecord(write.Key, write.Record, shard, acknowledged, done)
	})
	if err != nil {
		return err
	}
	v.scopes.update(write.Key, write.Record)
	if !v.hasRecords.Load() {
		v.hasRecords.Store(true)
	}
	return nil
}
