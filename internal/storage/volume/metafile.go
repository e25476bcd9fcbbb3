package volume

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"skerry/internal/base/wire"
	"skerry/internal/format"
	"skerry/internal/storage/device"
	"skerry/internal/storage/pagecache"
)

// A metafile is a small file that is replaced atomically. It holds two identical copies of
// (checksum, magic, format version, body), so that one damaged byte loses nothing. Only the
// identity file's version is ever raised: it is read first, and stands for the whole disk.
const (
	metafileMagic   = "skerry"
	TemporarySuffix = ".tmp"
)

// metafile is the decoded content of such a file.
type metafile struct {
	version format.Version
	body    []byte
	// hasDamagedCopy is set if one of the copies is unreadable or has a wrong checksum.
	hasDamagedCopy bool
	// isAligned is set if the copies share no sector.
	isAligned bool
}

func encodeMetafile(version format.Version, body []byte) []byte {
	content := append(wire.AppendInt([]byte(metafileMagic), int(version)), body...)
	return bytes.Repeat(append(wire.AppendUint64(nil, xxh3.Hash(content)), content...), 2)
}

// encodeAlignedMetafile appends zeros to body until the copies share no sector, so that one bad sector
// loses nothing either. The decoder of body must ignore them, in every release.
func encodeAlignedMetafile(version format.Version, body []byte) []byte {
	copySize := int64(len(encodeMetafile(version, nil))/2 + len(body))
	return encodeMetafile(version, slices.Concat(body, make([]byte, pagecache.RoundUp(copySize)-copySize)))
}

func decodeMetafileCopy(data []byte) (metafile, error) {
	decoder := wire.NewDecoder(data)
	checksum := decoder.Uint64()
	if string(decoder.Fixed(len(metafileMagic))) != metafileMagic || checksum != xxh3.Hash(data[8:]) {
		return metafile{}, fmt.Errorf("checksum mismatch: %w", device.ErrDamaged)
	}
	version := format.Version(decoder.Int(math.MaxInt32))
	return metafile{version: version, body: decoder.Rest(), isAligned: len(data)%pagecache.BlockSize == 0}, version.CheckSupported()
}

func readMetafileCopy(file vfs.File, offset, size int64) (metafile, error) {
	data := make([]byte, size)
	if readSize, err := file.ReadAt(data, offset); readSize < len(data) {
		return metafile{}, err
	}
	return decodeMetafileCopy(data)
}

// loadMetafile reads the copies separately, because a read fails as a whole if it includes a bad sector.
func loadMetafile(fs vfs.FS, path string) (metafile, error) {
	file, err := fs.Open(path)
	if err != nil {
		return metafile{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return metafile{}, err
	}
	copySize := info.Size() / 2
	first, firstErr := readMetafileCopy(file, 0, copySize)
	second, secondErr := readMetafileCopy(file, copySize, copySize)
	switch {
	case firstErr == nil:
		first.hasDamagedCopy = secondErr != nil
		return first, nil
	case secondErr == nil:
		second.hasDamagedCopy = true
		return second, nil
	case errors.Is(firstErr, device.ErrDamaged):
		return metafile{}, secondErr // A read error may be transient, so only two wrong checksums are damage.
	default:
		return metafile{}, firstErr
	}
}

// ReadMetafile returns the body of the metafile at path.
func ReadMetafile(fs vfs.FS, path string) ([]byte, error) {
	loaded, err := loadMetafile(fs, path)
	return loaded.body, err
}

// WriteMetafile atomically and durably replaces the metafile at path.
func WriteMetafile(fs vfs.FS, path string, body []byte) error {
	return replaceFile(fs, path, path+TemporarySuffix, encodeMetafile(format.Version1, body))
}

// replaceFile atomically and durably replaces the file at path by content.
func replaceFile(fs vfs.FS, path, temporaryPath string, content []byte) error {
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(content); err == nil {
		err = file.SyncData()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return device.SyncDirectory(fs, fs.PathDir(path))
}
