package codec_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/extent"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
)

func newPackExtent() extent.Extent {
	return extent.Extent{
		ID: extent.NewExtentID(extent.NewDataID()), Size: extent.MaxSize, DataShards: 12, Rotation: 15,
		Coding: extent.Coding{Code: extent.CodeReedSolomon, Set: 1<<31 - 1, UnitSize: extent.MaxUnitSize, Members: 1<<16 - 1},
	}
}

func convertToValue(write record.Write) record.Value {
	return record.Value{ETag: write.ETag, Meta: write.Meta, Data: write.Data, DataSize: len(write.Data), HasExtents: write.HasExtents}
}

func TestLongestPackRangeStaysInMetaAndBoundsReads(t *testing.T) {
	const size = 4 << 20
	packed := codec.PackRange{Pack: newPackExtent(), Offset: extent.MaxSize - 2*size, Length: size}
	checksum := codec.Checksum{Algorithm: codec.ChecksumSHA256, Value: make([]byte, 32)}
	stored := codec.ObjectRecord{Info: codec.Info{Size: size, PartCount: 1, Checksum: checksum}, HasExtentMap: true}
	stored.Content = codec.EncodeExtentMap([]codec.Part{{Number: 1, Size: size, Checksum: checksum}}, checksum.Algorithm, nil)
	parsed, err := stored.ParseExtentMap()
	require.NoError(t, err)
	stored.Content = parsed.ReplaceWithPackRange(packed)

	value := convertToValue(stored.Encode(recordname.KindObject))
	require.False(t, codec.NeedsData(value))
	decoded, err := codec.DecodeObject(value)
	require.NoError(t, err)
	require.Equal(t, &packed, decoded.FindPackRange())
	require.NoError(t, decoded.CheckExtentSizes())
	owned, err := decoded.ListExtents()
	require.NoError(t, err)
	require.Empty(t, owned)

	parsed, err = decoded.ParseExtentMap()
	require.NoError(t, err)
	span, err := parsed.FindSpan(5, size-5)
	require.NoError(t, err)
	require.Equal(t, codec.Span{Extents: []extent.Extent{packed.Pack}, Offset: packed.Offset + 5, Length: size - 5}, span)
	_, err = parsed.FindSpan(5, size-4)
	require.ErrorIs(t, err, wire.ErrMalformed)

	for length := range len(stored.Content) {
		decoded.Content = stored.Content[:length]
		require.Error(t, decoded.CheckExtentSizes(), "length=%d", length)
	}
}

func TestPackRecordRejectsATruncatedManifest(t *testing.T) {
	expected := codec.PackRecord{Extent: newPackExtent(), IsClosed: true, Manifest: []codec.PackMember{
		{ObjectName: recordname.FormatObject("bucket", "a\x00b"), VersionID: record.NullVersionID, Size: 200_000},
		{ObjectName: recordname.FormatObject("other", "key"), VersionID: record.VersionID{Token: 1 << 60, Sequence: 3}, Size: 4 << 20},
	}}
	value := convertToValue(expected.Encode())
	actual, err := codec.DecodePack(value)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	for len(value.Data) > 0 {
		value.Data = value.Data[:len(value.Data)-1]
		_, err := codec.DecodePack(value)
		require.Error(t, err, "dataSize=%d", len(value.Data))
	}
}

func TestPackNameIncludesItsSet(t *testing.T) {
	ref := recordname.PackRef{Set: 35, DataID: extent.NewDataID()}
	parsed, isValid := recordname.Parse(codec.LocatePack(ref).Name)
	require.True(t, isValid)
	require.Equal(t, recordname.Name{Kind: recordname.KindPack, Pack: ref}, parsed)
	for _, name := range []string{"X", ref.FormatName() + "0", "Xffffffff0000000000000000", "X00000000000000000000000G"} {
		_, isValid := recordname.Parse(name)
		require.False(t, isValid, name)
	}
}
