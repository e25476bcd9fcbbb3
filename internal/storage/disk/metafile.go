package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"skerry/internal/base/wire"
	"skerry/internal/format"
	"skerry/internal/storage/device"
)

// A metafile is a small file that is replaced atomically. It holds two identical copies of
// (checksum, magic, format version, body), so that one damaged byte loses nothing. Only the
// identity file's version is ever raised: it is read first, and stands for the whole disk.
const (
	metafileMagic   = "skerry"
	temporarySuffix = ".tmp"
)

func encodeMetafile(body []byte) []byte { return encodeVersionedMetafile(format.Version1, body) }

func encodeVersionedMetafile(version format.Version, body []byte) []byte {
	content := append(wire.AppendInt([]byte(metafileMagic), int(version)), body...)
	return bytes.Repeat(append(wire.AppendUint64(nil, xxh3.Hash(content)), content...), 2)
}

func decodeMetafile(data []byte) ([]byte, error) {
	_, body, err := decodeVersionedMetafile(data)
	return body, err
}

func decodeVersionedMetafile(data []byte) (format.Version, []byte, error) {
	for _, half := range [][]byte{data[:len(data)/2], data[len(data)/2:]} {
		decoder := wire.NewDecoder(half)
		checksum := decoder.Uint64()
		if string(decoder.Fixed(len(metafileMagic))) != metafileMagic || checksum != xxh3.Hash(half[8:]) {
			continue
		}
		version := format.Version(decoder.Int(math.MaxInt32))
		if err := version.CheckSupported(); err != nil {
			return 0, nil, err
		}
		return version, decoder.Rest(), nil
	}
	return 0, nil, fmt.Errorf("checksum mismatch in both copies: %w", ErrDamaged)
}

func readFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

func readMetafile(fs vfs.FS, path string) ([]byte, error) {
	data, err := readFile(fs, path)
	if err != nil {
		return nil, err
	}
	return decodeMetafile(data)
}

func writeMetafile(fs vfs.FS, path string, body []byte) error {
	return replaceFile(fs, path, path+temporarySuffix, encodeMetafile(body))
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
