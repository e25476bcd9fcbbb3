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
	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/lifecycle"
	"skerry/internal/object/s3error"
)

var errRulesChanged = errors.New("the lifecycle configuration has changed")

// LifecycleDeletion is an object or upload that a rule has deleted.
type LifecycleDeletion struct {
	recordname.Name
	RuleID string
	// IsUncertain marks a deletion that has failed, but may have applied.
	IsUncertain bool
}

// LifecyclePass applies one version of a bucket's lifecycle rules to the keys of one set, a page at a time.
// Any number of passes may run at once. One pass is not safe for concurrent use.
type LifecyclePass struct {
	// CheckAuthor, if set, must accept the access key that has stored the rules before each batch of deletions.
	CheckAuthor func(ctx context.Context, accessKeyID string) error
	// ObserveDeletion, if set, receives each deletion as soon as its write has ended. Calls may be concurrent.
	ObserveDeletion func(LifecycleDeletion)

	store    *Store
	set      int
	bucket   string
	document []byte
	rules    *lifecycle.Configuration
	// scans holds the remaining name ranges. The first one is in progress.
	scans []record.ScanRequest
	// isRetry is set if a deletion of the next page has failed already.
	isRetry bool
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
	addScan := func(namePrefix string) {
		pass.scans = append(pass.scans, record.ScanRequest{Sets: []int{set}, Prefix: namePrefix, Limit: codec.MaxPageEntries})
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
	entries, isTruncated, err := p.store.records.Scan(ctx, p.scans[0])
	if err != nil {
		return nil, err
	}
	expired, firstErr := p.selectExpired(entries, now)
	for batch := range slices.Chunk(expired, recordio.MaxConcurrency) {
		deletions, err := p.deleteBatch(ctx, batch)
		if errors.Is(err, errRulesChanged) {
			p.scans = nil
			return deleted, firstErr
		}
		deleted = append(deleted, deletions...)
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
	if isTruncated {
		p.scans[0].StartAt = entries[len(entries)-1].Key.Name + "\x00"
	} else {
		p.scans = p.scans[1:]
	}
	return deleted, firstErr
}

// expiredEntry is a scanned record that a rule deletes.
type expiredEntry struct {
	record.ScanEntry
	ruleID string
}

func (p *LifecyclePass) selectExpired(entries []record.ScanEntry, now time.Time) (expired []expiredEntry, firstErr error) {
	for _, entry := range entries {
		expiry, err := p.findExpiry(entry)
		if err != nil {
			firstErr = cmp.Or(firstErr, fmt.Errorf("record %q: %w", entry.Key.Name, err))
		} else if expiry.IsDue(now) {
			expired = append(expired, expiredEntry{ScanEntry: entry, ruleID: expiry.RuleID})
		}
	}
	return expired, firstErr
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
		clientWrites[index] = p.store.records.BeginWrite(ctx, client.WriteRules{Key: entry.Key, MustBeFresh: true})
	}
	document, err := p.readDocument(ctx)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(document, p.document) {
		return nil, errRulesChanged
	}
	if author := lifecycle.FindAuthor(document); author != "" && p.CheckAuthor != nil {
		if err := p.CheckAuthor(ctx, author); err != nil {
			return nil, err
		}
	}
	deletions := make([]LifecycleDeletion, len(entries))
	results := recordio.RunConcurrently(len(entries), func(index int) error {
		// The version, unlike the ETag, also changes with the tags and with an overwrite by equal content.
		// ExpireUploads deletes the parts of a deleted upload.
		write := record.Write{Delete: true, Condition: record.Condition{IfRevision: entries[index].Value.Revision}}
		_, err := clientWrites[index].Write(ctx, entries[index].Key, write)
		name, _ := recordname.Parse(entries[index].Key.Name)
		deletions[index] = LifecycleDeletion{Name: name, RuleID: entries[index].ruleID, IsUncertain: err != nil}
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
