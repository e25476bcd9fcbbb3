package disk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/wire"
	"skerry/internal/format"
	"skerry/internal/storage/device"
	"skerry/internal/storage/flash"
	"skerry/internal/storage/log"
)

const (
	// flashFile holds the path of the disk's directory on flash. That directory's name is random, so no
	// other disk's directory, and no earlier one of this disk, can pass for it.
	flashFile = "log/flash"
	// catalogEndName is a file in the directory on flash. It holds the end of a catalog that was durable on the disk.
	catalogEndName = "catalog-end"
	// lostPositionCount exceeds the log that a disk writes between two checkpoints.
	lostPositionCount = 1 << 36
)

// ErrFlashMissing reports that the index and the newest log segments of a disk cannot be found.
var ErrFlashMissing = errors.New("its directory on flash is missing; mount that device, or run `skerry disk replace` if it is lost")

// ReadFlashDirectory returns the directory on flash of the disk in directory, or "" if it has none.
func ReadFlashDirectory(fs vfs.FS, directory string) (string, error) {
	body, err := readMetafile(fs, fs.PathJoin(directory, flashFile))
	return string(body), device.IgnoreNotExist(err)
}

// bindFlash moves the index and the end of the log to the device that the options select. Each change
// first copies the files, and takes effect with the atomic change of flashFile.
func (r *recovery) bindFlash() error {
	current, err := r.findFlashDirectory()
	if err == nil && current != "" {
		err = r.checkCatalogEnd(current)
	}
	if errors.Is(err, ErrFlashMissing) && r.options.AcceptsFlashLoss {
		current = ""
		err = r.abandonFlash(err)
	}
	if err != nil {
		return err
	}
	root := r.options.FlashDirectory
	if current != "" && path.Dir(current) != root {
		if err := r.detachFlash(current); err != nil {
			return fmt.Errorf("move files from flash directory=%q: %w", current, err)
		}
		current = ""
	}
	switch {
	case root == "":
		return nil
	case r.FormatVersion() < format.Version2:
		r.options.Logger.Warn("flash is unused until the first start after `skerry upgrade finalize`")
		return nil
	}
	if err := r.attachFlash(current); err != nil {
		return fmt.Errorf("use flash directory=%q: %w", root, err)
	}
	return nil
}

// findFlashDirectory returns "" if the disk has none. The device may have a new mount point.
func (r *recovery) findFlashDirectory() (string, error) {
	fs := r.device.StoredFS
	recorded, err := ReadFlashDirectory(fs, r.options.Directory)
	if errors.Is(err, syscall.EIO) || errors.Is(err, ErrDamaged) {
		recorded, err = r.searchFlashDirectory(err)
	}
	if err != nil || recorded == "" {
		return "", err
	}
	candidates := []string{recorded}
	if r.options.FlashDirectory != "" {
		candidates = []string{path.Join(r.options.FlashDirectory, path.Base(recorded)), recorded}
	}
	for _, candidate := range candidates {
		if _, err := fs.Stat(path.Join(candidate, logDirectory)); !errors.Is(err, os.ErrNotExist) {
			// A deleted index is rebuilt from the log.
			return candidate, errors.Join(err, createDirectories(fs, path.Join(candidate, indexDirectory)))
		}
	}
	// An unmounted device looks the same as a lost one, and may be so on every server at once.
	return "", fmt.Errorf("%w: path=%q", ErrFlashMissing, recorded)
}

// searchFlashDirectory replaces an unreadable flashFile. Each start deletes the disk's other directories,
// so a single one with its prefix is the current one.
func (r *recovery) searchFlashDirectory(readErr error) (string, error) {
	names, _ := r.device.StoredFS.List(r.options.FlashDirectory) // an error leaves no candidate
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, r.formatFlashPrefix()) })
	if len(names) != 1 {
		return "", fmt.Errorf("%w: %w", ErrFlashMissing, readErr)
	}
	return path.Join(r.options.FlashDirectory, names[0]), nil
}

