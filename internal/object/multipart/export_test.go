package multipart

import (
	"context"

	"skerry/internal/object/codec"
)

// BeginCompletion runs a completion until the upload has left the open state, as
// on a server that then stalls. commit continues it up to the object's write.
func (c *Coordinator) BeginCompletion(ctx context.Context, request CompleteRequest) (commit func() error, err error) {
	etag, err := request.computeETag()
	if err != nil {
		return nil, err
	}
	upload, err := c.getOpenUpload(ctx, request.UploadRef)
	if err != nil {
		return nil, err
	}
	return func() error {
		write := c.beginObjectWrite(ctx, &upload)
		defer write.Tracker.End(true)
		_, _, err := c.commitParts(ctx, &upload, &request, etag, write)
		return err
	}, c.changeUploadState(ctx, &upload, codec.UploadCompleting)
}
