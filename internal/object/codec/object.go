package codec

import (
	"fmt"

	"skerry/internal/base/wire"
	"skerry/internal/extent"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/record"
)

// maxMetaExtentMapBytes is the longest extent map in Meta, which every disk indexes and
// every listing transfers. A longer one is erasure-coded in Data.
const maxMetaExtentMapBytes = 96

// ObjectRecord is the decoded record of an object or of a part.
type ObjectRecord struct {
	Info
	Revision     revisioned.Revision
	Version      record.Version
	UploadDataID extent.DataID // identifies the upload, if PartCount > 0
	HasExtentMap bool
	// Content is the extent map if HasExtentMap, otherwise the body. It is empty if it
	// is stored in Data and the record was read without Data.
	Content       []byte
	unknownFields []byte
}

// Encode returns the write that stores o. A part's extent map always stays in Meta,
// so that one scan returns everything that completion needs.
func (o *ObjectRecord) Encode(kind recordname.Kind) record.Write {
	const typicalMetaBytes = 32
	write := record.Write{ETag: o.ETag, Data: o.Content, HasExtents: o.HasExtentMap}
	meta := append(make([]byte, 0, typicalMetaBytes), formatVersion)
	meta = appendChecksum(wire.AppendUvarint(meta, uint64(o.Size)), o.Checksum)
	if o.HasExtentMap {
		if meta = wire.AppendInt(meta, o.PartCount); o.PartCount > 0 {
			meta = append(meta, o.UploadDataID[:]...)
		}
		var metaExtentMap []byte
		if kind == recordname.KindPart || len(o.Content) <= maxMetaExtentMapBytes {
			metaExtentMap, write.Data = o.Content, nil
		}
		meta = wire.AppendBytes(meta, metaExtentMap)
	}
	write.Meta = append(appendMetadata(meta, o.Metadata), o.unknownFields...)
	return write
}

// readSummary reads the leading fields of Meta, which suffice for a listing.
func readSummary(d *wire.Decoder) (size int64, checksum Checksum) {
	return int64(d.Int(MaxObjectBytes)), readChecksum(d)
}

// DecodeObject decodes the record of an object or of a part.
func DecodeObject(value record.Value) (ObjectRecord, error) {
	o := ObjectRecord{Revision: value.Revision, HasExtentMap: value.HasExtents, Content: value.Data}
	o.ETag, o.ModTime = value.ETag, value.ModTime
	o.SetVersion(value.Version)
	if o.IsDeleteMarker {
		return o, nil
	}
	d := newDecoder(value.Meta)
	o.Size, o.Checksum = readSummary(d)
	if o.HasExtentMap {
		o.PartCount = d.Int(MaxPartCount)
		if o.PartCount > 0 {
			copy(o.UploadDataID[:], d.Fixed(len(o.UploadDataID)))
		}
		if metaExtentMap := d.Bytes(); len(metaExtentMap) > 0 {
			o.Content = metaExtentMap
		}
	} else if o.Size != int64(value.DataSize) {
		d.Fail()
	}
	o.Metadata = readMetadata(d)
	o.unknownFields = readTaggedFields(d, nil)
	return o, checkDecoded(d, recordname.KindObject)
}

// SetVersion sets the fields that describe version.
func (o *ObjectRecord) SetVersion(version record.Version) {
	o.Version, o.VersionID, o.IsDeleteMarker = version, version.FormatID(), version.IsDeleteMarker
	o.Protection = version.Protection
}

// RequireUnchanged returns the condition of a write that changes this version, whether it is current or not.
func (o *ObjectRecord) RequireUnchanged() record.Condition {
	if o.Version.ID.IsZero() {
		return record.Condition{IfRevision: o.Revision}
	}
	return record.Condition{IfVersion: record.VersionRef{ID: o.Version.ID, Stamp: o.Version.Stamp}}
}

// EncodeDataIDs returns the record.Version.DataIDs of o.
func (o *ObjectRecord) EncodeDataIDs() (dataIDs string, err error) {
	if o.PartCount > 0 && o.FindPackRange() != nil {
		return string(o.UploadDataID[:]), nil // The takeover of a completion finds the version by it.
	}
	extents, err := o.ListExtents()
	isListed := map[extent.DataID]bool{}
	for _, e := range extents {
		if dataID := extent.GetDataID(e.ID); !isListed[dataID] {
			isListed[dataID] = true
			dataIDs += string(dataID[:])
		}
	}
	return dataIDs, err
}

// ParseExtentMap returns a view of Content. It requires HasExtentMap.
func (o *ObjectRecord) ParseExtentMap() (ExtentMap, error) {
	return ParseExtentMap(o.Content, o.PartCount, o.Checksum.Algorithm)
}

// ListExtents returns the extents of o in order, and none for an inline or packed object.
func (o *ObjectRecord) ListExtents() ([]extent.Extent, error) {
	if !o.HasExtentMap {
		return nil, nil
	}
	parsed, err := o.ParseExtentMap()
	if err != nil {
		return nil, err
	}
	return parsed.ListExtents()
}

// DecodeSummary decodes what a listing shows of the object at key.
func DecodeSummary(key string, value *record.Value, includesMetadata bool) (Summary, error) {
	summary := Summary{Key: key, ETag: value.ETag, ModTime: value.ModTime}
	if value.Version.IsDeleteMarker {
		return summary, nil
	}
	d := newDecoder(value.Meta)
	summary.Size, summary.Checksum = readSummary(d)
	if !includesMetadata {
		return summary, checkDecoded(d, recordname.KindObject)
	}
	stored, err := DecodeObject(*value)
	summary.Metadata = new(stored.Metadata)
	return summary, err
}

// NeedsData reports whether ListExtents needs value to be read with its Data.
func NeedsData(value record.Value) bool { return value.HasExtents && value.DataSize > 0 }

// ListExtents returns the extents that a record references.
func ListExtents(name string, value record.Value) (extents []extent.Extent, err error) {
	if !value.HasExtents {
		return nil, nil
	}
	stored, err := DecodeObject(value)
	if err == nil {
		extents, err = stored.ListExtents()
	}
	if err != nil {
		return nil, fmt.Errorf("list extents of record %q: %w", name, err)
	}
	return extents, nil
}
