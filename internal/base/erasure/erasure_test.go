package erasure

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/buffer"
	"skerry/internal/testutil/testbytes"
)

func keepShards(shards [][]byte, indexes []int) [][]byte {
	kept := make([][]byte, len(shards))
	for _, index := range indexes {
		kept[index] = shards[index]
	}
	return kept
}

func TestAnyDataShardCountOfShardsDecodes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, totalShards := range []int{1, 4, 16} {
		codec := NewCodec(totalShards)
		for dataShards := 1; dataShards <= totalShards; dataShards++ {
			for _, size := range []int{1, 63, 4096, 70001} {
				expected := testbytes.Generate(0, size)
				shards, backing := codec.Encode(expected, dataShards)
				kept := keepShards(shards, random.Perm(totalShards)[:dataShards])
				original := slices.Clone(kept)

				actual, err := codec.Decode(kept, dataShards, size)
				require.NoError(t, err)
				require.Equal(t, expected, actual)
				for index := range shards {
					shard, err := codec.Reconstruct(kept, dataShards, index)
					require.NoError(t, err)
					require.Equal(t, shards[index], shard)
				}
				require.Equal(t, original, kept)
				buffer.Put(backing)
			}
		}
	}
}

// Shards are stored, so a library upgrade must not change the code's matrix or padding.
func TestEncodingIsStable(t *testing.T) {
	backing := bytes.Repeat([]byte{0xff}, 32)
	NewCodec(16).EncodeInPlace(backing, copy(backing, "skerry!"), 4)
	require.Equal(t, "736b657272792100e81c7d58fb292b0d73025aef1ec2724f7850d2e007b7e867", hex.EncodeToString(backing))
}

func TestInvalidShardsAreRefused(t *testing.T) {
	codec := NewCodec(8)
	shards, _ := codec.Encode(testbytes.Generate(0, 100), 2)

	_, err := codec.Decode(keepShards(shards, []int{5}), 2, 100)
	require.ErrorIs(t, err, ErrTooFewShards)
	_, err = codec.Decode(shards, 2, 101)
	require.ErrorIs(t, err, ErrInvalidShards)
	_, err = codec.Decode(shards, 0, 100)
	require.ErrorIs(t, err, ErrInvalidShards)
	_, err = codec.Decode(shards[:7], 2, 100)
	require.ErrorIs(t, err, ErrInvalidShards)
	_, err = codec.Reconstruct(shards, 2, 8)
	require.ErrorIs(t, err, ErrInvalidShards)
	shards[3] = shards[3][1:]
	_, err = codec.Reconstruct(shards, 2, 0)
	require.ErrorIs(t, err, ErrInvalidShards)
}

func BenchmarkInline(b *testing.B) {
	codec := NewCodec(16)
	for _, size := range []int{1 << 10, 8<<10 + 200, 64 << 10} {
		data := testbytes.Generate(0, size)
		b.Run(fmt.Sprintf("encode/%d", size), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, backing := codec.Encode(data, 4)
				buffer.Put(backing)
			}
		})
		shards, _ := codec.Encode(data, 4)
		parity := keepShards(shards, []int{7, 8, 9, 10})
		b.Run(fmt.Sprintf("decode/%d", size), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := codec.Decode(parity, 4, size); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