// recordCatalogEnd must follow the durable write of a catalog that ends at position.
func (s *Store) recordCatalogEnd(position uint64) error {
	if s.flash.Directory() == "" {
		return nil
	}
	return writeMetafile(s.device.StoredFS, path.Join(s.flash.Directory(), catalogEndName), wire.AppendUint64(nil, position))
}

// checkCatalogEnd refuses a flash directory that is newer than the disk. Its index would list shards
// that the disk's containers lack. dropRolledBackShards handles a disk that has the latest catalog.
func (r *recovery) checkCatalogEnd(directory string) error {
	body, err := readMetafile(r.device.StoredFS, path.Join(directory, catalogEndName))
	// Without this file or the catalog, only a sweep can find such shards.
	isComparable := err == nil && !r.catalog.lossDetected
	if expected := wire.NewDecoder(body).Uint64(); isComparable && r.catalog.getEnd() < expected {
		return fmt.Errorf("%w: path=%q belongs to a newer image of the disk, whose catalog ends at position=%d, not %d",
			ErrFlashMissing, directory, expected, r.catalog.getEnd())
	}
	return nil
}

// abandonFlash records that the end of the log is lost.
func (r *recovery) abandonFlash(cause error) error {
	// Containers are named after log positions, so the lost positions must not recur.
	start := r.catalog.getEnd() + lostPositionCount
	r.catalog.spans = append(r.catalog.spans, log.Span{Start: start, End: start})
	if err := r.reportMissingLog(cause); err != nil {
		return err
	}
	return r.removeFlashFile()
}

func (r *recovery) removeFlashFile() error {
	if err := r.device.StoredFS.Remove(r.resolvePath(flashFile)); err != nil {
		return err
	}
	return device.SyncDirectory(r.device.StoredFS, r.resolvePath(logDirectory))
}

func (r *recovery) detachFlash(directory string) error {
	if err := flash.Detach(r.device.StoredFS, r.options.Directory, directory); err != nil {
		return err
	}
	if err := r.removeFlashFile(); err != nil {
		return err
	}
	return r.device.StoredFS.RemoveAll(directory)
}

// attachFlash enables directory, or a new one if that is "".
func (r *recovery) attachFlash(directory string) error {
	fs := r.device.StoredFS
	if err := r.removeUnboundFlashDirectories(directory); err != nil {
		return err
	}
	if directory == "" {
		directory = path.Join(r.options.FlashDirectory, fmt.Sprintf("%s%016x", r.formatFlashPrefix(), rand.Uint64()))
		if err := flash.Attach(fs, r.options.Directory, directory); err != nil {
			return errors.Join(err, fs.RemoveAll(directory))
		}
	}
	if err := writeMetafile(fs, r.resolvePath(flashFile), []byte(directory)); err != nil {
		return err
	}
	if err := r.flash.Enable(directory); err != nil {
		return err
	}
	return r.measureSpace()
}

func (r *recovery) formatFlashPrefix() string {
	return fmt.Sprintf("set%d-%016x-", r.label.Set, r.ID())
}

// removeUnboundFlashDirectories deletes this disk's directories other than bound. The directory of a
// replaced disk is kept, because that disk cannot be opened again without it.
func (r *recovery) removeUnboundFlashDirectories(bound string) error {
	names, err := r.device.StoredFS.List(r.options.FlashDirectory)
	for _, name := range names {
		directory := path.Join(r.options.FlashDirectory, name)
		switch {
		case directory == bound:
		case strings.HasPrefix(name, r.formatFlashPrefix()):
			err = errors.Join(err, r.device.StoredFS.RemoveAll(directory))
		case strings.HasPrefix(name, fmt.Sprintf("set%d-", r.label.Set)):
			r.options.Logger.Warn("flash holds the directory of another disk of this set; delete it if that disk is gone", "path", directory)
		}
	}
	return err
}
