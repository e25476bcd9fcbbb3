package codec

import (
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"skerry/internal/base/wire"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// BucketState is the stage of a bucket between its creation and its deletion.
type BucketState byte

// The states of a bucket. The values are part of the stored format.
const (
	BucketDeleted BucketState = iota // also the state of a name that was never used
	BucketActive
	BucketDeleting
)

// BucketIdentity distinguishes a bucket from earlier buckets of the same name.
type BucketIdentity struct {
	Generation uint64 // the epoch of its creation
	Created    time.Time
}

// GetRecreationTime returns Created if an earlier bucket had the same name, and otherwise the zero time.
func (i BucketIdentity) GetRecreationTime() time.Time {
	if i.Generation <= 1 {
		return time.Time{}
	}
	return i.Created
}

// BucketRecord is a bucket's main record, or the copy of it in a scope record.
// The epochs of a name only increase.
type BucketRecord struct {
	BucketIdentity
	State      BucketState
	Epoch      uint64 // incremented by every change of state
	Versioning protocol.VersioningMode
	Lock       protocol.ObjectLock
	// IsVersioningPending means, in the main record, that some scope may lack Versioning or Lock.
	IsVersioningPending bool
	EncodedTags         []byte // Data of the main record
	AccessCopy          string // see bucket.Catalog.ReadAccess
	// MayHaveAccess is set before the bucket's first access document is written, and so before any AccessCopy.
	MayHaveAccess bool
	Revision      string
	ModTime       time.Time
	unknownFields []byte
}

// These flags are above those that disks read.
const (
	versioningPendingFlag = 0x10
	mayHaveAccessFlag     = 0x20
)

// GetVersioning returns the state under which the bucket's objects are written.
func (b *BucketRecord) GetVersioning() protocol.Versioning {
	return protocol.Versioning{Mode: b.Versioning, Epoch: b.Epoch, Lock: b.Lock}
}

// EncodeMeta returns the record's Meta. It starts with the byte that makes a scope record open or closed.
func (b *BucketRecord) EncodeMeta() []byte {
	meta := []byte{0, formatVersion, byte(b.State)}
	if b.State == BucketActive {
		meta[0] = record.ScopeOpen
	}
	if meta[0] |= record.EncodeScopeMode(b.Versioning); b.IsVersioningPending {
		meta[0] |= versioningPendingFlag
	}
	if b.MayHaveAccess {
		meta[0] |= mayHaveAccessFlag
	}
	meta = wire.AppendUvarint(meta, b.Epoch)
	meta = wire.AppendUvarint(meta, b.Generation)
	meta = appendTime(meta, b.Created)
	if b.Lock.IsEnabled {
		meta = appendTextField(meta, bucketLockField, string(b.Lock.Append(nil)))
	}
	meta = appendTextField(meta, bucketAccessCopyField, b.AccessCopy)
	return append(meta, b.unknownFields...)
}

// DecodeBucket decodes a main or scope record.
func DecodeBucket(value record.Value) (BucketRecord, error) {
	d := wire.NewDecoder(value.Meta)
	flags := d.Byte()
	checkFormatVersion(d)
	b := BucketRecord{State: BucketState(d.Int(int(BucketDeleting))), Epoch: d.Uvarint(), EncodedTags: value.Data, Revision: value.ETag}
	b.Generation, b.Created = d.Uvarint(), readTime(d)
	b.ModTime, b.MayHaveAccess = value.ModTime, flags&mayHaveAccessFlag != 0
	b.Versioning, b.IsVersioningPending = record.DecodeScopeMode(flags), flags&versioningPendingFlag != 0
	var encodedLock string
	b.unknownFields = readTaggedFields(d, map[protowire.Number]*string{bucketLockField: &encodedLock, bucketAccessCopyField: &b.AccessCopy})
	if encodedLock != "" {
		lockDecoder := wire.NewDecoder([]byte(encodedLock))
		if b.Lock = protocol.ReadObjectLock(lockDecoder); lockDecoder.Err() != nil {
			d.Fail()
		}
	}
	return b, checkDecoded(d, recordname.KindBucket)
}

// ConfigurationRecord holds one configuration document of a bucket, of one of bucket.DocumentKinds.
// It outlives the deletion of its bucket, and applies only to the generation that it names.
type ConfigurationRecord struct {
	Generation uint64
	Document   []byte // the record's Data
	Revision   string // empty if the record is absent
}

// EncodeConfigurationMeta returns the Meta of a configuration record for the bucket of generation.
func EncodeConfigurationMeta(generation uint64) []byte {
	return wire.AppendUvarint([]byte{formatVersion}, generation)
}

// DecodeConfiguration decodes a configuration record of kind that was read with its Data.
func DecodeConfiguration(kind recordname.Kind, value record.Value) (ConfigurationRecord, error) {
	d := newDecoder(value.Meta)
	stored := ConfigurationRecord{Generation: d.Uvarint(), Document: value.Data, Revision: value.ETag}
	readTaggedFields(d, nil)
	return stored, checkDecoded(d, kind)
}

// EncodeBucketTags returns the BucketRecord.EncodedTags of tags, which is nil if there are none.
func EncodeBucketTags(tags []Pair) []byte {
	if len(tags) == 0 {
		return nil
	}
	return appendPairs(nil, tags)
}

// DecodeBucketTags is the inverse of EncodeBucketTags.
func DecodeBucketTags(encoded []byte) ([]Pair, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	d := wire.NewDecoder(encoded)
	return readPairs(d), checkDecoded(d, recordname.KindBucket)
}

// EncodeQuotaMeta returns the Meta of a quota record.
func EncodeQuotaMeta(maxBytes int64) []byte {
	return wire.AppendUvarint([]byte{formatVersion}, uint64(maxBytes))
}

// DecodeQuotaMeta is the inverse of EncodeQuotaMeta.
func DecodeQuotaMeta(meta []byte) (maxBytes int64, err error) {
	d := newDecoder(meta)
	maxBytes = int64(d.Int(math.MaxInt))
	readTaggedFields(d, nil)
	return maxBytes, checkDecoded(d, recordname.KindQuota)
}
