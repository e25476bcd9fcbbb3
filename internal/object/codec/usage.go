package codec

import (
	"strings"

	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/record"
	"skerry/internal/storage/disk"
)

// Usage is what a bucket stores, without parity.
// Each version counts as an object, unless it is a delete marker.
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

// MeasureRecord is a disk.MeasureFunc with one account for the objects of each bucket, one for their older versions, and one for its parts.
// The name of an account is the beginning of its records' names: their kind and their bucket.
func MeasureRecord(name string, newest revisioned.Record) (account string, size int64) {
	account, _, hasKey := strings.Cut(name, "\x00")
	if !hasKey || newest.Flags&(revisioned.Tombstone|revisioned.DeleteMarker) != 0 || !recordname.GetKind(name).GetProperties().HoldsData {
		return "", 0
	}
	// An undecodable record counts as empty. Reads of it report the error.
	if value, err := record.ParseValue(newest); err == nil {
		if value.Head != nil && value.Head.IsCurrentInRow {
			return "", 0
		}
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
