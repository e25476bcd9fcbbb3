package codec

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"skerry/internal/base/wire"
	"skerry/internal/extent"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// UploadState is the stage of an upload. It changes only by compare-and-swap. An aborted upload has no record.
type UploadState byte

// The states of an upload. The values are part of the stored format.
const (
	UploadOpen UploadState = iota
	// UploadCompleting: the object record may or may not have been written.
	UploadCompleting
	// UploadCompleted: the record only answers repeated completions.
	UploadCompleted
)

// UploadRecord is the decoded record of a multipart upload.
type UploadRecord struct {
	Upload
	RecordKey record.Key
	DataID    extent.DataID
	Revision  string
	ModTime   time.Time

	State      UploadState
	Generation uint64 // of the bucket
	// Object has the Metadata of the future object until UploadCompleted. Its other fields are set in that state, and with a Receipt.
	Object Info
	// Receipt describes a write of the object whose outcome is not known.
	Receipt record.Receipt
	// IfMatch and IfNoneMatch are the condition of the creation, which must hold at the completion.
	IfMatch, IfNoneMatch string
	// Protection is what the creation has asked for. It is not kept in UploadCompleted.
	Protection    protocol.Protection
	unknownFields []byte
	// Each takeover doubles the next timeout, so that two slow completions do not cancel each other forever.
	TakeoverCount int
}

const (
	// MaxTakeoverCount is the largest UploadRecord.TakeoverCount.
	MaxTakeoverCount = 4
	// MaxConditionBytes is far above the size of two ETags.
	MaxConditionBytes = 1024
)

// GetCreationTime returns a time that precedes every request that names the upload. It
// takes the earlier of two, because Initiated is by one gateway's clock and ModTime moves with the state.
func (u *UploadRecord) GetCreationTime() time.Time {
	if u.ModTime.Before(u.Initiated) {
		return u.ModTime
	}
	return u.Initiated
}

// EncodeMeta returns the record's Meta.
func (u *UploadRecord) EncodeMeta() []byte {
	meta := wire.AppendUvarint([]byte{formatVersion, byte(u.State), byte(u.Algorithm)}, u.Generation)
	meta = wire.AppendBool(meta, u.ChecksumType == ChecksumComposite)
	if u.State != UploadCompleted {
		meta = wire.AppendString(meta, "") // unused
		meta = wire.AppendInt(meta, u.TakeoverCount)
		meta = appendMetadata(meta, u.Object.Metadata)
		meta = appendTextField(meta, uploadIfMatchField, u.IfMatch)
		meta = appendTextField(meta, uploadIfNoneMatchField, u.IfNoneMatch)
		if !u.Receipt.IsZero() {
			meta = appendTextField(meta, uploadReceiptField, string(u.appendResult(u.Receipt.Append(nil))))
		}
		if u.Protection != (protocol.Protection{}) {
			meta = appendTextField(meta, uploadProtectionField, string(u.Protection.Append(nil)))
		}
		return append(meta, u.unknownFields...)
	}
	return append(appendTextField(u.appendResult(meta), uploadVersionIDField, u.Object.VersionID), u.unknownFields...)
}

// appendResult appends the fields of Object that answer a completion.
func (u *UploadRecord) appendResult(b []byte) []byte {
	b = appendChecksum(wire.AppendUvarint(b, uint64(u.Object.Size)), u.Object.Checksum)
	b = wire.AppendString(b, u.Object.ETag)
	b = appendTime(b, u.Object.ModTime)
	return wire.AppendInt(b, u.Object.PartCount)
}

func (u *UploadRecord) readResult(d *wire.Decoder) {
	u.Object.Size, u.Object.Checksum = readSummary(d)
	u.Object.ETag = d.Text()
	u.Object.ModTime = readTime(d)
	u.Object.PartCount = d.Int(MaxPartCount)
}

// DecodeUpload decodes the upload record at key.
func DecodeUpload(key record.Key, value record.Value) (u UploadRecord, err error) {
	name, _ := recordname.Parse(key.Name)
	u = UploadRecord{Upload: Upload{UploadRef: name.UploadRef}, RecordKey: key, Revision: value.ETag, ModTime: value.ModTime}
	d := newDecoder(value.Meta)
	if u.Initiated, u.DataID, err = ParseUploadID(u.UploadID); err != nil {
		d.Fail()
	}
	u.State, u.Algorithm, u.Generation = UploadState(d.Int(int(UploadCompleted))), readAlgorithm(d), d.Uvarint()
	if d.Bool() {
		u.ChecksumType = ChecksumComposite
	} else if u.Algorithm != ChecksumNone {
		u.ChecksumType = ChecksumFullObject
	}
	if u.State != UploadCompleted {
		d.Bytes() // unused
		u.TakeoverCount = d.Int(MaxTakeoverCount)
		u.Object.Metadata = readMetadata(d)
		var receipt, protection string
		u.unknownFields = readTaggedFields(d, map[protowire.Number]*string{
			uploadIfMatchField: &u.IfMatch, uploadIfNoneMatchField: &u.IfNoneMatch, uploadReceiptField: &receipt, uploadProtectionField: &protection,
		})
		if protection != "" && d.Err() == nil {
			d = wire.NewDecoder([]byte(protection))
			u.Protection = protocol.ReadProtection(d)
		}
		if receipt != "" && d.Err() == nil {
			d = wire.NewDecoder([]byte(receipt))
			u.Receipt = record.ReadReceipt(d)
			u.readResult(d)
		}
	} else {
		u.readResult(d)
		u.unknownFields = readTaggedFields(d, map[protowire.Number]*string{uploadVersionIDField: &u.Object.VersionID})
	}
	return u, checkDecoded(d, recordname.KindUpload)
}

// PartRecord is the decoded record of a part.
type PartRecord struct {
	ObjectRecord
	RecordKey record.Key
	Name      recordname.Name
}

// DecodePart decodes the part record at key.
func DecodePart(key record.Key, value record.Value) (PartRecord, error) {
	name, isValid := recordname.Parse(key.Name)
	if !isValid {
		return PartRecord{}, fmt.Errorf("parse part name %q: %w", key.Name, wire.ErrMalformed)
	}
	stored, err := DecodeObject(value)
	return PartRecord{stored, key, name}, err
}
