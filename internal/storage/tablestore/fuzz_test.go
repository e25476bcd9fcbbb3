package tablestore

import (
	"testing"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/log"
	"skerry/internal/testutil/testbytes"
)

func FuzzDecoders(f *testing.F) {
	f.Add((&catalog{spans: []log.Span{{Start: 1, End: 2}}, history: history{runs: []run{{3, 4}}}}).encode())
	f.Add((&summary{usage: []segmentUsage{{Span: log.Span{Start: 1, End: 2}}}}).encode())
	f.Add(appendIndexValue(nil, []revisioned.Record{{Header: []byte("header")}}))
	f.Add(append([]byte(packedRowPrefix), make([]byte, 64)...))
	f.Add(appendChange(nil, loggedChange{revisioned.Change{Key: "key"}, 1}))
	f.Add(make([]byte, 16))
	f.Fuzz(func(t *testing.T, data []byte) {
		testbytes.RequireRoundTrip(t, data, decodeCatalog, func(c catalog) []byte { return c.encode() })
		testbytes.RequireRoundTrip(t, data, decodeSummary, func(m summary) []byte { return m.encode() })
		testbytes.RequireRoundTrip(t, data, decodeChange, func(c loggedChange) []byte { return appendChange(nil, c) })
		testbytes.RequireRoundTrip(t, data, func(b []byte) ([]revisioned.Record, error) { return decodeIndexValue(nil, b) },
			func(records []revisioned.Record) []byte { return appendIndexValue(nil, records) })
	})
}
