package object

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"skerry/internal/base/buffer"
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
	case r.readBytes > MaxPutBytes:
		return 0, fmt.Errorf("%w of %d bytes", ErrEntityTooLarge, MaxPutBytes)
	case errors.Is(err, io.ErrUnexpectedEOF):
		return 0, fmt.Errorf("%w: input ended after %d bytes", ErrIncompleteBody, r.readBytes)
	case r.Size >= 0 && (r.readBytes > r.Size || isEndOfStream(err) && r.readBytes < r.Size):
		return 0, fmt.Errorf("%w: read %d bytes, expected %d", ErrIncompleteBody, r.readBytes, r.Size)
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
func (r *bodyReader) verifyDigests(md5Sum []byte, checksumHash hash.Hash) (Info, error) {
	if r.ContentMD5 != nil && !bytes.Equal(r.ContentMD5, md5Sum) {
		return Info{}, fmt.Errorf("%w: Content-MD5", ErrBadDigest)
	}
	var etag [2 * md5.Size]byte
	hex.Encode(etag[:], md5Sum)
	info := Info{Size: r.readBytes, ETag: string(etag[:])}
	if checksumHash != nil {
		info.Checksum = Checksum{Algorithm: r.Algorithm, Value: checksumHash.Sum(nil)}
	}
	if r.GetExpectedChecksum == nil {
		return info, nil
	}
	expected, err := r.GetExpectedChecksum()
	if err == nil && expected != nil && !bytes.Equal(expected, info.Checksum.Value) {
		err = fmt.Errorf("%w: %v", ErrBadDigest, r.Algorithm)
	}
	return info, err
}

// verifyInline is verifyDigests for a body that is in memory.
func (r *bodyReader) verifyInline(data []byte) (Info, error) {
	md5Sum, checksumHash := md5.Sum(data), r.Algorithm.newHash()
	if checksumHash != nil {
		checksumHash.Write(data)
	}
	return r.verifyDigests(md5Sum[:], checksumHash)
}

const (
	hashChunkBytes  = 256 << 10
	hashQueueLength = 4
)

// hashingReader hashes a large body on other goroutines while its consumer encodes
// and sends it. It returns io.EOF only if the digests are as expected.
type hashingReader struct {
	body         bodyReader
	source       io.Reader
	md5Hash      hash.Hash
	checksumHash hash.Hash
	chunks       chan<- []byte // input of the first hashing stage; nil after stopHashing
	hashed       <-chan []byte // closed when the last stage has finished
	info         Info          // valid after io.EOF
	err          error
}

// newHashingReader returns a reader of head followed, unless isComplete, by the
// rest of body. The caller must call stopHashing.
func newHashingReader(body bodyReader, head []byte, isComplete bool) *hashingReader {
	chunks := make(chan []byte, hashQueueLength)
	r := &hashingReader{body: body, source: bytes.NewReader(head), md5Hash: md5.New(), checksumHash: body.Algorithm.newHash(), chunks: chunks}
	if !isComplete {
		r.source = io.MultiReader(r.source, &r.body)
	}
	r.hashed = startHashStage(r.md5Hash, chunks, r.checksumHash == nil)
	if r.checksumHash != nil {
		r.hashed = startHashStage(r.checksumHash, r.hashed, true)
	}
	return r
}

// startHashStage writes each chunk of input to digest, then forwards it, or recycles it if isLast.
func startHashStage(digest hash.Hash, input <-chan []byte, isLast bool) <-chan []byte {
	output := make(chan []byte, 1)
	go func() {
		defer close(output)
		for chunk := range input {
			digest.Write(chunk)
			if isLast {
				buffer.Put(chunk)
			} else {
				output <- chunk
			}
		}
	}()
	return output
}

func (r *hashingReader) Read(p []byte) (count int, err error) {
	if r.err != nil {
		return 0, r.err
	}
	count, r.err = r.source.Read(p)
	// The consumer may reuse p at once, so the stages receive copies.
	for chunk := range slices.Chunk(p[:count], hashChunkBytes) {
		r.chunks <- append(buffer.Get(len(chunk))[:0], chunk...)
	}
	if isEndOfStream(r.err) {
		r.stopHashing()
		if r.info, err = r.body.verifyDigests(r.md5Hash.Sum(nil), r.checksumHash); err != nil {
			r.err = err
		}
	}
	return count, r.err
}

// stopHashing waits for the hashing stages to exit. It is idempotent.
func (r *hashingReader) stopHashing() {
	if r.chunks != nil {
		close(r.chunks)
		r.chunks = nil
	}
	<-r.hashed
}
