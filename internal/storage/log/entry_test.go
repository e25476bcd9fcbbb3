package log

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
)

func FuzzEntryChecksums(f *testing.F) {
	f.Add("key", []byte("header"), []byte("shard"), uint16(30), byte(1))
	f.Fuzz(func(t *testing.T, key string, header, shard []byte, offset uint16, mask byte) {
		const position, salt = 1000, 7
		isIntact := func(data []byte, position uint64) bool {
			decoded, valid := DecodeEntry(data, position, salt)
			return valid && decoded.IsShardValid() && decoded.Key == key && string(decoded.Shard) == string(shard)
		}
		if len(key) > MaxKeySize || len(header) > MaxHeaderSize {
			t.Skip("the key or header exceeds its limit")
		}
		put := NewPutEntry(RecordTable, key, revisioned.Record{Header: header}, shard)
		encoded := AppendEntry(nil, &put, position, salt)
		require.LessOrEqual(t, len(encoded), put.GetMaxSize())
		require.True(t, isIntact(encoded, position))
		require.False(t, isIntact(encoded, position+1))
		require.False(t, isIntact(encoded[:int(offset)%len(encoded)], position))
		require.False(t, isIntact(shard, position))
		encoded[int(offset)%len(encoded)] ^= mask
		require.Equal(t, mask == 0, isIntact(encoded, position))
	})
}
