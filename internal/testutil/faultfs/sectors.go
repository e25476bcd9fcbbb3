package faultfs

import (
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"

	"skerry/internal/storage/hookfs"
)

// SectorSize is the size in bytes of the unit that becomes unreadable.
const SectorSize = 4096

// Sector names the SectorSize bytes of a file that start at Offset.
type Sector struct {
	Path   string
	Offset int64
}

// BadSectors is a set of unreadable sectors. A read that overlaps one fails with EIO, until one
// write covers all of the file's bytes in the sector, or the file is removed or replaced. A sector
// follows its file through a rename. The zero value is empty. It is deterministic and safe for
// concurrent use.
type BadSectors struct {
	mutex           sync.Mutex
	sectors         []Sector
	failedReadCount int
}

// Add makes the sector that contains the byte at offset of the file at path unreadable.
func (b *BadSectors) Add(path string, offset int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	sector := Sector{Path: path, Offset: offset - offset%SectorSize}
	if !slices.Contains(b.sectors, sector) {
		b.sectors = append(b.sectors, sector)
	}
}

// List returns the sectors that are still unreadable, in the order of their addition.
func (b *BadSectors) List() []Sector {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.sectors)
}

// Clear makes the sectors of the file or directory tree at path readable.
func (b *BadSectors) Clear(path string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.clearLocked(path)
}

// GetFailedReadCount returns the number of reads that have failed.
func (b *BadSectors) GetFailedReadCount() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.failedReadCount
}

func (b *BadSectors) clearLocked(path string) {
	b.sectors = slices.DeleteFunc(b.sectors, func(sector Sector) bool {
		return sector.Path == path || strings.HasPrefix(sector.Path, strings.TrimSuffix(path, "/")+"/")
	})
}

func (b *BadSectors) runCall(call hookfs.Call) (int, error) {
	if call.Operation == hookfs.Read && b.failsRead(call) {
		return 0, &os.PathError{Op: "read bad sector", Path: call.Path, Err: syscall.EIO}
	}
	size, err := call.Run()
	if err == nil {
		b.applyModification(call)
	}
	return size, err
}

func (b *BadSectors) failsRead(call hookfs.Call) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	end := call.Offset + int64(len(call.Data))
	overlaps := slices.ContainsFunc(b.sectors, func(sector Sector) bool {
		return sector.Path == call.Path && max(call.Offset, sector.Offset) < min(end, sector.Offset+SectorSize)
	})
	if overlaps {
		b.failedReadCount++
	}
	return overlaps
}

func (b *BadSectors) applyModification(call hookfs.Call) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if call.Operation == hookfs.Write {
		b.sectors = slices.DeleteFunc(b.sectors, func(sector Sector) bool { return overwritesSector(call, sector) })
	}
	if call.Operation == hookfs.Remove || call.ReplacesFile {
		b.clearLocked(call.Path)
	}
	for index := range b.sectors {
		if b.sectors[index].Path == call.SourcePath {
			b.sectors[index].Path = call.Path
		}
	}
}

// overwritesSector reports whether the completed write replaces sector. The kernel pads the last
// page of a file with zeros, so a write that reaches the end of the file fills its last sector.
func overwritesSector(write hookfs.Call, sector Sector) bool {
	end := write.Offset + int64(len(write.Data))
	coversSectorStart := write.Path == sector.Path && write.Offset <= sector.Offset && sector.Offset < end
	if !coversSectorStart {
		return false
	}
	if end >= sector.Offset+SectorSize {
		return true
	}
	info, err := write.File.Stat()
	return err == nil && end == info.Size()
}
