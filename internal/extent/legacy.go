package extent

import "skerry/internal/base/wire"

// listWithoutCodings is the first byte of a list of format.Version1. All its extents have the zero Coding.
const listWithoutCodings = 2

// readVersion1Extent decodes the next extent of such a list, whose only flag is repeatsDataID.
func (c *ListCodec) readVersion1Extent(d *wire.Decoder) Extent {
	sizeAndFlag := d.Uvarint()
	size := min(sizeAndFlag>>1, MaxSize+1) // The shift must not turn an invalid size into a valid one.
	return c.readFields(d, size<<flagBitCount|sizeAndFlag&repeatsDataID|repeatsCoding)
}
