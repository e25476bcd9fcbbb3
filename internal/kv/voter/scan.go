package voter

import (
	"errors"
	"slices"
	"strings"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/storage/index"
)

const (
	// maxScanBytes bounds a reply with large headers.
	maxScanBytes = 1 << 20
	// maxOmittedKeyCount bounds the time that one reply spends on tombstones.
	maxOmittedKeyCount = 1 << 16
)

func (v *Voter) handleScan(c Call, body []byte) error {
	request, err := message.DecodeScanRequest(body)
	answer := v.AnswerScan
	if c.forbidsSeeks {
		answer = v.AnswerScanFromMemory
	}
	if err == nil {
		v.Serve(c, func() ([]byte, error) { return answer(request) })
	}
	return err
}

// AnswerScanFromMemory is AnswerScan, but returns errcode.IndexNotCached instead of reading rows from a hard disk.
func (v *Voter) AnswerScanFromMemory(request *message.ScanRequest) (reply []byte, err error) {
	index.RunWithoutSeeks(func() { reply, err = v.AnswerScan(request) })
	if errors.Is(err, errcode.IndexNotCached) {
		buffer.Put(reply)
		return nil, err
	}
	return reply, err
}

// AnswerScan returns the reply to request, in a buffer from buffer.Get.
func (v *Voter) AnswerScan(request *message.ScanRequest) ([]byte, error) {
	switch {
	case request.IsListing && !v.isVoting.Load():
		return nil, errcode.NotVoting
	case request.MoveNumber != 0:
		return v.scanExportedKeys(request)
	}
	return v.scanKeys(request)
}

func (v *Voter) scanKeys(request *message.ScanRequest) ([]byte, error) {
	const typicalEntryBytes = 256
	reply := v.appendSourceState(buffer.Get((request.LiveKeyLimit + 1) * typicalEntryBytes)[:0])
	var keyCount, liveCount, omittedCount int
	var nextKey string
	runs := v.tombstones.beginScan(request.OmitsDeleteMarkers)
	defer v.tombstones.endScan(runs)
	err := v.store.Scan(max(request.Prefix, request.StartAt), message.ComputePrefixEnd(request.Prefix),
		func(key string, records []revisioned.Record) (seekTo string, more bool) {
			isFull := liveCount >= request.LiveKeyLimit || keyCount >= message.MaxScanKeyCount || len(reply) >= maxScanBytes
			if isFull || omittedCount >= maxOmittedKeyCount {
				nextKey = strings.Clone(key)
				return "", false
			}
			isMarker := request.OmitsDeleteMarkers && isCommittedDeleteMarker(records)
			if request.IsListing && (isMarker || protocol.IsPurgeable(records)) {
				omittedCount++
				return v.tombstones.addTombstone(runs, key, isMarker), true
			}
			runs.closeRun()
			if request.IsListing && v.isHiddenFromListing(key, request.MoveNumber) {
				omittedCount++
				return "", true
			}
			keyCount++
			if flags := records[len(records)-1].Flags; flags&request.GetAbsenceFlags() == 0 {
				liveCount++
				if commonPrefix, found := request.FindCommonPrefix(key); found && flags&revisioned.Marked != 0 {
					seekTo = message.ComputePrefixEnd(commonPrefix)
				}
			}
			reply = wire.AppendBool(wire.AppendString(wire.AppendBool(reply, true), key), seekTo != "")
			if request.IsListing {
				reply = appendListedRevision(reply, records[len(records)-1], seekTo != "")
			} else {
				reply = appendComparedRevisions(reply, records)
			}
			return seekTo, true
		})
	reply = wire.AppendString(wire.AppendBool(reply, false), nextKey)
	return wire.AppendBool(reply, v.scopes.get(record.Key{Name: request.Prefix}.Scope()).IsOpen), err
}

func isCommittedDeleteMarker(records []revisioned.Record) bool {
	const committedMarker = revisioned.DeleteMarker | revisioned.Marked
	return records[len(records)-1].Flags&committedMarker == committedMarker
}

// appendComparedRevisions omits revisioned.HasBody, so that up-to-date disks send equal replies, which are decoded once.
func appendComparedRevisions(b []byte, records []revisioned.Record) []byte {
	if slices.ContainsFunc(records, func(stored revisioned.Record) bool { return stored.Flags&revisioned.HasBody != 0 }) {
		records = slices.Clone(records)
		for index := range records {
			records[index].Flags &^= revisioned.HasBody
		}
	}
	return message.AppendRevisions(b, records, nil)
}

// appendListedRevision omits what differs between the disks that hold newest, and what a common prefix does not need.
func appendListedRevision(b []byte, newest revisioned.Record, precedesSkip bool) []byte {
	newest.Flags &^= revisioned.NoShard | revisioned.HasBody
	if precedesSkip {
		newest.Header = nil
	}
	return message.AppendRevisions(b, []revisioned.Record{newest}, nil)
}
