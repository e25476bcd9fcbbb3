package recordio

import (
	"context"
	"errors"
	"iter"

	"skerry/internal/kv"
	"skerry/internal/kv/message"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

// Scan iterates over all pages of request, which must have no delimiter. An error is the last element.
func Scan(ctx context.Context, records *kv.Store, request record.ScanRequest) iter.Seq2[record.ScanEntry, error] {
	return func(yield func(record.ScanEntry, error) bool) {
		for {
			entries, truncated, err := records.Scan(ctx, request)
			if err != nil {
				yield(record.ScanEntry{}, err)
				return
			}
			for _, entry := range entries {
				if !yield(entry, nil) {
					return
				}
			}
			if !truncated {
				return
			}
			request.StartAt = entries[len(entries)-1].Key.Name + "\x00"
		}
	}
}

// DecodeEntries applies decode to each entry of a scan.
func DecodeEntries[T any](entries iter.Seq2[record.ScanEntry, error], decode func(record.Key, record.Value) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for entry, err := range entries {
			var decoded T
			if err == nil {
				decoded, err = decode(entry.Key, entry.Value)
			}
			if !yield(decoded, err) {
				return
			}
		}
	}
}

// FindCommonPrefix returns the common prefix under which a listing groups key, if any.
func FindCommonPrefix(key, prefix, delimiter string) (commonPrefix string, found bool) {
	request := message.ScanRequest{Prefix: prefix, Delimiter: delimiter}
	return request.FindCommonPrefix(key)
}

// ReadUpload returns the upload record at key, or ErrNoSuchUpload.
func ReadUpload(ctx context.Context, records *kv.Store, key record.Key) (codec.UploadRecord, error) {
	value, err := records.Get(ctx, key, false)
	if errors.Is(err, record.ErrNotFound) {
		err = s3error.ErrNoSuchUpload
	}
	if err != nil {
		return codec.UploadRecord{}, err
	}
	return codec.DecodeUpload(key, value)
}
