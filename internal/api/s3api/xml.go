package s3api

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"skerry/internal/object"
)

const (
	// maxXMLBytes holds 10,000 parts with checksums, or 1,000 keys of maximum length.
	maxXMLBytes    = 8 << 20
	maxXMLDepth    = 8
	maxXMLElements = 10 * object.MaxPartCount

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
	size := body.Size
	if size < 0 {
		size = maxXMLBytes
		body.Reader = http.MaxBytesReader(r.writer, io.NopCloser(body.Reader), maxXMLBytes)
	}
	if size > maxXMLBytes {
		return &http.MaxBytesError{Limit: maxXMLBytes}
	}
	if size > transferReservationBytes {
		if err := r.enterGate(r.uploads, size); err != nil {
			return err
		}
	}
	data, err := body.ReadAll()
	if err != nil {
		return err
	}
	return decodeXML(data, document)
}

func decodeXML[Document any](data []byte, document *Document) error {
	tokens := &limitedTokenReader{source: xml.NewDecoder(bytes.NewReader(data))}
	if err := xml.NewTokenDecoder(tokens).Decode(document); err != nil {
		return fmt.Errorf("%w: %.200v", errMalformedXML, err)
	}
	return nil
}

// limitedTokenReader enforces maxXMLDepth and maxXMLElements.
type limitedTokenReader struct {
	source              *xml.Decoder
	depth, elementCount int
}

func (l *limitedTokenReader) Token() (xml.Token, error) {
	token, err := l.source.RawToken()
	switch token.(type) {
	case xml.StartElement:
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
	if encoded.Len() > transferReservationBytes {
		if err := r.enterGate(r.downloads, int64(encoded.Len())); err != nil {
			return err
		}
	}
	return r.writeEncodedXML(http.StatusOK, encoded.Bytes())
}

func formatXMLTime(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

func quoteETag(etag string) string { return `"` + etag + `"` }

// xmlETag is a quoted ETag. It has S3's &quot;, which clients without an XML
// parser expect, where encoding/xml would write &#34;.
type xmlETag struct {
	Escaped string `xml:",innerxml"`
}

// newXMLETag takes an ETag of package object, which has only hexadecimal digits and hyphens.
func newXMLETag(etag string) xmlETag { return xmlETag{"&quot;" + etag + "&quot;"} }
