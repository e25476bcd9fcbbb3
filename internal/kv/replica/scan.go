package replica

import (
	"maps"
	"slices"
	"strings"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/format/errcode"
	"skerry/internal/kv/protocol"
	"skerry/internal/storage/disk"
)

const (
	// maxScanKeyCount and maxScanBytes bound a reply that is mostly tombstones or large headers.
	maxScanKeyCount = 4096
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
	// IsListing requires a voting disk, and omits the keys whose newest version is a committed tombstone.
	IsListing bool
	// MoveNumber, unless it is 0, restricts a listing to the keys that this move exports.
	MoveNumber uint64
}

// Append appends the encoding of r to b.
func (r *ScanRequest) Append(b []byte) []byte {
	b = wire.AppendString(wire.AppendString(wire.AppendString(b, r.Prefix), r.StartAt), r.Delimiter)
	b = wire.AppendInt(b, min(r.LiveKeyLimit, maxScanKeyCount))
	b = wire.AppendBool(b, r.IsListing)
	return wire.AppendUvarint(b, r.MoveNumber)
}

func readScanRequest(d *wire.Decoder) ScanRequest {
	return ScanRequest{
		Prefix: d.Text(), StartAt: d.Text(), Delimiter: d.Text(), LiveKeyLimit: d.Int(maxScanKeyCount), IsListing: d.Bool(),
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

func (r *replica) handleScan(c call, body []byte) error {
	d := wire.NewDecoder(body)
	request := readScanRequest(d)
	if d.Err() != nil {
		return d.Err()
	}
	if request.IsListing && !r.isVoting.Load() {
		return errcode.NotVoting
	}
	r.serve(c, func() ([]byte, error) {
		if request.MoveNumber != 0 {
			return r.scanExportedKeys(&request)
		}
		return r.scanKeys(&request)
	})
	return nil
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
			isFull := liveCount >= request.LiveKeyLimit || keyCount >= maxScanKeyCount || len(reply) >= maxScanBytes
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
			reply = appendVersions(reply, records, nil)
			return seekTo, true
		})
	return wire.AppendString(wire.AppendBool(reply, false), nextKey), err
}

// ScannedKey is one key, merged from the scans of several disks.
type ScannedKey struct {
	Key string
	Candidates
	// PrecedesSkip is set if a disk skipped the rest of this key's common prefix.
	PrecedesSkip bool
}

// ScanMerger merges replies to one ScanRequest. The zero value is ready to use.
type ScanMerger struct {
	keys map[string]*ScannedKey
	// NextKey is the smallest key that some reply does not cover, or "" if none is truncated.
	NextKey string
}

// Add merges one disk's reply.
func (m *ScanMerger) Add(position int, d *wire.Decoder) {
	if m.keys == nil {
		m.keys = map[string]*ScannedKey{}
	}
	for readSourceState(d); d.Bool(); {
		key := d.Bytes()
		scanned := m.keys[string(key)]
		if scanned == nil {
			scanned = &ScannedKey{Key: string(key)}
			m.keys[scanned.Key] = scanned
		}
		scanned.PrecedesSkip = d.Bool() || scanned.PrecedesSkip
		scanned.Read(position, d)
	}
	if nextKey := d.Text(); nextKey != "" && (m.NextKey == "" || nextKey < m.NextKey) {
		m.NextKey = nextKey
	}
}

// SortKeys returns, in order, the keys that every reply covers.
func (m *ScanMerger) SortKeys() []*ScannedKey {
	maps.DeleteFunc(m.keys, func(key string, scanned *ScannedKey) bool {
		return m.NextKey != "" && key >= m.NextKey || len(scanned.Candidates) == 0
	})
	return slices.SortedFunc(maps.Values(m.keys), func(a, b *ScannedKey) int { return strings.Compare(a.Key, b.Key) })
}
