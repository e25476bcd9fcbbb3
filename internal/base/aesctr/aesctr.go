// Package aesctr is AES-256 in counter mode with random access. Its key stream is that of
// cipher.NewCTR with an IV of zeros.
//
// The standard library encrypts one block per instruction, and allocates for each new offset. On
// processors with AVX-512 VAES, this package encrypts four. See journal/large-transfer-cpu.md.
package aesctr

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
)

// KeySize is the size of a key in bytes.
const KeySize = 32

// Cipher is safe for concurrent use.
type Cipher interface {
	// XORKeyStreamAt sets destination to source XOR the key stream from offset, which is not negative.
	// The slices have equal lengths, and overlap entirely or not at all.
	XORKeyStreamAt(destination, source []byte, offset int64)
}

// portableCipher uses the standard library.
type portableCipher struct{ block cipher.Block }

func newPortableCipher(key [KeySize]byte) portableCipher {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(fmt.Sprintf("AES refused KeySize=%d: %v", KeySize, err))
	}
	return portableCipher{block: block}
}

func (c portableCipher) XORKeyStreamAt(destination, source []byte, offset int64) {
	if len(source) == 0 {
		return
	}
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(c.block, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	stream.XORKeyStream(destination, source)
}
