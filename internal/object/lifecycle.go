package object

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/lifecycle"
	"skerry/internal/object/s3error"
)

var errRulesChanged = errors.New("the lifecycle configuration has changed")

// LifecycleDeletion is an object, an upload or versions of one key that a rule has deleted.
type LifecycleDeletion struct {
	recordname.Name
	RuleID string
	// RemovedVersionIDs is set if the rule has removed versions.
	RemovedVersionIDs []string
	// MarkerVersionID is set if the deletion has added a delete marker.
	MarkerVersionID string
	// IsUncertain marks a deletion that has failed, but may have applied.
	IsUncertain bool
}

// LifecyclePass applies one version of a bucket's lifecycle rules to the keys of one set, a page at a time.
// Any number of passes may run at once. One pass is not safe for concurrent use.
type LifecyclePass struct {
	// CheckAuthor, if set, must accept the access key that has stored the rules before each batch of deletions.
	CheckAuthor func(ctx context.Context, authorID, bucket string, rules *lifecycle.Configuration) error
	// ObserveDeletion, if set, receives each deletion as soon as its write has ended. Calls may be concurrent.
	ObserveDeletion func(LifecycleDeletion)

	store    *Store
	set      int
	bucket   string
	document []byte
	rules    *lifecycle.Configuration
	// scans holds the remaining name ranges. The first one is in progress.
	scans []lifecycleScan
	// partialKey is set while the pass is among the versions of one key. A resumed pass repeats that key.
	partialKey versionCursor
	// These describe the last page.
	removedVersionCount, writeCount int
	// isRetry is set if a deletion of the next page has failed already.
	isRetry bool
}

type lifecycleScan struct {
	record.ScanRequest
	// isOfVersions means that Prefix and StartAt are keys instead of record names.
	isOfVersions bool
}

// lifecyclePage has what a page of a scan has found, and the position after it.
type lifecyclePage struct {
	expired    []expiredEntry
	decodeErr  error
	isLast     bool
	nextStart  string
	partialKey versionCursor
}

// BeginLifecyclePass reads the rules of bucket. Without rules or without the bucket, the pass is done at once.
func (s *Store) BeginLifecyclePass(ctx context.Context, set int, bucket string) (*LifecyclePass, error) {
	pass := &LifecyclePass{store: s, set: set, bucket: bucket}
	document, err := pass.readDocument(ctx)
	if err != nil {
		return nil, err
	}
	if document == nil {
		return pass, nil
	}
	pass.document = document
	pass.rules, err = lifecycle.ParseStored(document)
	if err != nil {
		return nil, fmt.Errorf("stored rules of bucket %q: %w", bucket, err)
	}
	// A position counts the remaining scans, so it stays valid when versioning adds these at the start.
	if err := pass.addVersionScans(ctx); err != nil {
		return nil, err
	}
	addScan := func(namePrefix string) {
		request := record.ScanRequest{Sets: []int{set}, Prefix: namePrefix, Limit: codec.MaxPageEntries, OmitsDeleteMarkers: true}
		pass.scans = append(pass.scans, lifecycleScan{ScanRequest: request})
	}
	for _, prefix := range pass.rules.ListUploadPrefixes() {
		addScan(recordname.FormatEscapedPrefix(recordname.KindUpload, bucket, prefix))
	}
	for _, prefix := range pass.rules.ListObjectPrefixes() {
		addScan(recordname.FormatObject(bucket, prefix))
	}
	return pass, nil
}

func (p *LifecyclePass) readDocument(ctx context.Context) ([]byte, error) {
	document, err := p.store.buckets.GetBucketConfiguration(ctx, p.bucket, recordname.KindLifecycle)
	if errors.Is(err, s3error.ErrNoSuchBucket) {
		return nil, nil
	}
	return document, err
}

// IsDone reports whether the pass has visited every key, or has found that the rules have changed.
func (p *LifecyclePass) IsDone() bool { return len(p.scans) == 0 }

// GetPosition returns the start of the next page, or "" if the pass is done.
func (p *LifecyclePass) GetPosition() string {
	if p.IsDone() {
		return ""
	}
	return string(wire.AppendString(wire.AppendInt(nil, len(p.scans)), p.scans[0].StartAt))
}

// Resume skips the pages that an earlier pass with the same rules had visited at position. It must precede ExpirePage.
func (p *LifecyclePass) Resume(position string) {
	d := wire.NewDecoder([]byte(position))
	remainingScanCount := d.Int(len(p.scans))
	startName := d.Text()
	if d.Err() == nil && remainingScanCount > 0 {
		p.scans = p.scans[len(p.scans)-remainingScanCount:]
		p.scans[0].StartAt = startName
	}
}

