package codec

import (
	"errors"
	"fmt"

	"skerry/internal/extent"
	"skerry/internal/kv/record"
)

// ErrSizeMismatch reports a record whose extents do not sum to its size. Releases up to commit 071869f could
// store one. It does not show which extent is short, so the offset of every later byte is unknown.
var ErrSizeMismatch = errors.New("stored data is incomplete and must be uploaded again")

// CheckExtentSizes is ObjectRecord.CheckExtentSizes for a record of any kind. It needs Data if NeedsData.
func CheckExtentSizes(value record.Value) error {
	if !value.HasExtents {
		return nil
	}
	stored, err := DecodeObject(value)
	if err != nil {
		return err
	}
	return stored.CheckExtentSizes()
}

// CheckExtentSizes returns ErrSizeMismatch unless o is inline or its extents have o.Size bytes. It needs
// Content, and decodes only the last group.
func (o *ObjectRecord) CheckExtentSizes() error {
	if !o.HasExtentMap {
		return nil
	}
	parsed, err := o.ParseExtentMap()
	if err != nil {
		return err
	}
	lastIndex := max(0, parsed.groupCount-1)
	extents, err := parsed.decodeGroups(lastIndex, min(1, parsed.groupCount))
	if err != nil {
		return err
	}
	offset, _ := parsed.getGroupStart(lastIndex)
	size := offset + extent.SumSizes(extents)
	if parsed.packed != nil {
		size = parsed.packed.Length
	}
	if size != o.Size {
		return fmt.Errorf("%w: extents have size=%d, expected %d", ErrSizeMismatch, size, o.Size)
	}
	return nil
}
