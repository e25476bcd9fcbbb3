package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"skerry/internal/base/wire"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
)

// storedPart is the decoded record of a part.
type storedPart struct {
	storedObject
	key  record.Key
	name recordname.Name
}

func decodePart(key record.Key, value record.Value) (storedPart, error) {
	name, isValid := recordname.Parse(key.Name)
	if !isValid {
		return storedPart{}, fmt.Errorf("parse part name %q: %w", key.Name, wire.ErrMalformed)
	}
	stored, err := decodeObject(value)
	return storedPart{stored, key, name}, err
}

func newPart(partNumber int, info *Info) Part {
	return Part{Number: partNumber, Size: info.Size, ETag: info.ETag, ModTime: info.ModTime, Checksum: info.Checksum}
}

// PutPart stores or replaces one part of an open upload.
func (s *Service) PutPart(ctx context.Context, ref UploadRef, partNumber int, body Body) (Part, error) {
	if err := validatePartNumber(partNumber); err != nil {
		return Part{}, err
	}
	upload, err := s.getOpenUpload(ctx, ref)
	if err != nil {
		return Part{}, err
	}
	body.Algorithm = cmp.Or(body.Algorithm, upload.Algorithm)
	if upload.Algorithm != ChecksumNone && body.Algorithm != upload.Algorithm {
		return Part{}, fmt.Errorf("%w: checksum algorithm %v, expected the upload's %v", ErrInvalidRequest, body.Algorithm, upload.Algorithm)
	}
	key := record.Key{Set: upload.key.Set, Name: ref.FormatPartName(partNumber)}
	ctx = s.records.BeginClientWrite(ctx, client.ClientWrite{Key: key, SentAfter: upload.getCreationTime()})
	info, err := s.storeBody(ctx, destination{bucket: ref.Bucket, key: key, dataID: upload.dataID, partNumber: partNumber}, body, Metadata{})
	if err != nil {
		return Part{}, err
	}
	// A completion scans the parts after it leaves the open state. So if the upload
	// is still open now, every completion sees this part.
	if _, err = s.getOpenUpload(ctx, ref); errors.Is(err, ErrNoSuchUpload) {
		_ = s.deleteParts(ctx, []storedPart{{key: key}}) // ExpireUploads deletes orphaned parts.
	}
	return newPart(partNumber, &info), err
}

// ListParts returns up to limit parts of an upload whose numbers exceed afterNumber.
func (s *Service) ListParts(ctx context.Context, ref UploadRef, afterNumber, limit int) (PartListing, error) {
	upload, err := s.getOpenUpload(ctx, ref)
	if err != nil {
		return PartListing{}, err
	}
	limit = min(max(limit, 0), MaxPageEntries)
	parts, err := s.readParts(ctx, ref, min(max(afterNumber, 0), MaxPartCount), limit+1)
	if err != nil {
		return PartListing{}, err
	}
	listing := PartListing{Upload: upload.Upload, Truncated: len(parts) > limit}
	for _, part := range parts[:min(len(parts), limit)] {
		listing.Parts = append(listing.Parts, newPart(part.name.PartNumber, &part.Info))
	}
	return listing, nil
}

func (s *Service) readParts(ctx context.Context, ref UploadRef, afterNumber, limit int) ([]storedPart, error) {
	scan := record.ScanRequest{
		IsSingleSlot: true, Prefix: ref.FormatName(recordname.KindPart),
		StartAt: ref.FormatPartName(afterNumber + 1), Limit: min(limit, MaxPageEntries),
	}
	var parts []storedPart
	for part, err := range decodeEntries(s.scanRecords(ctx, scan), decodePart) {
		if err != nil {
			return nil, err
		}
		if parts = append(parts, part); len(parts) == limit {
			break
		}
	}
	return parts, nil
}

func (s *Service) deleteParts(ctx context.Context, parts []storedPart) error {
	return cmp.Or(runConcurrently(len(parts), func(index int) error {
		_, err := s.records.Write(ctx, parts[index].key, record.Write{Delete: true})
		return err
	})...)
}

// cleanUpParts deletes the part records of a completed or aborted upload.
func (s *Service) cleanUpParts(ctx context.Context, ref UploadRef) {
	ctx, cancel := newCleanupContext(ctx)
	defer cancel()
	parts, err := s.readParts(ctx, ref, 0, MaxPartCount)
	if err == nil {
		err = s.deleteParts(ctx, parts)
	}
	if err != nil {
		s.logger.Debug("part records remain until the next expiry pass", "uploadID", ref.UploadID, "error", err)
	}
}
