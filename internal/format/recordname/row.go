package recordname

import (
	"encoding/binary"
	"fmt"
	"strings"

	"skerry/internal/format/revisioned"
)

const (
	// DataIDSize is the size of the data ID in the name of a data reference.
	DataIDSize    = 8
	versionIDSize = 16
)

// FormatVersionID returns the text that clients see. Texts sort like their IDs.
func FormatVersionID(id revisioned.Revision) string {
	return fmt.Sprintf("%016x%016x", id.Token, id.Sequence)
}

// FormatRowPrefix returns the name prefix of the rows of kind that belong to the object record objectName.
func FormatRowPrefix(kind Kind, objectName string) string {
	bucket, key, _ := strings.Cut(objectName[1:], "\x00")
	return FormatEscapedPrefix(kind, bucket, key) + KeyTerminator
}

// FormatVersion returns the name of a version's row. The newest version of a key has the lowest name.
func FormatVersion(objectName string, id revisioned.Revision) string {
	return FormatRowPrefix(KindVersion, objectName) + encodeDescending(id)
}

// FormatDataReference returns the name of the row by which the version id is found from its extents.
func FormatDataReference(objectName, dataID string, id revisioned.Revision) string {
	return FormatRowPrefix(KindDataReference, objectName) + dataID + encodeDescending(id)
}

func encodeDescending(id revisioned.Revision) string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, versionIDSize), ^id.Token), ^id.Sequence))
}

// parseRowSuffix sets the VersionID from the fields after the key.
func (n *Name) parseRowSuffix(suffix string) (isValid bool) {
	expectedSize := versionIDSize
	if n.Kind == KindDataReference {
		expectedSize += DataIDSize
	}
	if len(suffix) != expectedSize {
		return false
	}
	id := []byte(suffix[expectedSize-versionIDSize:])
	n.VersionID = revisioned.Revision{Token: ^binary.BigEndian.Uint64(id), Sequence: ^binary.BigEndian.Uint64(id[versionIDSize/2:])}
	return true
}

// IsRow reports whether name is that of a row, or a prefix of one that includes its bucket.
func IsRow(name string) bool { return kindTable[GetKind(name)].IsRow && strings.Contains(name, "\x00") }

// FindHead returns the name of the object record whose commits store the row name, and any other name unchanged.
func FindHead(name string) string {
	if !IsRow(name) {
		return name
	}
	bucket, key, _ := FindSlotKey(name)
	return FormatObject(bucket, key)
}
