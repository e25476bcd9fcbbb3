package diskcopy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/device"
	"skerry/internal/storage/flash"
	"skerry/internal/storage/localdisk"
	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/volume"
)

const (
	// readSize makes a seek a small part of each read from a hard disk.
	readSize = 4 << 20
	// reclamationDelay outlasts the gaps between the requests of a Target, and its restart.
	reclamationDelay = 10 * time.Minute
	// stableAge exceeds the longest write. The kernel sets a file's time when a write starts, and from a coarse clock.
	stableAge = 30 * time.Second
)

// File describes a file of a disk.
type File struct {
	// Name is relative to the disk's directory.
	Name    string    `json:"name"`
	Size    int64     `json:"size"`
	ModTime time.Time `json:"modified"`
	// IsStable means that no change of the content can leave ModTime as it is.
	IsStable bool `json:"stable"`
}

// checkFileName confines both sides of a copy to the files of a disk.
func checkFileName(name string) error {
	if path.Clean(name) != name || !slices.Contains(volume.ListImageDirectories(), path.Dir(name)) || !volume.IsImageFile(name) {
		return fmt.Errorf("name=%q is not a file of a disk", name)
	}
	return nil
}

// listImageFiles merges the files below roots. An earlier root has precedence.
func listImageFiles(fs vfs.FS, roots ...string) ([]File, error) {
	var files []File
	start := time.Now()
	for _, subdirectory := range volume.ListImageDirectories() {
		names, err := listNames(fs, roots, subdirectory)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			name = path.Join(subdirectory, name)
			info, err := fs.Stat(locateFile(fs, roots, name))
			if errors.Is(err, os.ErrNotExist) || !volume.IsImageFile(name) {
				continue
			} else if err != nil {
				return nil, err
			}
			files = append(files, File{Name: name, Size: info.Size(), ModTime: info.ModTime(), IsStable: start.Sub(info.ModTime()) > stableAge})
		}
	}
	return files, nil
}

func listNames(fs vfs.FS, roots []string, subdirectory string) (names []string, err error) {
	if subdirectory != flash.LogDirectory && subdirectory != flash.IndexDirectory {
		roots = roots[:1]
	}
	for _, root := range roots {
		listed, err := fs.List(fs.PathJoin(root, subdirectory))
		if err != nil {
			return nil, err
		}
		names = append(names, listed...)
	}
	// Names start with a log position, so this is close to the order on the disk.
	slices.Sort(names)
	return slices.Compact(names), nil
}

// locateFile returns the path of name below the first of roots that has it, or else below the last.
func locateFile(fs vfs.FS, roots []string, name string) (filePath string) {
	for _, root := range roots {
		filePath = fs.PathJoin(root, name)
		if _, err := fs.Stat(filePath); !errors.Is(err, os.ErrNotExist) {
			break
		}
	}
	return filePath
}

// listRoots returns the disk's directory, and then its directory on flash if it has one.
func (s *Source) listRoots(local localdisk.Status) ([]string, error) {
	flashDirectory, err := volume.ReadFlashDirectory(s.FS, local.Path)
	if flashDirectory == "" {
		return []string{local.Path}, err
	}
	return []string{local.Path, flashDirectory}, err
}

// ListFiles returns the files of the disk with the given index.
func (s *Source) ListFiles(index int) (files []File, err error) {
	local, err := s.accessDisk(index)
	if err != nil {
		return nil, err
	}
	defer func() { probeAfterError(local, err) }()
	roots, err := s.listRoots(local)
	if err != nil {
		return nil, err
	}
	return listImageFiles(s.FS, roots...)
}

// probeAfterError takes a dead drive offline, so that the copy continues without it. Its Store does not see the copy's errors.
func probeAfterError(local localdisk.Status, err error) {
	if local.Store != nil && device.IsUnreadable(err) && !errors.Is(err, os.ErrNotExist) {
		local.Store.StopIfUnreadable(err)
	}
}

