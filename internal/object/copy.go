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
	"time"

	"skerry/internal/kv/client"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/s3error"
)

// errChecksumChanges reports that a copy onto the source cannot keep the stored checksum.
var errChecksumChanges = errors.New("copy changes the checksum algorithm")

// CopyObject copies one version of the source. A copy onto the source's key replaces
// only the metadata, moves no data and keeps the ETag.
func (s *Store) CopyObject(ctx context.Context, request CopyRequest) (codec.Info, error) {
	ctx = s.records.BeginRequest(ctx)
	write := s.records.BeginWrite(ctx, s.buckets.NewWriteRules(request.Bucket, request.Key))
	if err := write.CheckAge(ctx); err != nil {
		return codec.Info{}, err
	}
	if !request.isOntoSource() {
		return s.copyData(ctx, request, write.Watch)
	}
	update := objectUpdate{bucket: request.Bucket, key: request.Key, versionID: request.Source.VersionID, protection: request.Protection, modify: request.applyToSource}
	if update.versionID == "" {
		update.mayPrecedeOverwrite = func(source codec.Info) bool { return s.mayPrecedeOverwrite(&request, source) }
	} else {
		update.condition = request.Condition.Convert()
	}
	var info codec.Info
	err := recordio.RetryOnConflict(ctx, func() (err error) {
		info, err = s.updateObject(ctx, write, update)
		if !errors.Is(err, errChecksumChanges) {
			return err
		}
		info, err = s.copyData(ctx, request, write.Watch)
		if update.versionID == "" && (errors.Is(err, s3error.ErrPreconditionFailed) || errors.Is(err, s3error.ErrNoSuchKey)) {
			return recordio.ErrConflict // The next attempt evaluates the request against the new version.
		}
		return err
	})
	return info, err
}

func (r *CopyRequest) isOntoSource() bool {
	return r.Bucket == r.Source.Bucket && r.Key == r.Source.Key
}

// mayPrecedeOverwrite reports whether the conditions of request hold for source, also after other copies that count as
// applied before the overwrite that has just replaced it. Each of those renews the modification time.
func (s *Store) mayPrecedeOverwrite(request *CopyRequest, source codec.Info) bool {
	const maxSetTimeDifference = 2 * time.Second
	renewed := source
	renewed.ModTime = s.records.GetSetTime(s.LocateObject(request.Bucket, request.Key).Set).Add(maxSetTimeDifference)
	return request.checkConditions(&source) == nil && request.checkConditions(&renewed) == nil
}

func (s *Store) copyData(ctx context.Context, request CopyRequest, watch *client.KeyWatch) (codec.Info, error) {
	source, err := s.getCopySource(ctx, request.Source, nil)
	if err != nil {
		return codec.Info{}, err
	}
	if err := request.checkCopiedTags(source.Tags); err != nil {
		return codec.Info{}, err
	}
	body, closeBody := source.openBody(ctx)
	defer closeBody()
	body.Watch = watch
	body.Algorithm = cmp.Or(request.Algorithm, source.Checksum.Algorithm)
	put := PutRequest{
		Bucket: request.Bucket, Key: request.Key, Body: body,
		Metadata: request.mergeMetadata(source.Metadata), Condition: request.Condition, Protection: request.Protection,
	}
	isAtomic := request.isOntoSource() && request.Source.VersionID == ""
	if isAtomic {
		// Reading and writing one key must be atomic, or the copy would undo a concurrent write.
		put.Condition.ifRevision = source.revision
	}
	info, err := s.PutObject(ctx, put)
	// A copy of several parts changes the ETag, on which the overwrite may have depended.
	if isAtomic && errors.Is(err, record.ErrOverwritten) && info.ETag == source.ETag && s.mayPrecedeOverwrite(&request, source.Info) {
		return info, nil
	}
	return info, err
}

// OpenCopySource returns the bytes of source in sourceRange, or all of them if it is nil, as the
// Body of a write. Unless it fails, the caller must call closeBody.
func (s *Store) OpenCopySource(ctx context.Context, source CopySource, sourceRange *Range) (body Body, closeBody func(), err error) {
	o, err := s.getCopySource(ctx, source, sourceRange)
	if err != nil {
		return Body{}, nil, err
	}
	body, closeBody = o.openBody(ctx)
	return body, closeBody, nil
}

func (s *Store) getCopySource(ctx context.Context, source CopySource, sourceRange *Range) (Object, error) {
	o, err := s.GetObject(ctx, GetRequest{Bucket: source.Bucket, Key: source.Key, VersionID: source.VersionID, Range: sourceRange, Condition: source.Condition})
	switch {
	case errors.Is(err, s3error.ErrNotModified):
		return o, s3error.ErrPreconditionFailed
	case err != nil:
		return o, err
	case sourceRange != nil && sourceRange.Last >= o.Size:
		return o, fmt.Errorf("%w: last offset=%d, source size=%d", s3error.ErrInvalidRange, sourceRange.Last, o.Size)
	case o.Length > codec.MaxPutBytes:
		return o, fmt.Errorf("%w: copy size=%d, maximum %d", s3error.ErrInvalidRequest, o.Length, codec.MaxPutBytes)
	default:
		return o, nil
	}
}

// openBody returns the selected bytes as the Body of a write.
func (o *Object) openBody(ctx context.Context) (body Body, closeBody func()) {
	if o.store == nil {
		return Body{Reader: bytes.NewReader(o.body[o.Offset:][:o.Length]), Size: o.Length, SourceVersionID: o.VersionID}, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	reader, writer := io.Pipe()
	var group sync.WaitGroup
	group.Go(func() { writer.CloseWithError(o.WriteBody(ctx, writer)) })
	return Body{Reader: reader, Size: o.Length, knownMD5: o.findMD5(), SourceVersionID: o.VersionID}, func() {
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

func (r *CopyRequest) checkCopiedTags(sourceTags []codec.Pair) error {
	if r.ReplaceTags || len(sourceTags) == 0 {
		return nil
	}
	return r.TagDenial
}

func (r *CopyRequest) mergeMetadata(source codec.Metadata) codec.Metadata {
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

// checkConditions evaluates the conditions of a copy whose source and destination are both info.
func (r *CopyRequest) checkConditions(info *codec.Info) error {
	var writeCondition ReadCondition
	if r.Source.VersionID == "" { // Otherwise the destination is the current version, and the commit checks it.
		writeCondition = ReadCondition{IfMatch: r.Condition.IfMatch, IfNoneMatch: r.Condition.IfNoneMatch}
	}
	if r.Source.Condition.evaluate(info) != nil || writeCondition.evaluate(info) != nil {
		return s3error.ErrPreconditionFailed
	}
	return nil
}

// applyToSource executes a copy whose source and destination are both info.
func (r *CopyRequest) applyToSource(info *codec.Info) error {
	if err := r.checkCopiedTags(info.Tags); err != nil {
		return err
	}
	if err := r.checkConditions(info); err != nil {
		return err
	}
	switch {
	case !r.ReplaceMetadata && !r.ReplaceTags && r.Algorithm == codec.ChecksumNone && r.Source.VersionID == "" && r.Protection == protocol.Protection{}:
		return fmt.Errorf("%w: a copy onto its source must replace the metadata, tags or checksum algorithm", s3error.ErrInvalidRequest)
	case r.Algorithm != codec.ChecksumNone && r.Algorithm != info.Checksum.Algorithm:
		return errChecksumChanges
	}
	info.Metadata = r.mergeMetadata(info.Metadata)
	return info.Validate()
}
