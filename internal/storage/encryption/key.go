package encryption

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
)

// KeySize is the size in bytes of a master key and of a data key.
const KeySize = 32

// ErrWrongKey means that none of the master keys has wrapped a data key.
var ErrWrongKey = errors.New("the disk is encrypted under a key that is not in the configuration; restore secrets.encryption_key")

// GenerateDataKey returns the key of a new disk.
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

// WrapKey encrypts dataKey, so that it can be stored on the disk that it protects.
func WrapKey(masterKey, dataKey []byte) ([]byte, error) {
	aead, err := NewAEAD(masterKey)
	if err != nil {
		return nil, err
	}
	return aead.Seal(nil, nil, dataKey, nil), nil
}

// UnwrapKey returns the data key, and the index of the master key that has wrapped it.
func UnwrapKey(masterKeys [][]byte, wrapped []byte) (dataKey []byte, keyIndex int, err error) {
	for index, masterKey := range masterKeys {
		aead, err := NewAEAD(masterKey)
		if err != nil {
			return nil, 0, err
		}
		if dataKey, err := aead.Open(nil, nil, wrapped, nil); err == nil {
			return dataKey, index, nil
		}
	}
	return nil, 0, ErrWrongKey
}
