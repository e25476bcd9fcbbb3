package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/clock"
	"skerry/internal/extent"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

// These bound the wait after the first bytes of an open-ended range. The minimum is a round trip within a site.
const minProbeDelay, maxProbeDelay = time.Millisecond, 20 * time.Millisecond

// Object is one version of an object and the bytes of it that a request selected.
// It holds no resources and blocks no writer.
type Object struct {
	codec.Info
	Offset, Length int64          // the selected bytes
	Partial        bool           // the answer is 206 with Content-Range
	BodyChecksum   codec.Checksum // checksum of exactly the selected bytes, if one is stored

	revision    revisioned.Revision
	prefetch    *rangePrefetch // nil unless it has read the selected bytes
	isOpenEnded bool           // the request was for "bytes=N-"
	body        []byte
	extentMap   codec.ExtentMap
	bucket, key string
	store       *Store // nil for an inline object
	// encodedExtentMap is nil unless the gateway's cache may serve the object.
	encodedExtentMap []byte
}

// GetObject reads an object's record. With ErrNotModified or ErrInvalidRange, and for a delete marker, the result's Info is valid.
func (s *Store) GetObject(ctx context.Context, request GetRequest) (Object, error) {
	if err := request.validate(); err != nil {
		return Object{}, err
	}
	prefetch := s.startPrefetch(ctx, &request)
	if prefetch != nil {
		defer prefetch.cancel()
	}
	stored, err := s.getObject(ctx, request.Bucket, request.Key, request.VersionID, true)
	if err != nil {
		return Object{Info: stored.Info}, err
	}
	o, err := s.openObject(&stored, &request)
	o.encodedExtentMap = stored.Content
	if err == nil && prefetch != nil && prefetch.awaitData(&stored, &o) {
		o.prefetch = prefetch
	}
	return o, err
}

// openObject returns the bytes of stored that request selects, ready for WriteBody.
func (s *Store) openObject(stored *codec.ObjectRecord, request *GetRequest) (Object, error) {
	o, err := selectBytes(stored, request)
	if err != nil {
		return o, err
	}
	if !stored.HasExtentMap {
		o.body = stored.Content
		return o, nil
	}
	if err := stored.CheckExtentSizes(); err != nil {
		return o, fmt.Errorf("read bucket=%q, key=%q: %w", request.Bucket, request.Key, err)
	}
	o.bucket = request.Bucket
	o.key = request.Key
	o.store = s
	o.isOpenEnded = request.Range != nil && request.Range.Last < 0
	o.extentMap, err = stored.ParseExtentMap()
	return o, err
}

// HeadObject is GetObject without the body. A HEAD response has no error code,
// so an absent bucket is reported as ErrNoSuchKey, which saves its lookup.
func (s *Store) HeadObject(ctx context.Context, request GetRequest) (Object, error) {
	if err := request.validate(); err != nil {
		return Object{}, err
	}
	stored, err := s.readObject(ctx, request.Bucket, request.Key, request.VersionID, request.PartNumber != 0)
	if errors.Is(err, record.ErrNotFound) {
		err = selectAbsenceError(request.VersionID)
	}
	if err != nil {
		return Object{Info: stored.Info}, err
	}
	return selectBytes(&stored, &request)
}

// StatObject describes an object. Unlike HeadObject, it distinguishes ErrNoSuchBucket.
func (s *Store) StatObject(ctx context.Context, bucket, key string) (codec.Info, error) {
	return s.StatVersion(ctx, bucket, key, "")
}

// StatVersion is StatObject for one version.
func (s *Store) StatVersion(ctx context.Context, bucket, key, versionID string) (codec.Info, error) {
	stored, err := s.getObject(ctx, bucket, key, versionID, false)
	return stored.Info, err
}

// GetObjectParts describes an object and, if a multipart upload created it, its parts.
func (s *Store) GetObjectParts(ctx context.Context, bucket, key string) (codec.Info, []codec.Part, error) {
	return s.GetVersionParts(ctx, bucket, key, "")
}

