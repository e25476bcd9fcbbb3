package recordname

import "fmt"

// Kind is the first byte of a record name. A lowercase letter signifies a scoped kind.
type Kind byte

// The kinds of record. Each needs a row in kindTable.
const (
	KindObject Kind = 'o'
	KindUpload Kind = 'U'
	KindPart   Kind = 'P'
	// The rows of an object need format.Version5.
	KindVersion       Kind = 'V'
	KindDataReference Kind = 'D'
	// KindPack needs format.Version5.
	KindPack Kind = 'X'

	KindBucket    Kind = 'B'
	KindScope     Kind = 'S'
	KindCORS      Kind = 'C'
	KindLifecycle Kind = 'L'
	KindQuota     Kind = 'Q'
	// KindAccess and KindDeletedBucket need format.Version5.
	KindAccess        Kind = 'A'
	KindDeletedBucket Kind = 'Z'

	// The records of package outbox need format.Version5.
	KindOutboxHead    Kind = 'E'
	KindOutboxSegment Kind = 'F'

	KindLayout     Kind = 'T'
	KindKeyTable   Kind = 'K'
	KindMoveCursor Kind = 'M'
)

// Fields selects what follows the kind in a name.
type Fields int

// The fields of a name. docs/object-format.md has their encodings.
const (
	NoFields Fields = iota + 1
	BucketField
	ObjectFields        // bucket and key
	UploadFields        // bucket, key and upload ID
	PartFields          // bucket, key, upload ID and part number
	VersionFields       // bucket, key and version ID
	DataReferenceFields // bucket, key, data ID and version ID
	LaneFields          // no bucket, the number of a lane as the key, and any suffix
	PackFields          // set and data ID
)

// ReserveUse selects the writes that may use the reserve of a full disk: each step by which a full cluster
// gets space. Such a record is small, and replaces one or is one per bucket. Every deletion may use it.
type ReserveUse int

// The uses of the reserve.
const (
	ReserveForDeletions    ReserveUse = iota
	ReserveForReplacements            // also a write that requires a particular predecessor
	ReserveForAllWrites
)

// Properties is a row of the table of kinds.
type Properties struct {
	// Description names the kind in logs and reports.
	Description string
	Fields      Fields
	// HasSlot means that the bucket and key select the record's set, and that a move of the slot includes it.
	HasSlot bool
	// IsScoped means that the record can be written, other than deleted, only while the scope record of its bucket in
	// the same set is open. This is how a bucket's deletion excludes writes without a bucket lookup per write.
	IsScoped bool
	Reserve  ReserveUse
	// HoldsData means that the record can own extents, and counts toward the usage of its bucket if it has one.
	HoldsData bool
	// IsRow means that the record has no lock, and is stored marked by a commit of its object's record.
	IsRow bool
	// IsDiscardedWithBucket means that DeleteBucket discards the record, and so must not be older than it.
	IsDiscardedWithBucket bool
}

// kindTable is indexed by Kind, because every write consults it.
var kindTable = [256]Properties{
	KindObject: {Description: "object", Fields: ObjectFields, HasSlot: true, IsScoped: true, HoldsData: true},
	KindUpload: {Description: "upload", Fields: UploadFields, HasSlot: true, Reserve: ReserveForReplacements, IsDiscardedWithBucket: true},
	KindPart:   {Description: "part", Fields: PartFields, HasSlot: true, HoldsData: true, IsDiscardedWithBucket: true},

	KindVersion:       {Description: "version", Fields: VersionFields, HasSlot: true, HoldsData: true, IsRow: true},
	KindDataReference: {Description: "data reference of version", Fields: DataReferenceFields, HasSlot: true, IsRow: true},

	KindPack: {Description: "pack", Fields: PackFields, Reserve: ReserveForAllWrites, HoldsData: true},

	KindBucket:    {Description: "bucket", Fields: BucketField, HasSlot: true, Reserve: ReserveForReplacements},
	KindScope:     {Description: "scope of bucket", Fields: BucketField, Reserve: ReserveForAllWrites},
	KindCORS:      {Description: "CORS rules of bucket", Fields: BucketField, HasSlot: true, Reserve: ReserveForAllWrites, IsDiscardedWithBucket: true},
	KindLifecycle: {Description: "lifecycle rules of bucket", Fields: BucketField, HasSlot: true, Reserve: ReserveForAllWrites, IsDiscardedWithBucket: true},
	KindQuota:     {Description: "quota of bucket", Fields: BucketField, HasSlot: true, Reserve: ReserveForAllWrites},

	KindAccess:        {Description: "policy of bucket", Fields: BucketField, HasSlot: true, Reserve: ReserveForAllWrites, IsDiscardedWithBucket: true},
	KindDeletedBucket: {Description: "last deletion of bucket", Fields: BucketField, HasSlot: true, Reserve: ReserveForAllWrites},

	KindOutboxHead:    {Description: "outbox", Fields: LaneFields, HasSlot: true, Reserve: ReserveForAllWrites},
	KindOutboxSegment: {Description: "backlog of outbox", Fields: LaneFields, HasSlot: true},

	KindLayout:     {Description: "cluster layout", Fields: NoFields, Reserve: ReserveForAllWrites},
	KindKeyTable:   {Description: "access key table", Fields: NoFields, Reserve: ReserveForAllWrites},
	KindMoveCursor: {Description: "cursor of a move", Fields: NoFields},
}

// GetKind returns the kind of a name or of a prefix of one. That of the empty string is unlisted.
func GetKind(name string) Kind {
	if name == "" {
		return 0
	}
	return Kind(name[0])
}

// GetProperties returns the row of k, or the zero value if k is unlisted. Names from disks and peers may have any kind.
func (k Kind) GetProperties() Properties { return kindTable[k] }

// ListKinds returns, in the order of their names, the listed kinds for which isSelected is true.
func ListKinds(isSelected func(Properties) bool) (kinds []Kind) {
	for index, properties := range &kindTable {
		if properties.Fields != 0 && isSelected(properties) {
			kinds = append(kinds, Kind(index))
		}
	}
	return kinds
}

// FormatPrefix returns the prefix of all names of k. It panics if k is unlisted,
// because moves and DeleteBucket would miss such a record. Every name is built from it.
func (k Kind) FormatPrefix() string {
	if kindTable[k].Fields == 0 {
		panic(fmt.Sprintf("record kind=%q has no row in kindTable", byte(k)))
	}
	return string(k)
}
