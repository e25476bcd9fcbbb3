package aesctr

import (
	"crypto/aes"
	"crypto/fips140"
	"encoding/binary"
	"fmt"
	"math/bits"

	"golang.org/x/sys/cpu"
)

const (
	roundKeyCount = 15
	wordSize      = 4
	// groupSize is the number of bytes that one iteration of xorGroups processes.
	groupSize = 16 * aes.BlockSize
)

// New returns the fastest Cipher that the processor supports.
func New(key [KeySize]byte) Cipher {
	hasVectorAES := cpu.X86.HasAES && cpu.X86.HasAVX512VAES && cpu.X86.HasAVX512BW
	if !hasVectorAES || fips140.Enabled() {
		return newPortableCipher(key)
	}
	return &vectorCipher{roundKeys: expandKey(key)}
}

// keySchedule holds the round keys as little-endian words.
type keySchedule [roundKeyCount * aes.BlockSize / wordSize]uint32

// vectorCipher uses AVX-512 VAES. No branch and no address depends on the key or the data.
type vectorCipher struct{ roundKeys keySchedule }

// substituteWord applies the S-box to each byte of word.
func substituteWord(word uint32) uint32

// xorGroups processes groupCount > 0 groups. The counter of the first block is blockIndex.
//
//go:noescape
func xorGroups(roundKeys *keySchedule, destination, source *byte, groupCount int, blockIndex int64)

// expandKey is KeyExpansion of FIPS 197.
func expandKey(key [KeySize]byte) (words keySchedule) {
	const keyWordCount = KeySize / wordSize
	for index := range keyWordCount {
		words[index] = binary.LittleEndian.Uint32(key[index*wordSize:])
	}
	for index := keyWordCount; index < len(words); index++ {
		previous := words[index-1]
		switch index % keyWordCount {
		case 0:
			roundConstant := uint32(1) << (index/keyWordCount - 1)
			previous = substituteWord(bits.RotateLeft32(previous, -8)) ^ roundConstant
		case keyWordCount / 2:
			previous = substituteWord(previous)
		}
		words[index] = words[index-keyWordCount] ^ previous
	}
	return words
}

func (c *vectorCipher) XORKeyStreamAt(destination, source []byte, offset int64) {
	if len(destination) != len(source) || offset < 0 {
		panic(fmt.Sprintf("len(destination)=%d, len(source)=%d, offset=%d", len(destination), len(source), offset))
	}
	for len(source) > 0 {
		size := c.xorPrefix(destination, source, offset)
		destination = destination[size:]
		source = source[size:]
		offset += int64(size)
	}
}

// xorPrefix processes all whole groups, or else one partial group, and returns the number of bytes.
func (c *vectorCipher) xorPrefix(destination, source []byte, offset int64) int {
	blockIndex := offset / aes.BlockSize
	skippedSize := offset % aes.BlockSize
	groupCount := len(source) / groupSize
	if skippedSize == 0 && groupCount > 0 {
		xorGroups(&c.roundKeys, &destination[0], &source[0], groupCount, blockIndex)
		return groupCount * groupSize
	}
	var group [groupSize]byte
	copy(group[skippedSize:], source)
	xorGroups(&c.roundKeys, &group[0], &group[0], 1, blockIndex)
	return copy(destination, group[skippedSize:])
}
