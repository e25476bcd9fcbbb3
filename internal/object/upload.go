package object

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"skerry/internal/base/wire"
	"skerry/internal/extent"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
)

// uploadState changes only by compare-and-swap. An aborted upload has no record.
type uploadState byte

const (
	uploadOpen uploadState = iota
	// uploadCompleting: the object record may or may not have been written.
	uploadCompleting
	// uploadCompleted: the record only answers repeated completions.
	uploadCompleted
)

// uploadRecord is the decoded record of a multipart upload.
type uploadRecord struct {
	Upload
	key      record.Key
	dataID   extent.DataID
	revision string
	modTime  time.Time

	state      uploadState
	generation uint64 // of the bucket
	// object has the Metadata of the future object; in uploadCompleted, all other fields instead.
	object Info
	// condition is from the creation, and must hold at the completion.
	condition     Condition
	unknownFields []byte
	// Each takeover doubles the next timeout, so that two slow completions do not cancel each other forever.
	takeoverCount int
}

const (
	maxTakeoverCount = 4
	// maxConditionBytes is far above the size of two ETags.
	maxConditionBytes = 1024
)

// getCreationTime returns a time that precedes every request that names the upload. It
// takes the earlier of two, because Initiated is by one gateway's clock and modTime moves with the state.
func (u *uploadRecord) getCreationTime() time.Time {
	if u.modTime.Before(u.Initiated) {
		return u.modTime
	}
	return u.Initiated
}

func (u *uploadRecord) encodeMeta() []byte {
	meta := wire.AppendUvarint([]byte{formatVersion, byte(u.state), byte(u.Algorithm)}, u.generation)
	meta = wire.AppendBool(meta, u.ChecksumType == ChecksumComposite)
	if u.state != uploadCompleted {
		meta = wire.AppendString(meta, "") // unused
		meta = wire.AppendInt(meta, u.takeoverCount)
		meta = appendMetadata(meta, u.object.Metadata)
		meta = appendTextField(meta, uploadIfMatchField, u.condition.IfMatch)
		meta = appendTextField(meta, uploadIfNoneMatchField, u.condition.IfNoneMatch)
		return append(meta, u.unknownFields...)
	}
	meta = appendChecksum(wire.AppendUvarint(meta, uint64(u.object.Size)), u.object.Checksum)
	meta = wire.AppendString(meta, u.object.ETag)
	meta = appendTime(meta, u.object.ModTime)
	meta = wire.AppendInt(meta, u.object.PartCount)
	return append(meta, u.unknownFields...)
}

func decodeUpload(key record.Key, value record.Value) (u uploadRecord, err error) {
	name, _ := recordname.Parse(key.Name)
	u = uploadRecord{Upload: Upload{UploadRef: name.UploadRef}, key: key, revision: value.ETag, modTime: value.ModTime}
	d := newDecoder(value.Meta)
	if u.Initiated, u.dataID, err = parseUploadID(u.UploadID); err != nil {
		d.Fail()
	}
	u.state, u.Algorithm, u.generation = uploadState(d.Int(int(uploadCompleted))), readAlgorithm(d), d.Uvarint()
	if d.Bool() {
		u.ChecksumType = ChecksumComposite
	} else if u.Algorithm != ChecksumNone {
		u.ChecksumType = ChecksumFullObject
	}
	if u.state != uploadCompleted {
		d.Bytes() // unused
		u.takeoverCount = d.Int(maxTakeoverCount)
		u.object.Metadata = readMetadata(d)
		u.unknownFields = readTaggedFields(d, map[protowire.Number]*string{
			uploadIfMatchField: &u.condition.IfMatch, uploadIfNoneMatchField: &u.condition.IfNoneMatch,
		})
	} else {
		u.object.Size, u.object.Checksum = readSummary(d)
		u.object.ETag = d.Text()
		u.object.ModTime = readTime(d)
		u.object.PartCount = d.Int(MaxPartCount)
		u.unknownFields = readTaggedFields(d, nil)
	}
	return u, checkDecoded(d, recordname.KindUpload)
}

// resolveChecksumType applies the default type of algorithm and rejects combinations that S3 does not define.
func resolveChecksumType(algorithm ChecksumAlgorithm, requested ChecksumType) (ChecksumType, error) {
	switch {
	case algorithm == ChecksumNone && requested == "":
		return "", nil
	case algorithm != ChecksumNone && algorithm != ChecksumCRC64NVME && (requested == "" || requested == ChecksumComposite):
		return ChecksumComposite, nil
	case algorithm.getPolynomial() != 0 && (requested == "" || requested == ChecksumFullObject):
		return ChecksumFullObject, nil
	default:
		return "", fmt.Errorf("%w: checksum type %q is not defined for algorithm %q", ErrInvalidRequest, requested, algorithm)
	}
}

