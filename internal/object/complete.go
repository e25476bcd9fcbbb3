package object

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
	"skerry/internal/kv/record"
)

// maxReencodeConcurrency bounds the parts that one completion re-encodes at once.
const maxReencodeConcurrency = 4

// CompleteUpload creates an object from uploaded parts without moving their data.
// It succeeds only after the upload's record says so; repeating it then returns
// the same result and writes nothing.
func (s *Service) CompleteUpload(ctx context.Context, request CompleteRequest) (info Info, err error) {
	etag, requestErr := request.computeETag()
	err = retryOnConflict(ctx, func() error {
		upload, err := s.getSettledUpload(ctx, request.UploadRef)
		if err = cmp.Or(err, requestErr); err != nil {
			return err
		}
		if upload.state == uploadOpen {
			info, err = s.attemptCompletion(ctx, upload, &request, etag)
			return err
		}
		if info = upload.object; info.ETag != etag {
			return fmt.Errorf("%w: it was completed with other parts", ErrNoSuchUpload)
		}
		return nil
	})
	return info, err
}

// attemptCompletion moves an open upload through uploadCompleting. It leaves the
// upload in that state only if the outcome of a write is unknown.
func (s *Service) attemptCompletion(ctx context.Context, upload uploadRecord, request *CompleteRequest, etag string) (Info, error) {
	write := client.ClientWrite{Key: s.LocateObject(request.Bucket, request.Key), SentAfter: upload.getCreationTime()}
	ctx, err := s.records.BeginSlowClientWrite(ctx, write)
	if err != nil {
		return Info{}, err
	}
	release := s.extents.Protect(upload.key.Set, upload.dataID)
	defer release()
	if err := s.changeUploadState(ctx, &upload, uploadCompleting); err != nil {
		return Info{}, err
	}
	info, mayBeApplied, err := s.commitParts(ctx, &upload, request, etag)
	cleanupContext, cancel := newCleanupContext(ctx)
	defer cancel()
	if err == nil {
		if err = s.markCompleted(cleanupContext, upload.key, info); err == nil {
			s.cleanUpParts(ctx, upload.UploadRef)
		}
		return info, err
	}
	if mayBeApplied {
		// The outcome can be determined only until the key is written again.
		_ = s.recoverCompletion(cleanupContext, &upload)
		return Info{}, err
	}
	_ = s.changeUploadState(cleanupContext, &upload, uploadOpen) // If this fails, recoverCompletion reopens the upload.
	if errors.Is(err, extent.ErrNotDurable) {
		// A disk has left, or garbage collection has fenced a part that was replaced after the scan.
		return Info{}, cmp.Or(s.reencodeParts(ctx, &upload), errConflict)
	}
	return Info{}, s.translateError(ctx, upload.Bucket, upload.key.Set, err)
}

// commitParts writes the object record, unless another request has taken over the upload.
func (s *Service) commitParts(ctx context.Context, upload *uploadRecord, request *CompleteRequest, etag string) (info Info, mayBeApplied bool, err error) {
	parts, err := s.readParts(ctx, upload.UploadRef, 0, MaxPartCount)
	if err == nil {
		parts, err = request.selectParts(parts)
	}
	if err != nil {
		// After a takeover the parts may be missing because the upload has been completed.
		return info, false, cmp.Or(s.checkRevision(ctx, upload.key, upload.revision), err)
	}
	stored, extents, err := request.assembleObject(upload, parts)
	if err != nil {
		return info, false, err
	}
	stored.ETag = etag
	condition, err := combineConditions(upload.condition.convert(), request.Condition.convert())
	if err != nil {
		return info, false, err
	}
	target := destination{bucket: upload.Bucket, key: s.LocateObject(upload.Bucket, upload.Key), condition: condition}
	key, revision := upload.key, upload.revision
	stored.ModTime, err = s.writeObject(ctx, target, &stored, func(ctx context.Context) error {
		if err := s.checkRevision(ctx, key, revision); err != nil {
			return err
		}
		err := s.confirmInOwner(ctx, target, extents)
		if errors.Is(err, errForeignExtents) {
			return s.confirmMovingParts(ctx, request, parts, extents)
		}
		return err
	})
	return stored.Info, !isRefused(err) && !errors.Is(err, errConflict), err
}