// GetVersionParts is GetObjectParts for one version.
func (s *Store) GetVersionParts(ctx context.Context, bucket, key, versionID string) (codec.Info, []codec.Part, error) {
	o, err := s.GetObject(ctx, GetRequest{Bucket: bucket, Key: key, VersionID: versionID})
	if err != nil {
		return o.Info, nil, err
	}
	parts := make([]codec.Part, o.PartCount)
	for index := range parts {
		parts[index], _ = o.extentMap.GetPart(index)
	}
	return o.Info, parts, nil
}

// WriteBody writes the selected bytes of a GetObject result to w. Calls must not be concurrent.
func (o *Object) WriteBody(ctx context.Context, w io.Writer) error {
	if data := o.prefetch.takeData(); data != nil {
		defer buffer.Put(data)
		_, err := w.Write(data)
		return err
	}
	if o.store == nil {
		_, err := w.Write(o.body[o.Offset:][:o.Length])
		return err
	}
	return o.writeThroughCache(ctx, w)
}

func (o *Object) writeExtents(ctx context.Context, w io.Writer) error {
	extents := o.store.extents
	initialSet := o.store.layout.Current().LocateInitialSet(o.bucket, o.key)
	mayProbe := o.isOpenEnded
	for offset, end := o.Offset, o.Offset+o.Length; offset < end; {
		next, err := o.extentMap.FindSpan(offset, end-offset)
		if err != nil {
			return err
		}
		isProbe := mayProbe
		mayProbe = false
		if isProbe {
			next.Length = extentclient.ChooseProbeLength(next.Extents, next.Offset, next.Length)
		}
		if offset == o.Offset && next.Length < o.Length {
			release, err := o.pinRange(ctx, initialSet) // Read pins the data only for its own duration.
			if err != nil {
				return err
			}
			defer release()
		}
		startTime := time.Now()
		err = extents.Read(ctx, initialSet, next.Extents, next.Offset, next.Length, w)
		if isProbe && next.Length < o.Length && errors.Is(err, errcode.Overloaded) {
			continue // A busy disk refuses small reads, but lets a download wait. Nothing has been written.
		}
		if err != nil {
			return err
		}
		offset += next.Length
		// Readers of indexed files often close the connection now. Waiting for that as long as
		// the probe took at most doubles its time for the others, and is short where reads are cheap.
		if isProbe && offset < end && !clock.Sleep(ctx, min(max(time.Since(startTime), minProbeDelay), maxProbeDelay)) {
			return ctx.Err()
		}
	}
	return nil
}

func (o *Object) pinRange(ctx context.Context, initialSet int) (release func(), err error) {
	if packed := o.extentMap.GetPackRange(); packed != nil {
		return o.store.extents.ProtectDownload(ctx, initialSet, []extent.Extent{packed.Pack}, packed.Offset, packed.Length)
	}
	all, err := o.extentMap.ListExtents()
	if err != nil {
		return nil, err
	}
	return o.store.extents.ProtectDownload(ctx, initialSet, all, o.Offset, o.Length)
}

// ReadVersion returns the record of one version. It fails with record.ErrNotFound for an absent one, and for a delete marker, which it returns too.
func (s *Store) ReadVersion(ctx context.Context, bucket, key, versionID string, withData bool) (value record.Value, err error) {
	id, err := parseVersionID(bucket, key, versionID)
	if err != nil {
		return value, err
	}
	recordKey := s.LocateObject(bucket, key)
	err = s.buckets.RunInScope(ctx, bucket, key, func() (err error) {
		value, err = s.records.GetVersion(ctx, recordKey, id, withData)
		return err
	})
	return value, err
}

// parseVersionID also validates the name of the object.
func parseVersionID(bucket, key, versionID string) (record.VersionID, error) {
	id, isValid := record.ParseVersionID(versionID)
	if !isValid {
		return id, fmt.Errorf("%w: versionId=%.64q is not a version ID", s3error.ErrInvalidArgument, versionID)
	}
	return id, codec.ValidateObjectName(bucket, key)
}

