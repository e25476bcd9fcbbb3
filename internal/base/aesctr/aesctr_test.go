package aesctr

import (
	"bytes"
	"crypto/aes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func listCiphers(key [KeySize]byte) map[string]Cipher {
	return map[string]Cipher{"selected": New(key), "portable": newPortableCipher(key)}
}

// encryptByDefinition encrypts one counter block for each byte.
func encryptByDefinition(t *testing.T, key [KeySize]byte, plaintext []byte, offset int64) []byte {
	block, err := aes.NewCipher(key[:])
	require.NoError(t, err)
	ciphertext := make([]byte, len(plaintext))
	var counter, keyStream [aes.BlockSize]byte
	for index := range plaintext {
		position := uint64(offset) + uint64(index)
		binary.BigEndian.PutUint64(counter[8:], position/aes.BlockSize)
		block.Encrypt(keyStream[:], counter[:])
		ciphertext[index] = plaintext[index] ^ keyStream[position%aes.BlockSize]
	}
	return ciphertext
}

func TestKeyStreamMatchesDefinition(t *testing.T) {
	const marginSize = 64
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	for size := range 1100 {
		var key [KeySize]byte
		_, _ = source.Read(key[:])
		original := make([]byte, size+2*marginSize)
		_, _ = source.Read(original)
		start := random.IntN(marginSize)
		plaintext := original[start : start+size]
		// The range crosses a power of two, so that the counter carries into each of its bytes.
		offset := max(0, int64(1)<<random.IntN(63)-random.Int64N(int64(size)+1))
		expected := bytes.Clone(original)
		copy(expected[start:], encryptByDefinition(t, key, plaintext, offset))

		for name, cipher := range listCiphers(key) {
			actual := bytes.Clone(original)
			destination := actual[start : start+size]
			cipher.XORKeyStreamAt(destination, destination, offset)
			require.Equal(t, expected, actual, "in place: cipher=%s, size=%d, offset=%d", name, size, offset)
			clear(destination)
			cipher.XORKeyStreamAt(destination, plaintext, offset)
			require.Equal(t, expected, actual, "cipher=%s, size=%d, offset=%d", name, size, offset)
		}
	}
}

func BenchmarkXORKeyStreamAt(b *testing.B) {
	for _, size := range []int{300, 4 << 10, 1 << 20} {
		data := make([]byte, size)
		for name, cipher := range listCiphers([KeySize]byte{}) {
			b.Run(fmt.Sprintf("%s/%d", name, size), func(b *testing.B) {
				b.SetBytes(int64(size))
				for b.Loop() {
					cipher.XORKeyStreamAt(data, data, 8)
				}
			})
		}
	}
}
