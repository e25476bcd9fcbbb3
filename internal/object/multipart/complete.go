package multipart

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"skerry/internal/extent"
	"skerry/internal/kv/client"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/event"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/reference"
	"skerry/internal/object/s3error"
)

// maxReencodeConcurrency bounds the parts that one completion re-encodes at once. The disks' credits limit their load.
const maxReencodeConcurrency = 32

// CompleteUpload creates an object from uploaded parts without moving their data.
// It succeeds only after the upload's record says so; repeating it then returns
// the same result, and writes only its event again.
func (c *Coordinator) CompleteUpload(ctx context.Context, request CompleteRequest) (info codec.Info, err error) {
	etag, requestErr := request.computeETag()
	err = recordio.RetryOnConflict(ctx, func() error {
		upload, err := c.getSettledUpload(ctx, request.UploadRef)
		if err = cmp.Or(err, requestErr); err != nil {
			return err
		}
		if upload.State == codec.UploadOpen {
			info, err = c.attemptCompletion(ctx, upload, &request, etag)
			return err
		}
		if info = upload.Object; info.ETag != etag {
			return fmt.Errorf("%w: it was completed with other parts", s3error.ErrNoSuchUpload)
		}
		return c.outbox.PublishEarlierWrite(ctx, event.Event{
			Time: info.ModTime, Bucket: request.Bucket, Key: request.Key, Size: info.Size, ETag: etag, VersionID: info.VersionID,
		})
	})
	return info, err
}

// attemptCompletion moves an open upload through UploadCompleting. It leaves the
// upload in that state only if the outcome of a write is unknown.
func (c *Coordinator) attemptCompletion(ctx context.Context, upload codec.UploadRecord, request *CompleteRequest, etag string) (codec.Info, error) {
	if !upload.Receipt.IsZero() {
		return codec.Info{}, fmt.Errorf("%w: %w", record.ErrUnavailable, s3error.ErrCompletionUndecidable)
	}
	ctx = c.records.BeginRequest(ctx)
	if request.AuthorizeProtection != nil {
		if err := request.AuthorizeProtection(upload.Protection, upload.Initiated); err != nil {
			return codec.Info{}, err
		}
	}
	write := c.beginObjectWrite(ctx, &upload)
	isReceiptNeeded := false
	defer func() { write.Tracker.End(isReceiptNeeded) }()
	if err := write.CheckAge(ctx); err != nil {
		return codec.Info{}, err
	}
	release := c.extents.Protect(upload.RecordKey.Set, upload.DataID)
	defer release()
	if err := c.changeUploadState(ctx, &upload, codec.UploadCompleting); err != nil {
		return codec.Info{}, err
	}
	info, mayBeApplied, err := c.commitParts(ctx, &upload, request, etag, write)
	cleanupContext, cancel := recordio.NewCleanupContext(ctx)
	defer cancel()
	if err == nil {
		if err = c.markCompleted(cleanupContext, upload.RecordKey, info); err == nil {
			c.startCleanup(ctx, upload.UploadRef)
		}
		isReceiptNeeded = err != nil
		return info, err
	}
	if mayBeApplied {
		isReceiptNeeded = c.RecoverCompletion(cleanupContext, &upload) != nil
		return codec.Info{}, err
	}
	upload.Receipt = record.Receipt{}
	reopenErr := c.changeUploadState(cleanupContext, &upload, codec.UploadOpen) // If this fails, RecoverCompletion reopens the upload.
	if reopenErr != nil && recordio.IsConditionFailure(err) {
		// Another request may have taken over, and written the very object that fails the condition.
		return codec.Info{}, reopenErr
	}
	if errors.Is(err, extent.ErrNotDurable) {
		// A disk has left, or garbage collection has fenced a part that was replaced after the scan.
		return codec.Info{}, cmp.Or(c.reencodeParts(ctx, &upload), recordio.ErrConflict)
	}
	return codec.Info{}, c.buckets.TranslateObjectError(ctx, upload.Bucket, upload.RecordKey.Set, err)
}

// beginObjectWrite returns the write that completes upload. The caller must end its Tracker.
func (c *Coordinator) beginObjectWrite(ctx context.Context, upload *codec.UploadRecord) *client.ClientWrite {
	rules := c.buckets.NewWriteRules(upload.Bucket, upload.Key)
	rules.SentAfter = upload.GetCreationTime()
	rules.CheckScope = c.buckets.NewGenerationCheck(upload.Bucket, upload.Key, upload.Generation)
	rules.Tracker = c.records.TrackWrite(rules.Key)
	return c.records.BeginWrite(ctx, rules)
}

