package dataset

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Region is the part of File that the filesystem has placed in [Start, End) of its device.
type Region struct {
	Start, End int64
	File       File
	FileOffset int64
}

// Image tells the emulator which blocks of a device belong to the files of a Disk.
type Image struct {
	Disk    *Disk
	Regions []Region // sorted
}

// fileMap is struct fiemap of linux/fiemap.h. It has no more extents than an XFS inode holds itself.
type fileMap struct {
	start, length                      uint64
	flags, mappedCount, extentCount, _ uint32
	extents                            [12]struct {
		logical, physical, length uint64
		_                         [2]uint64
		flags                     uint32
		_                         [3]uint32
	}
}

const (
	fiemapRequest  = 0xc020660b
	lastExtentFlag = 1
)

// allocateFile creates file without writing to it, and returns its inode number and regions.
func allocateFile(directory string, file File) (inode uint64, regions []Region, err error) {
	created, err := os.Create(filepath.Join(directory, file.Path))
	if err != nil {
		return 0, nil, err
	}
	defer func() { err = errors.Join(err, created.Close()) }()
	var status unix.Stat_t
	if err := errors.Join(unix.Fallocate(int(created.Fd()), 0, 0, file.Size), unix.Fstat(int(created.Fd()), &status)); err != nil {
		return 0, nil, fmt.Errorf("allocate path=%q: %w", file.Path, err)
	}
	mapping := fileMap{length: uint64(file.Size)}
	mapping.extentCount = uint32(len(mapping.extents))
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, created.Fd(), fiemapRequest, uintptr(unsafe.Pointer(&mapping))); errno != 0 {
		return 0, nil, fmt.Errorf("map path=%q: %w", file.Path, errno)
	}
	if mapping.mappedCount == 0 || mapping.extents[mapping.mappedCount-1].flags&lastExtentFlag == 0 {
		return 0, nil, fmt.Errorf("path=%q has more than %d extents", file.Path, len(mapping.extents))
	}
	for _, mapped := range mapping.extents[:mapping.mappedCount] {
		regions = append(regions, Region{Start: int64(mapped.physical), End: int64(mapped.physical + mapped.length), File: file, FileOffset: int64(mapped.logical)})
	}
	return status.Ino, regions, nil
}

// AllocateFiles creates the files of d in directory, which is on XFS. The kernel reads zeros from allocated blocks
// without I/O, so AllocateFiles also prints the commands of xfs_db that mark them as written.
func (d *Disk) AllocateFiles(directory string, commands io.Writer) (*Image, error) {
	image := &Image{Disk: d}
	for _, file := range d.ListFiles() {
		inode, regions, err := allocateFile(directory, file)
		if err != nil {
			return nil, err
		}
		fmt.Fprintf(commands, "inode %d\n", inode)
		for index := range regions {
			fmt.Fprintf(commands, "write u3.bmx[%d].extentflag 0\n", index)
		}
		image.Regions = append(image.Regions, regions...)
	}
	slices.SortFunc(image.Regions, func(a, b Region) int { return cmp.Compare(a.Start, b.Start) })
	return image, nil
}

// FindRegion returns the region that contains offset of the device, or nil.
func (m *Image) FindRegion(offset int64) *Region {
	index := sort.Search(len(m.Regions), func(index int) bool { return m.Regions[index].End > offset })
	if index == len(m.Regions) || m.Regions[index].Start > offset {
		return nil
	}
	return &m.Regions[index]
}

// Save writes m to path.
func (m *Image) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(m), file.Close())
}

// LoadImage reads what Save has written.
func LoadImage(path string) (*Image, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	image := &Image{}
	return image, errors.Join(gob.NewDecoder(bufio.NewReader(file)).Decode(image), file.Close())
}
