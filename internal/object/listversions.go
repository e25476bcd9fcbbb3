package object

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/message"
	"skerry/internal/kv/record"
	"skerry/internal/object/bucket"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/s3error"
)

// VersionListRequest is the input of Store.ListVersions.
type VersionListRequest struct {
	Bucket, Prefix, Delimiter string
	// The page begins after this version of KeyMarker, or after all its versions if VersionMarker is empty.
	KeyMarker, VersionMarker string
	Limit                    int // clamped to MaxPageEntries; 0 returns an empty page
	IncludesMetadata         bool
	Sets                     []int // nil for all
}

// VersionSummary is one version or delete marker of a VersionListing.
type VersionSummary struct {
	codec.Summary
	VersionID                string // "null" for an unversioned object too
	IsLatest, IsDeleteMarker bool
	Version                  record.Version
	// Revision is that of the key if IsLatest.
	Revision revisioned.Revision
}

// VersionListing is one page of versions and common prefixes in key order. The versions of a key are newest first.
type VersionListing struct {
	Versions  []VersionSummary
	Prefixes  []string
	Truncated bool
	// These are set if Truncated. They stay valid when their version is removed.
	NextKeyMarker, NextVersionMarker string
}

// versionLister builds one VersionListing. It reads a page of heads, and then their rows.
type versionLister struct {
	store   *Store
	request VersionListRequest
	marker  record.VersionID
	listing VersionListing
	// layoutEpoch is from before the heads were read.
	layoutEpoch uint64

	// rows has all unused rows below rowsEnd.
	rows    []record.ScanEntry
	rowsEnd string
}

// ListVersions returns one page of a bucket's versions. It is no snapshot: each version is right at some moment of the call.
func (s *Store) ListVersions(ctx context.Context, request VersionListRequest) (VersionListing, error) {
	marker, isValid := record.ParseVersionID(request.VersionMarker)
	if !isValid || request.VersionMarker != "" && request.KeyMarker == "" {
		return VersionListing{}, fmt.Errorf("%w: version-id-marker=%.64q, expected a version ID and a key-marker", s3error.ErrInvalidArgument, request.VersionMarker)
	}
	request.Limit = min(request.Limit, codec.MaxPageEntries)
	l := &versionLister{store: s, request: request, marker: marker}
	if codec.HasBucketSyntax(request.Bucket) && request.Limit > 0 {
		if err := l.listPages(ctx); err != nil {
			return VersionListing{}, err
		}
	}
	if !l.listing.Truncated {
		l.listing.NextKeyMarker, l.listing.NextVersionMarker = "", ""
	}
	if l.countRemaining() < request.Limit {
		return l.listing, nil
	}
	_, err := s.buckets.GetBucket(ctx, request.Bucket)
	return l.listing, err
}

func (l *versionLister) countRemaining() int {
	return l.request.Limit - len(l.listing.Versions) - len(l.listing.Prefixes)
}

func (l *versionLister) listPages(ctx context.Context) error {
	request := &l.request
	namePrefix := recordname.FormatObject(request.Bucket, "")
	scan := record.ScanRequest{Sets: request.Sets, Prefix: namePrefix + request.Prefix, Delimiter: request.Delimiter, StartAt: namePrefix + request.KeyMarker}
	if commonPrefix, found := recordio.FindCommonPrefix(request.KeyMarker, request.Prefix, request.Delimiter); found {
		scan.StartAt = message.ComputePrefixEnd(namePrefix + commonPrefix)
	} else if l.marker.IsZero() {
		scan.StartAt += "\x00"
	}
	for {
		var page record.ScanPage
		scan.Limit = l.countRemaining() + 1
		l.layoutEpoch, l.rows, l.rowsEnd = l.store.layout.Current().Epoch, nil, ""
		err := l.store.buckets.RunInScope(ctx, request.Bucket, bucket.AllKeys, func() (err error) {
			page, err = l.store.records.ScanPage(ctx, scan)
			return err
		})
		if err == nil {
			err = l.addHeads(ctx, page.Entries, len(namePrefix))
		}
		if err != nil || l.listing.Truncated || !page.IsTruncated {
			return err
		}
		last := page.Entries[len(page.Entries)-1]
		if scan.StartAt = last.Key.Name + "\x00"; last.IsPrefix {
			scan.StartAt = message.ComputePrefixEnd(last.Key.Name)
		}
	}
}

func mayHaveRows(head record.ScanEntry) bool {
	return head.Value.Head != nil && head.Value.Head.MayHaveOlderVersions
}

func (l *versionLister) addHeads(ctx context.Context, heads []record.ScanEntry, keyOffset int) error {
	for index := 0; index < len(heads) && !l.listing.Truncated; index++ {
		key := heads[index].Key.Name[keyOffset:]
		if !heads[index].IsPrefix {
			if err := l.addKey(ctx, key, heads[index:]); err != nil {
				return err
			}
		} else if l.listing.Truncated = l.countRemaining() == 0; !l.listing.Truncated {
			l.listing.Prefixes = append(l.listing.Prefixes, key)
			l.listing.NextKeyMarker, l.listing.NextVersionMarker = key, ""
		}
	}
	return nil
}

