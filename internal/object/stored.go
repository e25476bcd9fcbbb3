package object

import (
	"skerry/internal/base/wire"
	"skerry/internal/extent"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/storage/disk"
)

// maxMetaLayoutBytes is the longest layout in Meta, which every disk indexes and
// every listing transfers. A longer one is erasure-coded in Data.
const maxMetaLayoutBytes = 96

// storedObject is the decoded record of an object or of a part.
type storedObject struct {
	Info
	version      disk.Version
	uploadDataID extent.DataID // identifies the upload, if PartCount > 0
	hasLayout    bool
	// content is the layout if hasLayout, otherwise the body. It is empty if it
	// is stored in Data and the record was read without Data.
	content       []byte
	unknownFields []byte
}

// encode returns the write that stores o. A part's layout always stays in Meta,
// so that one scan returns everything that completion needs.
func (o *storedObject) encode(kind recordname.Kind) record.Write {
	const typicalMetaBytes = 32
	write := record.Write{ETag: o.ETag, Data: o.content, HasExtents: o.hasLayout}
	meta := append(make([]byte, 0, typicalMetaBytes), formatVersion)
	meta = appendChecksum(wire.AppendUvarint(meta, uint64(o.Size)), o.Checksum)
	if o.hasLayout {
		if meta = wire.AppendInt(meta, o.PartCount); o.PartCount > 0 {
			meta = append(meta, o.uploadDataID[:]...)
		}
		var metaLayout []byte
		if kind == recordname.KindPart || len(o.content) <= maxMetaLayoutBytes {
			metaLayout, write.Data = o.content, nil
		}
		meta = wire.AppendBytes(meta, metaLayout)
	}
	write.Meta = append(appendMetadata(meta, o.Metadata), o.unknownFields...)
	return write
}

// readSummary reads the leading fields of Meta, which suffice for a listing.
func readSummary(d *wire.Decoder) (size int64, checksum Checksum) {
	return int64(d.Int(MaxObjectBytes)), readChecksum(d)
}

func decodeObject(value record.Value) (storedObject, error) {
	o := storedObject{version: value.Version, hasLayout: value.HasExtents, content: value.Data}
	o.ETag, o.ModTime = value.ETag, value.ModTime
	d := newDecoder(value.Meta)
	o.Size, o.Checksum = readSummary(d)
	if o.hasLayout {
		o.PartCount = d.Int(MaxPartCount)
		if o.PartCount > 0 {
			copy(o.uploadDataID[:], d.Fixed(len(o.uploadDataID)))
		}
		if metaLayout := d.Bytes(); len(metaLayout) > 0 {
			o.content = metaLayout
		}
	} else if o.Size != int64(value.DataSize) {
		d.Fail()
	}
	o.Metadata = readMetadata(d)
	o.unknownFields = readTaggedFields(d, nil)
	return o, checkDecoded(d, recordname.KindObject)
}

func (o *storedObject) parseLayout() (layout, error) {
	return parseLayout(o.content, o.PartCount, o.Checksum.Algorithm)
}

func (o *storedObject) listExtents() ([]extent.Extent, error) {
	if !o.hasLayout {
		return nil, nil
	}
	parsed, err := o.parseLayout()
	if err != nil {
		return nil, err
	}
	return parsed.decodeGroups(0, parsed.groupCount)
}
