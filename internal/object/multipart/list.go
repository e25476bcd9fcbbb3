package multipart

import (
	"context"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/message"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
)

// ListUploads returns one page of a bucket's open multipart uploads.
func (c *Coordinator) ListUploads(ctx context.Context, request ListUploadsRequest) (UploadListing, error) {
	var listing UploadListing
	identity, err := c.buckets.FindBucketInAnySet(ctx, request.Bucket)
	if err != nil || request.Limit <= 0 {
		return listing, err
	}
	// Disks cannot group common prefixes here: names are escaped, and only some records are open uploads.
	scan := record.ScanRequest{Prefix: recordname.FormatEscapedPrefix(recordname.KindUpload, request.Bucket, request.Prefix), StartAt: request.computeStartName(), Limit: codec.MaxPageEntries}
	var lastKey, lastUploadID string
	for upload, err := range c.scanUploads(ctx, scan) {
		if err != nil {
			return UploadListing{}, err
		}
		commonPrefix, isGrouped := recordio.FindCommonPrefix(upload.Key, request.Prefix, request.Delimiter)
		if upload.State == codec.UploadCompleted || upload.Generation != identity.Generation || isGrouped && commonPrefix == lastKey {
			continue
		}
		if len(listing.Uploads)+len(listing.Prefixes) == min(request.Limit, codec.MaxPageEntries) {
			listing.Truncated, listing.NextKeyMarker, listing.NextUploadIDMarker = true, lastKey, lastUploadID
			break
		}
		if isGrouped {
			listing.Prefixes = append(listing.Prefixes, commonPrefix)
			lastKey, lastUploadID = commonPrefix, ""
		} else {
			listing.Uploads = append(listing.Uploads, upload.Upload)
			lastKey, lastUploadID = upload.Key, upload.UploadID
		}
	}
	return listing, nil
}

// computeStartName returns the smallest upload record name after the markers.
func (r *ListUploadsRequest) computeStartName() string {
	if commonPrefix, found := recordio.FindCommonPrefix(r.KeyMarker, r.Prefix, r.Delimiter); found {
		return message.ComputePrefixEnd(recordname.FormatEscapedPrefix(recordname.KindUpload, r.Bucket, commonPrefix))
	}
	markerName := recordname.UploadRef{Bucket: r.Bucket, Key: r.KeyMarker, UploadID: r.UploadIDMarker}.FormatName(recordname.KindUpload)
	if r.UploadIDMarker == "" {
		return message.ComputePrefixEnd(markerName)
	}
	return markerName + "\x00"
}
