package replica

import (
	"slices"
	"strings"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/format/errcode"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/storage/disk"
)

const (
	// maxScanBytes bounds a reply with large headers.
	maxScanBytes = 1 << 20
	// maxOmittedKeyCount bounds the time that one reply spends on tombstones.
	maxOmittedKeyCount = 1 << 16
)

func decodeScanRequest(body []byte) (*message.ScanRequest, error) {
	d := wire.NewDecoder(body)
	request := message.ReadScanRequest(d)
	return &request, d.Err()
}

func (r *replica) handleScan(c call, body []byte) error {
	request, err := decodeScanRequest(body)
	if err == nil {
		r.serve(c, func() ([]byte, error) { return r.answerScan(request) })
	}
	return err
}

func (r *replica) answerScan(request *message.ScanRequest) ([]byte, error) {
	switch {
	case request.IsListing && !r.isVoting.Load():
		return nil, errcode.NotVoting
	case request.MoveNumber != 0:
		return r.scanExportedKeys(request)
	}
	return r.scanKeys(request)
}

func (r *replica) scanKeys(request *message.ScanRequest) ([]byte, error) {
	const typicalEntryBytes = 256
	reply := r.appendSourceState(buffer.Get((request.LiveKeyLimit + 1) * typicalEntryBytes)[:0])
	var keyCount, liveCount, omittedCount int
	var nextKey string
	runs := r.tombstones.beginScan()
	defer r.tombstones.endScan(runs)
	err := r.store.Scan(max(request.Prefix, request.StartAt), message.ComputePrefixEnd(request.Prefix),
		func(key string, records []disk.Record) (seekTo string, more bool) {
			isFull := liveCount >= request.LiveKeyLimit || keyCount >= message.MaxScanKeyCount || len(reply) >= maxScanBytes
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
					seekTo = message.ComputePrefixEnd(commonPrefix)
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
	return message.AppendVersions(b, records, nil)
}

// appendListedVersion omits what differs between the disks that hold newest, and what a common prefix does not need.
func appendListedVersion(b []byte, newest disk.Record, precedesSkip bool) []byte {
	newest.Flags &^= disk.NoShard | disk.HasBody
	if precedesSkip {
		newest.Header = nil
	}
	return message.AppendVersions(b, []disk.Record{newest}, nil)
}