// confirmMovingParts lets an object inherit extents that its parts still have in a former owner of
// the slot. A move rewrites the object after it has relocated a part. That either fences this
// completion or finds its result, unless this check follows the relocation and fails.
func (s *Service) confirmMovingParts(ctx context.Context, request *CompleteRequest, parts []storedPart, extents []extent.Extent) error {
	current, err := s.readParts(ctx, request.UploadRef, 0, MaxPartCount)
	if err != nil {
		return err
	}
	current, err = request.selectParts(current)
	if err != nil || !slices.EqualFunc(parts, current, func(a, b storedPart) bool { return bytes.Equal(a.content, b.content) }) {
		return errConflict
	}
	initialSet := s.layout.Current().LocateInitialSet(request.Bucket, request.Key)
	extentsBySet := map[int][]extent.Extent{}
	for _, e := range extents {
		set := e.ResolveSet(initialSet)
		extentsBySet[set] = append(extentsBySet[set], e)
	}
	for set, inSet := range extentsBySet {
		if err := s.extents.Confirm(ctx, set, inSet); err != nil {
			return err
		}
	}
	return nil
}

// combineConditions returns the condition that holds if both do.
func combineConditions(first, second record.Condition) (record.Condition, error) {
	ifMatch, isMatchValid := selectStricterPattern(first.IfMatch, second.IfMatch, "", "*")
	ifNoneMatch, isNoneMatchValid := selectStricterPattern(first.IfNoneMatch, second.IfNoneMatch, "")
	if !isMatchValid || !isNoneMatchValid {
		return record.Condition{}, fmt.Errorf("%w: the conditions of the upload's creation and of its completion differ", ErrInvalidRequest)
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

// checkRevision returns errConflict unless the upload record at key still has revision.
func (s *Service) checkRevision(ctx context.Context, key record.Key, revision string) error {
	current, err := s.readUpload(ctx, key)
	if errors.Is(err, ErrNoSuchUpload) || err == nil && current.revision != revision {
		return errConflict
	}
	return err
}

// markCompleted records that the object was written, whichever request now owns the upload.
func (s *Service) markCompleted(ctx context.Context, key record.Key, info Info) error {
	return retryOnConflict(ctx, func() error {
		upload, err := s.readUpload(ctx, key)
		if errors.Is(err, ErrNoSuchUpload) {
			// The object was replaced, and the upload then reopened and aborted. Both must not report success.
			return fmt.Errorf("%w: the upload was aborted during its completion", record.ErrUnavailable)
		}
		if err != nil || upload.state == uploadCompleted {
			return err
		}
		upload.object = info
		return s.changeUploadState(ctx, &upload, uploadCompleted)
	})
}

// recoverCompletion determines the outcome of a stalled completion. Its Confirm
// step either follows the change of revision and fails, or precedes the rewrite of
// the object record, which fences its write.
func (s *Service) recoverCompletion(ctx context.Context, upload *uploadRecord) error {
	upload.takeoverCount = min(upload.takeoverCount+1, maxTakeoverCount)
	if err := s.changeUploadState(ctx, upload, uploadCompleting); err != nil {
		return err
	}
	current, err := s.rewriteObject(ctx, s.LocateObject(upload.Bucket, upload.Key))
	switch {
	case errors.Is(err, record.ErrNotFound):
		return s.changeUploadState(ctx, upload, uploadOpen)
	case err != nil:
		return err
	case current.PartCount > 0 && current.uploadDataID == upload.dataID:
		upload.object = current.Info
		return s.changeUploadState(ctx, upload, uploadCompleted)
	default:
		// The object may also have been written and then replaced. No client has been told so, and the parts
		// were acknowledged, so they must stay. Another completion is then a new write, as a retried PUT is.
		return s.changeUploadState(ctx, upload, uploadOpen)
	}
}

// reencodeParts replaces the extents that are no longer durable on enough disks.
// Each result goes into the part's record, so that a retried request resumes the work.
func (s *Service) reencodeParts(ctx context.Context, upload *uploadRecord) error {
	parts, err := s.readParts(ctx, upload.UploadRef, 0, MaxPartCount)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxReencodeConcurrency)
	for _, part := range parts {
		group.Go(func() error {
			extents, err := part.listExtents()
			if err != nil {
				return err
			}
			target := destination{bucket: upload.Bucket, key: part.key, condition: record.Condition{IfVersion: part.version}, keepModTime: true}
			return convertToConflict(s.commitExtents(ctx, target, &part.storedObject, extents))
		})
	}
	return group.Wait()
}
