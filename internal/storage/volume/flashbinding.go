package volume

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
	"skerry/internal/storage/bodycache"
	"skerry/internal/storage/device"
	"skerry/internal/storage/encryption"
	"skerry/internal/storage/flash"
)

const (
	// flashFile holds the path of the disk's directory on flash. That directory's name is random, so no
	// other disk's directory, and no earlier one of this disk, can pass for it.
	flashFile = "log/flash"
	// catalogEndName is a file in the directory on flash. It holds the end of a catalog that was durable on the disk.
	catalogEndName = "catalog-end"
)

// ErrFlashMissing reports that the index and the newest log segments of a disk cannot be found.
var ErrFlashMissing = errors.New("its directory on flash is missing; mount that device, or run `skerry disk replace` if it is lost")

// ReadFlashDirectory returns the directory on flash of the disk in directory, or "" if it has none.
func ReadFlashDirectory(fs vfs.FS, directory string) (string, error) {
	body, err := ReadMetafile(fs, fs.PathJoin(directory, flashFile))
	return string(body), device.IgnoreNotExist(err)
}

// Catalog is what BindFlash needs from the catalog on the disk.
type Catalog struct {
	// End is the log position of its checkpoint. It is meaningless unless IsReliable is set.
	End        uint64
	IsReliable bool
	// RecordFlashLoss durably notes that the end of the log is lost.
	RecordFlashLoss func(cause error) error
	// RecordDamagedSegment durably notes a segment that had a bad sector on the previous device.
	RecordDamagedSegment func(path string) error
}

// GetFlashDirectory returns the disk's directory on flash, or "".
func (v *Volume) GetFlashDirectory() string { return v.flash.Directory() }

// IsOnFlash reports whether the file at filePath is, or would be created, on flash. It does no I/O.
func (v *Volume) IsOnFlash(filePath string) bool { return v.flash.Contains(filePath) }

// FindParentDirectory returns the directory, on the disk or on flash, that holds the file at filePath.
func (v *Volume) FindParentDirectory(filePath string) string {
	return path.Dir(v.flash.Resolve(filePath))
}

// MoveSegmentToDisk moves the first size bytes of the segment at segmentPath from flash to the disk.
func (v *Volume) MoveSegmentToDisk(segmentPath string, size int64) error {
	defer v.Device.Handles.Evict(segmentPath)
	storedPath, err := v.FindStoredPath(segmentPath)
	if err != nil {
		return err
	}
	return v.flash.MoveSegment(v.Device, storedPath, size)
}

// BindFlash moves the index and the end of the log to the device that the options select. Each change
// first copies the files, and takes effect with the atomic change of flashFile.
func (v *Volume) BindFlash(catalog Catalog) error {
	current, err := v.findFlashDirectory()
	if err == nil && current != "" {
		err = v.checkCatalogEnd(current, catalog)
	}
	if errors.Is(err, ErrFlashMissing) && v.options.AcceptsFlashLoss {
		current = ""
		err = v.abandonFlash(catalog, err)
	}
	if err != nil {
		return err
	}
	root := v.options.FlashDirectory
	if current != "" && path.Dir(current) != root {
		if err := v.detachFlash(current, catalog); err != nil {
			return fmt.Errorf("move files from flash directory=%q: %w", current, err)
		}
		current = ""
	}
	if root == "" {
		return nil
	}
	if err := v.attachFlash(current); err != nil {
		return fmt.Errorf("use flash directory=%q: %w", root, err)
	}
	return nil
}

// findFlashDirectory returns "" if the disk has none. The device may have a new mount point.
func (v *Volume) findFlashDirectory() (string, error) {
	fs := v.Device.StoredFS
	recorded, err := ReadFlashDirectory(fs, v.options.Directory)
	if errors.Is(err, syscall.EIO) || errors.Is(err, device.ErrDamaged) {
		recorded, err = v.searchFlashDirectory(err)
	}
	if err != nil || recorded == "" {
		return "", err
	}
	candidates := []string{recorded}
	if v.options.FlashDirectory != "" {
		candidates = []string{path.Join(v.options.FlashDirectory, path.Base(recorded)), recorded}
	}
	for _, candidate := range candidates {
		if _, err := fs.Stat(path.Join(candidate, LogDirectory)); !errors.Is(err, os.ErrNotExist) {
			return candidate, err
		}
	}
	// An unmounted device looks the same as a lost one, and may be so on every server at once.
	return "", fmt.Errorf("%w: path=%q", ErrFlashMissing, recorded)
}

// searchFlashDirectory replaces an unreadable flashFile. Each start deletes the disk's other directories,
// so a single one with its prefix is the current one.
func (v *Volume) searchFlashDirectory(readErr error) (string, error) {
	names, _ := v.Device.StoredFS.List(v.options.FlashDirectory) // an error leaves no candidate
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, v.formatFlashPrefix()) })
	if len(names) != 1 {
		return "", fmt.Errorf("%w: %w", ErrFlashMissing, readErr)
	}
	return path.Join(v.options.FlashDirectory, names[0]), nil
}

// RecordCatalogEnd must follow the durable write of a catalog that ends at position.
func (v *Volume) RecordCatalogEnd(position uint64) error {
	if v.flash.Directory() == "" {
		return nil
	}
	return WriteMetafile(v.Device.StoredFS, path.Join(v.flash.Directory(), catalogEndName), wire.AppendUint64(nil, position))
}

