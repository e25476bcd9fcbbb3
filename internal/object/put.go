package object

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/extent"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
)

// PutObject stores an object. A body that fails verification changes nothing.
func (s *Service) PutObject(ctx context.Context, request PutRequest) (Info, error) {
	if err := validateObjectName(request.Bucket, request.Key); err != nil {
		return Info{}, err
	}
	if err := request.Metadata.validate(); err != nil {
		return Info{}, err
	}
	target := destination{
		bucket:    request.Bucket,
		key:       s.LocateObject(request.Bucket, request.Key),
		condition: request.Condition.convert(),
	}
	ctx = s.records.BeginClientWrite(ctx, client.ClientWrite{Key: target.key})
	if request.Body.Size < 0 || request.Body.Size > MaxInlineBytes {
		// Do not receive gigabytes for a bucket that does not exist.
		if _, err := s.findBucket(ctx, request.Bucket, target.key.Set); err != nil {
			return Info{}, err
		}
		target.dataID = extent.NewDataID()
	}
	info, err := s.storeBody(ctx, target, request.Body, request.Metadata)
	if err != nil {
		return info, s.translateError(ctx, request.Bucket, s.locateOwner(target), err)
	}
	return info, nil
}

// destination is the object or part record that a write replaces.
type destination struct {
	bucket      string
	key         record.Key
	condition   record.Condition
	keepModTime bool
	dataID      extent.DataID // for new extents
	partNumber  int           // 0 for an object
	// confirmedToken is as in record.Write.
	confirmedToken uint64
}

func (d *destination) getKind() recordname.Kind { return recordname.Kind(d.key.Name[0]) }

func (d *destination) getObjectKey() string {
	name, _ := recordname.Parse(d.key.Name)
	return name.Key
}

func (c Condition) convert() record.Condition {
	return record.Condition{IfMatch: unquoteETag(c.IfMatch), IfNoneMatch: unquoteETag(c.IfNoneMatch), IfVersion: c.ifVersion}
}

// unquoteETag leaves an empty pair of quotes intact, so that it remains a condition that matches nothing.
func unquoteETag(etag string) string {
	if len(etag) > 2 && strings.HasPrefix(etag, `"`) && strings.HasSuffix(etag, `"`) {
		return etag[1 : len(etag)-1]
	}
	return etag
}

// translateError turns the error of an object record's read or write into an S3 error.
func (s *Service) translateError(ctx context.Context, bucket string, set int, err error) error {
	switch {
	case errors.Is(err, record.ErrPreconditionFailed):
		return ErrPreconditionFailed
	case errors.Is(err, record.ErrNotFound):
		if _, err := s.findBucket(ctx, bucket, set); err != nil {
			return err
		}
		return ErrNoSuchKey
	default:
		return err
	}
}

// storeBody reads, verifies and commits body. Parts are never inline, so that completion moves no data.
func (s *Service) storeBody(ctx context.Context, target destination, body Body, metadata Metadata) (Info, error) {
	if body.Size > MaxPutBytes {
		return Info{}, fmt.Errorf("%w: size=%d, maximum %d", ErrEntityTooLarge, body.Size, MaxPutBytes)
	}
	if err := s.applyQuota(ctx, target.bucket, &body); err != nil {
		return Info{}, err
	}
	if body.Size > MaxInlineBytes {
		// The body cannot be inline, and a slow upload would hold the head buffer to its end.
		return s.storeExtents(ctx, target, newHashingReader(bodyReader{Body: body}, nil, false), metadata)
	}
	headSize := MaxInlineBytes
	if body.Size >= 0 && body.Size < MaxInlineBytes {
		headSize = int(body.Size)
	}
	head := buffer.Get(headSize + 1) // The extra byte detects a longer body.
	defer buffer.Put(head)
	reader := bodyReader{Body: body}
	isComplete, err := reader.readHead(head)
	if err != nil {
		return Info{}, err
	}
	head = head[:reader.readBytes]
	if len(head) > MaxInlineBytes || target.getKind() == recordname.KindPart {
		return s.storeExtents(ctx, target, newHashingReader(reader, head, isComplete), metadata)
	}
	stored := storedObject{content: head}
	if stored.Info, err = reader.verifyInline(head); err != nil {
		return Info{}, err
	}
	stored.Metadata = metadata
	stored.ModTime, err = s.writeObject(ctx, target, &stored, nil)
	return stored.Info, err
}

