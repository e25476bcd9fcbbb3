package codec

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/extent"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/s3error"
	"skerry/internal/storage/disk"
)

func convertToValue(write record.Write) record.Value {
	return record.Value{ETag: write.ETag, Meta: write.Meta, Data: write.Data, DataSize: len(write.Data), HasExtents: write.HasExtents}
}

func buildMultipartObject(partCount, extentsPerPart int) (ObjectRecord, []Part, []extent.Extent) {
	random := rand.New(rand.NewPCG(1, 2))
	stored := ObjectRecord{HasExtentMap: true, UploadDataID: extent.DataID{7}}
	stored.PartCount, stored.Checksum = partCount, Checksum{ChecksumSHA256, make([]byte, 32), partCount}
	var extents []extent.Extent
	parts := make([]Part, partCount)
	for index := range parts {
		parts[index] = Part{Number: index + 1, Checksum: Checksum{Algorithm: ChecksumSHA256, Value: bytes.Repeat([]byte{byte(index)}, 32)}}
		for range extentsPerPart {
			id := disk.ExtentID{0: 7, 14: byte(len(extents) >> 8), 15: byte(len(extents))}
			extents = append(extents, extent.Extent{ID: id, Size: 1 + random.Int64N(extent.MaxSize), DataShards: 12})
			parts[index].Size += extents[len(extents)-1].Size
		}
	}
	stored.Size, stored.Content = extent.SumSizes(extents), EncodeExtentMap(parts, ChecksumSHA256, extents)
	return stored, parts, extents
}

func TestInlineMetaHasStableEncoding(t *testing.T) {
	stored := ObjectRecord{Content: make([]byte, 4096)}
	stored.Size, stored.ContentType = 4096, "application/octet-stream"
	stored.Checksum = Checksum{Algorithm: ChecksumCRC32, Value: []byte{0xaa, 0xbb, 0xcc, 0xdd}}
	write := stored.Encode(recordname.KindObject)
	assert.Equal(t, "01802001aabbccdd000100", hex.EncodeToString(write.Meta))

	write.Meta[0]++
	_, err := DecodeObject(convertToValue(write))
	assert.ErrorIs(t, err, wire.ErrMalformed, "unknown format version")
}

func TestLargestObjectFitsItsRecord(t *testing.T) {
	stored, _, _ := buildMultipartObject(MaxPartCount, 6)
	stored.ContentType = strings.Repeat("t", maxHeaderBytes)
	stored.User = slices.Repeat([]Pair{{Name: "n"}}, MaxUserMetadataBytes)
	for index := range MaxObjectTagCount {
		stored.Tags = append(stored.Tags, Pair{strings.Repeat(string('𝒜'+rune(index)), maxTagNameLength), strings.Repeat("𝒜", maxTagValueLength)})
	}
	require.NoError(t, stored.Validate())
	write := stored.Encode(recordname.KindObject)
	assert.LessOrEqual(t, len(write.Meta), record.MaxMetaSize)
	assert.LessOrEqual(t, len(write.Data), record.MaxDataSize)
	decoded, err := DecodeObject(convertToValue(write))
	require.NoError(t, err)
	assert.Equal(t, stored, decoded)
}

func TestExtentMapLocatesPartsAndRanges(t *testing.T) {
	stored, parts, extents := buildMultipartObject(100, 2)
	parsed, err := stored.ParseExtentMap()
	require.NoError(t, err)
	for index, expected := range parts {
		part, offset := parsed.GetPart(index)
		require.Equal(t, expected, part)
		require.Equal(t, extent.SumSizes(extents[:2*index]), offset)
	}
	for index := 1; index < len(extents); index++ {
		boundary := extent.SumSizes(extents[:index])
		for _, selected := range []struct{ First, Last int64 }{{boundary - 1, boundary - 1}, {boundary - 1, boundary}, {boundary, stored.Size - 1}} {
			offset := selected.First
			for offset <= selected.Last {
				next, err := parsed.FindSpan(offset, selected.Last+1-offset)
				require.NoError(t, err)
				firstIndex := slices.Index(extents, next.Extents[0])
				require.Equal(t, extents[firstIndex:][:len(next.Extents)], next.Extents)
				require.Equal(t, offset, extent.SumSizes(extents[:firstIndex])+next.Offset)
				require.LessOrEqual(t, next.Offset+next.Length, extent.SumSizes(next.Extents))
				offset += next.Length
			}
			require.Equal(t, selected.Last+1, offset)
		}
	}
}

