package object

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"

	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

// ReadAll returns the body after verifying its size and digests. The caller must bound Reader.
func (b Body) ReadAll() ([]byte, error) {
	reader := bodyReader{Body: b}
	data, err := io.ReadAll(&reader)
	if err == nil {
		_, err = reader.verifyInline(data)
	}
	return data, err
}

// bodyReader enforces the declared size of a Body and MaxPutBytes.
type bodyReader struct {
	Body
	readBytes int64
}

func (r *bodyReader) Read(p []byte) (int, error) {
	count, err := r.Reader.Read(p)
	r.readBytes += int64(count)
	switch {
	case r.readBytes > codec.MaxPutBytes:
		return 0, fmt.Errorf("%w of %d bytes", s3error.ErrEntityTooLarge, codec.MaxPutBytes)
	case errors.Is(err, io.ErrUnexpectedEOF):
		return 0, fmt.Errorf("%w: input ended after %d bytes", s3error.ErrIncompleteBody, r.readBytes)
	case r.Size >= 0 && (r.readBytes > r.Size || isEndOfStream(err) && r.readBytes < r.Size):
		return 0, fmt.Errorf("%w: read %d bytes, expected %d", s3error.ErrIncompleteBody, r.readBytes, r.Size)
	default:
		return count, err
	}
}

func isEndOfStream(err error) bool {
	return err == io.EOF //nolint:errorlint // An error that wraps io.EOF is a failure.
}

// readHead fills head or reads to the end of the body. Unlike io.ReadFull, it
// never drops an error that accompanies the last bytes.
func (r *bodyReader) readHead(head []byte) (isComplete bool, err error) {
	for r.readBytes < int64(len(head)) && err == nil {
		_, err = r.Read(head[r.readBytes:])
	}
	if isEndOfStream(err) {
		return true, nil
	}
	return false, err
}

// verifyDigests compares a completely read body with the client's expectations.
// checksumHash is nil for ChecksumNone.
func (r *bodyReader) verifyDigests(md5Sum []byte, checksumHash hash.Hash) (codec.Info, error) {
	if r.ContentMD5 != nil && !bytes.Equal(r.ContentMD5, md5Sum) {
		return codec.Info{}, fmt.Errorf("%w: Content-MD5", s3error.ErrBadDigest)
	}
	var etag [2 * md5.Size]byte
	hex.Encode(etag[:], md5Sum)
	info := codec.Info{Size: r.readBytes, ETag: string(etag[:])}
	if checksumHash != nil {
		info.Checksum = codec.Checksum{Algorithm: r.Algorithm, Value: checksumHash.Sum(nil)}
	}
	if r.GetExpectedChecksum == nil {
		return info, nil
	}
	expected, err := r.GetExpectedChecksum()
	if err == nil && expected != nil && !bytes.Equal(expected, info.Checksum.Value) {
		err = fmt.Errorf("%w: %v", s3error.ErrBadDigest, r.Algorithm)
	}
	return info, err
}

// verifyInline is verifyDigests for a body that is in memory.
func (r *bodyReader) verifyInline(data []byte) (codec.Info, error) {
	md5Sum, checksumHash := md5.Sum(data), r.Algorithm.NewHash()
	if checksumHash != nil {
		checksumHash.Write(data)
	}
	return r.verifyDigests(md5Sum[:], checksumHash)
}
