package object

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"skerry/internal/object/codec"
)

func TestHashingEndsBeforeTheConsumerReusesItsBuffer(t *testing.T) {
	data := make([]byte, 7*hashChunkBytes+13)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	md5Sum := md5.Sum(data)
	checksum := sha256.Sum256(data)
	for _, bufferSize := range []int{1000, hashChunkBytes, hashChunkBytes + 1, 3 * hashChunkBytes, len(data), len(data) + 1} {
		body := Body{Reader: iotest.HalfReader(bytes.NewReader(data)), Size: int64(len(data)), Algorithm: codec.ChecksumSHA256}
		reader := newHashingReader(bodyReader{Body: body}, nil, false)
		reused := make([]byte, bufferSize)
		var received []byte
		var err error
		for err == nil {
			var count int
			count, err = reader.Read(reused)
			received = append(received, reused[:count]...)
			clear(reused)
		}
		require.ErrorIs(t, err, io.EOF)
		require.True(t, bytes.Equal(data, received), "bufferSize=%d", bufferSize)
		require.Equal(t, hex.EncodeToString(md5Sum[:]), reader.info.ETag, "bufferSize=%d", bufferSize)
		require.Equal(t, checksum[:], reader.info.Checksum.Value, "bufferSize=%d", bufferSize)
	}
}

func TestCopyReusesOnlyAnETagThatIsTheMD5OfItsBytes(t *testing.T) {
	sum := md5.Sum([]byte("abc"))
	etag := hex.EncodeToString(sum[:])
	whole := Object{Info: codec.Info{ETag: etag, Size: 3}, Length: 3}
	require.Equal(t, sum[:], whole.findMD5())
	partial := Object{Info: codec.Info{ETag: etag, Size: 3}, Length: 2}
	require.Nil(t, partial.findMD5())
	multipart := Object{Info: codec.Info{ETag: etag + "-1", Size: 3}, Length: 3}
	require.Nil(t, multipart.findMD5())
}
