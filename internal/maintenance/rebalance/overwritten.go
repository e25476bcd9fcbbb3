package rebalance

import (
	"maps"
	"slices"
	"sync"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/rebalance/rebalancepb"
	"skerry/internal/storage/disk"
)

const (
	// maxOverwrittenBytes bounds the memory of one disk's overwrittenKeys.
	maxOverwrittenBytes = 8 << 20
	// overwrittenKeyBytes is the memory of one key, without its name.
	overwrittenKeyBytes = 160
	// maxLookupTime bounds the delay of one measurement by index reads. The next one continues.
	maxLookupTime = 200 * time.Millisecond
)

// overwrittenKey is a key that a client has written or deleted in the destination of a move.
type overwrittenKey struct {
	moveNumber uint64
	name       string
}

// overwrittenKeys lets a disk of the source subtract its records of such keys before the mover reaches them.
// A key that it lacks counts until then. It is safe for concurrent use.
type overwrittenKeys struct {
	mutex sync.Mutex
	// entries has nil for a key whose record has not been read yet.
	entries     map[overwrittenKey]*exportedEntry
	memoryBytes int
}

func (o *overwrittenKeys) addKey(key overwrittenKey) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if _, found := o.entries[key]; found || o.memoryBytes >= maxOverwrittenBytes {
		return
	}
	if o.entries == nil {
		o.entries = map[overwrittenKey]*exportedEntry{}
	}
	o.entries[key] = nil
	o.memoryBytes += len(key.name) + overwrittenKeyBytes
}

// updateKey stores the record of key, or removes key if entry is nil.
func (o *overwrittenKeys) updateKey(key overwrittenKey, entry *exportedEntry) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if _, found := o.entries[key]; found && entry != nil {
		o.entries[key] = entry
	} else if found {
		delete(o.entries, key)
		o.memoryBytes -= len(key.name) + overwrittenKeyBytes
	}
}

func (o *overwrittenKeys) cloneEntries() map[overwrittenKey]*exportedEntry {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return maps.Clone(o.entries)
}

func (o *overwrittenKeys) clear() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.entries = nil
	o.memoryBytes = 0
}

func (s *Supervisor) handleOverwrite(request *transport.Request) {
	d := wire.NewDecoder(request.Payload.Bytes)
	sets := s.services.Replicas.Sets()
	set, _, err := quorum.ReadPrefix(d, sets)
	name := d.Text()
	if err != nil || d.Err() != nil {
		return
	}
	role, move := record.Key{Set: set.Index, Name: name}.FindRole(sets.Layout.Current())
	if m := s.movers.At(set.Index).Load(); m != nil && role == protocol.Exporter {
		m.overwritten.addKey(overwrittenKey{moveNumber: move.Number, name: name})
	}
}

// sumOverwrittenRecords returns, by account, the totals of the overwritten records that cursors do not include.
func (m *mover) sumOverwrittenRecords(moves []*topology.Move, cursors map[uint64]*rebalancepb.Cursor) map[string]disk.Totals {
	accounts := map[string]disk.Totals{}
	startTime := time.Now()
	for key, entry := range m.overwritten.cloneEntries() {
		if entry == nil && time.Since(startTime) > maxLookupTime {
			continue
		}
		if entry == nil {
			entry = m.readExportedEntry(key.name)
		}
		isImporting := slices.ContainsFunc(moves, func(move *topology.Move) bool {
			return move.Number == key.moveNumber && move.Phase == topology.MoveImporting
		})
		if entry == nil || !isImporting || hasReached(cursors[key.moveNumber], *entry) {
			m.overwritten.updateKey(key, nil)
			continue
		}
		m.overwritten.updateKey(key, entry)
		totals := accounts[entry.account.Value()]
		accounts[entry.account.Value()] = disk.Totals{KeyCount: totals.KeyCount + 1, Bytes: totals.Bytes + entry.accountSize}
	}
	return accounts
}

// readExportedEntry returns nil unless the disk has a record of name that counts towards an account.
func (m *mover) readExportedEntry(name string) *exportedEntry {
	stored, err := m.Store.Get(name)
	if err != nil || len(stored) == 0 {
		return nil
	}
	newest := stored[len(stored)-1]
	value, err := record.ParseValue(newest)
	entry := newExportedEntry(name, value, newest)
	if err != nil || entry.account.Value() == "" {
		return nil
	}
	return &entry
}