// commitParts writes the object record, unless another request has taken over the upload.
func (c *Coordinator) commitParts(ctx context.Context, upload *codec.UploadRecord, request *CompleteRequest, etag string,
	write *client.ClientWrite,
) (info codec.Info, mayBeApplied bool, err error) {
	parts, err := c.readParts(ctx, upload.UploadRef, 0, codec.MaxPartCount)
	if err == nil {
		err = c.checkUnlistedPartTimes(ctx, upload, request, parts)
	}
	if err == nil {
		parts, err = request.selectParts(parts)
	}
	if err != nil {
		// After a takeover the parts may be missing because the upload has been completed.
		return info, false, cmp.Or(c.checkRevision(ctx, upload.RecordKey, upload.Revision), err)
	}
	stored, extents, err := request.assembleObject(upload, parts)
	if err != nil {
		return info, false, err
	}
	stored.ETag = etag
	creationCondition := object.Condition{IfMatch: upload.IfMatch, IfNoneMatch: upload.IfNoneMatch}
	condition, err := combineConditions(creationCondition.Convert(), request.Condition.Convert())
	if err != nil {
		return info, false, err
	}
	target := reference.Target{Bucket: upload.Bucket, Key: c.objects.LocateObject(upload.Bucket, upload.Key), ClientWrite: write, Condition: condition, Protection: upload.Protection}
	stored.ModTime, err = c.writer.WriteObject(ctx, target, &stored, func(ctx context.Context) error {
		if err := c.storeReceipt(ctx, upload, write.Tracker.GetReceipt(), stored.Info); err != nil {
			return err
		}
		err := c.writer.ConfirmInServingSet(ctx, target, extents)
		if errors.Is(err, reference.ErrForeignExtents) {
			return c.confirmMovingParts(ctx, request, parts, extents)
		}
		return err
	})
	return stored.Info, !reference.IsRefused(err) && !errors.Is(err, recordio.ErrConflict), err
}

// checkUnlistedPartTimes returns record.ErrTooLate if the completion of ctx would discard a part that is newer than itself.
func (c *Coordinator) checkUnlistedPartTimes(ctx context.Context, upload *codec.UploadRecord, request *CompleteRequest, parts []codec.PartRecord) error {
	for _, part := range parts {
		_, isListed := slices.BinarySearchFunc(request.Parts, part.Name.PartNumber, func(listed CompletedPart, number int) int { return listed.Number - number })
		if isListed {
			continue
		}
		if err := c.records.CheckReplacement(ctx, upload.RecordKey, part.ModTime); err != nil {
			return err
		}
	}
	return nil
}

// confirmMovingParts lets an object inherit extents that its parts still have in a former owner of
// the slot. A move rewrites the object after it has relocated a part. That either fences this
// completion or finds its result, unless this check follows the relocation and fails.
func (c *Coordinator) confirmMovingParts(ctx context.Context, request *CompleteRequest, parts []codec.PartRecord, extents []extent.Extent) error {
	current, err := c.readParts(ctx, request.UploadRef, 0, codec.MaxPartCount)
	if err != nil {
		return err
	}
	current, err = request.selectParts(current)
	if err != nil || !slices.EqualFunc(parts, current, func(a, b codec.PartRecord) bool { return bytes.Equal(a.Content, b.Content) }) {
		return recordio.ErrConflict
	}
	return c.writer.ConfirmInOwnSets(ctx, reference.Target{Bucket: request.Bucket, Key: c.objects.LocateObject(request.Bucket, request.Key)}, extents)
}

// combineConditions returns the condition that holds if both do.
func combineConditions(first, second record.Condition) (record.Condition, error) {
	ifMatch, isMatchValid := selectStricterPattern(first.IfMatch, second.IfMatch, "", "*")
	ifNoneMatch, isNoneMatchValid := selectStricterPattern(first.IfNoneMatch, second.IfNoneMatch, "")
	if !isMatchValid || !isNoneMatchValid {
		return record.Condition{}, fmt.Errorf("%w: the conditions of the upload's creation and of its completion differ", s3error.ErrInvalidRequest)
	}
	return record.Condition{IfMatch: ifMatch, IfNoneMatch: ifNoneMatch}, nil
}

