package object

import (
	"bytes"
	"crypto/md5"
	"hash"
	"io"
	"runtime"
	"sync"

	"skerry/internal/object/codec"
)

const (
	// hashChunkBytes is the most that is received before it is hashed. A Read of no more hashes
	// on its own goroutine, because there is nothing to overlap.
	hashChunkBytes  = 256 << 10
	hashQueueLength = 16
)

// hashingReader hashes a large body in its consumer's buffers. It returns io.EOF only if the
// digests are as expected.
type hashingReader struct {
	body         bodyReader
	source       io.Reader
	md5Hash      hash.Hash   // nil with Body.knownMD5
	checksumHash hash.Hash   // nil for ChecksumNone
	hashes       []hash.Hash // those that are not nil
	info         codec.Info  // valid after io.EOF
	err          error
}

// newHashingReader returns a reader of head followed, unless isComplete, by the rest of body.
func newHashingReader(body bodyReader, head []byte, isComplete bool) *hashingReader {
	r := &hashingReader{body: body, source: bytes.NewReader(head), checksumHash: body.Algorithm.NewHash()}
	if !isComplete {
		r.source = io.MultiReader(r.source, &r.body)
	}
	if body.knownMD5 == nil {
		r.md5Hash = md5.New()
		r.hashes = append(r.hashes, r.md5Hash)
	}
	if r.checksumHash != nil {
		r.hashes = append(r.hashes, r.checksumHash)
	}
	return r
}

// Read fills a p of more than hashChunkBytes completely, unless the body ends or fails.
func (r *hashingReader) Read(p []byte) (count int, err error) {
	if r.err != nil {
		return 0, r.err
	}
	if len(p) > hashChunkBytes {
		count, r.err = r.fillWhileHashing(p)
	} else {
		count, r.err = r.readThenHash(p)
	}
	if isEndOfStream(r.err) {
		r.info, err = r.body.verifyDigests(r.getMD5(), r.checksumHash)
		if err != nil {
			r.err = err
		}
	}
	return count, r.err
}

func (r *hashingReader) getMD5() []byte {
	if r.md5Hash == nil {
		return r.body.knownMD5
	}
	return r.md5Hash.Sum(nil)
}

func (r *hashingReader) readThenHash(p []byte) (int, error) {
	count, err := r.source.Read(p)
	for _, digest := range r.hashes {
		digest.Write(p[:count])
	}
	return count, err
}

// fillWhileHashing runs each hash on its own goroutine, and waits for them because the consumer may reuse p.
func (r *hashingReader) fillWhileHashing(p []byte) (count int, err error) {
	var hashers sync.WaitGroup
	queues := make([]chan []byte, len(r.hashes))
	for index, digest := range r.hashes {
		queues[index] = make(chan []byte, hashQueueLength)
		hashers.Go(func() {
			for chunk := range queues[index] {
				digest.Write(chunk)
				// A hasher that is behind never blocks. Each would keep its processor for 10 ms, and small requests wait for all of them.
				runtime.Gosched()
			}
		})
	}
	for count < len(p) && err == nil {
		var chunkSize int
		chunkSize, err = r.source.Read(p[count:min(len(p), count+hashChunkBytes)])
		for _, queue := range queues {
			queue <- p[count : count+chunkSize]
		}
		count += chunkSize
	}
	for _, queue := range queues {
		close(queue)
	}
	hashers.Wait()
	return count, err
}
