package object

import (
	"slices"

	"skerry/internal/object/codec"
)

// RepeatExtents makes o a concatenation of count copies of itself, which gives a long extent map with little data.
func (o *Object) RepeatExtents(count int) error {
	extents, err := o.extentMap.ListExtents()
	if err == nil {
		o.extentMap, err = codec.ParseExtentMap(codec.EncodeExtentMap(nil, codec.ChecksumNone, slices.Repeat(extents, count)), 0, codec.ChecksumNone)
	}
	return err
}

// GetWriteCount returns the number of writes that the last page has attempted.
func (p *LifecyclePass) GetWriteCount() int { return p.writeCount }
