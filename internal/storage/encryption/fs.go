// Package encryption encrypts the files of one disk with AES-256 in counter mode.
//
// A file keeps its size and offsets, and no write touches other bytes than its own. Alignment, holes,
// seeks and the effects of a power loss are therefore those of the plaintext. Each file has its own
// key, derived from one of the disk's data keys and a random nonce in the file's stored name.
//
// Counter mode requires that no offset of a file is written twice with different content. It does not
// authenticate: the store's checksums detect damage, but not deliberate changes.
package encryption

import (
	"crypto/aes"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS passes all calls through until Enable.
type FS struct {
	vfs.FS
	dataKeys    [][]byte
	isPlaintext func(path string) bool
	nonces      nonceTable
}

// NewFS returns a wrapper of inner.
func NewFS(inner vfs.FS) *FS {
	return &FS{FS: inner, nonces: nonceTable{fs: inner, directories: map[string]map[string]string{}}}
}

// Enable encrypts every file except those that isPlaintext selects. New files use the last of dataKeys.
// No other call may be running.
func (fs *FS) Enable(dataKeys [][]byte, isPlaintext func(path string) bool) {
	fs.dataKeys = dataKeys
	fs.isPlaintext = isPlaintext
}

func (fs *FS) isEncrypted(path string) bool { return fs.dataKeys != nil && !fs.isPlaintext(path) }

func (fs *FS) findNonce(path string) (string, error) {
	if !fs.isEncrypted(path) {
		return "", nil
	}
	return fs.nonces.findNonce(path)
}

// FindStoredPath returns the path of a file in the inner filesystem. Open returns its ciphertext.
func (fs *FS) FindStoredPath(path string) (string, error) {
	nonce, err := fs.findNonce(path)
	return insertNonce(path, nonce), err
}

func (fs *FS) openFile(path, nonce string, open func(storedPath string) (vfs.File, error)) (vfs.File, error) {
	if nonce == "" {
		return open(path)
	}
	keyIndex := parseKeyIndex(nonce)
	if keyIndex >= len(fs.dataKeys) {
		return nil, fmt.Errorf("path=%q needs data key index=%d, and the disk has keyCount=%d", path, keyIndex, len(fs.dataKeys))
	}
	key, err := hkdf.Expand(sha256.New, fs.dataKeys[keyIndex], "skerry file "+nonce, KeySize)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	stored, err := open(insertNonce(path, nonce))
	if err != nil {
		return nil, err
	}
	return &file{File: stored, block: block}, nil
}

// assignNonce removes any file at path, and returns the nonce of its successor. A name can recur, for
// example after an index rebuild, and must not bring back a key stream.
func (fs *FS) assignNonce(path string) (string, error) {
	if !fs.isEncrypted(path) {
		return "", nil
	}
	previous, err := fs.findNonce(path)
	if previous != "" {
		err = fs.Remove(path)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return "", err
	}
	// The table changes first, because a creation that fails may still leave a file.
	nonce := generateNonce(len(fs.dataKeys) - 1)
	fs.nonces.setNonce(path, nonce)
	return nonce, nil
}

// Create implements vfs.FS.
func (fs *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	nonce, err := fs.assignNonce(path)
	if err != nil {
		return nil, err
	}
	return fs.openFile(path, nonce, func(stored string) (vfs.File, error) { return fs.FS.Create(stored, category) })
}

// Open implements vfs.FS.
func (fs *FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	nonce, err := fs.findNonce(path)
	if err != nil {
		return nil, err
	}
	return fs.openFile(path, nonce, func(stored string) (vfs.File, error) { return fs.FS.Open(stored, options...) })
}

// OpenReadWrite implements vfs.FS.
func (fs *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	nonce, err := fs.findNonce(path)
	if err == nil && nonce == "" {
		nonce, err = fs.assignNonce(path)
	}
	if err != nil {
		return nil, err
	}
	return fs.openFile(path, nonce, func(stored string) (vfs.File, error) { return fs.FS.OpenReadWrite(stored, category, options...) })
}

// Rename implements vfs.FS for a plaintext source. If newPath is encrypted, the file must hold only
// zeros, which read as unwritten.
func (fs *FS) Rename(oldPath, newPath string) error {
	if fs.isEncrypted(oldPath) {
		return fmt.Errorf("rename encrypted path=%q: %w", oldPath, errors.ErrUnsupported)
	}
	nonce, err := fs.assignNonce(newPath)
	if err != nil {
		return err
	}
	return fs.FS.Rename(oldPath, insertNonce(newPath, nonce))
}

// Link is not supported.
func (fs *FS) Link(oldPath, _ string) error {
	return fmt.Errorf("link path=%q: %w", oldPath, errors.ErrUnsupported)
}

// ReuseForWrite is not supported.
func (fs *FS) ReuseForWrite(oldPath, _ string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, fmt.Errorf("reuse path=%q: %w", oldPath, errors.ErrUnsupported)
}

// Remove implements vfs.FS.
func (fs *FS) Remove(path string) error {
	stored, err := fs.FindStoredPath(path)
	if err != nil {
		return err
	}
	if err := fs.FS.Remove(stored); err != nil {
		return err
	}
	fs.nonces.setNonce(path, "")
	return nil
}

// RemoveAll implements vfs.FS for a directory without subdirectories.
func (fs *FS) RemoveAll(directory string) error {
	defer fs.nonces.forgetDirectory(directory)
	return fs.FS.RemoveAll(directory)
}

// Stat implements vfs.FS.
func (fs *FS) Stat(path string) (vfs.FileInfo, error) {
	stored, err := fs.FindStoredPath(path)
	if err != nil {
		return nil, err
	}
	return fs.FS.Stat(stored)
}

// List implements vfs.FS.
func (fs *FS) List(directory string) ([]string, error) {
	names, err := fs.FS.List(directory)
	if fs.dataKeys == nil {
		return names, err
	}
	for index, stored := range names {
		names[index], _ = SplitNonce(stored)
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

// Unwrap implements vfs.FS.
func (fs *FS) Unwrap() vfs.FS { return fs.FS }
