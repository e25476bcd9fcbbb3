package multipart

import (
	"context"
	"fmt"
	"iter"
	"time"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/s3error"
)

// CreateUpload starts a multipart upload.
func (c *Coordinator) CreateUpload(ctx context.Context, request CreateUploadRequest) (codec.Upload, error) {
	if err := codec.ValidateObjectName(request.Bucket, request.Key); err != nil {
		return codec.Upload{}, err
	}
	if err := request.Metadata.Validate(); err != nil {
		return codec.Upload{}, err
	}
	if size := len(request.Condition.IfMatch) + len(request.Condition.IfNoneMatch); size > codec.MaxConditionBytes {
		return codec.Upload{}, fmt.Errorf("%w: conditions have size=%d, maximum %d", s3error.ErrInvalidArgument, size, codec.MaxConditionBytes)
	}
	checksumType, err := codec.ResolveChecksumType(request.Algorithm, request.ChecksumType)
	if err != nil {
		return codec.Upload{}, err
	}
	initiated := time.Now().Round(0)
	ref := recordname.UploadRef{Bucket: request.Bucket, Key: request.Key, UploadID: codec.NewUploadID(initiated)}
	upload := codec.UploadRecord{
		Upload:    codec.Upload{UploadRef: ref, Initiated: initiated, Algorithm: request.Algorithm, ChecksumType: checksumType},
		RecordKey: codec.LocateUpload(c.layout.Current(), ref),
	}
	identity, err := c.buckets.FindBucket(ctx, request.Bucket, upload.RecordKey.Set)
	if err != nil {
		return codec.Upload{}, err
	}
	if err := c.records.CheckReplacement(ctx, upload.RecordKey, identity.GetRecreationTime()); err != nil {
		return codec.Upload{}, err
	}
	if request.Protection != (protocol.Protection{}) {
		if err := c.buckets.RequireObjectLock(ctx, request.Bucket, request.Key); err != nil {
			return codec.Upload{}, err
		}
	}
	upload.Generation, upload.Protection = identity.Generation, request.Protection
	upload.Object.Metadata = request.Metadata
	upload.IfMatch = request.Condition.IfMatch
	upload.IfNoneMatch = request.Condition.IfNoneMatch
	if err := c.changeUploadState(ctx, &upload, codec.UploadOpen); err != nil {
		return codec.Upload{}, err
	}
	return upload.Upload, c.buckets.ConfirmContent(ctx, request.Bucket, upload.RecordKey.Set, upload.Generation)
}

// AbortUpload deletes an upload that has not been completed, and its parts.
func (c *Coordinator) AbortUpload(ctx context.Context, ref recordname.UploadRef) error {
	return recordio.RetryOnConflict(ctx, func() error {
		upload, err := c.getOpenUpload(ctx, ref)
		if err != nil {
			return err
		}
		if err := c.deleteUploadAfterCheck(ctx, &upload, func() error { return c.checkPartTimes(ctx, &upload) }); err != nil {
			return err
		}
		c.startCleanup(ctx, upload.UploadRef)
		return nil
	})
}

// deleteUploadAfterCheck deletes an open upload unless checkParts fails. A new part does not change the upload's revision, so the
// compare-and-swap alone would overlook it. No part is acknowledged in UploadCompleting, which makes a check in that state final.
func (c *Coordinator) deleteUploadAfterCheck(ctx context.Context, upload *codec.UploadRecord, checkParts func() error) error {
	if err := c.changeUploadState(ctx, upload, codec.UploadCompleting); err != nil {
		return err
	}
	err := checkParts()
	if err == nil {
		return c.deleteUploadRecord(ctx, upload)
	}
	ctx, cancel := recordio.NewCleanupContext(ctx)
	defer cancel()
	_ = c.changeUploadState(ctx, upload, codec.UploadOpen) // If this fails, RecoverCompletion reopens the upload.
	return err
}

