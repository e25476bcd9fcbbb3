package teststore

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/encryption"
	"skerry/internal/storage/volume"
)

// ReadPlaintext decrypts the file at storedPath, on the disk in directory. Offsets are the same in both forms.
func ReadPlaintext(fs vfs.FS, directory string, masterKeys [][]byte, storedPath string) ([]byte, error) {
	decrypted, err := volume.DecryptFiles(fs, directory, masterKeys)
	if err != nil {
		return nil, err
	}
	path, _ := encryption.SplitNonce(storedPath)
	file, err := decrypted.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}