// CreateUpload starts a multipart upload.
func (s *Service) CreateUpload(ctx context.Context, request CreateUploadRequest) (Upload, error) {
	if err := validateObjectName(request.Bucket, request.Key); err != nil {
		return Upload{}, err
	}
	if err := request.Metadata.validate(); err != nil {
		return Upload{}, err
	}
	if size := len(request.Condition.IfMatch) + len(request.Condition.IfNoneMatch); size > maxConditionBytes {
		return Upload{}, fmt.Errorf("%w: conditions have size=%d, maximum %d", ErrInvalidArgument, size, maxConditionBytes)
	}
	checksumType, err := resolveChecksumType(request.Algorithm, request.ChecksumType)
	if err != nil {
		return Upload{}, err
	}
	initiated := time.Now().Round(0)
	ref := UploadRef{Bucket: request.Bucket, Key: request.Key, UploadID: newUploadID(initiated)}
	upload := uploadRecord{Upload: Upload{ref, initiated, request.Algorithm, checksumType}, key: s.locateUpload(ref)}
	identity, err := s.findBucket(ctx, request.Bucket, upload.key.Set)
	if err != nil {
		return Upload{}, err
	}
	upload.generation = identity.generation
	upload.object.Metadata = request.Metadata
	upload.condition = request.Condition
	err = s.changeUploadState(ctx, &upload, uploadOpen)
	return upload.Upload, err
}

// AbortUpload deletes an upload that has not been completed, and its parts.
func (s *Service) AbortUpload(ctx context.Context, ref UploadRef) error {
	return retryOnConflict(ctx, func() error {
		upload, err := s.getOpenUpload(ctx, ref)
		if err != nil {
			return err
		}
		if err := s.deleteUploadRecord(ctx, &upload); err != nil {
			return err
		}
		s.cleanUpParts(ctx, upload.UploadRef)
		return nil
	})
}

// changeUploadState writes upload under a new revision, or returns errConflict.
func (s *Service) changeUploadState(ctx context.Context, upload *uploadRecord, state uploadState) (err error) {
	upload.state = state
	upload.revision, err = s.swapRecord(ctx, upload.key, upload.revision, upload.encodeMeta(), nil)
	return err
}

func (s *Service) deleteUploadRecord(ctx context.Context, upload *uploadRecord) error {
	return s.writeIfRevision(ctx, upload.key, upload.revision, record.Write{Delete: true})
}

func (s *Service) readUpload(ctx context.Context, key record.Key) (uploadRecord, error) {
	value, err := s.records.Get(ctx, key, false)
	if errors.Is(err, record.ErrNotFound) {
		err = ErrNoSuchUpload
	}
	if err != nil {
		return uploadRecord{}, err
	}
	return decodeUpload(key, value)
}

// getUpload reads an upload in any state. An upload of a deleted bucket does not
// exist, even if the bucket has been created again.
func (s *Service) getUpload(ctx context.Context, ref UploadRef) (uploadRecord, error) {
	if err := validateObjectName(ref.Bucket, ref.Key); err != nil {
		return uploadRecord{}, err
	}
	key := s.locateUpload(ref)
	identity, err := s.findBucket(ctx, ref.Bucket, key.Set)
	if err != nil {
		return uploadRecord{}, err
	}
	if _, _, err := parseUploadID(ref.UploadID); err != nil {
		return uploadRecord{}, err
	}
	upload, err := s.readUpload(ctx, key)
	if err == nil && upload.generation != identity.generation {
		err = ErrNoSuchUpload
	}
	return upload, err
}

// getSettledUpload returns an open or completed upload, or errConflict. It waits
// for a completion in progress, and takes it over after a timeout.
func (s *Service) getSettledUpload(ctx context.Context, ref UploadRef) (upload uploadRecord, err error) {
	if upload, err = s.getUpload(ctx, ref); err != nil || upload.state != uploadCompleting {
		return upload, err
	}
	revision := upload.revision
	hasChanged, err := waitUntil(ctx, takeoverTimeout<<upload.takeoverCount, func() (_ bool, err error) {
		upload, err = s.getUpload(ctx, ref)
		return upload.revision != revision, err
	})
	switch {
	case err != nil || upload.state != uploadCompleting:
	case hasChanged:
		err = errConflict // A newer attempt is entitled to its own timeout.
	default:
		err = s.recoverCompletion(ctx, &upload)
	}
	return upload, err
}

func (s *Service) getOpenUpload(ctx context.Context, ref UploadRef) (upload uploadRecord, err error) {
	err = retryOnConflict(ctx, func() (err error) {
		if upload, err = s.getSettledUpload(ctx, ref); err == nil && upload.state != uploadOpen {
			return ErrNoSuchUpload
		}
		return err
	})
	return upload, err
}

func (s *Service) scanUploads(ctx context.Context, request record.ScanRequest) iter.Seq2[uploadRecord, error] {
	return decodeEntries(s.scanRecords(ctx, request), decodeUpload)
}

// decodeEntries applies decode to each entry of a scan.
func decodeEntries[T any](entries iter.Seq2[record.ScanEntry, error], decode func(record.Key, record.Value) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for entry, err := range entries {
			var decoded T
			if err == nil {
				decoded, err = decode(entry.Key, entry.Value)
			}
			if !yield(decoded, err) {
				return
			}
		}
	}
}