// ExpirePage deletes the expired objects or uploads of the next page, and returns them, also
// together with an error. The next call repeats a page that has failed. A key that cannot be decoded,
// or whose deletion fails again, is left to the next pass, so that it does not block the later keys.
func (p *LifecyclePass) ExpirePage(ctx context.Context) (deleted []LifecycleDeletion, firstErr error) {
	if p.IsDone() {
		return nil, nil
	}
	now, err := p.store.records.MajorityTime(p.set)
	if err != nil {
		return nil, err
	}
	readPage := p.readRecordPage
	if p.scans[0].isOfVersions {
		readPage = p.readVersionPage
	}
	page, err := readPage(ctx, now)
	if err != nil {
		return nil, err
	}
	firstErr, p.removedVersionCount, p.writeCount = page.decodeErr, 0, len(page.expired)
	for batch := range slices.Chunk(page.expired, recordio.MaxConcurrency) {
		deletions, err := p.deleteBatch(ctx, batch)
		if errors.Is(err, errRulesChanged) {
			p.scans = nil
			return deleted, firstErr
		}
		deleted = append(deleted, deletions...)
		for _, deletion := range deletions {
			p.removedVersionCount += len(deletion.RemovedVersionIDs)
		}
		firstErr = cmp.Or(firstErr, err)
		if err != nil && len(deletions) == 0 {
			return deleted, firstErr // The rules could not be confirmed, so no later key could be deleted either.
		}
		if err != nil && !p.isRetry {
			p.isRetry = true
			return deleted, firstErr
		}
	}
	p.isRetry = false
	p.scans[0].StartAt, p.partialKey = page.nextStart, page.partialKey
	if page.isLast {
		p.scans = p.scans[1:]
	}
	return deleted, firstErr
}

// expiredEntry is a scanned record that a rule deletes, or of which it removes versions.
type expiredEntry struct {
	key      record.Key
	ruleID   string
	revision revisioned.Revision
	versions []record.Version
	// isOnlyVersion means that versions has one delete marker, and the key no other version.
	isOnlyVersion bool
}

// readRecordPage selects the current objects or the uploads that are due at now.
func (p *LifecyclePass) readRecordPage(ctx context.Context, now time.Time) (page lifecyclePage, err error) {
	entries, isTruncated, err := p.store.records.Scan(ctx, p.scans[0].ScanRequest)
	if err != nil {
		return page, err
	}
	for _, entry := range entries {
		expiry, err := p.findExpiry(entry)
		if err != nil {
			page.decodeErr = cmp.Or(page.decodeErr, fmt.Errorf("record %q: %w", entry.Key.Name, err))
		} else if expiry.IsDue(now) {
			page.expired = append(page.expired, expiredEntry{key: entry.Key, ruleID: expiry.RuleID, revision: entry.Value.Revision})
		}
	}
	if page.isLast = !isTruncated; isTruncated {
		page.nextStart = entries[len(entries)-1].Key.Name + "\x00"
	}
	return page, nil
}

func (p *LifecyclePass) findExpiry(entry record.ScanEntry) (lifecycle.Expiry, error) {
	name, _ := recordname.Parse(entry.Key.Name)
	if name.Kind == recordname.KindUpload {
		upload, err := codec.DecodeUpload(entry.Key, entry.Value)
		if upload.State != codec.UploadOpen {
			return lifecycle.Expiry{}, err
		}
		// Upload.Initiated comes from one gateway's clock. The record's time was checked against the set's.
		return p.rules.FindUploadExpiry(name.Key, upload.ModTime), err
	}
	stored, err := codec.DecodeObject(entry.Value)
	return p.rules.FindObjectExpiry(lifecycle.NewObject(name.Key, &stored.Info)), err
}

// deleteBatch deletes the scanned versions of entries, or returns errRulesChanged.
func (p *LifecyclePass) deleteBatch(ctx context.Context, entries []expiredEntry) (deleted []LifecycleDeletion, err error) {
	// The age limit of a client's write starts before the rules are read. A server
	// that stalls after the read therefore cannot apply rules that were removed meanwhile.
	clientWrites := make([]*client.ClientWrite, len(entries))
	for index, entry := range entries {
		clientWrites[index] = p.store.records.BeginWrite(ctx, client.WriteRules{Key: entry.key, MustBeFresh: true})
	}
	document, err := p.readDocument(ctx)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(document, p.document) {
		return nil, errRulesChanged
	}
	if author := lifecycle.FindAuthor(document); author != "" && p.CheckAuthor != nil {
		if err := p.CheckAuthor(ctx, author, p.bucket, p.rules); err != nil {
			return nil, err
		}
	}
	deletions := make([]LifecycleDeletion, len(entries))
	results := recordio.RunConcurrently(len(entries), func(index int) error {
		var err error
		deletions[index], err = p.deleteEntry(ctx, clientWrites[index], entries[index])
		if p.ObserveDeletion != nil && !recordio.IsConditionFailure(err) {
			p.ObserveDeletion(deletions[index])
		}
		return err
	})
	for index, result := range results {
		if !recordio.IsConditionFailure(result) {
			deleted = append(deleted, deletions[index])
			err = cmp.Or(err, result)
		}
	}
	return deleted, err
}

func (p *LifecyclePass) deleteEntry(ctx context.Context, clientWrite *client.ClientWrite, entry expiredEntry) (deletion LifecycleDeletion, err error) {
	deletion.RuleID = entry.ruleID
	deletion.Name, _ = recordname.Parse(entry.key.Name)
	// The revision, unlike the ETag, also changes with the tags and with an overwrite by equal content.
	write := record.Write{Delete: true, Condition: record.Condition{IfRevision: entry.revision}}
	switch {
	case entry.versions != nil:
		deletion.RemovedVersionIDs, err = p.removeExpiredVersions(ctx, clientWrite, deletion.Key, entry)
	case deletion.Kind == recordname.KindObject:
		var marker Deletion
		marker, err = p.store.writeDeletion(ctx, clientWrite, p.bucket, deletion.Key, write)
		deletion.MarkerVersionID = marker.VersionID
	default: // ExpireUploads deletes the parts of a deleted upload.
		_, err = clientWrite.Write(ctx, entry.key, write)
	}
	deletion.IsUncertain = err != nil
	return deletion, err
}
