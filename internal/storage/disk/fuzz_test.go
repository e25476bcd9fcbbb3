package disk

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format"
)

// requireRoundTrip checks that a value that decode accepts survives encoding.
func requireRoundTrip[T any](t *testing.T, data []byte, decode func([]byte) (T, error), encode func(T) []byte) {
	if expected, err := decode(data); err == nil {
		actual, err := decode(encode(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(encodeMetafile([]byte("body")))
	f.Add(identityContent{versions: format.Versions{Disk: format.Newest, Cluster: format.Oldest}}.encode())
	f.Add((&catalog{spans: []span{{1, 2}}, history: history{runs: []run{{3, 4}}}}).encode())
	f.Add((&summary{usage: []segmentUsage{{span: span{1, 2}}}}).encode())
	f.Add(appendIndexValue(nil, []Record{{Header: []byte("header")}}))
	f.Add(appendChange(nil, loggedChange{Change{Key: "key"}, 1}))
	f.Add((&storedExtent{}).encodeHeader())
	f.Fuzz(func(t *testing.T, data []byte) {
		requireRoundTrip(t, data, decodeMetafile, encodeMetafile)
		requireRoundTrip(t, data, decodeIdentityContent, identityContent.encode)
		requireRoundTrip(t, data, decodeCatalog, func(c catalog) []byte { return c.encode() })
		requireRoundTrip(t, data, decodeSummary, func(m summary) []byte { return m.encode() })
		requireRoundTrip(t, data, decodeChange, func(c loggedChange) []byte { return appendChange(nil, c) })
		requireRoundTrip(t, data, func(b []byte) ([]Record, error) { return decodeIndexValue(nil, b) },
			func(records []Record) []byte { return appendIndexValue(nil, records) })
		requireRoundTrip(t, data, func(b []byte) (storedExtent, error) {
			stored, err := decodeExtent([]Record{{Header: b}})
			stored.record = Record{}
			return stored, err
		}, func(stored storedExtent) []byte { return stored.encodeHeader() })
	})
}

func FuzzEntryChecksums(f *testing.F) {
	f.Add("key", []byte("header"), []byte("shard"), uint16(30), byte(1))
	f.Fuzz(func(t *testing.T, key string, header, shard []byte, offset uint16, mask byte) {
		const position, salt = 1000, 7
		isIntact := func(data []byte, position uint64) bool {
			decoded, valid := decodeEntry(data, position, salt)
			return valid && decoded.isShardValid() && decoded.key == key && string(decoded.shard) == string(shard)
		}
		if len(key) > MaxKeySize || len(header) > MaxHeaderSize {
			t.Skip("the key or header exceeds its limit")
		}
		put := newPutEntry(recordTable, key, Record{Header: header}, shard)
		encoded := appendEntry(nil, &put, position, salt)
		require.LessOrEqual(t, len(encoded), put.getMaxSize())
		require.True(t, isIntact(encoded, position))
		require.False(t, isIntact(encoded, position+1))
		require.False(t, isIntact(encoded[:int(offset)%len(encoded)], position))
		require.False(t, isIntact(shard, position))
		encoded[int(offset)%len(encoded)] ^= mask
		require.Equal(t, mask == 0, isIntact(encoded, position))
	})
}
