package s3api

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"skerry/internal/api/apierror"
	"skerry/internal/api/s3xml"
	"skerry/internal/format/recordname"
	"skerry/internal/object/bucket"
	"skerry/internal/object/cors"
	"skerry/internal/object/lifecycle"
)

// bucketConfiguration is a kind of XML document that a bucket stores as the client sent it.
type bucketConfiguration[Document any] struct {
	kind       recordname.Kind
	rootName   string
	absentCode string // the S3 error code for a bucket without the document
	maxBytes   int64
	parse      func([]byte) (*Document, error)
	// decodeStored also accepts the documents of earlier releases.
	decodeStored func([]byte) (*Document, error)
}

var (
	corsConfiguration = bucketConfiguration[cors.Configuration]{
		kind: recordname.KindCORS, rootName: "CORSConfiguration", absentCode: "NoSuchCORSConfiguration",
		maxBytes: cors.MaxDocumentBytes, parse: cors.Parse, decodeStored: cors.Parse,
	}
	lifecycleConfiguration = bucketConfiguration[lifecycle.Configuration]{
		kind: recordname.KindLifecycle, rootName: "LifecycleConfiguration", absentCode: "NoSuchLifecycleConfiguration",
		maxBytes: lifecycle.MaxDocumentBytes, parse: lifecycle.Parse, decodeStored: lifecycle.ParseStored,
	}
)

// loadDocument returns nil if bucketName has no document.
func (c bucketConfiguration[Document]) loadDocument(ctx context.Context, buckets *bucket.Catalog, bucketName string) (*Document, error) {
	data, err := buckets.GetBucketConfiguration(ctx, bucketName, c.kind)
	if err != nil || data == nil {
		return nil, err
	}
	return c.parseStored(data)
}

func (c bucketConfiguration[Document]) parseStored(data []byte) (*Document, error) {
	document, err := c.decodeStored(data)
	if err != nil {
		// The cause is not wrapped, because it is no error of this client.
		return nil, fmt.Errorf("parse the stored %s: %s", c.rootName, err.Error())
	}
	return document, nil
}

// writeDocument answers with the stored data, which is nil if the bucket has no document.
func (c bucketConfiguration[Document]) writeDocument(r *request, data []byte) error {
	if data == nil {
		return apierror.New(http.StatusNotFound, c.absentCode, "the bucket has no %s", c.rootName)
	}
	document, err := c.parseStored(data)
	if err != nil {
		return err
	}
	return writeXML(r, c.rootName, document)
}

// storeDocument replaces the document of the request's bucket. nil deletes it.
func (c bucketConfiguration[Document]) storeDocument(r *request, data []byte) error {
	defer r.options.Configurations.AnnounceChange(r.ctx, r.bucket) // A write that fails may have been applied too.
	return r.buckets.SetBucketConfiguration(r.ctx, r.bucket, c.kind, data)
}

func (r *request) readBoundedBody(maxBytes int64) ([]byte, error) {
	body, err := r.openBody()
	if err != nil {
		return nil, err
	}
	body.Reader = http.MaxBytesReader(r.writer, io.NopCloser(body.Reader), maxBytes)
	return body.ReadAll()
}

// readBoundedXML returns a body that is safe to pass to package strictxml.
func (r *request) readBoundedXML(maxBytes int64) ([]byte, error) {
	data, err := r.readBoundedBody(maxBytes)
	if err != nil {
		return nil, err
	}
	// s3xml.DecodeDocument applies the limits that bound the memory of a parser.
	return data, s3xml.DecodeDocument(data, new(struct{}))
}

// readRequest returns the valid document in the body of r.
func (c bucketConfiguration[Document]) readRequest(r *request) (data []byte, document *Document, err error) {
	if data, err = r.readBoundedXML(c.maxBytes); err != nil {
		return nil, nil, err
	}
	document, err = c.parse(data)
	return data, document, err
}
