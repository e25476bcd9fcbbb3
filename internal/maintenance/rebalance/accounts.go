package rebalance

import (
	"context"
	"maps"
	"sync"

	"skerry/internal/cluster/topology"
	"skerry/internal/kv/client"
	"skerry/internal/maintenance/rebalance/rebalancepb"
	"skerry/internal/object/codec"
	"skerry/internal/storage/disk"
)

// A source keeps the records of a move until it drops them, so both sets count an imported record towards
// its bucket. The cursor therefore has the totals of the source's records that the mover has reached, and
// each disk of the source subtracts those that it has not dropped yet.

// maxCursorAccountCount keeps the cursor below record.MaxDataSize. Further accounts count twice until the drop.
const maxCursorAccountCount = 16_384

// countExportedEntries adds to cursor the entries that no earlier attempt has added.
func countExportedEntries(cursor *rebalancepb.Cursor, entries []client.ExportedEntry) {
	if cursor.Accounts == nil {
		cursor.Accounts = map[string]*rebalancepb.Totals{}
	}
	for _, entry := range entries {
		if entry.Key.Name <= string(cursor.GetLastCountedName()) {
			continue
		}
		cursor.LastCountedName = []byte(entry.Key.Name)
		account, size := codec.MeasureRecord(entry.Key.Name, entry.Newest)
		if account != "" && cursor.Accounts[account] == nil && len(cursor.Accounts) < maxCursorAccountCount {
			cursor.Accounts[account] = &rebalancepb.Totals{}
		}
		if totals := cursor.Accounts[account]; totals != nil {
			totals.KeyCount++
			totals.Bytes += size
		}
	}
}

// dropCounter has the totals of the records that one disk has dropped for a move. It is safe for
// concurrent use. A restart loses them, and the usage is then too low until the drop ends.
type dropCounter struct {
	mutex      sync.Mutex
	moveNumber uint64
	accounts   map[string]disk.Totals
}

func (c *dropCounter) addRecord(moveNumber uint64, name string, newest disk.Record) {
	account, size := codec.MeasureRecord(name, newest)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.moveNumber != moveNumber {
		c.moveNumber = moveNumber
		c.accounts = map[string]disk.Totals{}
	}
	totals := c.accounts[account]
	c.accounts[account] = disk.Totals{KeyCount: totals.KeyCount + 1, Bytes: totals.Bytes + size}
}

func (c *dropCounter) getAccounts(moveNumber uint64) map[string]disk.Totals {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.moveNumber != moveNumber {
		return nil
	}
	return maps.Clone(c.accounts)
}

// ReadAccounts is store.ReadAccounts without the records that another set has imported.
func (s *Supervisor) ReadAccounts(ctx context.Context, store *disk.Store) (map[string]disk.Totals, error) {
	if m := s.movers.At(store.Identity().Set).Load(); m != nil {
		if move := m.findMove(m.Replicas.Sets().Layout.Current()); move != nil && m.droppedEpoch.Load() <= move.Number {
			return m.readAccountsWithout(ctx, move)
		}
	}
	return store.ReadAccounts(ctx)
}

// readAccountsWithout reads in an order in which a concurrent import or drop lowers the result. A quota is not exact, but must not refuse early.
func (m *mover) readAccountsWithout(ctx context.Context, move *topology.Move) (map[string]disk.Totals, error) {
	dropped := m.dropped.getAccounts(move.Number)
	stored, err := m.Store.ReadAccounts(ctx)
	if err != nil {
		return nil, err
	}
	cursor, err := m.loadCursor(ctx, move)
	if err != nil {
		return nil, err
	}
	accounts := make(map[string]disk.Totals, len(stored))
	for name, totals := range stored {
		exported := cursor.GetAccounts()[name]
		duplicateCount := max(0, exported.GetKeyCount()-dropped[name].KeyCount)
		duplicateBytes := max(0, exported.GetBytes()-dropped[name].Bytes)
		accounts[name] = disk.Totals{KeyCount: max(0, totals.KeyCount-duplicateCount), Bytes: max(0, totals.Bytes-duplicateBytes)}
	}
	return accounts, nil
}
