package object

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"sync"

	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
)

// errChecksumChanges reports that a copy onto the source cannot keep the stored checksum.
var errChecksumChanges = errors.New("copy changes the checksum algorithm")

// CopyObject copies one version of the source. A copy onto the source replaces
// only its metadata, moves no data and keeps the ETag.
func (s *Service) CopyObject(ctx context.Context, request CopyRequest) (Info, error) {
	ctx, err := s.records.BeginSlowClientWrite(ctx, client.ClientWrite{Key: s.LocateObject(request.Bucket, request.Key)})
	if err != nil {
		return Info{}, err
	}
	if !request.isOntoSource() {
		return s.copyData(ctx, request)
	}
	var info Info
	err = retryOnConflict(ctx, func() (err error) {
		info, err = s.updateObject(ctx, request.Bucket, request.Key, false, request.applyToSource)
		if !errors.Is(err, errChecksumChanges) {
			return err
		}
		info, err = s.copyData(ctx, request)
		if errors.Is(err, ErrPreconditionFailed) || errors.Is(err, ErrNoSuchKey) {
			return errConflict // The next attempt evaluates the request against the new version.
		}
		return err
	})
	return info, err
}

func (r *CopyRequest) isOntoSource() bool {
	return r.Bucket == r.Source.Bucket && r.Key == r.Source.Key
}

func (s *Service) copyData(ctx context.Context, request CopyRequest) (Info, error) {
	source, err := s.getCopySource(ctx, request.Source, nil)
	if err != nil {
		return Info{}, err
	}
	body, closeBody := source.openBody(ctx)
	defer closeBody()
	body.Algorithm = cmp.Or(request.Algorithm, source.Checksum.Algorithm)
	put := PutRequest{
		Bucket: request.Bucket, Key: request.Key, Body: body,
		Metadata: request.mergeMetadata(source.Metadata), Condition: request.Condition,
	}
	if request.isOntoSource() {
		// Reading and writing one key must be atomic, or the copy would undo a concurrent write.
		put.Condition.ifVersion = source.version
	}
	return s.PutObject(ctx, put)
}

// CopyPart stores a part with the bytes of source in sourceRange, or all of them if it is nil.
func (s *Service) CopyPart(ctx context.Context, ref UploadRef, partNumber int, source CopySource, sourceRange *Range) (Part, error) {
	if sourceRange != nil && (sourceRange.First < 0 || sourceRange.Last < sourceRange.First) {
		return Part{}, fmt.Errorf("%w: a copy range needs a first and a last offset in ascending order", ErrInvalidArgument)
	}
	ctx = s.records.BeginClientWrite(ctx, client.ClientWrite{Key: record.Key{Set: s.locateUpload(ref).Set, Name: ref.FormatPartName(partNumber)}})
	o, err := s.getCopySource(ctx, source, sourceRange)
	if err != nil {
		return Part{}, err
	}
	body, closeBody := o.openBody(ctx)
	defer closeBody()
	return s.PutPart(ctx, ref, partNumber, body)
}

func (s *Service) getCopySource(ctx context.Context, source CopySource, sourceRange *Range) (Object, error) {
	o, err := s.GetObject(ctx, GetRequest{Bucket: source.Bucket, Key: source.Key, Range: sourceRange, Condition: source.Condition})
	switch {
	case errors.Is(err, ErrNotModified):
		return o, ErrPreconditionFailed
	case err != nil:
		return o, err
	case sourceRange != nil && sourceRange.Last >= o.Size:
		return o, fmt.Errorf("%w: last offset=%d, source size=%d", ErrInvalidRange, sourceRange.Last, o.Size)
	case o.Length > MaxPutBytes:
		return o, fmt.Errorf("%w: copy size=%d, maximum %d", ErrInvalidRequest, o.Length, MaxPutBytes)
	default:
		return o, nil
	}
}

// openBody returns the selected bytes as the Body of a write.
func (o *Object) openBody(ctx context.Context) (body Body, closeBody func()) {
	if o.service == nil {
		return Body{Reader: bytes.NewReader(o.body[o.Offset:][:o.Length]), Size: o.Length}, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	reader, writer := io.Pipe()
	var group sync.WaitGroup
	group.Go(func() { writer.CloseWithError(o.WriteBody(ctx, writer)) })
	return Body{Reader: reader, Size: o.Length, knownMD5: o.findMD5()}, func() {
		cancel()
		reader.Close()
		group.Wait()
	}
}

// findMD5 returns the MD5 of the selected bytes, or nil if the ETag is something else.
func (o *Object) findMD5() []byte {
	sum, err := hex.DecodeString(o.ETag) // A multipart ETag has a suffix.
	if err != nil || o.Length != o.Size {
		return nil
	}
	return sum
}

func (r *CopyRequest) mergeMetadata(source Metadata) Metadata {
	merged, tags := source, source.Tags
	if r.ReplaceMetadata {
		merged = r.Metadata
	}
	if r.ReplaceTags {
		tags = r.Metadata.Tags
	}
	merged.Tags = tags
	return merged
}

// applyToSource executes a copy whose source and destination are both info.
func (r *CopyRequest) applyToSource(info *Info) error {
	writeCondition := ReadCondition{IfMatch: r.Condition.IfMatch, IfNoneMatch: r.Condition.IfNoneMatch}
	switch {
	case r.Source.Condition.evaluate(info) != nil || writeCondition.evaluate(info) != nil:
		return ErrPreconditionFailed
	case !r.ReplaceMetadata && !r.ReplaceTags && r.Algorithm == ChecksumNone:
		return fmt.Errorf("%w: a copy onto its source must replace the metadata, tags or checksum algorithm", ErrInvalidRequest)
	case r.Algorithm != ChecksumNone && r.Algorithm != info.Checksum.Algorithm:
		return errChecksumChanges
	}
	info.Metadata = r.mergeMetadata(info.Metadata)
	return info.validate()
}
