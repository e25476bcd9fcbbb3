package s3api

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"skerry/internal/api/admission"
	"skerry/internal/object"
	"skerry/internal/object/codec"
)

const (
	// maxXMLBytes holds 10,000 parts with checksums, or 1,000 keys of maximum length.
	maxXMLBytes    = 8 << 20
	maxXMLDepth    = 8
	maxXMLElements = 10 * codec.MaxPartCount
	// encoding/xml builds a whole token before returning it, at up to 30 bytes of memory
	// for each byte of a tag, so the limit on a token must apply to its input.
	maxXMLTokenBytes = 16 << 10
	maxXMLAttributes = 8 // of one element

	xmlContentType       = "application/xml"
	xmlTimeFormat        = "2006-01-02T15:04:05.000Z"
	xmlNamespace         = "http://s3.amazonaws.com/doc/2006-03-01/"
	standardStorageClass = "STANDARD"
	nullVersionID        = "null"
)

var errMalformedXML = errors.New("malformed XML body")

// textElement is an element whose name is not fixed.
type textElement struct {
	XMLName xml.Name
	Text    string `xml:",chardata"`
}

// readXML decodes the request body into document, after verifying its checksums.
func readXML[Document any](r *request, document *Document) error {
	body, err := r.openBody()
	if err != nil {
		return err
	}
	return readXMLFrom(r, body, document)
}

func readXMLFrom[Document any](r *request, body object.Body, document *Document) error {
	if body.Size > maxXMLBytes {
		return &http.MaxBytesError{Limit: maxXMLBytes}
	}
	limited := http.MaxBytesReader(r.writer, io.NopCloser(body.Reader), maxXMLBytes)
	body.Reader = &documentReader{source: limited, request: r, reservedBytes: maxSmallBytes}
	data, err := body.ReadAll()
	if err != nil {
		return err
	}
	return decodeXML(data, document)
}

// documentReader reserves the memory of a buffered body as its bytes arrive, not when they are announced.
type documentReader struct {
	source                   io.Reader
	request                  *request
	readBytes, reservedBytes int64
}

func (d *documentReader) Read(p []byte) (int, error) {
	if d.readBytes > d.reservedBytes {
		d.reservedBytes = 2 * d.readBytes
		if err := d.request.reserveBuffers(admission.Documents, d.reservedBytes); err != nil {
			return 0, err
		}
	}
	n, err := d.source.Read(p)
	d.readBytes += int64(n)
	return n, err
}

func decodeXML[Document any](data []byte, document *Document) error {
	input := &limitedXMLInput{Reader: bytes.NewReader(data)}
	decoder := xml.NewTokenDecoder(&limitedTokenReader{input: input, source: xml.NewDecoder(input)})
	if err := decoder.Decode(document); err != nil {
		return fmt.Errorf("%w: %.200v", errMalformedXML, err)
	}
	if err := decoder.Decode(new(struct{})); !errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: markup follows the root element", errMalformedXML)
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

// writeXML answers 200 with document as the content of the element rootName.
func writeXML[Document any](r *request, rootName string, document Document) error {
	encoded := bytes.NewBufferString(xml.Header)
	root := xml.StartElement{Name: xml.Name{Space: xmlNamespace, Local: rootName}}
	if err := xml.NewEncoder(encoded).EncodeElement(document, root); err != nil {
		return fmt.Errorf("encode %s: %w", rootName, err)
	}
	if encoded.Len() > admission.TransferReservationBytes {
		if err := r.reserveBuffers(admission.Documents, int64(encoded.Len())); err != nil {
			return err
		}
	}
	return r.writeEncodedXML(http.StatusOK, encoded.Bytes())
}

// formatXMLTime has whole seconds, as in S3, so that a listing agrees with the Last-Modified header.
func formatXMLTime(t time.Time) string {
	return t.UTC().Truncate(time.Second).Format(xmlTimeFormat)
}

func quoteETag(etag string) string { return `"` + etag + `"` }

// xmlETag is a quoted ETag. It has S3's &quot;, which clients without an XML
// parser expect, where encoding/xml would write &#34;.
type xmlETag struct {
	Escaped string `xml:",innerxml"`
}

// newXMLETag takes an ETag of package object, which has only hexadecimal digits and hyphens.
func newXMLETag(etag string) xmlETag { return xmlETag{"&quot;" + etag + "&quot;"} }
