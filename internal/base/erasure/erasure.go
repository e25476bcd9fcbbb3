// Package erasure provides systematic Reed-Solomon codes that share one total
// shard count and differ in their data shard count.
package erasure

import (
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"skerry/internal/base/buffer"
)

// MaxShards is the largest supported total shard count.
const MaxShards = 16

var (
	// ErrTooFewShards reports fewer shards than the code's data shard count.
	ErrTooFewShards = errors.New("too few shards to decode")
	// ErrInvalidShards reports shard counts, sizes or indexes that do not match the code.
	ErrInvalidShards = errors.New("shards do not match the erasure code")
)

// Codec encodes and decodes shards. It is safe for concurrent use, starts no
// goroutines, and inverts the matrix of each erasure pattern only once.
type Codec struct {
	totalShards int
	encoders    []func() reedsolomon.Encoder // by data shard count; built on first use
}

// NewCodec returns a Codec for totalShards shards, from 1 to MaxShards.
func NewCodec(totalShards int) *Codec {
	if totalShards < 1 || totalShards > MaxShards {
		panic(fmt.Sprintf("totalShards=%d is outside [1, %d]", totalShards, MaxShards))
	}
	c := &Codec{totalShards: totalShards, encoders: make([]func() reedsolomon.Encoder, totalShards+1)}
	for dataShards := 1; dataShards <= totalShards; dataShards++ {
		c.encoders[dataShards] = sync.OnceValue(func() reedsolomon.Encoder {
			encoder, err := reedsolomon.New(dataShards, totalShards-dataShards, reedsolomon.WithMaxGoroutines(1))
			if err != nil {
				panic(fmt.Sprintf("dataShards=%d, totalShards=%d: %v", dataShards, totalShards, err))
			}
			return encoder
		})
	}
	return c
}

// ShardSize returns the size of each shard of size bytes of data.
func ShardSize(size, dataShards int) int { return (size + dataShards - 1) / dataShards }

// Encode returns all shards of data, which must not be empty and is not
// modified. The shards alias backing, which comes from buffer.Get.
func (c *Codec) Encode(data []byte, dataShards int) (shards [][]byte, backing []byte) {
	backing = buffer.Get(c.totalShards * ShardSize(len(data), dataShards))
	copy(backing, data)
	return c.EncodeInPlace(backing, len(data), dataShards), backing
}

// EncodeInPlace returns all shards of backing[:size] without copying it. It
// overwrites the following bytes with padding and parity, so backing must have
// room for every shard.
func (c *Codec) EncodeInPlace(backing []byte, size, dataShards int) [][]byte {
	shardSize := ShardSize(size, dataShards)
	clear(backing[size : dataShards*shardSize])
	shards := make([][]byte, c.totalShards)
	for index := range shards {
		end := (index + 1) * shardSize
		shards[index] = backing[end-shardSize : end : end]
	}
	if err := c.encoders[dataShards]().Encode(shards); err != nil {
		panic(fmt.Sprintf("encode size=%d, dataShards=%d: %v", size, dataShards, err))
	}
	return shards
}

// Decode returns the size bytes that shards encode, in a new slice. Missing
// shards are nil. It does not modify shards.
func (c *Codec) Decode(shards [][]byte, dataShards, size int) ([]byte, error) {
	shardSize, err := c.validateShards(shards, dataShards)
	if err != nil {
		return nil, err
	}
	if shardSize != ShardSize(size, dataShards) {
		return nil, fmt.Errorf("shardSize=%d, dataShards=%d, size=%d: %w", shardSize, dataShards, size, ErrInvalidShards)
	}
	data := make([]byte, dataShards*shardSize)
	var working [][]byte
	for index, shard := range shards[:dataShards] {
		output := data[index*shardSize : (index+1)*shardSize]
		if len(shard) > 0 {
			copy(output, shard)
			continue
		}
		if working == nil {
			working = append(working, shards...)
		}
		working[index] = output[:0] // The library decodes into spare capacity.
	}
	if working != nil {
		if err := c.encoders[dataShards]().ReconstructData(working); err != nil {
			return nil, fmt.Errorf("decode dataShards=%d: %w", dataShards, err)
		}
	}
	return data[:size], nil
}

// Reconstruct returns the data or parity shard at index, in a buffer from
// buffer.Get. Missing shards are nil. It does not modify shards.
func (c *Codec) Reconstruct(shards [][]byte, dataShards, index int) ([]byte, error) {
	shardSize, err := c.validateShards(shards, dataShards)
	if err != nil {
		return nil, err
	}
	if index < 0 || index >= c.totalShards {
		return nil, fmt.Errorf("index=%d, totalShards=%d: %w", index, c.totalShards, ErrInvalidShards)
	}
	output := buffer.Get(shardSize)
	if len(shards[index]) > 0 {
		copy(output, shards[index])
		return output, nil
	}
	working := append([][]byte(nil), shards...)
	working[index] = output[:0]
	required := make([]bool, c.totalShards)
	required[index] = true
	if err := c.encoders[dataShards]().ReconstructSome(working, required); err != nil {
		return nil, fmt.Errorf("reconstruct index=%d, dataShards=%d: %w", index, dataShards, err)
	}
	return output, nil
}

// validateShards returns the common size of the shards that are present.
func (c *Codec) validateShards(shards [][]byte, dataShards int) (int, error) {
	if len(shards) != c.totalShards || dataShards < 1 || dataShards > c.totalShards {
		return 0, fmt.Errorf("shardCount=%d, dataShards=%d, totalShards=%d: %w",
			len(shards), dataShards, c.totalShards, ErrInvalidShards)
	}
	shardSize, presentCount := 0, 0
	for index, shard := range shards {
		if len(shard) == 0 {
			continue
		}
		if presentCount > 0 && len(shard) != shardSize {
			return 0, fmt.Errorf("shard index=%d: size=%d, expected %d: %w", index, len(shard), shardSize, ErrInvalidShards)
		}
		shardSize = len(shard)
		presentCount++
	}
	if presentCount < dataShards {
		return 0, fmt.Errorf("presentCount=%d, dataShards=%d: %w", presentCount, dataShards, ErrTooFewShards)
	}
	return shardSize, nil
}
