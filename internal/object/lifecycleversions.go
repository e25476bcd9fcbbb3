package object

import (
	"context"
	"errors"
	"slices"
	"time"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/client"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/lifecycle"
	"skerry/internal/object/s3error"
)

// versionCursor is a position among the versions of one key, newest first.
type versionCursor struct {
	key string
	// lastID and lastTime describe the version that was visited last.
	lastID   record.VersionID
	lastTime time.Time
	// visitedCount includes the current version. After a skip it is only a lower bound.
	visitedCount int
}

// HasRemovedInBulk reports whether the last page has removed at least half a page of versions, with many in each write.
func (p *LifecyclePass) HasRemovedInBulk() bool {
	const minVersionsPerWrite = 32
	return p.removedVersionCount >= max(codec.MaxPageEntries/2, p.writeCount*minVersionsPerWrite)
}

// addVersionScans adds nothing for an unversioned bucket, whose keys would otherwise be listed twice.
func (p *LifecyclePass) addVersionScans(ctx context.Context) error {
	prefixes := p.rules.ListVersionPrefixes()
	if len(prefixes) == 0 {
		return nil
	}
	mode, err := p.store.buckets.GetVersioning(ctx, p.bucket)
	if errors.Is(err, s3error.ErrNoSuchBucket) {
		return nil
	}
	if err != nil || mode == protocol.VersioningOff {
		return err
	}
	for _, prefix := range prefixes {
		p.scans = append(p.scans, lifecycleScan{ScanRequest: record.ScanRequest{Sets: []int{p.set}, Prefix: prefix}, isOfVersions: true})
	}
	return nil
}

// readVersionPage is readRecordPage for noncurrent versions and delete markers. The StartAt of such a scan is the last key whose
// versions have all been visited. A page ends within a key only if that key fills it, so only then does a decision rest on an earlier page.
func (p *LifecyclePass) readVersionPage(ctx context.Context, now time.Time) (page lifecyclePage, err error) {
	scan := p.scans[0]
	request := VersionListRequest{Bucket: p.bucket, Prefix: scan.Prefix, KeyMarker: scan.StartAt, Limit: codec.MaxPageEntries, IncludesMetadata: true, Sets: scan.Sets}
	if p.partialKey.key != "" {
		request.KeyMarker, request.VersionMarker = p.partialKey.key, recordname.FormatVersionID(p.partialKey.lastID)
	}
	listing, err := p.store.ListVersions(ctx, request)
	if err != nil && !errors.Is(err, s3error.ErrNoSuchBucket) {
		return page, err
	}
	groups := listing.SplitByKey()
	isWithinKey := listing.Truncated && len(groups) == 1
	if listing.Truncated && !isWithinKey {
		groups = groups[:len(groups)-1]
	}
	cursor := p.partialKey
	for _, versions := range groups {
		if versions[0].Key != cursor.key {
			cursor = versionCursor{key: versions[0].Key}
		}
		page.expired = append(page.expired, p.selectExpiredVersions(&cursor, versions, now)...)
	}
	page.isLast, page.nextStart = !listing.Truncated, cursor.key
	if !isWithinKey {
		return page, nil
	}
	hasCandidates := true
	if len(page.expired) == 0 {
		hasCandidates, err = p.skipRecentVersions(ctx, &cursor, now)
	}
	if hasCandidates {
		page.nextStart, page.partialKey = scan.StartAt, cursor
	}
	return page, err
}

// selectExpiredVersions moves cursor past versions, and returns one entry for each rule that removes some of them.
func (p *LifecyclePass) selectExpiredVersions(cursor *versionCursor, versions []VersionSummary, now time.Time) (expired []expiredEntry) {
	for _, version := range versions {
		var expiry lifecycle.Expiry
		isCurrent := cursor.visitedCount == 0
		if !isCurrent {
			info := codec.Info{Size: version.Size, ModTime: version.ModTime}
			if !version.IsDeleteMarker {
				info.Metadata = *version.Metadata
			}
			expiry = p.rules.FindNoncurrentExpiry(lifecycle.NoncurrentVersion{
				Object: lifecycle.NewObject(version.Key, &info), SuccessorTime: cursor.lastTime, NewerCount: cursor.visitedCount - 1,
			})
		} else if version.IsDeleteMarker && len(versions) == 1 {
			// No version can appear below it, so its removal never makes an object current again.
			expiry = p.rules.FindMarkerExpiry(version.Key, version.ModTime)
		}
		cursor.lastID, cursor.lastTime = version.Version.ID, version.ModTime
		cursor.visitedCount++
		protection := version.Version.Protection
		// The holder would refuse a locked version, at the cost of a write in every pass.
		if !expiry.IsDue(now) || protection.LegalHold == protocol.LegalHoldOn || protection.IsEnforced(now, false) {
			continue
		}
		index := slices.IndexFunc(expired, func(entry expiredEntry) bool { return entry.ruleID == expiry.RuleID })
		if index < 0 {
			index = len(expired)
			expired = append(expired, expiredEntry{key: p.store.LocateObject(p.bucket, version.Key), ruleID: expiry.RuleID})
		}
		expired[index].versions = append(expired[index].versions, version.Version)
		expired[index].isOnlyVersion = isCurrent
	}
	return expired
}

// skipRecentVersions moves cursor to the successor of the newest version that a rule can remove at now.
// A hot key has a day of newer ones, which every pass would otherwise list.
func (p *LifecyclePass) skipRecentVersions(ctx context.Context, cursor *versionCursor, now time.Time) (hasCandidates bool, err error) {
	latestTime, hasRule := p.rules.FindLatestSuccessorTime(cursor.key, now)
	if !hasRule || !cursor.lastTime.After(latestTime) {
		return hasRule, nil
	}
	successor, err := p.store.FindVersionAt(ctx, p.bucket, cursor.key, latestTime, cursor.lastID)
	if successor != nil {
		cursor.lastID, cursor.lastTime = successor.Version.ID, successor.ModTime
	}
	return successor != nil, err
}

// removeExpiredVersions removes the versions of entry in one commit. It returns the IDs of those that are gone or, with an error, may be.
func (p *LifecyclePass) removeExpiredVersions(ctx context.Context, write *client.ClientWrite, key string, entry expiredEntry) (versionIDs []string, err error) {
	removals := make([]record.Removal, len(entry.versions))
	for index, version := range entry.versions {
		// Since the listing, the version may have lost a tag, or become current again.
		removals[index] = record.Removal{ID: version.ID, IfStamp: version.Stamp, KeepsCurrent: !entry.isOnlyVersion, IsNull: version.IsNull}
	}
	outcomes, err := p.store.RemoveVersions(ctx, write, p.bucket, key, removals)
	for index, version := range entry.versions {
		if err != nil || outcomes[index] != record.NotRemoved && outcomes[index] != record.RemovalRefused {
			versionIDs = append(versionIDs, version.FormatID())
		}
	}
	if len(versionIDs) == 0 {
		return nil, record.ErrNotFound
	}
	return versionIDs, err
}
