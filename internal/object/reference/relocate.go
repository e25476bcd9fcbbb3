package reference

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/semaphore"

	"skerry/internal/extent"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/s3error"
	"skerry/internal/storage/disk"
)

const (
	// swapBatchBytes bounds the copying that a crash can waste. Each swap writes the object's whole layout.
	swapBatchBytes = 1 << 30
	// maxCompletionWait bounds how long a stalled completion delays the relocation of a part.
	maxCompletionWait = 4 * recordio.TakeoverTimeout
)

// relocation copies extents of one record to the set that owns its key.
type relocation struct {
	writer     *Writer
	target     Target
	initialSet int
	admitCopy  AdmitCopy
	// transcoding is nil for a move.
	transcoding *transcoding
	// copies maps an extent to its replacement. Garbage collection removes those that are never committed.
	copies map[disk.ExtentID][]extent.Extent
	// failures has the extents whose copies have failed. The others are still replaced, so that a retry repeats only these.
	failures map[disk.ExtentID]error
	mutex    sync.Mutex // guards copies and failures during copyExtents
	// streamBytes, unless it is nil, lets copies run concurrently and bounds their size.
	streamBytes *semaphore.Weighted
	pins        uploadPins // of the copies
}

func (w *Writer) beginRelocation(target Target, admitCopy AdmitCopy) *relocation {
	target.Key.Set = w.LocateServingSet(target)
	target.ConfirmedToken = 0
	return &relocation{
		writer: w, target: target, admitCopy: admitCopy, copies: map[disk.ExtentID][]extent.Extent{}, failures: map[disk.ExtentID]error{},
		initialSet: w.layout.Current().LocateInitialSet(target.Bucket, target.GetObjectKey()), pins: uploadPins{},
	}
}

func (r *relocation) end() { r.pins.release() }

// isObsolete reports whether the relocation replaces e.
func (r *relocation) isObsolete(e extent.Extent) bool {
	isForeign := e.ResolveSet(r.initialSet) != r.target.Key.Set
	if r.transcoding != nil {
		return !isForeign && r.transcoding.originals[e.ID]
	}
	return isForeign
}

// selectDataID returns the DataID of the copy of e.
func (r *relocation) selectDataID(e extent.Extent) extent.DataID {
	if r.transcoding != nil {
		return r.transcoding.newDataID
	}
	return extent.GetDataID(e.ID)
}

func (r *relocation) substituteCopies(extents []extent.Extent) (substituted []extent.Extent) {
	for _, e := range extents {
		if copied := r.copies[e.ID]; copied != nil {
			substituted = append(substituted, copied...)
		} else {
			substituted = append(substituted, e)
		}
	}
	return substituted
}

// swapBatch copies the first obsolete extents of stored, and commits them unless the record has changed.
func (r *relocation) swapBatch(ctx context.Context, stored codec.ObjectRecord, extents []extent.Extent) error {
	if err := stored.CheckExtentSizes(); err != nil {
		return err // WriteObject would refuse the copies.
	}
	parsed, err := stored.ParseExtentMap()
	if err != nil {
		return err
	}
	var batch []numberedExtent
	var offset, batchBytes int64
	for _, e := range extents {
		if r.isObsolete(e) && r.failures[e.ID] == nil && batchBytes < swapBatchBytes {
			numbered := numberedExtent{Extent: e, partNumber: r.target.PartNumber}
			if stored.PartCount > 0 {
				numbered.partNumber = parsed.FindPartNumber(stored.PartCount, offset)
			}
			batch = append(batch, numbered)
			batchBytes += e.Size
		}
		offset += e.Size
	}
	r.copyExtents(ctx, batch)
	var added []extent.Extent
	for _, e := range extents {
		added = append(added, r.copies[e.ID]...)
	}
	if len(added) == 0 {
		return r.findFailure(extents)
	}
	stored.Content = parsed.ReplaceExtents(r.substituteCopies(extents))
	// The record references the other extents without interruption, so they need no confirmation.
	target := r.target
	target.Condition = stored.RequireUnchanged()
	_, err = r.writer.WriteObject(ctx, target, &stored, func(ctx context.Context) error {
		return r.writer.ConfirmInServingSet(ctx, target, added)
	})
	return err
}

// describeRecord returns the destination of a write that changes only where the record's data is.
func (t *Tracker) describeRecord(recordName string) Target {
	name, _ := recordname.Parse(recordName)
	key := record.Key{Set: t.layout.Current().LocateSet(name.Bucket, name.Key), Name: recordName}
	return Target{Bucket: name.Bucket, Key: key, KeepModTime: true, PartNumber: name.PartNumber}
}

