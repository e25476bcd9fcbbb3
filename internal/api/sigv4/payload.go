package sigv4

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
)

// IsChunked reports whether the body has aws-chunked framing.
func (a *Authorization) IsChunked() bool {
	return a.payloadHash == streamingSigned || a.HasTrailer()
}

// HasTrailer reports whether trailing headers may follow the last chunk.
func (a *Authorization) HasTrailer() bool {
	return a.payloadHash == streamingSignedTrailer || a.payloadHash == streamingUnsignedTrailer
}

// AllowsEmptyBody reports whether a body of no bytes matches the signature.
func (a *Authorization) AllowsEmptyBody() bool {
	return a.payloadHash == EmptyPayloadHash || a.payloadHash == UnsignedPayload
}

// OpenPayload returns a reader of the decoded body. It streams, so its bytes
// are authentic only once it has returned io.EOF. By then it has added the
// trailing headers to trailer, unless that is nil.
func (a *Authorization) OpenPayload(body io.Reader, trailer http.Header) (io.Reader, error) {
	if a.payloadHash == UnsignedPayload {
		return body, nil
	}
	if a.IsChunked() {
		return newChunkReader(a, body, trailer), nil
	}
	expected, err := hex.DecodeString(a.payloadHash)
	if err != nil || len(expected) != sha256.Size {
		return nil, ErrInvalidHash
	}
	return &hashReader{body, sha256.New(), expected}, nil
}

// hashReader replaces io.EOF with ErrHashMismatch if the body has an unexpected digest.
type hashReader struct {
	body     io.Reader
	digest   hash.Hash
	expected []byte
}

func (h *hashReader) Read(p []byte) (int, error) {
	n, err := h.body.Read(p)
	h.digest.Write(p[:n])
	if errors.Is(err, io.EOF) && !bytes.Equal(h.digest.Sum(nil), h.expected) {
		// io.ReadFull discards an error that accompanies the last bytes.
		return 0, ErrHashMismatch
	}
	return n, err
}