// readObject returns record.ErrNotFound for an absent key or version.
func (s *Store) readObject(ctx context.Context, bucket, key, versionID string, withData bool) (stored codec.ObjectRecord, err error) {
	value, err := s.ReadVersion(ctx, bucket, key, versionID, withData)
	if err != nil && !value.Version.IsDeleteMarker {
		return stored, err
	}
	stored, err = codec.DecodeObject(value)
	stored.VersionID = cmp.Or(stored.VersionID, versionID) // An unversioned object is the null version.
	switch {
	case !stored.IsDeleteMarker:
		return stored, err
	case versionID == "":
		return stored, s3error.ErrNoSuchKey
	}
	return stored, s3error.ErrDeleteMarker
}

func selectAbsenceError(versionID string) error {
	if versionID == "" {
		return s3error.ErrNoSuchKey
	}
	return s3error.ErrNoSuchVersion
}

// getObject is readObject with S3 errors.
func (s *Store) getObject(ctx context.Context, bucket, key, versionID string, withData bool) (codec.ObjectRecord, error) {
	stored, err := s.readObject(ctx, bucket, key, versionID, withData)
	if err != nil {
		err = s.buckets.TranslateObjectError(ctx, bucket, s.layout.Current().LocateSet(bucket, key), err)
	}
	if errors.Is(err, s3error.ErrNoSuchKey) {
		err = selectAbsenceError(versionID)
	}
	return stored, err
}

func (r *GetRequest) validate() error {
	switch {
	case r.PartNumber == 0:
		return nil
	case r.Range != nil:
		return fmt.Errorf("%w: Range and partNumber are mutually exclusive", s3error.ErrInvalidRequest)
	default:
		return codec.ValidatePartNumber(r.PartNumber)
	}
}

// selectBytes evaluates the condition, range and part number of request.
func selectBytes(stored *codec.ObjectRecord, request *GetRequest) (Object, error) {
	o := Object{Info: stored.Info, Length: stored.Size, revision: stored.Revision}
	if err := request.Condition.evaluate(&stored.Info); err != nil {
		return o, err
	}
	switch {
	case request.Range != nil:
		var err error
		if o.Offset, o.Length, err = request.Range.resolve(o.Size); err != nil {
			return o, err
		}
	case request.PartNumber > max(1, o.PartCount):
		return o, fmt.Errorf("%w: partNumber=%d, maximum %d", s3error.ErrInvalidPart, request.PartNumber, max(1, o.PartCount))
	case request.PartNumber > 0 && o.PartCount > 0:
		parsed, err := stored.ParseExtentMap()
		if err != nil {
			return o, err
		}
		part, offset := parsed.GetPart(request.PartNumber - 1)
		o.Offset, o.Length, o.BodyChecksum = offset, part.Size, part.Checksum
	default:
		o.BodyChecksum = o.Checksum
	}
	// Content-Range cannot express an empty selection.
	o.Partial = o.Length > 0 && (request.Range != nil || request.PartNumber > 0)
	return o, nil
}

func (r *Range) resolve(size int64) (offset, length int64, err error) {
	offset, end := r.First, size
	if r.First < 0 {
		offset = size - min(r.Last, size)
	} else if r.Last >= 0 && r.Last < size {
		end = r.Last + 1
	}
	if offset >= end {
		return 0, 0, fmt.Errorf("%w: object size=%d", s3error.ErrInvalidRange, size)
	}
	return offset, end - offset, nil
}

// evaluate applies the precedence of RFC 9110 section 13.2.2. HTTP dates have a resolution of one second.
func (c *ReadCondition) evaluate(info *codec.Info) error {
	switch modified := info.ModTime.Unix(); {
	case c.IfMatch != "" && !containsETag(c.IfMatch, info.ETag),
		c.IfMatch == "" && !c.IfUnmodifiedSince.IsZero() && modified > c.IfUnmodifiedSince.Unix():
		return s3error.ErrPreconditionFailed
	case c.IfNoneMatch != "" && containsETag(strings.ReplaceAll(c.IfNoneMatch, "W/", ""), info.ETag),
		c.IfNoneMatch == "" && !c.IfModifiedSince.IsZero() && modified <= c.IfModifiedSince.Unix():
		return s3error.ErrNotModified
	default:
		return nil
	}
}

func containsETag(list, etag string) bool {
	for element := range strings.SplitSeq(list, ",") {
		if element = codec.UnquoteETag(strings.TrimSpace(element)); element == "*" || element == etag {
			return true
		}
	}
	return false
}