// findLimit returns the ID below which the versions of key are listed, or zero for all.
func (l *versionLister) findLimit(key string, head *record.Head) record.VersionID {
	switch {
	case key != l.request.KeyMarker:
		return record.VersionID{}
	case l.marker == record.NullVersionID && head != nil:
		return head.NullID // If that version is gone, repeating others is better than omitting them.
	}
	return l.marker
}

// addKey merges the versions in the first of heads with its rows.
func (l *versionLister) addKey(ctx context.Context, key string, heads []record.ScanEntry) error {
	head := record.State{Value: heads[0].Value}
	limit := l.findLimit(key, head.Head)
	inHead := slices.DeleteFunc(head.ListVersions(), func(value record.Value) bool {
		return !limit.IsZero() && (head.Head == nil || value.Version.ID.Compare(limit) >= 0)
	})
	slices.SortFunc(inHead, func(a, b record.Value) int { return b.Version.ID.Compare(a.Version.ID) })
	if limit.IsZero() || limit.Compare(head.Version.ID) > 0 {
		limit = head.Version.ID
	}
	for hasRows := mayHaveRows(heads[0]); !l.listing.Truncated; {
		var row record.Value
		if hasRows {
			var err error
			if row, err = l.takeRow(ctx, heads, limit); err != nil {
				return err
			}
			limit, hasRows = row.Version.ID, !row.Version.ID.IsZero()
		}
		newerCount := 0
		for newerCount < len(inHead) && inHead[newerCount].Version.ID.Compare(row.Version.ID) >= 0 {
			newerCount++
		}
		due := inHead[:newerCount:newerCount]
		if _, location := head.LocateVersion(row.Version.ID); location == record.VersionMayBeInRow {
			due = append(due, row)
		}
		inHead = inHead[newerCount:]
		if err := l.addVersions(key, due, head.Version.ID); err != nil || !hasRows {
			return err
		}
	}
	return nil
}

func (l *versionLister) addVersions(key string, versions []record.Value, currentID record.VersionID) error {
	for index := range versions {
		if l.listing.Truncated = l.countRemaining() == 0; l.listing.Truncated {
			return nil
		}
		value := &versions[index]
		summary, err := codec.DecodeSummary(key, value, l.request.IncludesMetadata)
		if err != nil {
			return err
		}
		version := value.Version
		l.listing.Versions = append(l.listing.Versions, VersionSummary{
			Summary: summary, VersionID: cmp.Or(version.FormatID(), record.NullVersionText), IsLatest: version.ID == currentID,
			IsDeleteMarker: version.IsDeleteMarker, Version: version, Revision: value.Revision,
		})
		l.listing.NextKeyMarker, l.listing.NextVersionMarker = key, cmp.Or(record.Version{ID: version.ID}.FormatID(), record.NullVersionText)
	}
	return nil
}

// takeRow returns the newest row below limit of the first of heads, or the zero Value. Its calls must be in name order.
func (l *versionLister) takeRow(ctx context.Context, heads []record.ScanEntry, limit record.VersionID) (record.Value, error) {
	prefix := recordname.FormatRowPrefix(recordname.KindVersion, heads[0].Key.Name)
	startName := recordname.FormatVersion(heads[0].Key.Name, limit) + "\x00"
	for len(l.rows) > 0 && l.rows[0].Key.Name < startName {
		l.rows = l.rows[1:]
	}
	if len(l.rows) == 0 && l.rowsEnd < message.ComputePrefixEnd(prefix) {
		if err := l.scanRows(ctx, heads, prefix, startName); err != nil {
			return record.Value{}, err
		}
	}
	if len(l.rows) == 0 || !strings.HasPrefix(l.rows[0].Key.Name, prefix) {
		return record.Value{}, nil
	}
	return l.rows[0].Value, nil
}

// scanRows reads the rows of many keys at once, unless only the first of heads, whose rows have prefix, can have any.
func (l *versionLister) scanRows(ctx context.Context, heads []record.ScanEntry, prefix, startName string) error {
	scan := record.ScanRequest{IsSingleSlot: true, Prefix: prefix, StartAt: startName, Limit: l.countRemaining() + 1}
	if slices.ContainsFunc(heads[1:], mayHaveRows) {
		scan.IsSingleSlot, scan.Sets = false, l.request.Sets
		scan.Prefix = recordname.FormatEscapedPrefix(recordname.KindVersion, l.request.Bucket, l.request.Prefix)
	}
	rows, isTruncated, err := l.store.records.Scan(ctx, scan)
	if scan.Sets != nil && l.store.layout.Current().Epoch != l.layoutEpoch {
		scan.Sets = nil // The rows may have left the set of their heads.
		rows, isTruncated, err = l.store.records.Scan(ctx, scan)
	}
	if l.rows, l.rowsEnd = rows, message.ComputePrefixEnd(scan.Prefix); isTruncated {
		l.rowsEnd = rows[len(rows)-1].Key.Name + "\x00"
	}
	return err
}
