package log

import "slices"

// SectorSize is the smallest unit that a power loss leaves unwritten.
const SectorSize = 512

// ReadAtFunc fills data from an offset in a segment's file.
type ReadAtFunc func(data []byte, offset int64) error

// FindValidEnd returns the position of the first torn entry in the last group, or last.end.
// Any other invalid entry is damage, which the replay reports.
// readStored returns the bytes on the medium: decryption can make a few unwritten ones nonzero.
func (r Reader) FindValidEnd(last Span, start uint64, readStored ReadAtFunc) (uint64, error) {
	var invalidEntries []Entry
	err := r.Scan(Span{Start: start, End: last.End}, func(e *Entry) bool {
		if e.StartsGroup {
			invalidEntries = invalidEntries[:0]
		}
		if !e.Kind.IsValid() || !e.IsShardValid() {
			invalidEntries = append(invalidEntries, newInvalidEntry(e.Kind, e.Location.Position, e.Location.GetEnd()))
		}
		return true
	})
	if err != nil {
		return 0, err
	}
	for _, invalid := range invalidEntries {
		isTorn, err := r.isTorn(&invalid, last, readStored)
		if isTorn || err != nil {
			return invalid.Location.Position, err
		}
	}
	return last.End, nil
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
