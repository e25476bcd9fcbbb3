package rebalance

import (
	"context"
	"maps"
	"slices"
	"sync"

	"skerry/internal/cluster/topology"
	"skerry/internal/format/revisioned"
	"skerry/internal/maintenance/rebalance/rebalancepb"
	"skerry/internal/object/codec"
	"skerry/internal/storage/disk"
)

// A source keeps the records of a move until it drops them, so both sets count an imported record towards
// its bucket. The cursor therefore has the totals of the source's records that the mover has reached, and
// each disk of the source subtracts those that it has not dropped yet.

// maxCursorAccountCount keeps the cursors below record.MaxDataSize. Further accounts count twice until the drop.
const maxCursorAccountCount = 16_384

// countExportedEntries adds entries to the totals of the cursor.
func (p *importPass) countExportedEntries(entries []exportedEntry) {
	if p.cursor.Accounts == nil {
		p.cursor.Accounts = map[string]*rebalancepb.Totals{}
	}
	accountCount := 0
	for _, pass := range p.passes {
		accountCount += len(pass.cursor.GetAccounts())
	}
	for _, entry := range entries {
		account := entry.account.Value()
		if account != "" && p.cursor.Accounts[account] == nil && accountCount < maxCursorAccountCount {
			p.cursor.Accounts[account] = &rebalancepb.Totals{}
			accountCount++
		}
		if totals := p.cursor.Accounts[account]; totals != nil {
			totals.KeyCount++
			totals.Bytes += entry.accountSize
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

func (c *dropCounter) addRecord(moveNumber uint64, name string, newest revisioned.Record) {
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
		isDropped := func(move *topology.Move) bool { return move.Number == m.droppedMove.Load() }
		if moves := slices.DeleteFunc(m.listMoves(m.Replicas.Sets().Layout.Current()), isDropped); len(moves) > 0 {
			return m.readAccountsWithout(ctx, moves)
		}
	}
	return store.ReadAccounts(ctx)
}

// readAccountsWithout reads in an order in which a concurrent import or drop lowers the result. A quota is not exact, but must not refuse early.
func (m *mover) readAccountsWithout(ctx context.Context, moves []*topology.Move) (map[string]disk.Totals, error) {
	dropped := make([]map[string]disk.Totals, len(moves))
	for index, move := range moves {
		dropped[index] = m.dropped.getAccounts(move.Number)
	}
	stored, err := m.Store.ReadAccounts(ctx)
	if err != nil {
		return nil, err
	}
	cursors, err := m.loadCursors(ctx)
	if err != nil {
		return nil, err
	}
	overwritten := m.sumOverwrittenRecords(moves, cursors)
	accounts := make(map[string]disk.Totals, len(stored))
	for name, totals := range stored {
		totals = disk.Totals{KeyCount: totals.KeyCount - overwritten[name].KeyCount, Bytes: totals.Bytes - overwritten[name].Bytes}
		for index, move := range moves {
			exported := cursors[move.Number].GetAccounts()[name]
			duplicateCount := max(0, exported.GetKeyCount()-dropped[index][name].KeyCount)
			duplicateBytes := max(0, exported.GetBytes()-dropped[index][name].Bytes)
			totals = disk.Totals{KeyCount: max(0, totals.KeyCount-duplicateCount), Bytes: max(0, totals.Bytes-duplicateBytes)}
		}
		accounts[name] = totals
	}
	return accounts, nil
}
