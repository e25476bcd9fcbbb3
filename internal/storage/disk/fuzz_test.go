package disk

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/storage/log"
)

// requireRoundTrip checks that a value that decode accepts survives encoding.
func requireRoundTrip[T any](t *testing.T, data []byte, decode func([]byte) (T, error), encode func(T) []byte) {
	if expected, err := decode(data); err == nil {
		actual, err := decode(encode(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func getFirstCopy(encoded []byte) []byte { return encoded[:len(encoded)/2] }

func encodeIdentityBody(content identityContent) []byte {
	decoded, _ := decodeMetafileCopy(getFirstCopy(content.encode()))
	return decoded.body
}

func FuzzDecoders(f *testing.F) {
	f.Add(getFirstCopy(encodeMetafile(format.Version1, []byte("body"))))
	f.Add(encodeIdentityBody(identityContent{versions: format.Versions{Disk: format.Newest, Cluster: format.Oldest}}))
	f.Add((&catalog{spans: []log.Span{{Start: 1, End: 2}}, history: history{runs: []run{{3, 4}}}}).encode())
	f.Add((&summary{usage: []segmentUsage{{Span: log.Span{Start: 1, End: 2}}}}).encode())
	f.Add(appendIndexValue(nil, []Record{{Header: []byte("header")}}))
	f.Add(appendChange(nil, loggedChange{Change{Key: "key"}, 1}))
	f.Add((&storedExtent{}).encodeHeader())
	f.Fuzz(func(t *testing.T, data []byte) {
		requireRoundTrip(t, data, decodeMetafileCopy, func(m metafile) []byte { return getFirstCopy(encodeMetafile(m.version, m.body)) })
		requireRoundTrip(t, data, func(b []byte) (identityContent, error) { return decodeIdentityContent(format.Newest, b) }, encodeIdentityBody)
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
