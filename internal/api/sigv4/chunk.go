package sigv4

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"
)

const (
	maxChunkLineBytes = 512
	maxTrailerLines   = 16
)

// chunkReader decodes aws-chunked framing in constant memory:
//
//	SIZE[;chunk-signature=HEX] CRLF DATA CRLF ... 0[;chunk-signature=HEX] CRLF [NAME:VALUE CRLF]... CRLF
type chunkReader struct {
	authorization Authorization // seed advances to the last verified signature
	source        *bufio.Reader
	trailer       http.Header
	digest        hash.Hash // of the current chunk; nil if chunks are unsigned
	claimed       string    // signature of the current chunk
	remaining     int64     // unread data bytes of the current chunk
	started       bool
	err           error
}

func newChunkReader(a *Authorization, body io.Reader, trailer http.Header) *chunkReader {
	c := &chunkReader{authorization: *a, source: bufio.NewReaderSize(body, maxChunkLineBytes), trailer: trailer}
	if a.payloadHash != streamingUnsignedTrailer {
		c.digest = sha256.New()
	}
	return c
}

func (c *chunkReader) Read(p []byte) (int, error) {
	if c.err == nil && c.remaining == 0 {
		c.err = c.startChunk()
	}
	if c.err != nil {
		return 0, c.err
	}
	n, err := c.source.Read(p[:min(int64(len(p)), c.remaining)])
	c.remaining -= int64(n)
	if c.digest != nil {
		c.digest.Write(p[:n])
	}
	c.err = rejectEOF(err)
	return n, c.err
}

// startChunk verifies the previous chunk and reads the next chunk's header.
// It returns io.EOF after a valid final chunk and trailer.
func (c *chunkReader) startChunk() error {
	if c.started {
		if err := c.finishChunk(); err != nil {
			return err
		}
	}
	c.started = true
	line, err := c.readLine()
	if err != nil {
		return rejectEOF(err)
	}
	var sizeText string
	sizeText, c.claimed, _ = strings.Cut(line, ";chunk-signature=")
	size, err := strconv.ParseUint(sizeText, 16, 63)
	if err != nil {
		return fmt.Errorf("%w: the chunk size is not a hexadecimal number", ErrMalformedChunk)
	}
	c.remaining = int64(size)
	if size > 0 {
		return nil
	}
	if err := c.verifyChunk(); err != nil {
		return err
	}
	if err := c.readTrailer(); err != nil {
		return err
	}
	return io.EOF
}

func (c *chunkReader) finishChunk() error {
	line, err := c.readLine()
	if err != nil {
		return rejectEOF(err)
	}
	if line != "" {
		return fmt.Errorf("%w: a chunk is longer than its declared size", ErrMalformedChunk)
	}
	return c.verifyChunk()
}

func (c *chunkReader) verifyChunk() error {
	return c.verifySignature(algorithm+"-PAYLOAD", string(c.authorization.seed[:]), EmptyPayloadHash)
}

// verifySignature checks c.claimed against c.digest and advances the signature chain.
func (c *chunkReader) verifySignature(kind string, extraLines ...string) error {
	if c.digest == nil {
		return nil
	}
	a := &c.authorization
	a.seed = a.key.signDigest(kind, a.timestamp, c.digest.Sum(nil), extraLines...)
	c.digest.Reset()
	if !a.seed.matches(c.claimed) {
		return ErrSignatureMismatch
	}
	return nil
}

// readTrailer reads to the end of the body. It skips empty lines, which minio-go inserts.
func (c *chunkReader) readTrailer() error {
	c.claimed = ""
	for range maxTrailerLines {
		line, err := c.readLine()
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if line != "" {
			if err := c.addTrailerLine(line); err != nil {
				return err
			}
		}
		if err == nil {
			continue
		}
		if !c.authorization.HasTrailer() {
			return nil
		}
		return c.verifySignature(algorithm+"-TRAILER", string(c.authorization.seed[:]))
	}
	return fmt.Errorf("%w: the trailer exceeds %d lines", ErrMalformedChunk, maxTrailerLines)
}

func (c *chunkReader) addTrailerLine(line string) error {
	name, value, found := strings.Cut(line, ":")
	if !found || !c.authorization.HasTrailer() {
		return fmt.Errorf("%w: unexpected data after the final chunk", ErrMalformedChunk)
	}
	name, value = strings.ToLower(name), strings.TrimSpace(value)
	if name == "x-amz-trailer-signature" {
		c.claimed = value
		return nil
	}
	if c.digest != nil {
		c.digest.Write([]byte(name + ":" + value + "\n"))
	}
	if c.trailer != nil {
		c.trailer.Add(name, value)
	}
	return nil
}

func (c *chunkReader) readLine() (string, error) {
	line, err := c.source.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		return "", fmt.Errorf("%w: a line exceeds %d bytes", ErrMalformedChunk, maxChunkLineBytes)
	}
	return strings.TrimSuffix(strings.TrimSuffix(string(line), "\n"), "\r"), err
}

// rejectEOF converts io.EOF for reads that precede the final chunk.
func rejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: the body ends before the final chunk", ErrMalformedChunk)
	}
	return err
}
