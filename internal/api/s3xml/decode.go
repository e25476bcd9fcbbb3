// Package s3xml decodes S3's XML documents in bounded memory, and encodes the elements that several of them share.
package s3xml

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"

	"skerry/internal/object/codec"
)

const (
	maxXMLDepth    = 8
	maxXMLElements = 10 * codec.MaxPartCount
	// encoding/xml builds a whole token before returning it, at up to 30 bytes of memory
	// for each byte of a tag, so the limit on a token must apply to its input.
	maxXMLTokenBytes = 16 << 10
	maxXMLAttributes = 8 // of one element
)

// ErrMalformed reports a document that is invalid or exceeds a limit.
var ErrMalformed = errors.New("malformed XML body")

// DecodeDocument is xml.Unmarshal for untrusted data. Its errors wrap ErrMalformed.
func DecodeDocument[Document any](data []byte, document *Document) error {
	input := &limitedXMLInput{Reader: bytes.NewReader(data)}
	decoder := xml.NewTokenDecoder(&limitedTokenReader{input: input, source: xml.NewDecoder(input)})
	if err := decoder.Decode(document); err != nil {
		return fmt.Errorf("%w: %.200v", ErrMalformed, err)
	}
	if err := decoder.Decode(new(struct{})); !errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: markup follows the root element", ErrMalformed)
	}
	return nil
}

// limitedXMLInput enforces maxXMLTokenBytes. xml.Decoder reads an io.ByteReader only through ReadByte.
type limitedXMLInput struct {
	*bytes.Reader
	tokenBytes int
}

func (l *limitedXMLInput) ReadByte() (byte, error) {
	l.tokenBytes++
	if l.tokenBytes > maxXMLTokenBytes {
		return 0, fmt.Errorf("a tag or text exceeds %d bytes", maxXMLTokenBytes)
	}
	return l.Reader.ReadByte()
}

// limitedTokenReader enforces maxXMLDepth, maxXMLElements and maxXMLAttributes.
type limitedTokenReader struct {
	input               *limitedXMLInput
	source              *xml.Decoder
	depth, elementCount int
}

func (l *limitedTokenReader) Token() (xml.Token, error) {
	l.input.tokenBytes = 0
	token, err := l.source.RawToken()
	switch token := token.(type) {
	case xml.StartElement:
		if len(token.Attr) > maxXMLAttributes {
			return nil, fmt.Errorf("an element has more than %d attributes", maxXMLAttributes)
		}
		l.depth++
		l.elementCount++
	case xml.EndElement:
		l.depth--
	}
	if l.depth > maxXMLDepth || l.elementCount > maxXMLElements {
		return nil, fmt.Errorf("the document exceeds %d levels or %d elements", maxXMLDepth, maxXMLElements)
	}
	return token, err
}
