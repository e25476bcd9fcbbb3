package log

import "slices"

// SectorSize is the smallest unit that a power loss leaves unwritten.
const SectorSize = 512

// ReadAtFunc fills data from an offset in a segment's file.
type ReadAtFunc func(data []byte, offset int64) error

// FindLastGroup returns the last group from start on, which ends at its first torn entry or at last.End.
// Any other invalid entry is damage, which the replay reports.
// readStored returns the bytes on the medium: decryption can make a few unwritten ones nonzero.
func (r Reader) FindLastGroup(last Span, start uint64, readStored ReadAtFunc) (Span, error) {
	group := Span{Start: start, End: last.End}
	var invalidEntries []Entry
	err := r.Scan(group, func(e *Entry) bool {
		if e.StartsGroup {
			group.Start = e.Location.Position
			invalidEntries = invalidEntries[:0]
		}
		if !e.Kind.IsValid() || !e.IsShardValid() {
			invalidEntries = append(invalidEntries, newInvalidEntry(e.Kind, e.Location.Position, e.Location.GetEnd()))
		}
		return true
	})
	if err != nil {
		return Span{}, err
	}
	for _, invalid := range invalidEntries {
		isTorn, err := r.isTorn(&invalid, last, readStored)
		if isTorn || err != nil {
			return Span{Start: group.Start, End: invalid.Location.Position}, err
		}
	}
	return group, nil
}

// isTorn reports whether an incomplete write explains why invalid, an entry of source, is invalid.
func (r Reader) isTorn(invalid *Entry, source Span, readStored ReadAtFunc) (bool, error) {
	if invalid.Kind == KindTruncated {
		return true, nil
	}
	position := invalid.Location.Position
	fileOffset := position - source.Start
	// An invalid prefix has no size. Only its own sectors count, not the zeros after the end of the log.
	prefixSectorsEnd := (fileOffset + PrefixSize + SectorSize - 1) / SectorSize * SectorSize
	data := make([]byte, min(prefixSectorsEnd-fileOffset, uint64(invalid.Location.Size)))
	if err := r.Read(data, position); err != nil {
		return false, err
	}
	if _, _, hasValidPrefix := decodePrefix(data, position, r.Salt); hasValidPrefix {
		data = make([]byte, invalid.Location.Size)
	}
	if err := readStored(data, int64(fileOffset)); err != nil {
		return false, err
	}
	return hasUnwrittenSector(data, fileOffset), nil
}

// hasUnwrittenSector reports whether the part of data within some sector is all zeros.
func hasUnwrittenSector(data []byte, fileOffset uint64) bool {
	for size := int(SectorSize - fileOffset%SectorSize); len(data) > 0; size = SectorSize {
		size = min(size, len(data))
		if slices.Max(data[:size]) == 0 {
			return true
		}
		data = data[size:]
	}
	return false
}
