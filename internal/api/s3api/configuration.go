package s3api

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"

	"skerry/internal/api/cors"
	"skerry/internal/format/recordname"
	"skerry/internal/object/bucket"
	"skerry/internal/object/lifecycle"
)

// bucketConfiguration is a kind of XML document that a bucket stores as the client sent it.
type bucketConfiguration[Document any] struct {
	kind       recordname.Kind
	rootName   string
	absentCode string // the S3 error code for a bucket without the document
	maxBytes   int64
	parse      func([]byte) (*Document, error)
	// authorize, if set, checks that the request's access key may cause the effects of a new document.
	authorize func(*request, *Document) error
}

var (
	corsConfiguration = bucketConfiguration[cors.Configuration]{
		kind: recordname.KindCORS, rootName: "CORSConfiguration", absentCode: "NoSuchCORSConfiguration",
		maxBytes: cors.MaxDocumentBytes, parse: cors.Parse,
	}
	lifecycleConfiguration = bucketConfiguration[lifecycle.Configuration]{
		kind: recordname.KindLifecycle, rootName: "LifecycleConfiguration", absentCode: "NoSuchLifecycleConfiguration",
		maxBytes: lifecycle.MaxDocumentBytes, parse: lifecycle.Parse, authorize: (*request).authorizeLifecycleRules,
	}
)

// loadDocument returns nil if bucket has no document.
func (c bucketConfiguration[Document]) loadDocument(ctx context.Context, buckets *bucket.Catalog, name string) (*Document, error) {
	data, err := buckets.GetBucketConfiguration(ctx, name, c.kind)
	if err != nil || data == nil {
		return nil, err
	}
	document, err := c.parse(data)
	if err != nil {
		// The cause is not wrapped, because it is no error of this client.
		return nil, fmt.Errorf("parse the stored %s: %s", c.rootName, err.Error())
	}
	return document, nil
}

func (c bucketConfiguration[Document]) serveGet(r *request) error {
	document, err := c.loadDocument(r.ctx, r.buckets, r.bucket)
	if document == nil {
		return cmp.Or(err, newError(http.StatusNotFound, c.absentCode, "the bucket has no %s", c.rootName))
	}
	return writeXML(r, c.rootName, document)
}

// readBoundedXML returns a body that is safe to pass to package strictxml.
func (r *request) readBoundedXML(maxBytes int64) ([]byte, error) {
	body, err := r.openBody()
	if err != nil {
		return nil, err
	}
	body.Reader = http.MaxBytesReader(r.writer, io.NopCloser(body.Reader), maxBytes)
	data, err := body.ReadAll()
	if err != nil {
		return nil, err
	}
	// decodeXML applies the limits that bound the memory of a parser.
	return data, decodeXML(data, new(struct{}))
}

func (c bucketConfiguration[Document]) servePut(r *request) error {
	data, err := r.readBoundedXML(c.maxBytes)
	if err != nil {
		return err
	}
	document, err := c.parse(data)
	if err != nil {
		return err
	}
	if c.authorize != nil {
		if err := c.authorize(r, document); err != nil {
			return err
		}
	}
	return r.writeEmpty(http.StatusOK, r.buckets.SetBucketConfiguration(r.ctx, r.bucket, c.kind, data))
}

func (c bucketConfiguration[Document]) serveDelete(r *request) error {
	return r.writeEmpty(http.StatusNoContent, r.buckets.SetBucketConfiguration(r.ctx, r.bucket, c.kind, nil))
}
