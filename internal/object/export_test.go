package object

import (
	"slices"

	"skerry/internal/object/codec"
)

// RepeatExtents makes o a concatenation of count copies of itself, which gives a long layout with little data.
func (o *Object) RepeatExtents(count int) error {
	extents, err := o.layout.ListExtents()
	if err == nil {
		o.layout, err = codec.ParseLayout(codec.EncodeLayout(nil, codec.ChecksumNone, slices.Repeat(extents, count)), 0, codec.ChecksumNone)
	}
	return err
}
