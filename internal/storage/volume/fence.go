package volume

import (
	"fmt"
	"strings"
	"sync"

	"skerry/internal/storage/device"
	"skerry/internal/storage/hookfs"
)

// fence keeps the calls that resume after a hang of the flash away from the disk, which may then have another Volume.
type fence struct {
	// pathPrefix selects the files on the disk.
	pathPrefix string
	// Each running call for those files holds a read lock.
	mutex    sync.RWMutex
	isClosed bool
}

func (f *fence) guardCall(call hookfs.Call) (int, error) {
	if !strings.HasPrefix(call.Path+"/", f.pathPrefix) {
		return call.Run()
	}
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.isClosed {
		return 0, fmt.Errorf("path=%q: %w", call.Path, device.ErrClosed)
	}
	return call.Run()
}

// FenceDisk refuses all further calls for the disk's own files. It does nothing and returns false
// while such a call is running, or if the server has no flash.
func (v *Volume) FenceDisk() bool {
	if v.fence == nil || !v.fence.mutex.TryLock() {
		return false
	}
	defer v.fence.mutex.Unlock()
	v.fence.isClosed = true
	return true
}
