package reference

import (
	"context"
	"errors"
	"io"
	"sync"

	"skerry/internal/extent"
	extentclient "skerry/internal/extent/client"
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
	// copyPieceBytes is the unit of pacing. A whole extent would occupy a core for up to a second.
	copyPieceBytes = 1 << 20
	// maxCompletionWait bounds how long a stalled completion delays the relocation of a part.
	maxCompletionWait = 4 * recordio.TakeoverTimeout
)

// AdmitCopy returns once the next size bytes of an extent may be copied, or ctx has ended.
type AdmitCopy func(ctx context.Context, size int64)

// pacedReader calls admitBytes before each piece of copyPieceBytes.
type pacedReader struct {
	source                         io.Reader
	admitBytes                     func(size int64)
	admittedBytes, unadmittedBytes int64
}

func (r *pacedReader) admitPiece() {
	r.admittedBytes = min(copyPieceBytes, r.unadmittedBytes)
	r.unadmittedBytes -= r.admittedBytes
	r.admitBytes(r.admittedBytes)
}

func (r *pacedReader) Read(p []byte) (int, error) {
	if r.admittedBytes == 0 && r.unadmittedBytes > 0 {
		r.admitPiece()
	}
	if r.admittedBytes > 0 {
		p = p[:min(int64(len(p)), r.admittedBytes)]
	}
	count, err := r.source.Read(p)
	r.admittedBytes -= int64(count)
	return count, err
}

// relocation copies extents of one record to the set that owns its key.
type relocation struct {
	writer     *Writer
	target     Target
	initialSet int
	admitCopy  AdmitCopy
	// transcodedSize is the size of the object whose extents are to shrink within their set, or 0 for a move.
	transcodedSize int64
	// copies maps an extent to its replacement. Garbage collection removes those that are never committed.
	copies     map[disk.ExtentID][]extent.Extent
	releasePin func() // nil before the first copy
}

func (w *Writer) beginRelocation(target Target, admitCopy AdmitCopy) *relocation {
	target.Key.Set = w.LocateOwner(target)
	target.ConfirmedToken = 0
	return &relocation{
		writer: w, target: target, admitCopy: admitCopy, copies: map[disk.ExtentID][]extent.Extent{},
		initialSet: w.layout.Current().LocateInitialSet(target.Bucket, target.getObjectKey()),
	}
}

func (r *relocation) end() {
	if r.releasePin != nil {
		r.releasePin()
	}
}

// isObsolete reports whether the relocation replaces e.
func (r *relocation) isObsolete(e extent.Extent) bool {
	isForeign := e.ResolveSet(r.initialSet) != r.target.Key.Set
	if r.transcodedSize > 0 {
		return !isForeign && extentclient.CanShrink(r.writer.layout.Current().Geometry, e, r.transcodedSize)
	}
	return isForeign
}

// copyExtent does nothing if e may stay or has a copy.
func (r *relocation) copyExtent(ctx context.Context, e extent.Extent, partNumber int) (err error) {
	extents, set := r.writer.extents, r.target.Key.Set
	if !r.isObsolete(e) || r.copies[e.ID] != nil {
		return nil
	}
	// The copy keeps the DataID, which all extents of a record share.
	dataID := extent.GetDataID(e.ID)
	if r.releasePin == nil {
		r.releasePin = extents.Protect(set, dataID)
	}

	ctx, cancel := context.WithCancel(ctx)
	reader, writer := io.Pipe()
	body := &pacedReader{source: reader, unadmittedBytes: e.Size, admitBytes: func(size int64) { r.admitCopy(ctx, size) }}
	body.admitPiece() // before the source is read
	var reading sync.WaitGroup
	reading.Go(func() { writer.CloseWithError(extents.Read(ctx, r.initialSet, []extent.Extent{e}, 0, e.Size, writer)) })
	r.copies[e.ID], err = extents.Write(ctx, extentclient.WriteRequest{
		Set: set, DataID: dataID, Owner: []byte(r.target.Key.Name), PartNumber: partNumber, Body: body, Size: e.Size,
		OmitsSpare: r.transcodedSize > 0,
	})
	cancel()
	reader.Close()
	reading.Wait()
	return err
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
	parsed, err := stored.ParseLayout()
	if err != nil {
		return err
	}
	var added []extent.Extent
	var offset, addedBytes int64
	for index := 0; index < len(extents) && addedBytes < swapBatchBytes; index++ {
		e := extents[index]
		partNumber := r.target.PartNumber
		if stored.PartCount > 0 {
			partNumber = parsed.FindPartNumber(stored.PartCount, offset)
		}
		if err := r.copyExtent(ctx, e, partNumber); err != nil {
			return err
		}
		added = append(added, r.copies[e.ID]...)
		addedBytes += extent.SumSizes(r.copies[e.ID])
		offset += e.Size
	}
	stored.Content = parsed.ReplaceExtents(r.substituteCopies(extents))
	// The record references the other extents without interruption, so they need no confirmation.
	target := r.target
	target.Condition.IfVersion = stored.Version
	_, err = r.writer.WriteObject(ctx, target, &stored, func(ctx context.Context) error {
		return r.writer.ConfirmInOwner(ctx, target, added)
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
func (t *Tracker) ImportRecord(ctx context.Context, recordName string) (needsRelocation bool, err error) {
	target := t.describeRecord(recordName)
	_, extents, err := decodeExtents(t.writer.rewriteRecord(ctx, target.Key))
	return t.writer.hasForeignExtents(target, t.writer.LocateOwner(target), extents), err
}

// RelocateRecord replaces each extent of a record that is in another set by a copy in the
// record's owner. Clients see no change. It calls admitCopy before each piece of a copy.
func (t *Tracker) RelocateRecord(ctx context.Context, recordName string, admitCopy AdmitCopy) error {
	if err := t.yieldToCompletion(ctx, recordName); err != nil {
		return err
	}
	// The copies outlast a conflict, because a recovery or new tags change the version and keep the extents.
	r := t.writer.beginRelocation(t.describeRecord(recordName), admitCopy)
	defer r.end()
	return recordio.RetryOnConflict(ctx, func() error {
		for {
			stored, extents, err := decodeExtents(t.records.Get(ctx, r.target.Key, true))
			if err != nil || !t.writer.hasForeignExtents(r.target, r.target.Key.Set, extents) {
				return err
			}
			if err := r.swapBatch(ctx, stored, extents); err != nil {
				return recordio.ConvertToConflict(err)
			}
		}
	})
}

// yieldToCompletion waits while the upload of a part is being completed. Each relocated part makes
// that completion start again, so an upload with thousands of parts could otherwise never finish.
func (t *Tracker) yieldToCompletion(ctx context.Context, recordName string) error {
	name, _ := recordname.Parse(recordName)
	if name.Kind != recordname.KindPart {
		return nil
	}
	_, err := recordio.WaitUntil(ctx, maxCompletionWait, func() (bool, error) {
		upload, err := recordio.ReadUpload(ctx, t.records, codec.LocateUpload(t.layout.Current(), name.UploadRef))
		return upload.State != codec.UploadCompleting, err
	})
	if errors.Is(err, s3error.ErrNoSuchUpload) {
		return nil
	}
	return err
}
