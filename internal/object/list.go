package object

import (
	"context"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/message"
	"skerry/internal/kv/record"
	"skerry/internal/object/bucket"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
)

// ListObjects returns one page of a bucket's objects and common prefixes.
func (s *Store) ListObjects(ctx context.Context, request ListRequest) (listing Listing, err error) {
	var page record.ScanPage
	namePrefix := recordname.FormatObject(request.Bucket, "")
	if codec.HasBucketSyntax(request.Bucket) && request.Limit > 0 {
		scan := record.ScanRequest{Prefix: namePrefix + request.Prefix, Delimiter: request.Delimiter, Limit: min(request.Limit, codec.MaxPageEntries)}
		scan.OmitsDeleteMarkers = true
		scan.StartAt = namePrefix + request.After + "\x00"
		// A common prefix is listed only if it sorts after the marker.
		if commonPrefix, found := recordio.FindCommonPrefix(request.After, request.Prefix, request.Delimiter); found {
			scan.StartAt = message.ComputePrefixEnd(namePrefix + commonPrefix)
		}
		err = s.buckets.RunInScope(ctx, request.Bucket, bucket.AllKeys, func() (err error) {
			page, err = s.records.ScanPage(ctx, scan)
			return err
		})
		if err != nil {
			return Listing{}, err
		}
	}
	entries := page.Entries
	if len(entries) == 0 {
		// Any object proves that the bucket exists, and so does an open scope.
		if !page.IsScopeOpen {
			_, err = s.buckets.GetBucket(ctx, request.Bucket)
		}
		return Listing{}, err
	}
	listing.Truncated = page.IsTruncated
	listing.Objects = make([]codec.Summary, 0, len(entries))
	for index := range entries {
		entry := &entries[index]
		key := entry.Key.Name[len(namePrefix):]
		if listing.Truncated {
			listing.NextMarker = key
		}
		if entry.IsPrefix {
			listing.Prefixes = append(listing.Prefixes, key)
			continue
		}
		summary, err := codec.DecodeSummary(key, &entry.Value, request.IncludesMetadata)
		if err != nil {
			return Listing{}, err
		}
		listing.Objects = append(listing.Objects, summary)
	}
	return listing, nil
}
