// Package wire provides the primitives of Skerry's binary disk and network formats.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports truncated input or a value outside its range.
var ErrMalformed = errors.New("malformed binary encoding")

// AppendUvarint appends value in variable-length encoding.
func AppendUvarint(b []byte, value uint64) []byte { return binary.AppendUvarint(b, value) }

// AppendInt appends a non-negative value in variable-length encoding.
func AppendInt(b []byte, value int) []byte { return binary.AppendUvarint(b, uint64(value)) }

// AppendUint64 appends value as 8 little-endian bytes.
func AppendUint64(b []byte, value uint64) []byte { return binary.LittleEndian.AppendUint64(b, value) }

// AppendBool appends value as one byte.
func AppendBool(b []byte, value bool) []byte {
	if value {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendBytes appends value with a length prefix.
func AppendBytes(b, value []byte) []byte { return append(AppendInt(b, len(value)), value...) }

// AppendString appends value with a length prefix.
func AppendString(b []byte, value string) []byte { return append(AppendInt(b, len(value)), value...) }

// Decoder reads what the Append functions wrote. After the first error every
// method returns a zero value, so callers check Err once at the end.
type Decoder struct {
	input  []byte
	failed bool
}

// NewDecoder returns a Decoder whose byte slice results alias input.
func NewDecoder(input []byte) *Decoder { return &Decoder{input: input} }

// Err returns ErrMalformed if any read failed.
func (d *Decoder) Err() error {
	if d.failed {
		return ErrMalformed
	}
	return nil
}

// Fail marks the input as malformed.
func (d *Decoder) Fail() { d.input, d.failed = nil, true }

// Len returns the number of unread bytes.
func (d *Decoder) Len() int { return len(d.input) }

// Fixed reads size bytes without a length prefix.
func (d *Decoder) Fixed(size int) []byte {
	if size < 0 || size > len(d.input) {
		d.Fail()
		return nil
	}
	value := d.input[:size:size]
	d.input = d.input[size:]
	return value
}

// Rest reads all remaining bytes.
func (d *Decoder) Rest() []byte { return d.Fixed(len(d.input)) }

// Byte reads one byte.
func (d *Decoder) Byte() byte {
	if value := d.Fixed(1); len(value) == 1 {
		return value[0]
	}
	return 0
}

// Bool reads a value written by AppendBool.
func (d *Decoder) Bool() bool { return d.Byte() != 0 }

// Uint64 reads a value written by AppendUint64.
func (d *Decoder) Uint64() uint64 {
	if value := d.Fixed(8); len(value) == 8 {
		return binary.LittleEndian.Uint64(value)
	}
	return 0
}

// Uvarint reads a value written by AppendUvarint.
func (d *Decoder) Uvarint() uint64 {
	value, size := binary.Uvarint(d.input)
	if size <= 0 {
		d.Fail()
		return 0
	}
	d.input = d.input[size:]
	return value
}

// Int reads a value written by AppendInt and fails if it exceeds limit.
func (d *Decoder) Int(limit int) int {
	value := d.Uvarint()
	if limit < 0 || value > uint64(limit) {
		d.Fail()
		return 0
	}
	return int(value)
}

// Count reads an element count. Each element occupies at least one byte, so the
// remaining input bounds the count and any allocation sized by it.
func (d *Decoder) Count() int { return d.Int(len(d.input)) }

// Bytes reads a value written by AppendBytes.
func (d *Decoder) Bytes() []byte { return d.Fixed(d.Count()) }

// Text reads a value written by AppendString, as a copy.
func (d *Decoder) Text() string { return string(d.Bytes()) }
