package tablestore

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"skerry/internal/storage/log"
	"skerry/internal/storage/volume"
)

const (
	MaxLogScanSize           = maxLogScanSize
	MaxPostponedIntervals    = maxPostponedIntervals
	PostponedBacklogDivisor  = postponedBacklogDivisor
	RecordsPerArchivedChange = recordsPerArchivedChange
)

var (
	AppendPackedValue, AppendIndexValue = appendPackedValue, appendIndexValue
	DecodeIndexValue, IsPackedRow       = decodeIndexValue, isPackedRow
)

func (s *Store) CountPackedRows() (count int) {
	iterator, _ := s.index.DB.NewIter(&pebble.IterOptions{LowerBound: appendIndexKey(nil, log.RecordTable, "")})
	defer iterator.Close()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if isPackedRow(iterator.Value()) {
			count++
		}
	}
	return count
}

func (s *Store) ReportDamagedSegment(position uint64) { s.reportDamagedSegment(position) }

func (s *Store) PostponeCompaction(start uint64) { s.postponeCompaction(start, false) }

func (s *Store) CompactSegment(bounds ...log.Span) error {
	return (&compactor{store: s}).compactSegments(bounds)
}

// CompactTail compacts the entries in the last size bytes of bounds, a whole segment.
func (s *Store) CompactTail(bounds log.Span, size uint64) error {
	tail, _, err := (&compactor{store: s}).measureTail(log.Span{Start: bounds.End - size, End: bounds.End})
	if err != nil {
		return err
	}
	return s.CompactSegment(tail)
}

func (s *Store) CompactIndex(ctx context.Context) error {
	return s.index.DB.Compact(ctx, []byte{0}, []byte{0xff}, false)
}

func (s *Store) getSummary() summary {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.summary
}

func (s *Store) CountArchivedChanges() int64 { return s.getSummary().archivedChangeCount }

func (s *Store) EncodeAccounts() []byte { return appendAccounts(nil, s.getSummary().accounts) }

func (s *Store) GetFirstUncountedKey() string { return s.getSummary().accounts.nextKey }

func (s *Store) GetOptions() Options { return s.options }

func (s *Store) CountVersion4CatalogItems() (int, error) {
	body, err := volume.ReadMetafile(s.device.FS, s.volume.ResolvePath(volume.CatalogFile))
	if err != nil {
		return 0, err
	}
	stored, err := decodeCatalog(body)
	return len(stored.skippedEntries) + len(stored.damagedSegmentNames), err
}