func computeDigest(algorithm ChecksumAlgorithm, data []byte) Checksum {
	digest := algorithm.NewHash()
	digest.Write(data)
	return Checksum{Algorithm: algorithm, Value: digest.Sum(nil)}
}

func TestChecksumsMatchStandardCheckValues(t *testing.T) {
	for name, expected := range map[string]string{
		"crc32":     "cbf43926",
		"CRC32C":    "e3069283",
		"CRC64NVME": "ae8b14860a799888",
		"SHA1":      "f7c3bc1d808e04732adf679965ccc34ca7ae3441",
		"SHA256":    "15e2b0d3c33891ebb0f1ef609ec419420c20e320ce94c65fbc8c3312448eb225",
	} {
		algorithm, err := ParseChecksumAlgorithm(name)
		require.NoError(t, err)
		checksum := computeDigest(algorithm, []byte("123456789"))
		assert.Equal(t, expected, hex.EncodeToString(checksum.Value))
		checksum.PartCount = 3
		parsed, err := ParseChecksum(algorithm, checksum.String())
		require.NoError(t, err)
		assert.Equal(t, checksum, parsed)
	}
	for _, malformed := range []string{"", "AAAA", "!!!!!!==", "AAAAAA==-", "AAAAAA==--1"} {
		_, err := ParseChecksum(ChecksumCRC32, malformed)
		assert.ErrorIs(t, err, s3error.ErrBadDigest, malformed)
	}
}

func FuzzCombinedCRCEqualsCRCOfConcatenation(f *testing.F) {
	f.Add([]byte("first"), bytes.Repeat([]byte("second"), 10000), []byte{})
	f.Add([]byte{}, []byte{0}, []byte("third"))
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		for _, algorithm := range []ChecksumAlgorithm{ChecksumCRC32, ChecksumCRC32C, ChecksumCRC64NVME} {
			var parts []Part
			for _, data := range [][]byte{first, second, third} {
				parts = append(parts, Part{Size: int64(len(data)), Checksum: computeDigest(algorithm, data)})
			}
			assert.Equal(t, computeDigest(algorithm, slices.Concat(first, second, third)), CombineChecksums(algorithm, ChecksumFullObject, parts))
		}
	})
}

func FuzzNamesPreserveKeysAndTheirOrder(f *testing.F) {
	f.Add("a", "a\x00")
	f.Add("a\x00\x00", "a\x00\x01")
	f.Add("\x00\x01\xff", "\x00")
	f.Fuzz(func(t *testing.T, key, otherKey string) {
		ref := recordname.UploadRef{Bucket: "bucket", Key: key, UploadID: NewUploadID(time.Unix(1, 0))}
		for recordName, expected := range map[string]recordname.Name{
			recordname.FormatObject("bucket", key): {Kind: recordname.KindObject, UploadRef: recordname.UploadRef{Bucket: "bucket", Key: key}},
			ref.FormatName(recordname.KindUpload):  {Kind: recordname.KindUpload, UploadRef: ref},
			ref.FormatPartName(256):                {Kind: recordname.KindPart, UploadRef: ref, PartNumber: 256},
		} {
			parsed, isValid := recordname.Parse(recordName)
			assert.True(t, isValid)
			assert.Equal(t, expected, parsed)
		}
		name, otherName := ref.FormatName(recordname.KindUpload), recordname.UploadRef{Bucket: "bucket", Key: otherKey, UploadID: ref.UploadID}.FormatName(recordname.KindUpload)
		assert.Equal(t, strings.Compare(key, otherKey), strings.Compare(name, otherName))
		assert.Equal(t, strings.HasPrefix(key, otherKey), strings.HasPrefix(name, recordname.FormatEscapedPrefix(recordname.KindUpload, "bucket", otherKey)))
	})
}