// checkCatalogEnd refuses a flash directory that is newer than the disk. Its index would list shards
// that the disk's containers lack. Package shardstore handles a disk that has the latest catalog.
func (v *Volume) checkCatalogEnd(directory string, catalog Catalog) error {
	body, err := ReadMetafile(v.Device.StoredFS, path.Join(directory, catalogEndName))
	// Without this file or the catalog, only a sweep can find such shards.
	isComparable := err == nil && catalog.IsReliable
	if expected := wire.NewDecoder(body).Uint64(); isComparable && catalog.End < expected {
		return fmt.Errorf("%w: path=%q belongs to a newer image of the disk, whose catalog ends at position=%d, not %d",
			ErrFlashMissing, directory, expected, catalog.End)
	}
	return nil
}

// abandonFlash records that the end of the log is lost.
func (v *Volume) abandonFlash(catalog Catalog, cause error) error {
	if err := v.checkFlashWritable(); err != nil {
		return fmt.Errorf("flash directory=%q is not writable; mount its device, or create it on a new one: %w", v.options.FlashDirectory, err)
	}
	if err := catalog.RecordFlashLoss(cause); err != nil {
		return err
	}
	return v.removeFlashFile()
}

// checkFlashWritable keeps a replacement that must fail from discarding a device that is only unmounted.
func (v *Volume) checkFlashWritable() error {
	if v.options.FlashDirectory == "" {
		return nil
	}
	probePath := path.Join(v.options.FlashDirectory, "probe-"+v.formatFlashPrefix()+TemporarySuffix)
	if err := WriteMetafile(v.Device.StoredFS, probePath, nil); err != nil {
		return err
	}
	return v.Device.StoredFS.Remove(probePath)
}

func (v *Volume) removeFlashFile() error {
	if err := v.Device.StoredFS.Remove(v.ResolvePath(flashFile)); err != nil {
		return err
	}
	return device.SyncDirectory(v.Device.StoredFS, v.ResolvePath(LogDirectory))
}

func (v *Volume) detachFlash(directory string, catalog Catalog) error {
	err := flash.Detach(v.Device.StoredFS, v.options.Directory, directory, func(storedPath string) error {
		v.Logger.Warn("copied a segment from flash without its unreadable blocks", "path", storedPath)
		segmentPath, _ := encryption.SplitNonce(storedPath)
		return catalog.RecordDamagedSegment(segmentPath)
	})
	if err != nil {
		return err
	}
	if err := v.removeFlashFile(); err != nil {
		return err
	}
	// A worn device becomes read-only.
	bodyCacheDirectory := path.Join(path.Dir(directory), bodycache.DirectoryName) // No server would expire its entries.
	if err := errors.Join(v.Device.StoredFS.RemoveAll(directory), v.Device.StoredFS.RemoveAll(bodyCacheDirectory)); err != nil {
		v.Logger.Warn("cannot delete the previous directory on flash, which is no longer used", "path", directory, "cause", err)
	}
	return nil
}

// attachFlash enables directory, or a new one if that is "".
func (v *Volume) attachFlash(directory string) error {
	fs := v.Device.StoredFS
	if err := v.removeUnboundFlashDirectories(directory); err != nil {
		return err
	}
	if directory == "" {
		directory = path.Join(v.options.FlashDirectory, fmt.Sprintf("%s%016x", v.formatFlashPrefix(), rand.Uint64()))
		if err := flash.Attach(fs, v.options.Directory, directory); err != nil {
			return errors.Join(err, fs.RemoveAll(directory))
		}
	}
	// A deleted index is rebuilt from the log.
	if err := CreateDirectories(fs, path.Join(directory, IndexDirectory)); err != nil {
		return err
	}
	if err := WriteMetafile(fs, v.ResolvePath(flashFile), []byte(directory)); err != nil {
		return err
	}
	if err := v.pinned.PinPath(path.Join(directory, LogDirectory)); err != nil {
		return err
	}
	if err := v.flash.Enable(directory); err != nil {
		return err
	}
	return v.measureSpace(LogBacklog{})
}

func (v *Volume) formatFlashPrefix() string {
	return fmt.Sprintf("set%d-%016x-", v.label.Set, v.ID())
}

// removeUnboundFlashDirectories deletes this disk's directories other than bound. The directory of a
// replaced disk is kept, because that disk cannot be opened again without it.
func (v *Volume) removeUnboundFlashDirectories(bound string) error {
	names, err := v.Device.StoredFS.List(v.options.FlashDirectory)
	for _, name := range names {
		directory := path.Join(v.options.FlashDirectory, name)
		switch {
		case directory == bound:
		case strings.HasPrefix(name, v.formatFlashPrefix()):
			err = errors.Join(err, v.Device.StoredFS.RemoveAll(directory))
		case strings.HasPrefix(name, fmt.Sprintf("set%d-", v.label.Set)):
			v.Logger.Warn("flash holds the directory of another disk of this set; delete it if that disk is gone", "path", directory)
			if v.IsEncrypted() && v.holdsPlaintext(directory) {
				v.plaintextFlashDirectories = append(v.plaintextFlashDirectories, directory)
			}
		}
	}
	return err
}
