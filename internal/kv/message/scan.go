package message

import (
	"strings"

	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
)

// MaxScanKeyCount bounds a reply that is mostly tombstones.
const MaxScanKeyCount = 4096

// ScanRequest asks a disk for its keys in order.
type ScanRequest struct {
	Prefix, StartAt string
	// After a committed live key that contains Delimiter behind Prefix, the disk
	// skips the other keys of that common prefix.
	Delimiter    string
	LiveKeyLimit int
	// IsListing requires a voting disk. It sends only the newest revision of a key, unless that is a committed tombstone.
	IsListing bool
	// MoveNumber, unless it is 0, restricts a listing to the keys that this move exports.
	MoveNumber uint64
	// OmitsDeleteMarkers makes a listing treat a committed record with revisioned.DeleteMarker like a tombstone.
	OmitsDeleteMarkers bool
}

// Append appends the encoding of r to b.
func (r *ScanRequest) Append(b []byte) []byte {
	b = wire.AppendString(wire.AppendString(wire.AppendString(b, r.Prefix), r.StartAt), r.Delimiter)
	b = wire.AppendInt(b, min(r.LiveKeyLimit, MaxScanKeyCount))
	b = wire.AppendBool(b, r.IsListing)
	return wire.AppendBool(wire.AppendUvarint(b, r.MoveNumber), r.OmitsDeleteMarkers)
}

// ReadScanRequest decodes a value written by ScanRequest.Append.
func ReadScanRequest(d *wire.Decoder) ScanRequest {
	return ScanRequest{
		Prefix: d.Text(), StartAt: d.Text(), Delimiter: d.Text(), LiveKeyLimit: d.Int(MaxScanKeyCount), IsListing: d.Bool(),
		MoveNumber: d.Uvarint(), OmitsDeleteMarkers: d.Len() > 0 && d.Bool(),
	}
}

// GetAbsenceFlags returns the flags of which each keeps a record from being listed.
func (r *ScanRequest) GetAbsenceFlags() revisioned.Flags {
	if r.OmitsDeleteMarkers {
		return revisioned.Tombstone | revisioned.DeleteMarker
	}
	return revisioned.Tombstone
}

// FindCommonPrefix returns key up to and including the first Delimiter behind Prefix.
func (r *ScanRequest) FindCommonPrefix(key string) (commonPrefix string, found bool) {
	if r.Delimiter == "" || !strings.HasPrefix(key, r.Prefix) {
		return "", false
	}
	index := strings.Index(key[len(r.Prefix):], r.Delimiter)
	if index < 0 {
		return "", false
	}
	return key[:len(r.Prefix)+index+len(r.Delimiter)], true
}

// ComputePrefixEnd returns the smallest key above all keys with prefix, or "" if there is none.
func ComputePrefixEnd(prefix string) string {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			return prefix[:index] + string([]byte{prefix[index] + 1})
		}
	}
	return ""
}

// DecodeScanRequest decodes the body of an rpc.ScanRecords request.
func DecodeScanRequest(body []byte) (*ScanRequest, error) {
	d := wire.NewDecoder(body)
	request := ReadScanRequest(d)
	return &request, d.Err()
}
