package encryption

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"slices"
)

// KeySize is the size in bytes of a master key and of a data key.
const KeySize = 32

// ErrWrongKey means that none of the master keys has wrapped a data key.
var ErrWrongKey = errors.New("the disk is encrypted under a key that is not in the configuration; restore secrets.encryption_key")

// GenerateDataKey returns a random data key.
func GenerateDataKey() []byte {
	key := make([]byte, KeySize)
	rand.Read(key)
	return key
}

// NewAEAD returns AES-GCM with random nonces.
func NewAEAD(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// WrapKeys encrypts dataKeys, so that they can be stored on the disk that they protect.
func WrapKeys(masterKey []byte, dataKeys [][]byte) ([]byte, error) {
	aead, err := NewAEAD(masterKey)
	if err != nil {
		return nil, err
	}
	return aead.Seal(nil, nil, slices.Concat(dataKeys...), nil), nil
}

// UnwrapKeys returns the data keys, and the index of the master key that has wrapped them.
func UnwrapKeys(masterKeys [][]byte, wrapped []byte) (dataKeys [][]byte, keyIndex int, err error) {
	for index, masterKey := range masterKeys {
		aead, err := NewAEAD(masterKey)
		if err != nil {
			return nil, 0, err
		}
		if plaintext, err := aead.Open(nil, nil, wrapped, nil); err == nil {
			return slices.Collect(slices.Chunk(plaintext, KeySize)), index, nil
		}
	}
	return nil, 0, ErrWrongKey
}
