package faultfs

import (
	"errors"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/testbytes"
)

// A drive writes whole sectors. If the power fails meanwhile, the sector may keep neither its old nor
// its new content, so an append can destroy bytes that an earlier sync has made durable.
// vfs.MemFS.CrashClone does not model that. To add it to a crash image, call ListUnsyncedSectors after
// CrashClone, and pass one of the results to DestroySector.

// unsyncedSectors holds, for each file, the first sector that was written since its last sync.
type unsyncedSectors struct {
	mutex   sync.Mutex
	sectors []Sector
}

// observeCall must follow the success of call, and precede its return to the caller.
func (u *unsyncedSectors) observeCall(call hookfs.Call) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	isSameFile := func(sector Sector) bool { return sector.Path == call.Path }
	switch {
	case call.Operation == hookfs.Sync, call.Operation == hookfs.Remove, call.ReplacesFile:
		u.sectors = slices.DeleteFunc(u.sectors, isSameFile)
	case call.Operation == hookfs.Write && !slices.ContainsFunc(u.sectors, isSameFile):
		u.sectors = append(u.sectors, Sector{Path: call.Path, Offset: call.Offset - call.Offset%SectorSize})
	}
}

// ListUnsyncedSectors returns the first sector that was written to each file since its last sync, oldest first.
func (fs *FS) ListUnsyncedSectors() []Sector {
	fs.unsynced.mutex.Lock()
	defer fs.unsynced.mutex.Unlock()
	return slices.Clone(fs.unsynced.sectors)
}

// DestroySector durably replaces the bytes of sector in image by noise. It returns false if the file
// does not exist in image, or ends before sector.
func DestroySector(image vfs.FS, sector Sector) (isDestroyed bool, err error) {
	info, err := image.Stat(sector.Path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	if err != nil || info.Size() <= sector.Offset {
		return false, err
	}
	file, err := image.OpenReadWrite(sector.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	noise := testbytes.Generate(int(sector.Offset), int(min(SectorSize, info.Size()-sector.Offset)))
	_, err = file.WriteAt(noise, sector.Offset)
	return true, errors.Join(err, file.Sync(), file.Close())
}