// decodeExtents takes the result of a read. It returns no extents, and no error, for an absent record.
func decodeExtents(value record.Value, err error) (stored codec.ObjectRecord, extents []extent.Extent, _ error) {
	// ErrNoSuchBucket means that a failed write remains of a bucket that was deleted since.
	if errors.Is(err, record.ErrNotFound) || errors.Is(err, s3error.ErrNoSuchBucket) {
		return stored, nil, nil
	}
	if err != nil || !value.HasExtents {
		return stored, nil, err
	}
	stored, err = codec.DecodeObject(value)
	if err != nil {
		return stored, nil, err
	}
	extents, err = stored.ListExtents()
	return stored, extents, err
}

// ImportRecord commits a record of any kind in the set that owns its slot, and reports whether it
// still needs RelocateRecord. No write whose Confirm step ran before the call can commit afterwards.
func (t *Tracker) ImportRecord(ctx context.Context, recordName string, known record.KnownData) (needsRelocation bool, err error) {
	if recordname.IsRow(recordName) {
		return false, t.importRow(ctx, recordName, known) // RelocateRecord of its object covers its extents.
	}
	target := t.describeRecord(recordName)
	value, err := t.writer.rewriteRecord(ctx, target.Key, known)
	stored, extents, err := decodeExtents(value, err)
	if packed := stored.FindPackRange(); packed != nil {
		extents = []extent.Extent{packed.Pack}
	}
	mayHaveOlderVersions := value.Head != nil && value.Head.MayHaveOlderVersions
	return mayHaveOlderVersions || t.writer.hasForeignExtents(target, t.writer.LocateServingSet(target), extents), err
}

// RelocateRecord replaces each extent of a record or its versions that is in another set by a copy in the
// record's parent. That unpacks a packed object. Clients see no change. It calls admitCopy before each piece of a copy.
// With streamBytes, which must have room for MaxStreamBytes, it copies several extents at once.
func (t *Tracker) RelocateRecord(ctx context.Context, recordName string, admitCopy AdmitCopy, streamBytes *semaphore.Weighted) error {
	if err := t.yieldToCompletion(ctx, recordName); err != nil {
		return err
	}
	target := t.describeRecord(recordname.FindHead(recordName))
	return t.visitVersionsUntilUnchanged(ctx, target.Key, func(id record.VersionID) (bool, error) {
		return t.relocateVersion(ctx, target, id, admitCopy, streamBytes)
	})
}

// relocateVersion reports whether the version id had foreign extents.
func (t *Tracker) relocateVersion(ctx context.Context, target Target, id record.VersionID, admitCopy AdmitCopy, streamBytes *semaphore.Weighted) (hadForeign bool, err error) {
	// The copies outlast a conflict, because a recovery or new tags change the revision and keep the extents.
	r := t.writer.beginRelocation(target, admitCopy)
	r.streamBytes = streamBytes
	defer r.end()
	err = recordio.RetryOnConflict(ctx, func() error {
		for {
			stored, extents, err := decodeExtents(t.records.GetVersion(ctx, r.target.Key, id, true))
			if packed := stored.FindPackRange(); err == nil && packed != nil && packed.Pack.Set != r.target.Key.Set {
				hadForeign = true
				admitCopy(ctx, stored.Size)
				return t.unpackVersion(ctx, target.Key.Name, &stored)
			}
			if err != nil || !t.writer.hasForeignExtents(r.target, r.target.Key.Set, extents) {
				return err
			}
			hadForeign = true
			if err := r.swapBatch(ctx, stored, extents); err != nil {
				return recordio.ConvertToConflict(err)
			}
		}
	})
	return hadForeign, err
}

// yieldToCompletion waits while the upload of a part is being completed, and takes over a completion that has stalled. Each
// relocated part makes that completion start again, so an upload with thousands of parts could otherwise never finish.
func (t *Tracker) yieldToCompletion(ctx context.Context, recordName string) error {
	name, _ := recordname.Parse(recordName)
	if name.Kind != recordname.KindPart {
		return nil
	}
	var upload codec.UploadRecord
	isSettled, err := recordio.WaitUntil(ctx, maxCompletionWait, func() (_ bool, err error) {
		upload, err = recordio.ReadUpload(ctx, t.records, codec.LocateUpload(t.layout.Current(), name.UploadRef))
		return upload.State != codec.UploadCompleting, err
	})
	if err == nil && !isSettled {
		err = t.recoverCompletion(ctx, &upload)
	}
	if errors.Is(err, s3error.ErrNoSuchUpload) || errors.Is(err, s3error.ErrNoSuchBucket) || errors.Is(err, recordio.ErrConflict) {
		return nil
	}
	return err
}
