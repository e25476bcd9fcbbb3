package replica

import (
	"slices"
	"strings"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/format/errcode"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/storage/disk"
)

const (
	// MaxScanKeyCount and maxScanBytes bound a reply that is mostly tombstones or large headers.
	MaxScanKeyCount = 4096
	maxScanBytes    = 1 << 20
	// maxOmittedKeyCount bounds the time that one reply spends on tombstones.
	maxOmittedKeyCount = 1 << 16
)

// ScanRequest asks a disk for its keys in order.
type ScanRequest struct {
	Prefix, StartAt string
	// After a committed live key that contains Delimiter behind Prefix, the disk
	// skips the other keys of that common prefix.
	Delimiter    string
	LiveKeyLimit int
	// IsListing requires a voting disk. It sends only the newest version of a key, unless that is a committed tombstone.
	IsListing bool
	// MoveNumber, unless it is 0, restricts a listing to the keys that this move exports.
	MoveNumber uint64
}

// Append appends the encoding of r to b.
func (r *ScanRequest) Append(b []byte) []byte {
	b = wire.AppendString(wire.AppendString(wire.AppendString(b, r.Prefix), r.StartAt), r.Delimiter)
	b = wire.AppendInt(b, min(r.LiveKeyLimit, MaxScanKeyCount))
	b = wire.AppendBool(b, r.IsListing)
	return wire.AppendUvarint(b, r.MoveNumber)
}

func readScanRequest(d *wire.Decoder) ScanRequest {
	return ScanRequest{
		Prefix: d.Text(), StartAt: d.Text(), Delimiter: d.Text(), LiveKeyLimit: d.Int(MaxScanKeyCount), IsListing: d.Bool(),
		MoveNumber: d.Uvarint(),
	}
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

func decodeScanRequest(body []byte) (*ScanRequest, error) {
	d := wire.NewDecoder(body)
	request := readScanRequest(d)
	return &request, d.Err()
}

func (r *replica) handleScan(c call, body []byte) error {
	request, err := decodeScanRequest(body)
	if err == nil {
		r.serve(c, func() ([]byte, error) { return r.answerScan(request) })
	}
	return err
}

func (r *replica) answerScan(request *ScanRequest) ([]byte, error) {
	switch {
	case request.IsListing && !r.isVoting.Load():
		return nil, errcode.NotVoting
	case request.MoveNumber != 0:
		return r.scanExportedKeys(request)
	}
	return r.scanKeys(request)
}

func (r *replica) scanKeys(request *ScanRequest) ([]byte, error) {
	const typicalEntryBytes = 256
	reply := r.appendSourceState(buffer.Get((request.LiveKeyLimit + 1) * typicalEntryBytes)[:0])
	var keyCount, liveCount, omittedCount int
	var nextKey string
	runs := r.tombstones.beginScan()
	defer r.tombstones.endScan(runs)
	err := r.store.Scan(max(request.Prefix, request.StartAt), ComputePrefixEnd(request.Prefix),
		func(key string, records []disk.Record) (seekTo string, more bool) {
			isFull := liveCount >= request.LiveKeyLimit || keyCount >= MaxScanKeyCount || len(reply) >= maxScanBytes
			if isFull || omittedCount >= maxOmittedKeyCount {
				nextKey = strings.Clone(key)
				return "", false
			}
			if request.IsListing && protocol.IsPurgeable(records) {
				omittedCount++
				return r.tombstones.addTombstone(runs, key), true
			}
			runs.closeRun()
			if request.IsListing && r.isHiddenFromListing(key, request.MoveNumber) {
				omittedCount++
				return "", true
			}
			keyCount++
			if flags := records[len(records)-1].Flags; flags&disk.Tombstone == 0 {
				liveCount++
				if commonPrefix, found := request.FindCommonPrefix(key); found && flags&disk.Marked != 0 {
					seekTo = ComputePrefixEnd(commonPrefix)
				}
			}
			reply = wire.AppendBool(wire.AppendString(wire.AppendBool(reply, true), key), seekTo != "")
			if request.IsListing {
				reply = appendListedVersion(reply, records[len(records)-1], seekTo != "")
			} else {
				reply = appendComparedVersions(reply, records)
			}
			return seekTo, true
		})
	reply = wire.AppendString(wire.AppendBool(reply, false), nextKey)
	return wire.AppendBool(reply, r.scopes.get(record.Key{Name: request.Prefix}.Scope()).IsOpen), err
}

// appendComparedVersions omits disk.HasBody, so that up-to-date disks send equal replies, which are decoded once.
func appendComparedVersions(b []byte, records []disk.Record) []byte {
	if slices.ContainsFunc(records, func(stored disk.Record) bool { return stored.Flags&disk.HasBody != 0 }) {
		records = slices.Clone(records)
		for index := range records {
			records[index].Flags &^= disk.HasBody
		}
	}
	return appendVersions(b, records, nil)
}

// appendListedVersion omits what differs between the disks that hold newest, and what a common prefix does not need.
func appendListedVersion(b []byte, newest disk.Record, precedesSkip bool) []byte {
	newest.Flags &^= disk.NoShard | disk.HasBody
	if precedesSkip {
		newest.Header = nil
	}
	return appendVersions(b, []disk.Record{newest}, nil)
}
