package object

import (
	"context"
	"fmt"

	"skerry/internal/base/buffer"
	"skerry/internal/extent"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/reference"
	"skerry/internal/object/s3error"
)

// PutObject stores an object. A body that fails verification changes nothing.
func (s *Store) PutObject(ctx context.Context, request PutRequest) (codec.Info, error) {
	if err := codec.ValidateObjectName(request.Bucket, request.Key); err != nil {
		return codec.Info{}, err
	}
	if err := request.Metadata.Validate(); err != nil {
		return codec.Info{}, err
	}
	target := reference.Target{
		Bucket:     request.Bucket,
		Key:        s.LocateObject(request.Bucket, request.Key),
		Condition:  request.Condition.Convert(),
		Protection: request.Protection,
	}
	ctx = s.records.BeginRequest(ctx)
	rules := s.buckets.NewWriteRules(request.Bucket, request.Key)
	rules.Watch = request.Body.Watch
	defer s.beginHotWrite(&request, target.Key.Name)()
	if request.Body.Size < 0 || request.Body.Size > MaxInlineBytes && request.Body.admitInline == nil {
		// Do not receive gigabytes for a bucket that does not exist.
		identity, err := s.buckets.FindBucket(ctx, request.Bucket, target.Key.Set)
		if err == nil {
			err = s.buckets.AdmitProtection(ctx, request.Bucket, request.Key, request.Protection)
		}
		if err != nil {
			return codec.Info{}, err
		}
		rules.CheckScope = s.buckets.NewGenerationCheck(request.Bucket, request.Key, identity.Generation)
		target.DataID = extent.NewDataID()
	}
	target.ClientWrite = s.records.BeginWrite(ctx, rules)
	info, err := s.storeBody(ctx, target, request.Body, request.Metadata)
	if err != nil {
		return info, s.buckets.TranslateObjectError(ctx, request.Bucket, s.writer.LocateServingSet(target), err)
	}
	info.SourceVersionID = request.Body.SourceVersionID
	return info, nil
}

// WatchObject returns the Body.Watch of a body that is read before PutObject is called, or nil if the name is invalid.
func (s *Store) WatchObject(bucket, key string) *client.KeyWatch {
	if codec.ValidateObjectName(bucket, key) != nil {
		return nil
	}
	return s.records.NewKeyWatch(s.LocateObject(bucket, key))
}

// Convert returns the condition of the record write that c guards.
func (c Condition) Convert() record.Condition {
	return record.Condition{IfMatch: codec.UnquoteETag(c.IfMatch), IfNoneMatch: codec.UnquoteETag(c.IfNoneMatch), IfRevision: c.ifRevision}
}

// StorePart reads, verifies and commits the body of the part record target. The caller checks its upload.
func (s *Store) StorePart(ctx context.Context, target reference.Target, body Body) (codec.Info, error) {
	return s.storeBody(ctx, target, body, codec.Metadata{})
}

// storeBody reads, verifies and commits body. Parts are never inline, so that completion moves no data.
func (s *Store) storeBody(ctx context.Context, target reference.Target, body Body, metadata codec.Metadata) (codec.Info, error) {
	if body.Size > codec.MaxPutBytes {
		return codec.Info{}, fmt.Errorf("%w: size=%d, maximum %d", s3error.ErrEntityTooLarge, body.Size, codec.MaxPutBytes)
	}
	confirmQuota, endWrite, err := s.applyQuota(ctx, target.Bucket, &body)
	if err != nil {
		return codec.Info{}, err
	}
	defer endWrite()
	defer target.ClientWrite.Watch.Start(ctx)()
	if body.admitInline != nil {
		return s.storeHotBody(ctx, target, body, metadata, confirmQuota)
	}
	if body.Size > MaxInlineBytes {
		// The body cannot be inline, and a slow upload would hold the head buffer to its end.
		return s.storeExtents(ctx, target, newHashingReader(bodyReader{Body: body}, nil, false), metadata, confirmQuota)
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
		return codec.Info{}, err
	}
	head = head[:reader.readBytes]
	if len(head) > MaxInlineBytes || target.GetKind() == recordname.KindPart {
		return s.storeExtents(ctx, target, newHashingReader(reader, head, isComplete), metadata, confirmQuota)
	}
	stored := codec.ObjectRecord{Content: head}
	if stored.Info, err = reader.verifyInline(head); err != nil {
		return codec.Info{}, err
	}
	stored.Metadata = metadata
	stored.ModTime, err = s.writer.WriteObject(ctx, target, &stored, nil)
	return stored.Info, err
}

func (s *Store) storeExtents(ctx context.Context, target reference.Target, reader *hashingReader, metadata codec.Metadata,
	confirmQuota func(context.Context) error,
) (codec.Info, error) {
	endIntent, err := s.waitForCondition(ctx, target, reader.body.Size)
	if err != nil {
		return codec.Info{}, err
	}
	defer endIntent()
	release := s.extents.Protect(target.Key.Set, target.DataID)
	defer release()
	extents, err := s.extents.Write(ctx, extentclient.WriteRequest{
		Set: target.Key.Set, DataID: target.DataID, Parent: []byte(target.Key.Name), PartNumber: target.PartNumber,
		Body: reader, Size: reader.body.Size,
		ConfirmEarly: func(ctx context.Context, confirm func(context.Context) error) (err error) {
			target.ConfirmedToken, err = target.ClientWrite.ConfirmEarly(ctx, target.Key, confirm)
			return err
		},
	})
	if err != nil {
		return codec.Info{}, err
	}
	if err := confirmQuota(ctx); err != nil {
		s.extents.Discard(target.Key.Set, extents)
		return codec.Info{}, err
	}
	stored := codec.ObjectRecord{Info: reader.info, HasExtentMap: true}
	stored.Metadata = metadata
	if err = s.writer.CommitExtents(ctx, target, &stored, extents); reference.IsRefused(err) {
		s.extents.Discard(target.Key.Set, extents)
	}
	return stored.Info, err
}
