package multipart

import (
	"context"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/message"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
)

// recordsPerResult sizes the scans of a listing. Where common prefixes have more uploads than
// this, scans shrink until each finds one prefix, and the listing skips the rest of it.
const recordsPerResult = 32

// ListUploads returns one page of a bucket's open multipart uploads.
func (c *Coordinator) ListUploads(ctx context.Context, request ListUploadsRequest) (UploadListing, error) {
	identity, err := c.buckets.FindBucketInAnySet(ctx, request.Bucket)
	if err != nil || request.Limit <= 0 {
		return UploadListing{}, err
	}
	// Disks cannot group common prefixes here: names are escaped, and only some records are open uploads.
	scan := record.ScanRequest{
		Prefix:  recordname.FormatEscapedPrefix(recordname.KindUpload, request.Bucket, request.Prefix),
		StartAt: request.computeStartName(), Limit: codec.MaxPageEntries,
	}
	builder := listingBuilder{request: request, generation: identity.Generation}
	for {
		entries, isTruncated, err := c.records.Scan(ctx, scan)
		if err != nil {
			return UploadListing{}, err
		}
		previousCount := builder.countResults()
		if err := builder.addEntries(entries); err != nil {
			return UploadListing{}, err
		}
		if builder.listing.Truncated || !isTruncated {
			return builder.listing, nil
		}
		// The rest of a common prefix that is already listed is skipped.
		scan.StartAt = max(entries[len(entries)-1].Key.Name+"\x00", builder.request.computeStartName())
		if addedCount := builder.countResults() - previousCount; addedCount > 0 {
			scan.Limit = min(addedCount*recordsPerResult, codec.MaxPageEntries)
		} else {
			scan.Limit = codec.MaxPageEntries
		}
	}
}

// listingBuilder collects a page of results from upload records in ascending order.
type listingBuilder struct {
	request    ListUploadsRequest // its markers follow the latest result
	generation uint64             // of the bucket
	listing    UploadListing
}

func (b *listingBuilder) countResults() int { return len(b.listing.Uploads) + len(b.listing.Prefixes) }

func (b *listingBuilder) addEntries(entries []record.ScanEntry) error {
	request := &b.request
	for _, entry := range entries {
		upload, err := codec.DecodeUpload(entry.Key, entry.Value)
		if err != nil {
			return err
		}
		commonPrefix, isGrouped := recordio.FindCommonPrefix(upload.Key, request.Prefix, request.Delimiter)
		switch {
		case upload.State == codec.UploadCompleted, upload.Generation != b.generation:
		case isGrouped && commonPrefix == request.KeyMarker:
		case b.countResults() == min(request.Limit, codec.MaxPageEntries):
			b.listing.Truncated = true
			b.listing.NextKeyMarker, b.listing.NextUploadIDMarker = request.KeyMarker, request.UploadIDMarker
			return nil
		case isGrouped:
			b.listing.Prefixes = append(b.listing.Prefixes, commonPrefix)
			request.KeyMarker, request.UploadIDMarker = commonPrefix, ""
		default:
			b.listing.Uploads = append(b.listing.Uploads, upload.Upload)
			request.KeyMarker, request.UploadIDMarker = upload.Key, upload.UploadID
		}
	}
	return nil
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
