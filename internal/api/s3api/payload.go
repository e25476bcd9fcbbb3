package s3api

import (
	"bufio"
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"

	"skerry/internal/api/apierror"
	"skerry/internal/api/s3header"
	"skerry/internal/object"
	"skerry/internal/object/s3error"
)

const (
	decodedLengthHeader = "X-Amz-Decoded-Content-Length"
	trailerHeader       = "X-Amz-Trailer"
	// chunkStartBytes covers the longest match of chunkStartPattern.
	chunkStartBytes = 32
)

var chunkStartPattern = regexp.MustCompile(`^[[:xdigit:]]{1,16}(\r\n|;chunk-)`)

// openBody is openPayload plus the x-amz-checksum-* header or trailer.
func (r *request) openBody() (object.Body, error) {
	body, trailer, err := r.openPayload()
	if err == nil {
		err = r.attachChecksum(&body, trailer)
	}
	return body, err
}

// openPayload returns the authenticated and decoded body with its Content-MD5.
// trailer is filled when the body reaches io.EOF, and is nil if there can be none.
func (r *request) openPayload() (body object.Body, trailer http.Header, err error) {
	if body.Size, err = r.parsePayloadSize(); err != nil {
		return body, nil, err
	}
	if text := r.header.Get("Content-Md5"); text != "" {
		body.ContentMD5, err = base64.StdEncoding.DecodeString(text)
		if err != nil || len(body.ContentMD5) != md5.Size {
			return body, nil, apierror.New(http.StatusBadRequest, "InvalidDigest", "Content-MD5 %q is not a base64 MD5 digest", text)
		}
	}
	body.Watch = r.body.watch
	var source io.Reader = &r.body
	if r.body.prefetched != nil {
		source = bytes.NewReader(r.body.prefetched)
	}
	if !r.authorization.IsChunked() && s3header.HasChunkedEncoding(r.header) {
		if source, err = refuseChunkFraming(source); err != nil {
			return body, nil, err
		}
	}
	if r.authorization.HasTrailer() {
		trailer = make(http.Header, 1)
	}
	if body.Reader, err = r.authorization.OpenPayload(source, trailer); err != nil {
		return body, nil, err
	}
	if trailer != nil || r.http.ContentLength < 0 {
		body.Reader = &trailerChecker{source: body.Reader, request: r.http, trailer: trailer}
	}
	return body, trailer, nil
}

// parsePayloadSize returns the decoded size of the body, or -1 if it is unknown.
func (r *request) parsePayloadSize() (int64, error) {
	count, err := parseCount(decodedLengthHeader, r.header.Get(decodedLengthHeader), -1)
	decodedSize := int64(count)
	if err != nil || r.authorization.IsChunked() || r.http.ContentLength < 0 {
		return decodedSize, err
	}
	if decodedSize >= 0 && decodedSize != r.http.ContentLength {
		return 0, fmt.Errorf("%w: x-amz-decoded-content-length=%d differs from Content-Length=%d, but x-amz-content-sha256 has no STREAMING value",
			s3error.ErrInvalidArgument, decodedSize, r.http.ContentLength)
	}
	return r.http.ContentLength, nil
}

// refuseChunkFraming handles Content-Encoding: aws-chunked with a signature that declares no
// framing. The header alone is no reason to refuse: MinIO stores it, and tools that copy from
// MinIO send it with the decoded data.
func refuseChunkFraming(source io.Reader) (io.Reader, error) {
	buffered := bufio.NewReaderSize(source, chunkStartBytes)
	start, err := buffered.Peek(chunkStartBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if chunkStartPattern.Match(start) {
		return nil, fmt.Errorf("%w: an aws-chunked body requires a STREAMING value in x-amz-content-sha256", s3error.ErrInvalidArgument)
	}
	return buffered, nil
}

// trailerChecker replaces io.EOF with an error if the body ends with a trailer that nothing verifies.
type trailerChecker struct {
	source  io.Reader
	request *http.Request
	trailer http.Header // of the aws-chunked encoding
}

func (c *trailerChecker) Read(p []byte) (int, error) {
	n, err := c.source.Read(p)
	if !errors.Is(err, io.EOF) {
		return n, err
	}
	if len(c.request.Trailer) > 0 {
		return 0, apierror.NewUnsupported("an HTTP trailer outside the aws-chunked encoding")
	}
	declaredName := http.CanonicalHeaderKey(c.request.Header.Get(trailerHeader))
	for name, values := range c.trailer {
		if name != declaredName || len(values) > 1 {
			return 0, apierror.New(http.StatusBadRequest, "MalformedTrailerError", "trailer %q is repeated, or is not declared in x-amz-trailer", name)
		}
	}
	return n, err
}

// checkEmptyBody refuses a body that the operation would ignore, and the digest of such a body.
func (r *request) checkEmptyBody() error {
	if r.http.ContentLength == 0 && r.authorization.AllowsEmptyBody() && r.header["Content-Md5"] == nil {
		return nil
	}
	body, _, err := r.openPayload()
	if err != nil {
		return err
	}
	body.Reader = http.MaxBytesReader(r.writer, io.NopCloser(body.Reader), 0)
	_, err = body.ReadAll()
	return err
}

// checkBodyFraming refuses an upload without Content-Length and Transfer-Encoding, whose body HTTP takes to be empty.
func (r *request) checkBodyFraming() error {
	if r.operation.class.isUpload() && r.connection != nil && r.http.ContentLength == 0 && r.header["Content-Length"] == nil {
		return apierror.New(http.StatusLengthRequired, "MissingContentLength", "an upload needs Content-Length or Transfer-Encoding: chunked")
	}
	return nil
}