func (s *Service) storeExtents(ctx context.Context, target destination, reader *hashingReader, metadata Metadata) (Info, error) {
	release := s.extents.Protect(target.key.Set, target.dataID)
	defer release()
	extents, err := s.extents.Write(ctx, extentclient.WriteRequest{
		Set: target.key.Set, DataID: target.dataID, Owner: []byte(target.key.Name), PartNumber: target.partNumber,
		Body: reader, Size: reader.body.Size,
		ConfirmEarly: func(ctx context.Context, confirm func(context.Context) error) (err error) {
			target.confirmedToken, err = s.records.ConfirmEarly(ctx, target.key, confirm)
			return err
		},
	})
	if err != nil {
		return Info{}, err
	}
	stored := storedObject{Info: reader.info, hasLayout: true}
	stored.Metadata = metadata
	if err = s.commitExtents(ctx, target, &stored, extents); isRefused(err) {
		s.extents.Discard(target.key.Set, extents)
	}
	return stored.Info, err
}

// isRefused reports whether err proves that a record write was not applied.
func isRefused(err error) bool {
	return isConditionFailure(err) || errors.Is(err, record.ErrOverloaded) || errors.Is(err, ErrNoSuchBucket) ||
		errors.Is(err, extent.ErrNotDurable)
}

// commitExtents writes stored with a layout of extents and sets its ModTime. Only the records of a set
// keep its extents healed, so the extents are copied first if their slot has moved since they were written.
func (s *Service) commitExtents(ctx context.Context, target destination, stored *storedObject, extents []extent.Extent) error {
	err := s.commitInSet(ctx, target, stored, extents)
	if !errors.Is(err, errForeignExtents) {
		return err
	}
	relocation := s.beginRelocation(target, func(context.Context, int64) {})
	defer relocation.end()
	for _, e := range extents {
		if err := relocation.copyExtent(ctx, e, target.partNumber); err != nil {
			return err
		}
	}
	return s.commitExtents(ctx, relocation.target, stored, relocation.substituteCopies(extents))
}

// commitInSet is commitExtents for extents in target.key.Set. If a disk has
// left since an extent was written, the extent is re-encoded first.
func (s *Service) commitInSet(ctx context.Context, target destination, stored *storedObject, extents []extent.Extent) (err error) {
	set := target.key.Set
	for reencodeCount := 0; ; reencodeCount++ {
		committed := extents
		stored.content = encodeLayout(nil, ChecksumNone, committed)
		stored.ModTime, err = s.writeObject(ctx, target, stored, func(ctx context.Context) error {
			return s.confirmInOwner(ctx, target, committed)
		})
		if !errors.Is(err, extent.ErrNotDurable) || reencodeCount == s.layout.Current().Geometry.ParityCount {
			return err
		}
		target.confirmedToken = 0
		if extents, err = s.extents.Reencode(ctx, set, extents, []byte(target.key.Name)); err != nil {
			return err
		}
	}
}

func (s *Service) writeObject(ctx context.Context, target destination, stored *storedObject, confirm func(context.Context) error) (modTime time.Time, err error) {
	write := stored.encode(target.getKind())
	write.Condition, write.KeepModTime, write.Confirm = target.condition, target.keepModTime, confirm
	write.ConfirmedToken = target.confirmedToken
	write.OpenScope = s.newScopeOpener(target.bucket, target.getObjectKey())
	err = s.runInScope(ctx, target.bucket, target.getObjectKey(), func() (err error) {
		modTime, err = s.records.Write(ctx, target.key, write)
		return err
	})
	return modTime, err
}

// updateObject applies modify to an object's record by compare-and-swap. The
// record references its extents without interruption, so they need no confirmation.
func (s *Service) updateObject(ctx context.Context, bucket, key string, keepModTime bool, modify func(*Info) error) (info Info, err error) {
	ctx = s.records.BeginClientWrite(ctx, client.ClientWrite{Key: s.LocateObject(bucket, key), MustBeFresh: keepModTime})
	err = retryOnConflict(ctx, func() error {
		stored, err := s.getObject(ctx, bucket, key, true)
		if err != nil {
			return err
		}
		if err := modify(&stored.Info); err != nil {
			return err
		}
		target := destination{bucket: bucket, key: s.LocateObject(bucket, key), keepModTime: keepModTime}
		target.condition.IfVersion = stored.version
		info = stored.Info
		info.ModTime, err = s.writeObject(ctx, target, &stored, nil)
		return convertToConflict(err)
	})
	return info, err
}

// SetObjectTags replaces an object's tags and keeps its ETag and modification time.
func (s *Service) SetObjectTags(ctx context.Context, bucket, key string, tags []Pair) error {
	if err := validateTags(tags, maxObjectTagCount); err != nil {
		return err
	}
	_, err := s.updateObject(ctx, bucket, key, true, func(info *Info) error {
		info.Tags = tags
		return nil
	})
	return err
}
