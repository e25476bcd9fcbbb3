package lock

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"skerry/internal/cluster/quorum"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
)

const (
	// MaxHoldTime is the age at which a holder acquires a key lock again. A table
	// forgets a grant at twice that age, which bounds the leak from lost releases.
	MaxHoldTime = 30 * time.Minute

	tableShardCount = 16
	floorsPerShard  = 256
)

// keyHash stands for a key, so that a table holds no pointers for the garbage
// collector to scan. Its 128 bits come from secret seeds.
type keyHash [2]uint64

// Fence is the part of a key's lock state that safety depends on.
type Fence struct {
	// Token is the highest token granted or accepted. For a key that the table
	// has forgotten it is an odd floor, which equals no token.
	Token uint64
	// Newest is at least the newest revision that the disk acknowledged, if IsLoaded.
	Newest   revisioned.Revision
	IsLoaded bool
}

type entry struct {
	Fence
	holders   diskset.Mask
	mode      Mode
	grantTime uint32 // tableShard.clock at the latest grant
}

type tableShard struct {
	mutex   sync.Mutex
	entries map[keyHash]entry // nil after Close
	queues  map[keyHash]*waitQueue
	floors  [floorsPerShard]uint64
	clock   uint32 // number of dropOldEntries passes
}

// Table holds the key locks and fencing tokens of one incarnation of a disk.
type Table struct {
	manager    *Manager
	set        *quorum.Set
	sendRevoke func(holders diskset.Mask, key string, requester Priority)
	seeds      [2]maphash.Seed
	shards     [tableShardCount]tableShard
	lastSweep  time.Time // used only by dropOldEntries
}

// NewTable returns a table that refuses tokens up to floor. It calls sendRevoke
// to ask holders to release a key.
func (m *Manager) NewTable(set *quorum.Set, floor uint64, sendRevoke func(holders diskset.Mask, key string, requester Priority)) *Table {
	t := &Table{
		manager: m, set: set, sendRevoke: sendRevoke, lastSweep: time.Now(),
		seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()},
	}
	t.visitShards(func(shard *tableShard, _ *effects) {
		shard.entries, shard.queues = map[keyHash]entry{}, map[keyHash]*waitQueue{}
		for index := range shard.floors {
			shard.floors[index] = floor | 1
		}
	})
	set.View.Merge(diskset.SetState{TokenFloor: floor | 1})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.tables = append(slices.Clone(m.tables), t)
	return t
}

// Close refuses all waiting and later requests.
func (t *Table) Close() {
	t.visitShards(func(shard *tableShard, pending *effects) {
		for hash := range shard.queues {
			shard.cancelWaiters(hash, t.set.AllPositions(), pending)
		}
		shard.entries, shard.queues = nil, nil
	})
	t.manager.mutex.Lock()
	defer t.manager.mutex.Unlock()
	t.manager.tables = slices.DeleteFunc(slices.Clone(t.manager.tables), func(other *Table) bool { return other == t })
}

// effects are callbacks that run after a shard's mutex is released, because a reply to the
// local holder can use the table again.
type effects []func()

func (pending *effects) run() {
	for _, effect := range *pending {
		effect()
	}
}

// update calls change under the shard's mutex, and then its effects.
func (shard *tableShard) update(change func(pending *effects)) {
	var pending effects
	defer pending.run()
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	change(&pending)
}

func (t *Table) visitShards(visit func(*tableShard, *effects)) {
	for index := range t.shards {
		shard := &t.shards[index]
		shard.update(func(pending *effects) { visit(shard, pending) })
	}
}

func (t *Table) findShard(key string) (*tableShard, keyHash) {
	hash := keyHash{maphash.String(t.seeds[0], key), maphash.String(t.seeds[1], key)}
	return &t.shards[hash[0]%tableShardCount], hash
}

func (shard *tableShard) getEntry(hash keyHash) entry {
	if e, found := shard.entries[hash]; found {
		return e
	}
	return entry{Fence: Fence{Token: shard.floors[hash[1]%floorsPerShard]}, grantTime: shard.clock}
}

