package codec

import (
	"slices"

	"skerry/internal/base/wire"
	"skerry/internal/extent"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
)

// PackRange locates the bytes of a packed object. It takes the place of the groups in the object's extent map,
// so equal extent maps still have equal bytes. It needs format.Version5.
type PackRange struct {
	Pack           extent.Extent
	Offset, Length int64
}

// GetRef identifies the pack of r.
func (r *PackRange) GetRef() recordname.PackRef {
	return recordname.PackRef{Set: r.Pack.Set, DataID: extent.GetDataID(r.Pack.ID)}
}

func readPackRange(d *wire.Decoder) *PackRange {
	r := &PackRange{Pack: extent.NewListCodec().ReadExtent(d)}
	r.Offset = int64(d.Int(int(r.Pack.Size)))
	r.Length = int64(d.Int(int(r.Pack.Size - r.Offset)))
	if d.Len() > 0 || r.Pack.Code == extent.CodeVersion1 {
		d.Fail()
	}
	return r
}

// findSpan refuses a range that would include bytes of another object.
func (r *PackRange) findSpan(offset, length int64) (Span, error) {
	if offset < 0 || length <= 0 || length > r.Length-offset {
		return Span{}, wire.ErrMalformed
	}
	return Span{Extents: []extent.Extent{r.Pack}, Offset: r.Offset + offset, Length: length}, nil
}

// ReplaceWithPackRange returns the encoding of l with r in place of its extents.
func (l *ExtentMap) ReplaceWithPackRange(r PackRange) []byte {
	encoded := extent.NewListCodec().AppendExtent(wire.AppendInt(slices.Clone(l.parts), 0), r.Pack)
	return wire.AppendInt(wire.AppendInt(encoded, int(r.Offset)), int(r.Length))
}

// GetPackRange returns nil unless the object is packed.
func (l *ExtentMap) GetPackRange() *PackRange { return l.packed }

// FindPackRange returns nil unless o is packed. That extent map is always in Meta. CheckExtentSizes reports a malformed one.
func (o *ObjectRecord) FindPackRange() *PackRange {
	if !o.HasExtentMap || len(o.Content) == 0 || len(o.Content) > maxMetaExtentMapBytes {
		return nil
	}
	parsed, err := o.ParseExtentMap()
	if err != nil {
		return nil
	}
	return parsed.packed
}

// LocatePack returns the key of a pack's record.
func LocatePack(ref recordname.PackRef) record.Key {
	return record.Key{Set: ref.Set, Name: ref.FormatName()}
}

// The ETags of a pack's record. A closed pack never opens again.
const (
	PackOpen   = "open"
	PackClosed = "closed"
)

// PackMember names a version of an object, and its size.
type PackMember struct {
	ObjectName string
	// VersionID is record.NullVersionID for the null version, which an unversioned object can become.
	VersionID record.VersionID
	Size      int64
}

// NewPackMember returns the member that denotes stored, a version of the object record objectName.
func NewPackMember(objectName string, stored *ObjectRecord) PackMember {
	member := PackMember{ObjectName: objectName, VersionID: stored.Version.ID, Size: stored.Size}
	if stored.Version.IsNull || member.VersionID.IsZero() {
		member.VersionID = record.NullVersionID
	}
	return member
}

// PackRecord is the decoded record of a pack. Its Meta is that of an object with one extent, so healing and
// garbage collection treat it like one. Its Data is the manifest, which lists every version that may reference the extent.
type PackRecord struct {
	Extent   extent.Extent
	Manifest []PackMember
	IsClosed bool
}

// Encode returns the write that stores p.
func (p *PackRecord) Encode() record.Write {
	stored := ObjectRecord{Info: Info{Size: p.Extent.Size, ETag: PackOpen}, HasExtentMap: true}
	stored.Content = EncodeExtentMap(nil, ChecksumNone, []extent.Extent{p.Extent})
	if p.IsClosed {
		stored.ETag = PackClosed
	}
	write := stored.Encode(recordname.KindPack)
	write.Data = wire.AppendInt([]byte{formatVersion}, len(p.Manifest))
	for _, member := range p.Manifest {
		write.Data = wire.AppendString(write.Data, member.ObjectName)
		write.Data = wire.AppendUvarint(wire.AppendUvarint(write.Data, member.VersionID.Token), member.VersionID.Sequence)
		write.Data = wire.AppendInt(write.Data, int(member.Size))
	}
	return write
}

// DecodePack decodes the record of a pack, which must have its Data.
func DecodePack(value record.Value) (PackRecord, error) {
	extents, err := ListExtents(recordname.KindPack.FormatPrefix(), value)
	if err != nil {
		return PackRecord{}, err
	}
	d := newDecoder(value.Data)
	p := PackRecord{IsClosed: value.ETag != PackOpen, Manifest: make([]PackMember, d.Count())}
	for index := range p.Manifest {
		member := &p.Manifest[index]
		member.ObjectName = d.Text()
		member.VersionID = record.VersionID{Token: d.Uvarint(), Sequence: d.Uvarint()}
		member.Size = int64(d.Int(extent.MaxSize))
	}
	if len(extents) == 1 && d.Len() == 0 {
		p.Extent = extents[0]
	} else {
		d.Fail()
	}
	return p, checkDecoded(d, recordname.KindPack)
}
