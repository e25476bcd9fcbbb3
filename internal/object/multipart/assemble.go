package multipart

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"slices"

	"skerry/internal/extent"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

// computeETag validates the syntax of the part list and returns the ETag of the
// object that it describes: the MD5 of the parts' MD5s, and the part count.
func (r *CompleteRequest) computeETag() (string, error) {
	if len(r.Parts) == 0 {
		return "", s3error.ErrNoParts
	}
	for index, part := range r.Parts[1:] {
		if previous := r.Parts[index].Number; part.Number <= previous {
			return "", fmt.Errorf("%w: partNumber=%d follows %d", s3error.ErrInvalidPartOrder, part.Number, previous)
		}
	}
	digest := md5.New()
	for _, part := range r.Parts {
		md5Sum, err := hex.DecodeString(codec.UnquoteETag(part.ETag))
		if err != nil || len(md5Sum) != md5.Size {
			return "", fmt.Errorf("%w: partNumber=%d has a malformed ETag", s3error.ErrInvalidPart, part.Number)
		}
		digest.Write(md5Sum)
	}
	return fmt.Sprintf("%x-%d", digest.Sum(nil), len(r.Parts)), nil
}

// selectParts returns the element of uploaded, which is ordered, for each requested part.
func (r *CompleteRequest) selectParts(uploaded []codec.PartRecord) ([]codec.PartRecord, error) {
	selected := make([]codec.PartRecord, 0, min(len(r.Parts), len(uploaded)))
	for _, requested := range r.Parts {
		index, found := slices.BinarySearchFunc(uploaded, requested.Number, func(part codec.PartRecord, number int) int { return part.Name.PartNumber - number })
		switch {
		case !found:
			return nil, fmt.Errorf("%w: partNumber=%d was not uploaded", s3error.ErrInvalidPart, requested.Number)
		case uploaded[index].ETag != codec.UnquoteETag(requested.ETag):
			return nil, fmt.Errorf("%w: partNumber=%d has a different ETag", s3error.ErrInvalidPart, requested.Number)
		case !matchesChecksum(uploaded[index].Checksum, requested.Checksum):
			return nil, fmt.Errorf("%w: partNumber=%d has a different checksum", s3error.ErrInvalidPart, requested.Number)
		}
		selected = append(selected, uploaded[index])
	}
	for _, part := range selected[:len(selected)-1] {
		if part.Size < codec.MinPartBytes {
			return nil, fmt.Errorf("%w: partNumber=%d has %d bytes, minimum %d", s3error.ErrEntityTooSmall, part.Name.PartNumber, part.Size, codec.MinPartBytes)
		}
	}
	return selected, nil
}

// matchesChecksum reports whether actual satisfies a client's optional
// expectation, which may omit the part count of a composite checksum.
func matchesChecksum(actual, expected codec.Checksum) bool {
	return expected.Algorithm == codec.ChecksumNone || expected.Algorithm == actual.Algorithm &&
		bytes.Equal(expected.Value, actual.Value) && (expected.PartCount == 0 || expected.PartCount == actual.PartCount)
}

// assembleObject returns the record, without its ETag, and the extents of the object that consists of selected.
func (r *CompleteRequest) assembleObject(upload *codec.UploadRecord, selected []codec.PartRecord) (stored codec.ObjectRecord, extents []extent.Extent, err error) {
	stored = codec.ObjectRecord{UploadDataID: upload.DataID, HasExtentMap: true}
	stored.Metadata, stored.PartCount = upload.Object.Metadata, len(selected)
	parts := make([]codec.Part, len(selected))
	for index, part := range selected {
		partExtents, err := part.ListExtents()
		if err != nil {
			return stored, nil, err
		}
		if err := part.CheckExtentSizes(); err != nil {
			return stored, nil, fmt.Errorf("%w: partNumber=%d: %w", s3error.ErrInvalidPart, part.Name.PartNumber, err)
		}
		extents = append(extents, partExtents...)
		parts[index] = codec.NewPart(part.Name.PartNumber, &part.Info)
		stored.Size += part.Size
	}
	if stored.Size > codec.MaxObjectBytes {
		return stored, nil, fmt.Errorf("%w: size=%d, maximum %d", s3error.ErrEntityTooLarge, stored.Size, codec.MaxObjectBytes)
	}
	if r.Size != nil && *r.Size != stored.Size {
		return stored, nil, fmt.Errorf("%w: parts have %d bytes, expected %d", s3error.ErrInvalidRequest, stored.Size, *r.Size)
	}
	if stored.Checksum, err = r.computeChecksum(upload.Upload, parts); err != nil {
		return stored, nil, err
	}
	stored.Content = codec.EncodeExtentMap(parts, stored.Checksum.Algorithm, extents)
	return stored, extents, nil
}

// computeChecksum returns the object's checksum and compares it with the request's.
func (r *CompleteRequest) computeChecksum(upload codec.Upload, parts []codec.Part) (checksum codec.Checksum, err error) {
	algorithm, checksumType := upload.Algorithm, upload.ChecksumType
	if algorithm == codec.ChecksumNone {
		if r.Checksum.Algorithm == codec.ChecksumNone {
			return checksum, nil
		}
		// The client names an algorithm only now. The parts may still have checksums of it.
		algorithm, checksumType = r.Checksum.Algorithm, r.ChecksumType
		if checksumType == "" && algorithm.IsCRC() {
			checksumType = r.Checksum.Type()
		}
		if checksumType, err = codec.ResolveChecksumType(algorithm, checksumType); err != nil {
			return checksum, err
		}
	}
	if r.ChecksumType != "" && r.ChecksumType != checksumType {
		return checksum, fmt.Errorf("%w: checksum type %q, expected the upload's %q", s3error.ErrBadDigest, r.ChecksumType, checksumType)
	}
	for _, part := range parts {
		if part.Checksum.Algorithm != algorithm {
			return checksum, fmt.Errorf("%w: partNumber=%d has no %v checksum", s3error.ErrInvalidRequest, part.Number, algorithm)
		}
	}
	checksum = codec.CombineChecksums(algorithm, checksumType, parts)
	if !matchesChecksum(checksum, r.Checksum) {
		return checksum, fmt.Errorf("%w: %v of the object", s3error.ErrBadDigest, r.Checksum.Algorithm)
	}
	return checksum, nil
}
