package index

import (
	"math"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// Access says how rows are read. If the index exceeds its memory, those with a lower value are kept.
type Access int

const (
	// LocalLookups is for rows that a request needs from this particular disk.
	LocalLookups Access = iota
	// QuorumLookups is for rows that any few disks of the set can provide.
	QuorumLookups
	// Scans is for rows that are read only in order.
	Scans
)

// Residency determines what stays in the page cache.
type Residency struct {
	// MaxBytes keeps an oversized index from evicting what was just read, and the indexes of other disks.
	MaxBytes  int64
	GetAccess func(key []byte) Access
	// Position is that of the disk in its set. Each keeps another range of the rows with QuorumLookups.
	Position int
}

// orderRows returns the rows of those files that are in levels, starting with those that save the most seeks. Every lookup
// searches the upper levels, which also have the rows that checkpoints and the compaction of the log most often need.
func (r Residency) orderRows(files []tableRange, levels [][]pebble.SSTableInfo) []tableRange {
	filesByNumber := map[string]tableRange{}
	for _, file := range files {
		number, _, _ := strings.Cut(path.Base(file.path), ".") // Encryption adds a part to the name.
		filesByNumber[number] = file
	}
	byAccess := map[Access][]tableRange{}
	for level, tables := range levels {
		for _, table := range tables {
			access := LocalLookups
			if level == len(levels)-1 {
				access = r.GetAccess(table.Largest.UserKey) // Only a few tables have several kinds of rows.
			}
			file := filesByNumber[table.FileNum.String()] // It is empty if the table is newer.
			byAccess[access] = append(byAccess[access], tableRange{path: file.path, end: findTailOffset(file.end)})
		}
	}
	return slices.Concat(byAccess[LocalLookups], r.rotateRanges(byAccess[QuorumLookups]), byAccess[Scans])
}

// rotateRanges starts ranges, which are in key order, at this disk's own fraction of their bytes. Multiples of the golden
// ratio are spread evenly for any size of a set. If 5 of 16 disks have a row in memory, a read needs no seek for it.
func (r Residency) rotateRanges(ranges []tableRange) []tableRange {
	_, fraction := math.Modf(float64(r.Position) * math.Phi)
	skippedBytes := int64(fraction * float64(sumSizes(ranges)))
	for index, first := range ranges {
		if skippedBytes < first.end {
			last := tableRange{path: first.path, end: skippedBytes}
			first.start = skippedBytes
			return slices.Concat([]tableRange{first}, ranges[index+1:], ranges[:index], []tableRange{last})
		}
		skippedBytes -= first.end
	}
	return ranges
}