// storeOrForget keeps e while it has holders or waiters, and otherwise folds its token into a floor.
func (shard *tableShard) storeOrForget(hash keyHash, e entry) {
	if e.holders != 0 || shard.queues[hash] != nil {
		shard.entries[hash] = e
		return
	}
	floor := &shard.floors[hash[1]%floorsPerShard]
	*floor = max(*floor, e.Token|1)
	delete(shard.entries, hash)
}

// AcceptWrite calls write unless the token of revision is fenced. The check and
// the write are one step: a later grant or validation sees the revision.
func (t *Table) AcceptWrite(key string, holder int, revision revisioned.Revision, write func() error) error {
	shard, hash := t.findShard(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.entries == nil {
		return errcode.NotVoting
	}
	e := shard.getEntry(hash)
	if revision.Token < e.Token {
		return errcode.Fenced
	}
	if err := write(); err != nil {
		return err
	}
	// The write proves that holder won a majority, which need not include this disk.
	e.holders |= diskset.MaskOf(holder)
	e.mode = Write
	e.Token = revision.Token
	e.IsLoaded = true
	e.raiseNewest(revision)
	shard.entries[hash] = e
	return nil
}

func (f *Fence) raiseNewest(revision revisioned.Revision) {
	if revision.Compare(f.Newest) > 0 {
		f.Newest = revision
	}
}

// AcceptCopy calls write, which stores revision on behalf of healing and so needs no token.
func (t *Table) AcceptCopy(key string, revision revisioned.Revision, write func() error) error {
	shard, hash := t.findShard(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.entries == nil {
		return errcode.NotVoting
	}
	if err := write(); err != nil {
		return err
	}
	if e, found := shard.entries[hash]; found {
		e.raiseNewest(revision)
		shard.entries[hash] = e
	}
	return nil
}

// WaitForWrites returns once the calls of AcceptWrite and AcceptCopy that have begun their write have ended.
func (t *Table) WaitForWrites() { t.visitShards(func(*tableShard, *effects) {}) }

// GetFence returns the state of key. It is not loaded if the table lacks the key or is closed.
func (t *Table) GetFence(key string) Fence {
	shard, hash := t.findShard(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.getEntry(hash).Fence
}

// LoadNewest calls read for the newest stored revision of key, and caches the
// result so that later validations need no disk access.
func (t *Table) LoadNewest(key string, read func() (revisioned.Revision, error)) (revisioned.Revision, error) {
	before := t.GetFence(key)
	newest, err := read()
	if err != nil {
		return newest, err
	}
	shard, hash := t.findShard(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	// A write that was accepted and forgotten during read has changed the token.
	if e := shard.getEntry(hash); shard.entries != nil && e.Token == before.Token {
		e.IsLoaded = true
		e.raiseNewest(newest)
		shard.entries[hash] = e
	}
	return newest, nil
}

// Unload forgets the cached newest revision of key if it is purged, so that the key's absence validates.
func (t *Table) Unload(key string, purged revisioned.Revision) {
	shard, hash := t.findShard(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if e, found := shard.entries[hash]; found && e.Newest == purged {
		e.Newest, e.IsLoaded = revisioned.Revision{}, false
		shard.entries[hash] = e
	}
}

// dropHolder removes the locks and requests of a server whose lease expired.
func (t *Table) dropHolder(server int) {
	expired := t.set.FindPositions(server)
	if expired == 0 {
		return
	}
	t.visitShards(func(shard *tableShard, pending *effects) {
		for hash, e := range shard.entries {
			if e.holders&expired != 0 {
				t.releaseLocked(shard, hash, expired, pending)
			}
		}
	})
}

// dropOldEntries removes grants that are at least twice MaxHoldTime old.
func (t *Table) dropOldEntries(now time.Time) {
	if now.Sub(t.lastSweep) < MaxHoldTime {
		return
	}
	t.lastSweep = now
	t.visitShards(func(shard *tableShard, pending *effects) {
		shard.clock++
		for hash, e := range shard.entries {
			if shard.clock-e.grantTime > 2 {
				t.releaseLocked(shard, hash, e.holders, pending)
			}
		}
	})
}

func (t *Table) countEntries() (count int) {
	t.visitShards(func(shard *tableShard, _ *effects) { count += len(shard.entries) })
	return count
}
