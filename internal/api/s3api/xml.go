package s3api

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"

	"skerry/internal/api/admission"
	"skerry/internal/api/s3xml"
	"skerry/internal/object"
)

const (
	// maxXMLBytes holds 10,000 parts with checksums, or 1,000 keys of maximum length.
	maxXMLBytes = 8 << 20
	// maxUnreservedResponseBytes holds a page of short keys, within the memory that the connection limit allows for each connection.
	maxUnreservedResponseBytes = 384 << 10

	xmlContentType       = "application/xml"
	xmlNamespace         = "http://s3.amazonaws.com/doc/2006-03-01/"
	standardStorageClass = "STANDARD"
)

var errEmptyDocument = fmt.Errorf("%w: the body is empty", s3xml.ErrMalformed)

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
	if len(data) == 0 {
		return errEmptyDocument
	}
	return s3xml.DecodeDocument(data, document)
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
		if err := d.request.reserveBuffers(d.request.ctx, admission.Documents, d.reservedBytes); err != nil {
			return 0, err
		}
	}
	n, err := d.source.Read(p)
	d.readBytes += int64(n)
	return n, err
}

// writeXML answers 200 with document as the content of the element rootName.
func writeXML[Document any](r *request, rootName string, document Document) error {
	encoded := bytes.NewBufferString(xml.Header)
	root := xml.StartElement{Name: xml.Name{Space: xmlNamespace, Local: rootName}}
	if err := xml.NewEncoder(encoded).EncodeElement(document, root); err != nil {
		return fmt.Errorf("encode %s: %w", rootName, err)
	}
	data := encoded.Bytes()
	if len(data) > maxSmallBytes {
		data = bytes.Clone(data) // The buffer has up to twice that capacity.
	}
	r.releaseTicket() // What remains depends on the client.
	if len(data) > maxUnreservedResponseBytes {
		r.isBulk = true
		if err := r.ticket.ReserveResponse(r.ctx, int64(len(data))); err != nil {
			return err
		}
		if connection := r.connection; connection != nil {
			defer r.options.Admission.WatchResponse(r.ctx, int64(len(data)), func() { _ = connection.Close() })()
		}
	}
	return r.writeEncodedXML(http.StatusOK, data)
}

func quoteETag(etag string) string { return `"` + etag + `"` }
