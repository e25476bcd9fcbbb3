package object

import (
	"context"
	"errors"
	"io"
	"math"
	"strings"

	"skerry/internal/base/wire"
	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/storage/disk"
)

// ErrQuotaExceeded reports a write that would take its bucket over its quota.
var ErrQuotaExceeded = errors.New("bucket quota exceeded")

// Usage is what a bucket stores, without parity.
type Usage struct {
	ObjectCount int64 `json:"objects"`
	ObjectBytes int64 `json:"bytes"`
	// UploadBytes is the size of the parts of multipart uploads.
	UploadBytes int64 `json:"upload_bytes"`
}

// Add returns the sum of u and other.
func (u Usage) Add(other Usage) Usage {
	u.ObjectCount += other.ObjectCount
	u.ObjectBytes += other.ObjectBytes
	u.UploadBytes += other.UploadBytes
	return u
}

// MeasureRecord is a disk.MeasureFunc with one account for the objects of each bucket, and one for its parts.
// The name of an account is the beginning of its records' names: their kind and their bucket.
func MeasureRecord(name string, newest disk.Record) (account string, size int64) {
	account, _, hasKey := strings.Cut(name, "\x00")
	if !hasKey || newest.Flags&disk.Tombstone != 0 {
		return "", 0
	}
	if kind := recordname.Kind(name[0]); kind != recordname.KindObject && kind != recordname.KindPart {
		return "", 0
	}
	// An undecodable record counts as empty. Reads of it report the error.
	if value, err := record.ParseValue(newest); err == nil {
		size, _ = readSummary(newDecoder(value.Meta))
	}
	return account, size
}

// SumAccounts converts the accounts of MeasureRecord to the usage of each bucket.
func SumAccounts(accounts map[string]disk.Totals) map[string]Usage {
	byBucket := map[string]Usage{}
	for account, totals := range accounts {
		usage := Usage{ObjectCount: totals.KeyCount, ObjectBytes: totals.Bytes}
		if recordname.Kind(account[0]) == recordname.KindPart {
			usage = Usage{UploadBytes: totals.Bytes}
		}
		bucket := account[1:]
		byBucket[bucket] = byBucket[bucket].Add(usage)
	}
	return byBucket
}

// SetQuota limits the bytes of an existing bucket, or removes the limit if maxBytes is nil. A quota
// belongs to the bucket's name, so that a client cannot remove it by creating the bucket again.
func (s *Service) SetQuota(ctx context.Context, bucket string, maxBytes *int64) error {
	if err := s.gate.Require(format.Version2, "a quota"); err != nil {
		return err
	}
	key := s.locateConfiguration(bucket, recordname.KindQuota)
	ctx = s.records.BeginClientWrite(ctx, client.ClientWrite{Key: key})
	if _, err := s.readBucket(ctx, bucket); err != nil {
		return err
	}
	write := record.Write{Delete: true}
	if maxBytes != nil {
		write = record.Write{Meta: wire.AppendUvarint([]byte{formatVersion}, uint64(*maxBytes))}
	}
	_, err := s.records.Write(ctx, key, write)
	return err
}

// ListQuotas returns the limit of each bucket that has one, in bytes.
func (s *Service) ListQuotas(ctx context.Context) (map[string]int64, error) {
	if s.gate.Version() < format.Version2 {
		return nil, nil
	}
	limits := map[string]int64{}
	for entry, err := range s.scanRecords(ctx, record.ScanRequest{Prefix: string(recordname.KindQuota), Limit: MaxPageEntries}) {
		if err != nil {
			return nil, err
		}
		name, _ := recordname.Parse(entry.Key.Name)
		d := newDecoder(entry.Value.Meta)
		limits[name.Bucket] = int64(d.Int(math.MaxInt))
		readTaggedFields(d, nil)
		if err := checkDecoded(d, recordname.KindQuota); err != nil {
			return nil, err
		}
	}
	return limits, nil
}

// applyQuota admits body into bucket. A body of unknown size is checked again at its end.
func (s *Service) applyQuota(ctx context.Context, bucket string, body *Body) error {
	if body.Size < 0 {
		body.Reader = &measuredReader{source: body.Reader, checkSize: func(size int64) error { return s.admitWrite(ctx, bucket, size) }}
	}
	return s.admitWrite(ctx, bucket, max(body.Size, 0))
}

// measuredReader replaces io.EOF with the error of checkSize, if any.
type measuredReader struct {
	source    io.Reader
	checkSize func(size int64) error
	size      int64
}

func (r *measuredReader) Read(p []byte) (int, error) {
	count, err := r.source.Read(p)
	r.size += int64(count)
	if isEndOfStream(err) {
		if refusal := r.checkSize(r.size); refusal != nil {
			return 0, refusal
		}
	}
	return count, err
}