// accessDisk is findDisk for a copy in progress.
func (s *Source) accessDisk(index int) (localdisk.Status, error) {
	s.extendSuspension()
	// The copy of one disk may wait for the others for hours.
	for _, local := range s.Disks.ListDisks() {
		if local.Store != nil {
			local.Store.DeferReclamation(reclamationDelay)
		}
	}
	return s.findDisk(index)
}

// SendFile writes the stored bytes of a file, without decrypting them. It is paced like healing while the disk serves.
func (s *Source) SendFile(ctx context.Context, index int, name string, output io.Writer) (err error) {
	if err := checkFileName(name); err != nil {
		return err
	}
	local, err := s.findDisk(index)
	if err != nil {
		return err
	}
	defer func() { probeAfterError(local, err) }()
	roots, err := s.listRoots(local)
	if err != nil {
		return err
	}
	filePath := locateFile(s.FS, roots, name)
	file, err := s.FS.Open(filePath)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := make([]byte, readSize)
	for offset := int64(0); ; offset += readSize {
		size, err := s.readPaced(ctx, index, func() (int, error) { return file.ReadAt(buffer, offset) })
		if device.IsUnreadable(err) {
			size, err = s.readPaced(ctx, index, func() (int, error) {
				return s.salvageChunk(local, strings.TrimSuffix(filePath, name), name, buffer, offset)
			})
		}
		if err != nil {
			return fmt.Errorf("read %s of %s at offset=%d: %w", name, local.Path, offset, err)
		}
		if volume.IsExtentFile(name) {
			_ = pagecache.Evict(file, offset, readSize) // It only keeps the index in memory.
		}
		if _, err := output.Write(buffer[:size]); err != nil || size < readSize {
			return err
		}
	}
}

// salvageChunk reads around the bad sectors of the file name below root. The copy then has corrupt
// shards where the disk has unreadable ones, which the sweep after its first start repairs.
func (s *Source) salvageChunk(local localdisk.Status, root, name string, buffer []byte, offset int64) (int, error) {
	filePath := s.FS.PathJoin(root, name)
	file, err := s.FS.Open(filePath, pagecache.Direct)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() <= offset {
		return 0, err
	}
	reader := device.SalvagingReader{File: file, Probe: func() error { return s.probeDrive(local, root) }}
	chunk := buffer[:min(int64(len(buffer)), info.Size()-offset)]
	if err := reader.ReadChunk(chunk, offset); err != nil {
		return 0, err
	}
	if reader.HasBadSector {
		s.Logger.Warn("copied a file without its unreadable blocks; a sweep will repair them", "set", local.Set, "path", filePath)
	}
	return len(chunk), nil
}

// probeDrive takes the disk offline if it has index or log files below root, and none is readable. Its Store probes only one
// block, which a failing drive can still return.
func (s *Source) probeDrive(local localdisk.Status, root string) error {
	directories := []string{s.FS.PathJoin(root, flash.IndexDirectory), s.FS.PathJoin(root, flash.LogDirectory)}
	err := device.ProbeDirectories(s.FS, directories...)
	hasFiles := func(directory string) bool {
		names, _ := s.FS.List(directory) // probeAfterError handles an unreadable directory.
		return len(names) > 0
	}
	if err != nil && local.Store != nil && slices.ContainsFunc(directories, hasFiles) {
		local.Store.Stop(err)
	}
	return err
}

func (s *Source) readPaced(ctx context.Context, index int, readChunk func() (int, error)) (int, error) {
	local, err := s.accessDisk(index)
	if err != nil {
		return 0, err
	}
	var size int
	var duration time.Duration
	read := func() (err error) {
		start := time.Now()
		size, err = readChunk()
		duration = time.Since(start)
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}
	if local.Store == nil {
		err := read()
		return size, err
	}
	if err := local.Store.RunImageRead(ctx, read); err != nil {
		return 0, err
	}
	s.Pacer.Throttle(ctx, local.Set, duration)
	return size, nil
}
