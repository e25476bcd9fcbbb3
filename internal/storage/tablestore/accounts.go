package tablestore

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"

	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/log"
)

// accountReuseFactor limits ReadAccounts to a twentieth of one processor, however often it is called.
const accountReuseFactor = 20

// ErrAccountsIncomplete means that the records from before format version 2 are not all counted yet.
var ErrAccountsIncomplete = errors.New("the disk is still counting its existing records")

// MeasureFunc returns the account to which the newest revision of a key belongs, or "" for none, and its
// size. Its result for a stored record must never change, because it is subtracted when that is replaced.
type MeasureFunc func(key string, newest revisioned.Record) (account string, bytes int64)

// Totals describes the keys of one account.
type Totals struct{ KeyCount, Bytes int64 }

// accounts holds the Totals of the index's records. As a part of the summary it changes atomically
// with them, and needs no I/O of its own: a checkpoint reads every row that it replaces anyway.
//
// An index without accounts is counted in key order, a part in each checkpoint. Until isComplete,
// the totals cover exactly the keys below nextKey.
type accounts struct {
	byName     map[string]Totals // immutable once the summary is published
	nextKey    string
	isComplete bool
}

func (a accounts) clone() accounts {
	a.byName = maps.Collect(maps.All(a.byName))
	return a
}

func (a accounts) sumBytes() (size int64) {
	for _, totals := range a.byName {
		size += totals.Bytes
	}
	return size
}

// addKey adds (sign = 1) or subtracts (sign = -1) the revisions of one key.
func (a *accounts) addKey(measure MeasureFunc, key string, records []revisioned.Record, sign int64) {
	if len(records) == 0 {
		return
	}
	name, bytes := measure(key, records[len(records)-1])
	if name == "" {
		return
	}
	totals := a.byName[name]
	totals.KeyCount += sign
	totals.Bytes += sign * bytes
	if totals == (Totals{}) {
		delete(a.byName, name)
	} else {
		a.byName[name] = totals
	}
}

// appendAccounts appends nothing before counting has begun, which keeps the summary of format version 1.
func appendAccounts(b []byte, a accounts) []byte {
	if !a.isComplete && a.nextKey == "" {
		return b
	}
	b = wire.AppendBool(b, a.isComplete)
	b = wire.AppendString(b, a.nextKey)
	b = wire.AppendInt(b, len(a.byName))
	for _, name := range slices.Sorted(maps.Keys(a.byName)) {
		b = wire.AppendString(b, name)
		b = log.AppendCounts(b, a.byName[name].KeyCount, a.byName[name].Bytes)
	}
	return b
}

func decodeAccounts(decoder *wire.Decoder) accounts {
	if decoder.Len() == 0 {
		return accounts{}
	}
	a := accounts{isComplete: decoder.Bool(), nextKey: decoder.Text(), byName: map[string]Totals{}}
	if !a.isComplete && a.nextKey == "" {
		return accounts{} // They cover no key.
	}
	for range decoder.Count() {
		var totals Totals
		name := decoder.Text()
		log.DecodeCounts(decoder, &totals.KeyCount, &totals.Bytes)
		a.byName[name] = totals
	}
	return a
}

func (m *summary) hasUncountedRecords() bool { return m.recordCount > 0 && !m.accounts.isComplete }

// countIndexedKeys extends the accounts by up to maxCountedKeys keys. It must precede the batch's
// changes to records, because it reads the index without them.
func (w *indexWriter) countIndexedKeys() error {
	if w.measure == nil {
		w.summary.accounts = accounts{} // They would miss this batch.
		return nil
	}
	w.summary.accounts = w.summary.accounts.clone()
	counted := &w.summary.accounts
	if counted.isComplete {
		return nil
	}
	iterator, err := w.db.NewIter(&pebble.IterOptions{
		LowerBound: appendIndexKey(nil, log.RecordTable, counted.nextKey),
		UpperBound: appendIndexKey(nil, log.RecordTable+1, ""),
	})
	if err != nil {
		return err
	}
	hasKey := iterator.First()
	for count := 0; hasKey && count < w.maxCountedKeys; count++ {
		w.records, err = decodeIndexValue(w.records[:0], iterator.Value())
		if err != nil {
			return errors.Join(err, iterator.Close())
		}
		counted.addKey(w.measure, string(iterator.Key()[1:]), w.records, 1)
		hasKey = iterator.Next()
	}
	counted.isComplete = !hasKey
	counted.nextKey = ""
	if hasKey {
		counted.nextKey = string(iterator.Key()[1:])
	}
	return iterator.Close()
}

// updateAccounts is addKey for w.records, unless countIndexedKeys has yet to reach key.
func (w *indexWriter) updateAccounts(t log.Table, key string, sign int64) {
	counted := &w.summary.accounts
	if t == log.RecordTable && (counted.isComplete || key < counted.nextKey) {
		counted.addKey(w.measure, key, w.records, sign)
	}
}

// accountCache holds the last result of ReadAccounts.
type accountCache struct {
	lock      *semaphore.Weighted // held during index reads, and taken before Store.mutex
	byName    map[string]Totals
	expiresAt time.Time
}

// ReadAccounts returns the read-only Totals of Options.MeasureRecord, by account. It looks up only the keys
// that have changed since the last checkpoint. If those are many, it reuses a result for up to CheckpointInterval.
func (s *Store) ReadAccounts(ctx context.Context) (map[string]Totals, error) {
	cache := &s.accountCache
	if err := cache.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer cache.lock.Release(1)
	started := time.Now()
	if started.Before(cache.expiresAt) {
		return cache.byName, nil
	}
	current, err := s.computeAccounts()
	if err != nil {
		return nil, err
	}
	cache.byName = current.byName
	cache.expiresAt = time.Now().Add(min(accountReuseFactor*time.Since(started), s.options.CheckpointInterval))
	return cache.byName, nil
}

// ExpireCachedAccounts makes the next ReadAccounts reflect every mutation that has returned.
func (s *Store) ExpireCachedAccounts(ctx context.Context) error {
	cache := &s.accountCache
	if err := cache.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer cache.lock.Release(1)
	cache.expiresAt = time.Time{}
	return nil
}

func (s *Store) computeAccounts() (accounts, error) {
	v, indexed, changedKeys, err := s.acquireViewWithChangedKeys()
	if err != nil {
		return accounts{}, err
	}
	defer v.Release()
	measure := s.options.MeasureRecord
	if measure == nil || indexed.hasUncountedRecords() || v.hidesRecords {
		return accounts{}, ErrAccountsIncomplete
	}
	current := indexed.accounts.clone()
	slices.Sort(changedKeys)
	for _, key := range slices.Compact(changedKeys) {
		records, err := v.getIndexed(log.RecordTable, key)
		if err != nil {
			return accounts{}, err
		}
		current.addKey(measure, key, records, -1)
		s.mutex.Lock()
		records = v.applyOverlaysLocked(log.RecordTable, key, records)
		s.mutex.Unlock()
		current.addKey(measure, key, records, 1)
	}
	return current, nil
}

// acquireViewWithChangedKeys returns a view, the summary of its snapshot, and the record keys of both its overlays.
func (s *Store) acquireViewWithChangedKeys() (view, summary, []string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	v, err := s.acquireViewLocked()
	if err != nil {
		return view{}, summary{}, nil, err
	}
	keys := slices.Collect(maps.Keys(v.active.tables[log.RecordTable].byKey))
	keys = slices.AppendSeq(keys, maps.Keys(v.frozen.tables[log.RecordTable].byKey))
	return v, s.summary, keys, nil
}