func FuzzDecodeObject(f *testing.F) {
	for _, partCount := range []int{1, 40} {
		stored, _, _ := buildMultipartObject(partCount, 1)
		write := stored.Encode(recordname.KindObject)
		f.Add(write.Meta, write.Data, true)
	}
	f.Fuzz(func(t *testing.T, meta, data []byte, hasExtents bool) {
		stored, err := DecodeObject(convertToValue(record.Write{Meta: meta, Data: data, HasExtents: hasExtents}))
		if err == nil {
			_, err = stored.ListExtents()
		}
		if err != nil {
			require.ErrorIs(t, err, wire.ErrMalformed)
			return
		}
		decoded, err := DecodeObject(convertToValue(stored.Encode(recordname.KindObject)))
		require.NoError(t, err)
		require.Equal(t, stored.Encode(recordname.KindObject).Meta, decoded.Encode(recordname.KindObject).Meta)
		if parsed, err := stored.ParseExtentMap(); err == nil && stored.Size > 0 {
			if next, err := parsed.FindSpan(stored.Size-1, 1); err == nil {
				require.Less(t, next.Offset, extent.SumSizes(next.Extents))
			}
		}
	})
}

func FuzzDecodeBucketAndUpload(f *testing.F) {
	f.Add((&BucketRecord{State: BucketActive, Epoch: 3}).EncodeMeta())
	f.Add((&UploadRecord{State: UploadCompleting, IfMatch: "etag", IfNoneMatch: "*", unknownFields: appendTextField(nil, 100, "optional")}).EncodeMeta())
	f.Add((&UploadRecord{State: UploadCompleted, Object: Info{ETag: "etag-1"}}).EncodeMeta())
	key := record.Key{Name: recordname.UploadRef{Bucket: "bucket", Key: "key", UploadID: NewUploadID(time.Unix(1, 0))}.FormatName(recordname.KindUpload)}
	f.Fuzz(func(t *testing.T, meta []byte) {
		if bucket, err := DecodeBucket(record.Value{Meta: meta}); err == nil {
			decoded, err := DecodeBucket(record.Value{Meta: bucket.EncodeMeta()})
			require.NoError(t, err)
			require.Equal(t, bucket, decoded)
		}
		if upload, err := DecodeUpload(key, record.Value{Meta: meta}); err == nil {
			decoded, err := DecodeUpload(key, record.Value{Meta: upload.EncodeMeta()})
			require.NoError(t, err)
			require.Equal(t, upload.EncodeMeta(), decoded.EncodeMeta())
		}
	})
}

func BenchmarkExtentMapOf10000Parts(b *testing.B) {
	stored, _, _ := buildMultipartObject(MaxPartCount, 1)
	b.Run("findSpan", func(b *testing.B) {
		for b.Loop() {
			parsed, _ := stored.ParseExtentMap()
			if _, err := parsed.FindSpan(stored.Size/2, 64<<10); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("listExtents", func(b *testing.B) {
		for b.Loop() {
			if _, err := stored.ListExtents(); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func TestUnknownFieldsAreKeptUnlessRequired(t *testing.T) {
	meta := new(ObjectRecord).Encode(recordname.KindObject).Meta
	withOptional := appendTextField(slices.Clone(meta), 100, "optional")
	decoded, err := DecodeObject(record.Value{Meta: withOptional})
	require.NoError(t, err)
	require.Equal(t, withOptional, decoded.Encode(recordname.KindObject).Meta)
	_, err = DecodeObject(record.Value{Meta: appendTextField(meta, 101, "required")})
	require.ErrorIs(t, err, wire.ErrMalformed)
}