// selectStricterPattern fails for two different patterns that are not in weakPatterns, which every other pattern implies.
func selectStricterPattern(first, second string, weakPatterns ...string) (pattern string, isValid bool) {
	for _, weak := range weakPatterns {
		switch weak {
		case first:
			return second, true
		case second:
			return first, true
		}
	}
	return first, first == second
}

// storeReceipt records the write of the object with info, or returns ErrConflict if another request has taken over the upload.
func (c *Coordinator) storeReceipt(ctx context.Context, upload *codec.UploadRecord, receipt record.Receipt, info codec.Info) error {
	upload.Receipt = receipt
	upload.Object = info
	upload.Object.ModTime = c.records.GetSetTime(upload.RecordKey.Set)
	return c.changeUploadState(ctx, upload, codec.UploadCompleting)
}

// checkRevision returns ErrConflict unless the upload record at key still has revision.
func (c *Coordinator) checkRevision(ctx context.Context, key record.Key, revision string) error {
	current, err := recordio.ReadUpload(ctx, c.records, key)
	if errors.Is(err, s3error.ErrNoSuchUpload) || err == nil && current.Revision != revision {
		return recordio.ErrConflict
	}
	return err
}

// markCompleted records that the object was written, whichever request now owns the upload.
func (c *Coordinator) markCompleted(ctx context.Context, key record.Key, info codec.Info) error {
	return recordio.RetryOnConflict(ctx, func() error {
		upload, err := recordio.ReadUpload(ctx, c.records, key)
		if errors.Is(err, s3error.ErrNoSuchUpload) {
			// The object was replaced, and the upload then reopened and aborted. Both must not report success.
			return fmt.Errorf("%w: the upload was aborted during its completion", record.ErrUnavailable)
		}
		if err != nil || upload.State == codec.UploadCompleted {
			return err
		}
		upload.Object = info
		return c.changeUploadState(ctx, &upload, codec.UploadCompleted)
	})
}

// RecoverCompletion determines the outcome of a stalled completion. Its Confirm
// step either follows the change of revision and fails, or precedes the rewrite of
// the object record, which fences its write.
func (c *Coordinator) RecoverCompletion(ctx context.Context, upload *codec.UploadRecord) error {
	upload.TakeoverCount = min(upload.TakeoverCount+1, codec.MaxTakeoverCount)
	if err := c.changeUploadState(ctx, upload, codec.UploadCompleting); err != nil {
		return err
	}
	written, isWritten, err := c.writer.FindCompletedUpload(ctx, c.objects.LocateObject(upload.Bucket, upload.Key), upload.DataID)
	switch {
	case err != nil:
		return err
	case isWritten:
		upload.Object = written
		return c.changeUploadState(ctx, upload, codec.UploadCompleted)
	case upload.Receipt.IsZero():
		return c.changeUploadState(ctx, upload, codec.UploadOpen)
	default:
		return c.resolveReceipt(ctx, upload)
	}
}

// resolveReceipt decides whether the object was written and then replaced. If that is
// unknown, the upload keeps its parts and its receipt, which prevents another completion.
func (c *Coordinator) resolveReceipt(ctx context.Context, upload *codec.UploadRecord) error {
	outcome, result, err := c.records.ResolveReceipt(ctx, c.objects.LocateObject(upload.Bucket, upload.Key), upload.Receipt)
	switch {
	case err != nil:
		return err
	case outcome == protocol.Applied:
		upload.Object.VersionID = result.Version.FormatID()
		return c.changeUploadState(ctx, upload, codec.UploadCompleted)
	case outcome == protocol.NotApplied:
		upload.Receipt = record.Receipt{}
	}
	return c.changeUploadState(ctx, upload, codec.UploadOpen)
}

// reencodeParts replaces the extents that are no longer durable on enough disks.
// Each result goes into the part's record, so that a retried request resumes the work.
func (c *Coordinator) reencodeParts(ctx context.Context, upload *codec.UploadRecord) error {
	parts, err := c.readParts(ctx, upload.UploadRef, 0, codec.MaxPartCount)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxReencodeConcurrency)
	for _, part := range parts {
		group.Go(func() error {
			extents, err := part.ListExtents()
			if err != nil {
				return err
			}
			target := reference.Target{Bucket: upload.Bucket, Key: part.RecordKey, Condition: record.Condition{IfRevision: part.Revision}, KeepModTime: true}
			return recordio.ConvertToConflict(c.writer.CommitExtents(ctx, target, &part.ObjectRecord, extents))
		})
	}
	return group.Wait()
}
