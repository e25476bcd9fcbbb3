package object

import (
	"context"
	"iter"
	"strings"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/message"
	"skerry/internal/kv/record"
)

// ListObjects returns one page of a bucket's objects and common prefixes.
func (s *Service) ListObjects(ctx context.Context, request ListRequest) (listing Listing, err error) {
	var page record.ScanPage
	namePrefix := recordname.FormatObject(request.Bucket, "")
	if hasBucketSyntax(request.Bucket) && request.Limit > 0 {
		scan := record.ScanRequest{Prefix: namePrefix + request.Prefix, Delimiter: request.Delimiter, Limit: min(request.Limit, MaxPageEntries)}
		scan.StartAt = namePrefix + request.After + "\x00"
		// A common prefix is listed only if it sorts after the marker.
		if commonPrefix, found := findCommonPrefix(request.After, request.Prefix, request.Delimiter); found {
			scan.StartAt = message.ComputePrefixEnd(namePrefix + commonPrefix)
		}
		err = s.runInScope(ctx, request.Bucket, allKeys, func() (err error) {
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
			_, err = s.GetBucket(ctx, request.Bucket)
		}
		return Listing{}, err
	}
	listing.Truncated = page.IsTruncated
	listing.Objects = make([]Summary, 0, len(entries))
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
		summary, err := decodeSummary(key, &entry.Value, request.IncludesMetadata)
		if err != nil {
			return Listing{}, err
		}
		listing.Objects = append(listing.Objects, summary)
	}
	return listing, nil
}

func decodeSummary(key string, value *record.Value, includesMetadata bool) (Summary, error) {
	summary := Summary{Key: key, ETag: value.ETag, ModTime: value.ModTime}
	d := newDecoder(value.Meta)
	summary.Size, summary.Checksum = readSummary(d)
	if !includesMetadata {
		return summary, checkDecoded(d, recordname.KindObject)
	}
	stored, err := decodeObject(*value)
	summary.Metadata = new(stored.Metadata)
	return summary, err
}

func findCommonPrefix(key, prefix, delimiter string) (commonPrefix string, found bool) {
	request := message.ScanRequest{Prefix: prefix, Delimiter: delimiter}
	return request.FindCommonPrefix(key)
}

// ListUploads returns one page of a bucket's open multipart uploads.
func (s *Service) ListUploads(ctx context.Context, request ListUploadsRequest) (UploadListing, error) {
	var listing UploadListing
	identity, err := s.findBucketInAnySet(ctx, request.Bucket)
	if err != nil || request.Limit <= 0 {
		return listing, err
	}
	// Disks cannot group common prefixes here: names are escaped, and only some records are open uploads.
	scan := record.ScanRequest{Prefix: recordname.FormatEscapedPrefix(recordname.KindUpload, request.Bucket, request.Prefix), StartAt: request.computeStartName(), Limit: MaxPageEntries}
	var lastKey, lastUploadID string
	for upload, err := range s.scanUploads(ctx, scan) {
		if err != nil {
			return UploadListing{}, err
		}
		commonPrefix, isGrouped := findCommonPrefix(upload.Key, request.Prefix, request.Delimiter)
		if upload.state == uploadCompleted || upload.generation != identity.generation || isGrouped && commonPrefix == lastKey {
			continue
		}
		if len(listing.Uploads)+len(listing.Prefixes) == min(request.Limit, MaxPageEntries) {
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
	if commonPrefix, found := findCommonPrefix(r.KeyMarker, r.Prefix, r.Delimiter); found {
		return message.ComputePrefixEnd(recordname.FormatEscapedPrefix(recordname.KindUpload, r.Bucket, commonPrefix))
	}
	markerName := UploadRef{Bucket: r.Bucket, Key: r.KeyMarker, UploadID: r.UploadIDMarker}.FormatName(recordname.KindUpload)
	if r.UploadIDMarker == "" {
		return message.ComputePrefixEnd(markerName)
	}
	return markerName + "\x00"
}

// ListBuckets returns, in order, up to limit buckets whose names start with prefix and sort after after.
func (s *Service) ListBuckets(ctx context.Context, prefix, after string, limit int) (buckets []Bucket, truncated bool, err error) {
	for bucket, err := range s.scanBuckets(ctx, prefix, after) {
		if err != nil {
			return nil, false, err
		}
		if bucket.state == bucketDeleted {
			continue
		}
		if len(buckets) >= limit {
			return buckets, true, nil
		}
		buckets = append(buckets, Bucket{Name: bucket.name, Created: bucket.created})
	}
	return buckets, false, nil
}

type namedBucket struct {
	name string
	bucketRecord
}

// scanBuckets yields the records, also of deleted buckets, whose names start with prefix and sort after after.
func (s *Service) scanBuckets(ctx context.Context, prefix, after string) iter.Seq2[namedBucket, error] {
	const namePrefix = string(recordname.KindBucket)
	entries := s.scanRecords(ctx, record.ScanRequest{Prefix: namePrefix + prefix, StartAt: namePrefix + after + "\x00", Limit: MaxPageEntries})
	return decodeEntries(entries, func(key record.Key, value record.Value) (namedBucket, error) {
		bucket, err := decodeBucket(value)
		return namedBucket{name: strings.TrimPrefix(key.Name, namePrefix), bucketRecord: bucket}, err
	})
}
