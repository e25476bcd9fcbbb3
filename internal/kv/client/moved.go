package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"skerry/internal/base/fair"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/errcode"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// relocate makes the route follow its key to the set that serves it now, and reports whether that changed.
func (r *route) relocate() (hasMoved bool) {
	r.key = r.key.Relocate(r.client.sets.Layout.Current())
	if r.key.Set == r.set.Index {
		return false
	}
	r.set = r.client.sets.Get(r.key.Set)
	r.keyHash = protocol.HashKey(r.key.Set, r.key.Name)
	r.excluded = 0
	return true
}

// waitForLayouts lets a new layout reach whichever of this server and the holder lacks it.
func (r *route) waitForLayouts(ctx context.Context) error {
	if r.firstMovedAt.IsZero() {
		r.firstMovedAt = time.Now()
		return ctx.Err()
	}
	if time.Since(r.firstMovedAt) > layoutDisagreementTimeout {
		r.firstMovedAt = time.Time{}
		return r.prepareRetry(ctx, fmt.Errorf("%w: %v", errcode.HolderDeclined, errcode.SlotMoved))
	}
	r.backoff.Sleep(ctx)
	return ctx.Err()
}

// isLimitedToSets is false for rows during a move. They have no holder that could find them in another set.
func isLimitedToSets(layout *topology.Topology, request record.ScanRequest) bool {
	return request.Sets != nil && (len(layout.Moves) == 0 || !recordname.IsRow(request.Prefix))
}

// listScanSets returns the sets that hold the keys of request in layout.
func listScanSets(layout *topology.Topology, request record.ScanRequest) []int {
	if request.IsSingleSlot {
		slot, _ := record.FindSlot(layout, request.Prefix)
		if role, move := protocol.FindRole(layout, layout.GetSlotOwner(slot), slot); role == protocol.Importer {
			return []int{move.Source, move.Destination}
		}
		return []int{layout.GetSlotOwner(slot)}
	}
	return slices.DeleteFunc(layout.ListServingSets(), func(set int) bool {
		return isLimitedToSets(layout, request) && !slices.Contains(request.Sets, set)
	})
}

// Scan is ScanPage for a caller that needs only the entries, and whether more follow.
func (c *Client) Scan(ctx context.Context, request record.ScanRequest) (entries []record.ScanEntry, truncated bool, err error) {
	page, err := c.ScanPage(ctx, request)
	return page.Entries, page.IsTruncated, err
}

// ScanPage returns up to Limit entries in name order. It reflects every write that was acknowledged before the call.
func (c *Client) ScanPage(ctx context.Context, request record.ScanRequest) (page record.ScanPage, err error) {
	err = c.readInCurrentLayout(ctx, request, func(layout *topology.Topology, sets []int) (err error) {
		page, err = c.scanSets(ctx, layout, sets, request)
		return err
	})
	if err != nil {
		return record.ScanPage{}, err
	}
	return page, nil
}

// readInCurrentLayout calls read for the sets that hold the keys of request, and again if their replies reveal a later layout.
func (c *Client) readInCurrentLayout(ctx context.Context, request record.ScanRequest, read func(layout *topology.Topology, sets []int) error) error {
	for {
		layout := c.sets.Layout.Current()
		sets := listScanSets(layout, request)
		err := read(layout, sets)
		// A key that has moved since layout may have been missed in both of its sets.
		outdated := slices.IndexFunc(sets, func(set int) bool { return !protocol.IsLayoutCurrent(layout, c.sets.Get(set).View.State()) })
		if outdated < 0 {
			return err
		}
		epoch := c.sets.Get(sets[outdated]).View.State().LayoutEpoch
		if _, err := c.sets.Layout.WaitForEpoch(ctx, epoch, retryTimeout); err != nil {
			return cmp.Or(ctx.Err(), fmt.Errorf("%w: this server has not received layout epoch=%d", record.ErrUnavailable, epoch))
		}
	}
}

