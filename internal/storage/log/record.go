package log

import (
	"fmt"
	"math"

	"skerry/internal/base/wire"
)

// Size limits of an entry, in bytes.
const (
	MaxKeySize    = 16 << 10
	MaxHeaderSize = 64 << 10
	MaxShardSize  = 16 << 20
)

// AppendCounts appends each of counts, which are not negative, as a varint.
func AppendCounts(b []byte, counts ...int64) []byte {
	for _, count := range counts {
		b = wire.AppendUvarint(b, uint64(count))
	}
	return b
}

// DecodeCounts is the inverse of AppendCounts.
func DecodeCounts(decoder *wire.Decoder, counts ...*int64) {
	for _, count := range counts {
		*count = int64(decoder.Int(math.MaxInt))
	}
}

// NewSizeError reports an argument that exceeds its limit.
func NewSizeError(parameter string, size, limit int) error {
	return fmt.Errorf("%s=%d exceeds the limit of %d bytes", parameter, size, limit)
}
