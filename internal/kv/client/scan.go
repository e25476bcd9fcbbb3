package client

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/diskset"
	"skerry/internal/kv/message"
	"skerry/internal/kv/record"
)

// setScan is the progress of a Scan in one set.
type setScan struct {
	set     *quorum.Set
	layout  *topology.Topology
	request message.ScanRequest // StartAt is the first name not yet covered
	isDone  bool
	// readsImporters resolves exported keys by readImportedRevisions instead of through their holders.
	readsImporters bool

	// These describe the latest page.
	keys        []*message.ScannedKey
	nextKey     string // "" after the last page
	counted     diskset.Mask
	isScopeOpen bool
	entries     []record.ScanEntry
}

// scanSets is one attempt of ScanPage.
func (c *Client) scanSets(ctx context.Context, layout *topology.Topology, sets []int, request record.ScanRequest) (page record.ScanPage, err error) {
	ctx, permit, err := c.admitScan(ctx, request.Limit)
	if err != nil {
		return record.ScanPage{}, err
	}
	defer permit.Release()
	scans := make([]*setScan, len(sets))
	// ScanPage checks the epoch of a destination only if that set is scanned. A strict scan must rewrite exported keys.
	readsImporters := len(layout.Moves) > 0 && !isLimitedToSets(layout, request) && !request.Strict
	for index, set := range sets {
		scans[index] = &setScan{set: c.sets.Get(set), layout: layout, readsImporters: readsImporters, request: message.ScanRequest{
			Prefix: request.Prefix, StartAt: request.StartAt, Delimiter: request.Delimiter, IsListing: true, OmitsDeleteMarkers: request.OmitsDeleteMarkers,
		}}
	}
	var entries []record.ScanEntry
	neededCount := request.Limit + 1
	// Names hash evenly over the sets. Only a common prefix can occur in several.
	pageSize := choosePageSize(neededCount, 1/float64(max(len(scans), 1)))
	for len(scans) > 0 {
		if err := c.fetchPages(ctx, scans, pageSize, request.Strict); err != nil {
			return record.ScanPage{}, err
		}
		trimPages(scans, entries, neededCount)
		if err := c.resolvePages(ctx, scans, request.Strict); err != nil {
			return record.ScanPage{}, err
		}
		for _, scan := range scans {
			entries = append(entries, scan.entries...)
			page.IsScopeOpen = page.IsScopeOpen || scan.isScopeOpen
		}
		reportedCount := len(entries)
		slices.SortFunc(entries, func(a, b record.ScanEntry) int { return strings.Compare(a.Key.Name, b.Key.Name) })
		// Several sets can report a common prefix, and two a key that is moving.
		entries = slices.CompactFunc(entries, func(a, b record.ScanEntry) bool { return a.Key.Name == b.Key.Name })
		share := float64(reportedCount) / float64(max(len(entries), 1)) / float64(len(scans))
		// Doubling bounds the number of rounds if a lagging disk fills its pages with deleted keys.
		pageSize = max(min(2*pageSize, message.MaxScanKeyCount), choosePageSize(neededCount-pageSize, share))
		entries = entries[:min(len(entries), neededCount)]
		scans = slices.DeleteFunc(scans, func(scan *setScan) bool {
			return scan.isDone || len(entries) == neededCount && scan.request.StartAt > entries[request.Limit].Key.Name
		})
	}
	page.Entries = entries[:min(len(entries), request.Limit)]
	page.IsTruncated = len(entries) > request.Limit
	return page, nil
}

// choosePageSize returns a size that is nearly always enough for a set with the given share of entryCount entries.
func choosePageSize(entryCount int, share float64) int {
	// The set's count is about Poisson distributed. With these margins, under 0.3% of the listings need a second round.
	const deviationCount, smallMeanMargin = 4, 3
	mean := float64(max(entryCount, 0)) * share
	return min(int(mean+deviationCount*math.Sqrt(mean))+smallMeanMargin, entryCount)
}

// getEntryName returns the name under which key is listed.
func (s *setScan) getEntryName(key string) string {
	if commonPrefix, found := s.request.FindCommonPrefix(key); found {
		return commonPrefix
	}
	return key
}

// trimPages ends the pages after the first neededCount names, so that no round is spent on a key
// that is unlikely to be listed. If some of those names turn out to be deleted, the scans continue.
func trimPages(scans []*setScan, entries []record.ScanEntry, neededCount int) {
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Key.Name)
	}
	for _, scan := range scans {
		for _, key := range scan.keys {
			if scan.isLikelyLive(key) && !scan.isDisputed(key) {
				names = append(names, scan.getEntryName(key.Key))
			}
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	if len(names) < neededCount {
		return
	}
	lastName := names[neededCount-1]
	for _, scan := range scans {
		end := slices.IndexFunc(scan.keys, func(key *message.ScannedKey) bool { return scan.getEntryName(key.Key) > lastName })
		if end >= 0 {
			scan.nextKey = scan.keys[end].Key
			scan.keys = scan.keys[:end]
		}
	}
}

// resolvePages starts a goroutine only for a page that needs further rounds.
func (c *Client) resolvePages(ctx context.Context, scans []*setScan, isStrict bool) (err error) {
	var group errgroup.Group
	for _, scan := range scans {
		if slices.ContainsFunc(scan.keys, scan.needsFurtherRound) {
			group.Go(func() error { return c.resolvePage(ctx, scan, isStrict) })
		} else if err == nil {
			err = c.resolvePage(ctx, scan, isStrict)
		}
	}
	return cmp.Or(group.Wait(), err)
}

// resolvePage sets the entries of scan, and advances it.
func (c *Client) resolvePage(ctx context.Context, scan *setScan, isStrict bool) error {
	if err := c.completeRevisions(ctx, scan); err != nil {
		return err
	}
	if scan.readsImporters {
		if err := c.readImportedRevisions(ctx, scan); err != nil {
			return err
		}
	}
	values, err := c.resolveKeys(ctx, scan, isStrict)
	if err != nil {
		return err
	}
	scan.entries = make([]record.ScanEntry, 0, len(scan.keys))
	scan.request.StartAt = scan.nextKey
	scan.isDone = scan.nextKey == ""
	listedPrefix := ""
	for index, key := range scan.keys {
		commonPrefix, hasCommonPrefix := scan.request.FindCommonPrefix(key.Key)
		isLive := !values[index].Revision.IsZero()
		switch {
		case hasCommonPrefix && commonPrefix == listedPrefix:
		case isLive && hasCommonPrefix:
			listedPrefix = commonPrefix
			scan.entries = append(scan.entries, record.ScanEntry{Key: record.Key{Set: scan.set.Index, Name: commonPrefix}, IsPrefix: true})
		case isLive:
			scan.entries = append(scan.entries, record.ScanEntry{Key: record.Key{Set: scan.set.Index, Name: key.Key}, Value: values[index]})
		case key.PrecedesSkip: // a disk with an outdated revision skipped keys that matter
			scan.request.StartAt = key.Key + "\x00"
			scan.isDone = false
			return nil
		}
	}
	scan.request.StartAt = max(scan.request.StartAt, message.ComputePrefixEnd(listedPrefix))
	return nil
}
