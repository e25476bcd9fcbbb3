package object

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"slices"

	"skerry/internal/extent"
)

// computeETag validates the syntax of the part list and returns the ETag of the
// object that it describes: the MD5 of the parts' MD5s, and the part count.
func (r *CompleteRequest) computeETag() (string, error) {
	if len(r.Parts) == 0 {
		return "", ErrNoParts
	}
	for index, part := range r.Parts[1:] {
		if previous := r.Parts[index].Number; part.Number <= previous {
			return "", fmt.Errorf("%w: partNumber=%d follows %d", ErrInvalidPartOrder, part.Number, previous)
		}
	}
	digest := md5.New()
	for _, part := range r.Parts {
		md5Sum, err := hex.DecodeString(unquoteETag(part.ETag))
		if err != nil || len(md5Sum) != md5.Size {
			return "", fmt.Errorf("%w: partNumber=%d has a malformed ETag", ErrInvalidPart, part.Number)
		}
		digest.Write(md5Sum)
	}
	return fmt.Sprintf("%x-%d", digest.Sum(nil), len(r.Parts)), nil
}

// selectParts returns the element of uploaded, which is ordered, for each requested part.
func (r *CompleteRequest) selectParts(uploaded []storedPart) ([]storedPart, error) {
	selected := make([]storedPart, 0, min(len(r.Parts), len(uploaded)))
	for _, requested := range r.Parts {
		index, found := slices.BinarySearchFunc(uploaded, requested.Number, func(part storedPart, number int) int { return part.name.PartNumber - number })
		switch {
		case !found:
			return nil, fmt.Errorf("%w: partNumber=%d was not uploaded", ErrInvalidPart, requested.Number)
		case uploaded[index].ETag != unquoteETag(requested.ETag):
			return nil, fmt.Errorf("%w: partNumber=%d has a different ETag", ErrInvalidPart, requested.Number)
		case !matchesChecksum(uploaded[index].Checksum, requested.Checksum):
			return nil, fmt.Errorf("%w: partNumber=%d has a different checksum", ErrInvalidPart, requested.Number)
		}
		selected = append(selected, uploaded[index])
	}
	for _, part := range selected[:len(selected)-1] {
		if part.Size < MinPartBytes {
			return nil, fmt.Errorf("%w: partNumber=%d has %d bytes, minimum %d", ErrEntityTooSmall, part.name.PartNumber, part.Size, MinPartBytes)
		}
	}
	return selected, nil
}

// matchesChecksum reports whether actual satisfies a client's optional
// expectation, which may omit the part count of a composite checksum.
func matchesChecksum(actual, expected Checksum) bool {
	return expected.Algorithm == ChecksumNone || expected.Algorithm == actual.Algorithm &&
		bytes.Equal(expected.Value, actual.Value) && (expected.PartCount == 0 || expected.PartCount == actual.PartCount)
}

// assembleObject returns the record, without its ETag, and the extents of the object that consists of selected.
func (r *CompleteRequest) assembleObject(upload *uploadRecord, selected []storedPart) (stored storedObject, extents []extent.Extent, err error) {
	stored = storedObject{uploadDataID: upload.dataID, hasLayout: true}
	stored.Metadata, stored.PartCount = upload.object.Metadata, len(selected)
	parts := make([]Part, len(selected))
	for index, part := range selected {
		partExtents, err := part.listExtents()
		if err != nil {
			return stored, nil, err
		}
		extents = append(extents, partExtents...)
		parts[index] = newPart(part.name.PartNumber, &part.Info)
		stored.Size += part.Size
	}
	if stored.Size > MaxObjectBytes {
		return stored, nil, fmt.Errorf("%w: size=%d, maximum %d", ErrEntityTooLarge, stored.Size, MaxObjectBytes)
	}
	if r.Size != nil && *r.Size != stored.Size {
		return stored, nil, fmt.Errorf("%w: parts have %d bytes, expected %d", ErrInvalidRequest, stored.Size, *r.Size)
	}
	if stored.Checksum, err = r.computeChecksum(upload.Upload, parts); err != nil {
		return stored, nil, err
	}
	stored.content = encodeLayout(parts, stored.Checksum.Algorithm, extents)
	return stored, extents, nil
}

// computeChecksum returns the object's checksum and compares it with the request's.
func (r *CompleteRequest) computeChecksum(upload Upload, parts []Part) (checksum Checksum, err error) {
	algorithm, checksumType := upload.Algorithm, upload.ChecksumType
	if algorithm == ChecksumNone {
		if r.Checksum.Algorithm == ChecksumNone {
			return checksum, nil
		}
		// The client names an algorithm only now. The parts may still have checksums of it.
		algorithm, checksumType = r.Checksum.Algorithm, r.ChecksumType
		if checksumType == "" && algorithm.getPolynomial() != 0 {
			checksumType = r.Checksum.Type()
		}
		if checksumType, err = resolveChecksumType(algorithm, checksumType); err != nil {
			return checksum, err
		}
	}
	if r.ChecksumType != "" && r.ChecksumType != checksumType {
		return checksum, fmt.Errorf("%w: checksum type %q, expected the upload's %q", ErrBadDigest, r.ChecksumType, checksumType)
	}
	for _, part := range parts {
		if part.Checksum.Algorithm != algorithm {
			return checksum, fmt.Errorf("%w: partNumber=%d has no %v checksum", ErrInvalidRequest, part.Number, algorithm)
		}
	}
	checksum = combineChecksums(algorithm, checksumType, parts)
	if !matchesChecksum(checksum, r.Checksum) {
		return checksum, fmt.Errorf("%w: %v of the object", ErrBadDigest, r.Checksum.Algorithm)
	}
	return checksum, nil
}
