// Package testbytes generates reproducible test data.
package testbytes

import (
	"encoding/binary"
	"math/rand/v2"
)

// Generate returns the first size bytes of the pseudorandom stream of seed.
func Generate(seed, size int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(seed))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data)
	return data
}