// readImportedRevisions replaces the revisions of each exported key of the page by those of its destination, if that
// has any. It costs one round for each move. The destination's own page does not suffice, since it omits tombstones.
//
// The round follows the source's. If it shows no revision, the destination had acknowledged no write of the key
// when the source was read. A tombstone is purged only after the move, which ScanPage detects by the epoch.
func (c *Client) readImportedRevisions(ctx context.Context, scan *setScan) error {
	for _, move := range scan.layout.Moves {
		if move.Source != scan.set.Index {
			continue
		}
		var exported []*message.ScannedKey
		for _, key := range scan.keys {
			if slot, _ := record.FindSlot(scan.layout, key.Key); move.HasSlot(slot) && scan.isExported(key) {
				exported = append(exported, key)
			}
		}
		revisions, err := c.readRevisions(ctx, c.sets.Get(move.Destination), exported)
		if err != nil {
			return err
		}
		for index, key := range exported {
			if len(revisions[index]) > 0 {
				key.Candidates = revisions[index]
			}
		}
	}
	return nil
}

// ExportedEntry is the source's newest revision of a key, which may be unmarked, deleted or already replaced.
type ExportedEntry struct {
	record.ScanEntry
	Newest revisioned.Record
}

// ScanMove returns a page of the keys that move must import, and the start of the next page or "". The source must be fenced.
func (c *Client) ScanMove(ctx context.Context, move *topology.Move, startAt string, limit int) (entries []ExportedEntry, next string, err error) {
	scan := &setScan{
		set:     c.sets.Get(move.Source),
		request: message.ScanRequest{StartAt: startAt, LiveKeyLimit: limit, IsListing: true, MoveNumber: move.Number},
	}
	if err := c.fetchPage(ctx, scan, false); err != nil {
		return nil, "", err
	}
	for _, key := range scan.keys {
		candidates := key.Candidates
		slot, hasSlot := record.FindSlot(c.sets.Layout.Current(), key.Key)
		if len(candidates) == 0 || !hasSlot || !move.HasSlot(slot) {
			continue
		}
		value, _ := record.ParseValue(candidates[0].Record) // The import of this key reports the error.
		entry := record.ScanEntry{Key: record.Key{Set: move.Destination, Name: key.Key}, Value: value}
		entries = append(entries, ExportedEntry{ScanEntry: entry, Newest: candidates[0].Record})
	}
	return entries, scan.nextKey, nil
}

// OmitImported returns names without the keys whose newest revision in the destination of move is committed and has no extents.
// Any commit there is the import, so the move has nothing left to do for those.
func (c *Client) OmitImported(ctx context.Context, move *topology.Move, names []string) (remaining []string, err error) {
	keys := make([]*message.ScannedKey, len(names))
	for index, name := range names {
		keys[index] = &message.ScannedKey{Key: name}
	}
	revisions, err := c.readRevisions(ctx, c.sets.Get(move.Destination), keys)
	if err != nil {
		return nil, err
	}
	for index, candidates := range revisions {
		// Older versions may have extents, and a row is marked before it is on enough disks.
		isImported := len(candidates) > 0 && candidates[0].IsMarked() && candidates[0].Flags&(revisioned.HasExtents|revisioned.Versioned) == 0
		if !isImported || recordname.IsRow(names[index]) {
			remaining = append(remaining, names[index])
		}
	}
	return remaining, nil
}

// announceOverwrite follows a successful write in key.Set. If that set is importing key, it tells the disks of
// the source that their record of key no longer counts towards the usage of its bucket.
func (c *Client) announceOverwrite(ctx context.Context, key record.Key) {
	layout := c.sets.Layout.Current()
	if len(layout.Moves) == 0 || fair.GetOwner(ctx) == fair.Move {
		return
	}
	role, move := key.FindRole(layout)
	if role != protocol.Importer {
		return
	}
	source := c.sets.Get(move.Source)
	source.Notify(source.AllPositions(), rpc.AnnounceOverwrite, wire.AppendString(source.AppendPrefix(nil), key.Name), false)
}
