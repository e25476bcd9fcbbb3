package history

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	// MinSize is the smallest body that is unique to its write.
	MinSize = aes.BlockSize
	// PartSize is the size of every part of a multipart upload but the last.
	PartSize = 5 << 20
)

// content describes the body of one write.
type content struct {
	id   uint64
	size int
}

// generatePrefix returns the first length bytes of the body: a key stream derived from id.
func (c content) generatePrefix(length int) []byte {
	var key, counter [aes.BlockSize]byte
	binary.LittleEndian.PutUint64(key[:], c.id)
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // The key size is valid.
	}
	body := make([]byte, length)
	cipher.NewCTR(block, counter[:]).XORKeyStream(body, body)
	return body
}

func computeETag(body []byte, isMultipart bool) string {
	if !isMultipart {
		return fmt.Sprintf("%x", md5.Sum(body))
	}
	var digests []byte
	for part := range slices.Chunk(body, PartSize) {
		digest := md5.Sum(part)
		digests = append(digests, digest[:]...)
	}
	return fmt.Sprintf("%x-%d", md5.Sum(digests), len(digests)/md5.Size)
}