// checkPartTimes returns record.ErrTooLate if the abort of ctx would discard a part that is newer than itself.
func (c *Coordinator) checkPartTimes(ctx context.Context, upload *codec.UploadRecord) error {
	if c.records.IsRequestFresh(ctx, upload.RecordKey) {
		return nil
	}
	_, lastPartTime, err := c.summarizeParts(ctx, upload.UploadRef)
	if err != nil {
		return err
	}
	return c.records.CheckReplacement(ctx, upload.RecordKey, lastPartTime)
}

// changeUploadState writes upload under a new revision, or returns ErrConflict.
func (c *Coordinator) changeUploadState(ctx context.Context, upload *codec.UploadRecord, state codec.UploadState) (err error) {
	upload.State = state
	upload.Revision, err = recordio.Swap(ctx, c.records, upload.RecordKey, upload.Revision, upload.EncodeMeta(), nil)
	return err
}

func (c *Coordinator) deleteUploadRecord(ctx context.Context, upload *codec.UploadRecord) error {
	return recordio.WriteIfRevision(ctx, c.records, upload.RecordKey, upload.Revision, record.Write{Delete: true})
}

// getUpload reads an upload in any state. An upload of a deleted bucket does not
// exist, even if the bucket has been created again.
func (c *Coordinator) getUpload(ctx context.Context, ref recordname.UploadRef) (codec.UploadRecord, error) {
	if err := codec.ValidateObjectName(ref.Bucket, ref.Key); err != nil {
		return codec.UploadRecord{}, err
	}
	key := codec.LocateUpload(c.layout.Current(), ref)
	identity, err := c.buckets.FindBucket(ctx, ref.Bucket, key.Set)
	if err != nil {
		return codec.UploadRecord{}, err
	}
	if _, _, err := codec.ParseUploadID(ref.UploadID); err != nil {
		return codec.UploadRecord{}, err
	}
	upload, err := recordio.ReadUpload(ctx, c.records, key)
	if err == nil && upload.Generation != identity.Generation {
		err = s3error.ErrNoSuchUpload
	}
	return upload, err
}

// getSettledUpload returns an open or completed upload, or ErrConflict. It waits
// for a completion in progress, and takes it over after a timeout.
func (c *Coordinator) getSettledUpload(ctx context.Context, ref recordname.UploadRef) (upload codec.UploadRecord, err error) {
	if upload, err = c.getUpload(ctx, ref); err != nil || upload.State != codec.UploadCompleting {
		return upload, err
	}
	revision := upload.Revision
	// The timeout is the completion's, and not this request's, whose client may give up sooner.
	age := max(c.records.GetSetTime(upload.RecordKey.Set).Sub(upload.ModTime), 0)
	hasChanged, err := recordio.WaitUntil(ctx, recordio.TakeoverTimeout<<upload.TakeoverCount-age, func() (_ bool, err error) {
		upload, err = c.getUpload(ctx, ref)
		return upload.Revision != revision, err
	})
	switch {
	case err != nil || upload.State != codec.UploadCompleting:
	case hasChanged:
		err = recordio.ErrConflict // A newer attempt is entitled to its own timeout.
	default:
		err = c.RecoverCompletion(ctx, &upload)
	}
	return upload, err
}

func (c *Coordinator) getOpenUpload(ctx context.Context, ref recordname.UploadRef) (upload codec.UploadRecord, err error) {
	err = recordio.RetryOnConflict(ctx, func() (err error) {
		if upload, err = c.getSettledUpload(ctx, ref); err == nil && upload.State != codec.UploadOpen {
			return s3error.ErrNoSuchUpload
		}
		return err
	})
	return upload, err
}

func (c *Coordinator) scanUploads(ctx context.Context, request record.ScanRequest) iter.Seq2[codec.UploadRecord, error] {
	return recordio.DecodeEntries(recordio.Scan(ctx, c.records, request), codec.DecodeUpload)
}
