package tablestore

import (
	"encoding/binary"
	"math"
	"sort"

	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/index"
	"skerry/internal/storage/log"
)

// The first byte of an index key. Table t uses firstTablePrefix + t.
const (
	changePrefix byte = iota + 1
	summaryPrefix
	firstTablePrefix
)

func appendIndexKey(b []byte, t log.Table, key string) []byte {
	return append(append(b, firstTablePrefix+byte(t)), key...)
}

func getRowAccess(indexKey []byte) index.Access {
	switch indexKey[0] {
	case firstTablePrefix + byte(log.RecordTable):
		return index.QuorumLookups
	case changePrefix, firstTablePrefix + byte(log.ParentTable):
		return index.Scans
	default:
		return index.LocalLookups
	}
}

func appendIndexValue(b []byte, records []revisioned.Record) []byte {
	for index := range records {
		record := &records[index]
		b = wire.AppendUvarint(log.AppendRecord(b, record), record.Location.Position)
		b = wire.AppendBool(wire.AppendInt(b, int(record.Location.Size)), record.Location.HasMark)
	}
	return b
}

// decodeIndexValue appends to records. Their headers may alias value.
func decodeIndexValue(records []revisioned.Record, value []byte) ([]revisioned.Record, error) {
	if isPackedRow(value) {
		record, err := unpackRow(value)
		return append(records, record), err
	}
	decoder := wire.NewDecoder(value)
	for decoder.Len() > 0 {
		record := log.DecodeRecord(decoder)
		record.Location = revisioned.Location{Position: decoder.Uvarint(), Size: uint32(decoder.Int(math.MaxUint32)), HasMark: decoder.Bool()}
		records = append(records, record)
	}
	return records, decoder.Err()
}

func encodeChangeKey(end uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{changePrefix}, end)
}

func appendChange(b []byte, change loggedChange) []byte {
	b = wire.AppendString(wire.AppendUvarint(b, change.end), change.Key)
	return append(log.AppendRevision(b, change.Revision), byte(change.Flags))
}

func decodeChange(value []byte) (loggedChange, error) {
	decoder := wire.NewDecoder(value)
	change := loggedChange{end: decoder.Uvarint()}
	change.Change = revisioned.Change{Key: decoder.Text(), Revision: log.DecodeRevision(decoder), Flags: revisioned.Flags(decoder.Byte())}
	return change, decoder.Err()
}

// segmentUsage counts the bytes of a segment that compaction would have to copy.
type segmentUsage struct {
	log.Span
	liveBytes    [log.TableCount]int64
	removalBytes int64
	// dead is stored in a row of its own.
	dead deadShards
}

func (u *segmentUsage) getRetainedBytes() int64 {
	return u.liveBytes[log.StateTable] + u.liveBytes[log.ExtentTable] + u.liveBytes[log.RecordTable] + u.removalBytes
}

func (u *segmentUsage) getGarbageBytes() int64 { return u.Size() - u.getRetainedBytes() }

// setEnd follows the growth of the segment or the compaction of its tail, which has copied an unknown share of the removals.
func (u *segmentUsage) setEnd(end uint64) {
	if end < u.End {
		u.removalBytes = u.removalBytes * int64(end-u.Start) / u.Size()
	}
	u.End = end
}

// summary is the index's description of itself, written atomically with each checkpoint.
type summary struct {
	// position is the end of the log entries that the index reflects.
	position uint64
	// recordFloor and changeFloor are the values of history that the index reflects.
	recordFloor, changeFloor                          uint64
	recordCount, archivedChangeCount, extentFileBytes int64
	// usage is sorted, and immutable once the summary is published.
	usage    []segmentUsage
	accounts accounts
	// repacking is stored in a row of its own.
	repacking repacking
	// replacedRowBytes sums the rows that this run has made obsolete. It is not stored.
	replacedRowBytes int64
}

// findUsage returns the usage of the segment that contains position, or nil.
func (m *summary) findUsage(position uint64) *segmentUsage {
	index := sort.Search(len(m.usage), func(index int) bool { return m.usage[index].End > position })
	if index == len(m.usage) || !m.usage[index].Contains(position) {
		return nil
	}
	return &m.usage[index]
}

// accountRecords adds (sign = 1) or subtracts (sign = -1) the records of one key.
func (m *summary) accountRecords(t log.Table, records []revisioned.Record, sign int64) {
	if t == log.RecordTable && len(records) > 0 {
		m.recordCount += sign
	}
	for index := range records {
		if usage := m.findUsage(records[index].Location.Position); usage != nil {
			usage.liveBytes[t] += sign * int64(records[index].Location.Size)
			usage.dead.size -= sign * int64(measureShard(t, &records[index]))
		}
	}
}

func (m *summary) encode() []byte {
	b := wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(nil, m.position), m.recordFloor), m.changeFloor)
	b = wire.AppendInt(log.AppendCounts(b, m.recordCount, m.archivedChangeCount, m.extentFileBytes), len(m.usage))
	for _, usage := range m.usage {
		b = log.AppendCounts(log.AppendCounts(appendSpan(b, usage.Span), usage.liveBytes[:]...), usage.removalBytes)
	}
	return appendAccounts(b, m.accounts)
}

// decodeSummary maps an absent value to the summary of an empty index.
func decodeSummary(value []byte) (summary, error) {
	if value == nil {
		return summary{}, nil
	}
	decoder := wire.NewDecoder(value)
	m := summary{position: decoder.Uvarint(), recordFloor: decoder.Uvarint(), changeFloor: decoder.Uvarint()}
	log.DecodeCounts(decoder, &m.recordCount, &m.archivedChangeCount, &m.extentFileBytes)
	for range decoder.Count() {
		usage := segmentUsage{Span: decodeSpan(decoder)}
		for t := range usage.liveBytes {
			log.DecodeCounts(decoder, &usage.liveBytes[t])
		}
		log.DecodeCounts(decoder, &usage.removalBytes)
		m.usage = append(m.usage, usage)
	}
	m.accounts = decodeAccounts(decoder)
	return m, decoder.Err()
}

func (m *summary) sumRetainedBytes() (size int64) {
	for index := range m.usage {
		size += m.usage[index].getRetainedBytes()
	}
	return size
}

func (m *summary) sumExtentBytes() int64 {
	size := m.extentFileBytes
	for index := range m.usage {
		size += m.usage[index].liveBytes[log.ExtentTable]
	}
	return size
}
