package modeldisk

import (
	"maps"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"skerry/internal/storage/pagecache"
	"skerry/internal/testutil/drivemodel"
)

const (
	// maxFileSize is the distance between the addresses of two files. Each file is contiguous.
	maxFileSize = 1 << 32
	// addressCount makes collisions rare, and keeps the transfer time of any distance within a time.Duration.
	addressCount = 1 << 24
)

// journalBlock stands for the filesystem's journal, which a sync writes after a change of metadata.
var journalBlock = drivemodel.Range{End: pagecache.BlockSize}

// inode is the state that the descriptors of one file share. Disk.mutex protects it.
type inode struct {
	address     int64
	isCacheable bool
	cachedPages map[int64]bool // by page number: whether it was used since Disk.ReclaimIdlePages
	dirtyRanges []drivemodel.Range
	size        int64
	syncedSize  int64
}

func (d *Disk) getInode(path string) *inode {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.inodes[path] == nil {
		d.inodes[path] = &inode{
			address:     int64(xxh3.HashString(path)%addressCount) * maxFileSize,
			isCacheable: strings.Contains(path, "/index/"),
			cachedPages: map[int64]bool{},
		}
	}
	return d.inodes[path]
}

func (d *Disk) moveSize(source, target *inode) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	target.size, target.syncedSize = source.size, source.syncedSize
	source.size, source.syncedSize = 0, 0
}

func (n *inode) locateBytes(offset int64, size int) drivemodel.Range {
	return drivemodel.Range{Start: n.address + offset, End: n.address + offset + int64(size)}
}

// file is a descriptor of a file on a Disk.
type file struct {
	vfs.File
	disk                  *Disk
	inode                 *inode
	isDirect, isDirectory bool
	offset                int64 // of the next Read or Write
}

// IsCached implements pagecache.Model.
func (f *file) IsCached(offset int64, size int) bool {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	for page := offset / pagecache.BlockSize; page*pagecache.BlockSize < offset+int64(size); page++ {
		if _, isCached := f.inode.cachedPages[page]; !isCached {
			return false
		}
	}
	return true
}

// Evict implements pagecache.Model.
func (f *file) Evict(offset, size int64) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	maps.DeleteFunc(f.inode.cachedPages, func(page int64, _ bool) bool {
		return page*pagecache.BlockSize >= offset && (size == 0 || (page+1)*pagecache.BlockSize <= offset+size)
	})
}

// MarkUsed implements pagecache.Model.
func (f *file) MarkUsed(offset int64, size int) { f.cachePages(offset, size) }

func (f *file) cachePages(offset int64, size int) {
	if f.isDirect || !f.inode.isCacheable {
		return
	}
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	for page := offset / pagecache.BlockSize; page*pagecache.BlockSize < offset+int64(size); page++ {
		f.inode.cachedPages[page] = true
	}
}

func (f *file) delayRead(offset int64, size int) {
	if size == 0 || !f.isDirect && f.IsCached(offset, size) {
		return
	}
	f.disk.ReadRange(f.inode.locateBytes(offset, size))
	f.cachePages(offset, size)
}

func (f *file) Read(data []byte) (int, error) {
	size, err := f.File.Read(data)
	f.delayRead(f.offset, size)
	f.offset += int64(size)
	return size, err
}

func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(data, offset)
	f.delayRead(offset, size)
	return size, err
}

func (f *file) recordWrite(offset int64, size int) {
	f.cachePages(offset, size)
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.inode.dirtyRanges = append(f.inode.dirtyRanges, f.inode.locateBytes(offset, size))
	f.inode.size = max(f.inode.size, offset+int64(size))
}

func (f *file) Write(data []byte) (int, error) {
	size, err := f.File.Write(data)
	f.recordWrite(f.offset, size)
	f.offset += int64(size)
	return size, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	size, err := f.File.WriteAt(data, offset)
	f.recordWrite(offset, size)
	return size, err
}

func (f *file) takeDirtyRanges() []drivemodel.Range {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	ranges := f.inode.dirtyRanges
	if f.isDirectory || f.inode.size > f.inode.syncedSize {
		ranges = append(ranges, journalBlock)
	}
	f.inode.dirtyRanges = nil
	f.inode.syncedSize = f.inode.size
	return ranges
}

func (f *file) delaySync() { f.disk.SyncRanges(f.takeDirtyRanges()...) }

func (f *file) Sync() error {
	f.delaySync()
	return f.File.Sync()
}

func (f *file) SyncData() error {
	f.delaySync()
	return f.File.SyncData()
}
