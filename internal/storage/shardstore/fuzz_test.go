package shardstore

import (
	"testing"

	"skerry/internal/format/revisioned"
	"skerry/internal/testutil/testbytes"
)

func FuzzDecodeExtent(f *testing.F) {
	f.Add((&storedExtent{}).encodeHeader())
	f.Fuzz(func(t *testing.T, data []byte) {
		testbytes.RequireRoundTrip(t, data, func(b []byte) (storedExtent, error) {
			stored, err := decodeExtent([]revisioned.Record{{Header: b}})
			stored.record = revisioned.Record{}
			return stored, err
		}, func(stored storedExtent) []byte { return stored.encodeHeader() })
	})
}
