package object

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"skerry/internal/extent"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/storage/disk"
)

const (
	// swapBatchBytes bounds the copying that a crash can waste. Each swap writes the object's whole layout.
	swapBatchBytes = 1 << 30
	// copyPieceBytes is the unit of pacing. A whole extent would occupy a core for up to a second.
	copyPieceBytes = 1 << 20
	// maxCompletionWait bounds how long a stalled completion delays the relocation of a part.
	maxCompletionWait = 4 * takeoverTimeout
)

var errForeignExtents = errors.New("an extent is not in the set that owns its key")

// listKeySets returns the owner of key, and its former owner during a move.
func (s *Service) listKeySets(bucket, key string) []int {
	layout := s.layout.Current()
	slot := layout.LocateSlot(bucket, key)
	if move := layout.FindMove(slot); move != nil {
		return []int{move.Destination, move.Source}
	}
	return []int{layout.GetSlotOwner(slot)}
}

func (s *Service) locateOwner(target destination) int {
	return s.layout.Current().LocateSet(target.bucket, target.getObjectKey())
}

// hasForeignExtents reports whether any of extents is outside the set owner.
func (s *Service) hasForeignExtents(target destination, owner int, extents []extent.Extent) bool {
	initialSet := s.layout.Current().LocateInitialSet(target.bucket, target.getObjectKey())
	return slices.ContainsFunc(extents, func(e extent.Extent) bool { return e.ResolveSet(initialSet) != owner })
}

// confirmInOwner is the Confirm step of a write that adds extents to target. It may return errForeignExtents.
func (s *Service) confirmInOwner(ctx context.Context, target destination, extents []extent.Extent) error {
	owner := s.locateOwner(target)
	if s.hasForeignExtents(target, owner, extents) {
		return errForeignExtents
	}
	return s.extents.Confirm(ctx, owner, extents)
}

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
	service    *Service
	target     destination
	initialSet int
	admitCopy  AdmitCopy
	// copies maps an extent to its replacement. Garbage collection removes those that are never committed.
	copies     map[disk.ExtentID][]extent.Extent
	releasePin func() // nil before the first copy
}

func (s *Service) beginRelocation(target destination, admitCopy AdmitCopy) *relocation {
	target.key.Set = s.locateOwner(target)
	target.confirmedToken = 0
	return &relocation{
		service: s, target: target, admitCopy: admitCopy, copies: map[disk.ExtentID][]extent.Extent{},
		initialSet: s.layout.Current().LocateInitialSet(target.bucket, target.getObjectKey()),
	}
}

func (r *relocation) end() {
	if r.releasePin != nil {
		r.releasePin()
	}
}

// copyExtent does nothing if e is in the target's set or has a copy there.
func (r *relocation) copyExtent(ctx context.Context, e extent.Extent, partNumber int) (err error) {
	extents, set := r.service.extents, r.target.key.Set
	if e.ResolveSet(r.initialSet) == set || r.copies[e.ID] != nil {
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
		Set: set, DataID: dataID, Owner: []byte(r.target.key.Name), PartNumber: partNumber, Body: body, Size: e.Size,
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

// swapBatch copies the first foreign extents of stored, and commits them unless the record has changed.
func (r *relocation) swapBatch(ctx context.Context, stored storedObject, extents []extent.Extent) error {
	parsed, err := stored.parseLayout()
	if err != nil {
		return err
	}
	var added []extent.Extent
	var offset, addedBytes int64
	for index := 0; index < len(extents) && addedBytes < swapBatchBytes; index++ {
		e := extents[index]
		partNumber := r.target.partNumber
		if stored.PartCount > 0 {
			partNumber = parsed.findPartNumber(stored.PartCount, offset)
		}
		if err := r.copyExtent(ctx, e, partNumber); err != nil {
			return err
		}
		added = append(added, r.copies[e.ID]...)
		addedBytes += extent.SumSizes(r.copies[e.ID])
		offset += e.Size
	}
	stored.content = parsed.replaceExtents(r.substituteCopies(extents))
	// The record references the other extents without interruption, so they need no confirmation.
	target := r.target
	target.condition.IfVersion = stored.version
	_, err = r.service.writeObject(ctx, target, &stored, func(ctx context.Context) error {
		return r.service.confirmInOwner(ctx, target, added)
	})
	return err
}

// describeRecord returns the destination of a write that changes only where the record's data is.
func (s *Service) describeRecord(recordName string) destination {
	name, _ := recordname.Parse(recordName)
	key := record.Key{Set: s.layout.Current().LocateSet(name.Bucket, name.Key), Name: recordName}
	return destination{bucket: name.Bucket, key: key, keepModTime: true, partNumber: name.PartNumber}
}

// decodeExtents takes the result of a read. It returns no extents, and no error, for an absent record.
func decodeExtents(value record.Value, err error) (stored storedObject, extents []extent.Extent, _ error) {
	// ErrNoSuchBucket means that a failed write remains of a bucket that was deleted since.
	if errors.Is(err, record.ErrNotFound) || errors.Is(err, ErrNoSuchBucket) {
		return stored, nil, nil
	}
	if err != nil || !value.HasExtents {
		return stored, nil, err
	}
	stored, err = decodeObject(value)
	if err != nil {
		return stored, nil, err
	}
	extents, err = stored.listExtents()
	return stored, extents, err
}

// ImportRecord commits a record of any kind in the set that owns its slot, and reports whether it
// still needs RelocateRecord. No write whose Confirm step ran before the call can commit afterwards.
func (s *Service) ImportRecord(ctx context.Context, recordName string) (needsRelocation bool, err error) {
	target := s.describeRecord(recordName)
	_, extents, err := decodeExtents(s.rewriteRecord(ctx, target.key))
	return s.hasForeignExtents(target, s.locateOwner(target), extents), err
}

// RelocateRecord replaces each extent of a record that is in another set by a copy in the
// record's owner. Clients see no change. It calls admitCopy before each piece of a copy.
func (s *Service) RelocateRecord(ctx context.Context, recordName string, admitCopy AdmitCopy) error {
	if err := s.yieldToCompletion(ctx, recordName); err != nil {
		return err
	}
	// The copies outlast a conflict, because a recovery or new tags change the version and keep the extents.
	r := s.beginRelocation(s.describeRecord(recordName), admitCopy)
	defer r.end()
	return retryOnConflict(ctx, func() error {
		for {
			stored, extents, err := decodeExtents(s.records.Get(ctx, r.target.key, true))
			if err != nil || !s.hasForeignExtents(r.target, r.target.key.Set, extents) {
				return err
			}
			if err := r.swapBatch(ctx, stored, extents); err != nil {
				return convertToConflict(err)
			}
		}
	})
}

// yieldToCompletion waits while the upload of a part is being completed. Each relocated part makes
// that completion start again, so an upload with thousands of parts could otherwise never finish.
func (s *Service) yieldToCompletion(ctx context.Context, recordName string) error {
	name, _ := recordname.Parse(recordName)
	if name.Kind != recordname.KindPart {
		return nil
	}
	_, err := waitUntil(ctx, maxCompletionWait, func() (bool, error) {
		upload, err := s.readUpload(ctx, s.locateUpload(name.UploadRef))
		return upload.state != uploadCompleting, err
	})
	if errors.Is(err, ErrNoSuchUpload) {
		return nil
	}
	return err
}
