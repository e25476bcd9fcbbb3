package multipart

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/reference"
	"skerry/internal/object/s3error"
)

// PutPart stores or replaces one part of an open upload.
func (c *Coordinator) PutPart(ctx context.Context, ref recordname.UploadRef, partNumber int, body object.Body) (codec.Part, error) {
	if err := codec.ValidatePartNumber(partNumber); err != nil {
		return codec.Part{}, err
	}
	upload, err := c.getOpenUpload(ctx, ref)
	if err != nil {
		return codec.Part{}, err
	}
	body.Algorithm = cmp.Or(body.Algorithm, upload.Algorithm)
	if upload.Algorithm != codec.ChecksumNone && body.Algorithm != upload.Algorithm {
		return codec.Part{}, fmt.Errorf("%w: checksum algorithm %v, expected the upload's %v", s3error.ErrInvalidRequest, body.Algorithm, upload.Algorithm)
	}
	key := record.Key{Set: upload.RecordKey.Set, Name: ref.FormatPartName(partNumber)}
	write := c.records.BeginWrite(ctx, client.WriteRules{Key: key, SentAfter: upload.GetCreationTime(), Watch: body.Watch})
	target := reference.Target{Bucket: ref.Bucket, Key: key, ClientWrite: write, DataID: upload.DataID, PartNumber: partNumber}
	info, err := c.objects.StorePart(ctx, target, body)
	if err != nil {
		return codec.Part{}, err
	}
	return codec.NewPart(partNumber, &info), c.confirmPart(ctx, ref, key)
}

// WatchPart returns the Body.Watch of a body that is read before PutPart is called, or nil if an argument is invalid.
func (c *Coordinator) WatchPart(ref recordname.UploadRef, partNumber int) *client.KeyWatch {
	if _, _, err := codec.ParseUploadID(ref.UploadID); cmp.Or(err, codec.ValidateObjectName(ref.Bucket, ref.Key), codec.ValidatePartNumber(partNumber)) != nil {
		return nil
	}
	return c.records.NewKeyWatch(record.Key{Set: codec.LocateUpload(c.layout.Current(), ref).Set, Name: ref.FormatPartName(partNumber)})
}

// confirmPart follows the write of the part at key. A completion scans the parts after it leaves
// the open state. So if the upload is still open now, every completion sees this part.
func (c *Coordinator) confirmPart(ctx context.Context, ref recordname.UploadRef, key record.Key) error {
	upload, err := c.getOpenUpload(ctx, ref)
	if err == nil {
		return c.buckets.ConfirmContent(ctx, ref.Bucket, upload.RecordKey.Set, upload.Generation)
	}
	if !errors.Is(err, s3error.ErrNoSuchUpload) && !errors.Is(err, s3error.ErrNoSuchBucket) {
		return err
	}
	_ = c.deleteParts(ctx, []codec.PartRecord{{RecordKey: key}}) // ExpireUploads deletes orphaned parts.
	// A listing or the completion may have seen the part, so the error must not be a refusal.
	return fmt.Errorf("%w: the upload ended while its part was written: %v", record.ErrUnavailable, err)
}

// ListParts returns up to limit parts of an upload whose numbers exceed afterNumber.
func (c *Coordinator) ListParts(ctx context.Context, ref recordname.UploadRef, afterNumber, limit int) (PartListing, error) {
	upload, err := c.getOpenUpload(ctx, ref)
	if err != nil {
		return PartListing{}, err
	}
	limit = min(max(limit, 0), codec.MaxPageEntries)
	parts, err := c.readParts(ctx, ref, min(max(afterNumber, 0), codec.MaxPartCount), limit+1)
	if err != nil {
		return PartListing{}, err
	}
	// Parts are deleted only after their upload has ended, which is final.
	if _, err := c.getOpenUpload(ctx, ref); err != nil {
		return PartListing{}, err
	}
	listing := PartListing{Upload: upload.Upload, Truncated: len(parts) > limit}
	for _, part := range parts[:min(len(parts), limit)] {
		listing.Parts = append(listing.Parts, codec.NewPart(part.Name.PartNumber, &part.Info))
	}
	return listing, nil
}

func (c *Coordinator) readParts(ctx context.Context, ref recordname.UploadRef, afterNumber, limit int) ([]codec.PartRecord, error) {
	scan := record.ScanRequest{
		IsSingleSlot: true, Prefix: ref.FormatName(recordname.KindPart),
		StartAt: ref.FormatPartName(afterNumber + 1), Limit: min(limit, codec.MaxPageEntries),
	}
	var parts []codec.PartRecord
	for part, err := range recordio.DecodeEntries(recordio.Scan(ctx, c.records, scan), codec.DecodePart) {
		if err != nil {
			return nil, err
		}
		if parts = append(parts, part); len(parts) == limit {
			break
		}
	}
	return parts, nil
}

func (c *Coordinator) deleteParts(ctx context.Context, parts []codec.PartRecord) error {
	return cmp.Or(recordio.RunConcurrently(len(parts), func(index int) error {
		_, err := c.records.Write(ctx, parts[index].RecordKey, record.Write{Delete: true})
		return err
	})...)
}

// CopyPart stores a part with the bytes of source in sourceRange, or all of them if it is nil.
func (c *Coordinator) CopyPart(ctx context.Context, ref recordname.UploadRef, partNumber int, source object.CopySource, sourceRange *object.Range) (codec.Part, error) {
	if sourceRange != nil && (sourceRange.First < 0 || sourceRange.Last < sourceRange.First) {
		return codec.Part{}, fmt.Errorf("%w: a copy range needs a first and a last offset in ascending order", s3error.ErrInvalidArgument)
	}
	ctx = c.records.BeginRequest(ctx)
	body, closeBody, err := c.objects.OpenCopySource(ctx, source, sourceRange)
	if err != nil {
		return codec.Part{}, err
	}
	defer closeBody()
	part, err := c.PutPart(ctx, ref, partNumber, body)
	part.SourceVersionID = body.SourceVersionID
	return part, err
}
