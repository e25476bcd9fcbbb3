package codec

import (
	"google.golang.org/protobuf/encoding/protowire"

	"skerry/internal/base/wire"
)

// The positional fields of a record's Meta may be followed by tagged ones, in the protobuf
// encoding. A field with an even number is optional: a release that does not know it keeps it when it
// rewrites the record. An odd number marks a field without which the record would be misread.
const (
	uploadIfMatchField     protowire.Number = 2
	uploadIfNoneMatchField protowire.Number = 4
	uploadProtectionField  protowire.Number = 3
	uploadVersionIDField   protowire.Number = 6
	uploadReceiptField     protowire.Number = 5

	bucketLockField       protowire.Number = 13
	bucketAccessCopyField protowire.Number = 15
)

// appendTextField omits an empty text.
func appendTextField(b []byte, number protowire.Number, text string) []byte {
	if text == "" {
		return b
	}
	return protowire.AppendString(protowire.AppendTag(b, number, protowire.BytesType), text)
}

// readTaggedFields decodes the rest of d into texts, and returns the unknown optional fields.
func readTaggedFields(d *wire.Decoder, texts map[protowire.Number]*string) (unknown []byte) {
	for rest := d.Rest(); len(rest) > 0; {
		number, fieldType, size := protowire.ConsumeField(rest)
		text, isKnown := texts[number]
		switch {
		case size < 0, !isKnown && number%2 == 1, isKnown && fieldType != protowire.BytesType:
			d.Fail()
			return nil
		case isKnown:
			*text, _ = protowire.ConsumeString(rest[protowire.SizeTag(number):])
		default:
			unknown = append(unknown, rest[:size]...)
		}
		rest = rest[size:]
	}
	return unknown
}
