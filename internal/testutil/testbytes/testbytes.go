// Package testbytes generates reproducible test data.
package testbytes

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// Generate returns the first size bytes of the pseudorandom stream of seed.
func Generate(seed, size int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(seed))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data)
	return data
}

// RequireRoundTrip checks that a value that decode accepts survives encoding.
func RequireRoundTrip[T any](t *testing.T, data []byte, decode func([]byte) (T, error), encode func(T) []byte) {
	if expected, err := decode(data); err == nil {
		actual, err := decode(encode(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
