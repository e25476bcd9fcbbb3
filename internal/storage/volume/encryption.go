package volume

import (
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/device"
	"skerry/internal/storage/encryption"
	"skerry/internal/storage/flash"
)

// ErrNotEncrypted is the refusal of a disk by Options.RequireEncryption.
var ErrNotEncrypted = errors.New("the disk is not encrypted, and the configuration has require_encryption")

// isPlaintextFile selects the files that hold neither names nor content of objects, and are replaced
// by a rename or opened by their exact name.
func isPlaintextFile(filePath string) bool {
	name := strings.TrimSuffix(path.Base(filePath), TemporarySuffix)
	switch name {
	case identityFile, path.Base(CatalogFile), path.Base(lockFile), path.Base(ballastFile), flash.SpareName, path.Base(IndexDamagedFile):
		return true
	}
	// These belong to Pebble, which uses a temporary file only for its options.
	return name == "LOCK" || strings.HasPrefix(name, "marker.") || strings.HasPrefix(name, "OPTIONS-") || strings.HasSuffix(name, ".dbtmp")
}

// IsEncrypted reports whether the disk was formatted with a master key.
func (v *Volume) IsEncrypted() bool { return v.identity.current.Load().wrappedKeys != "" }

// ListPlaintextFlashDirectories returns the directories that unencrypted predecessors of an encrypted
// disk had left on flash when it opened.
func (v *Volume) ListPlaintextFlashDirectories() []string { return v.plaintextFlashDirectories }

// holdsPlaintext reports whether the flash directory of another disk has a segment or an index file without a nonce.
func (v *Volume) holdsPlaintext(directory string) bool {
	return slices.ContainsFunc([]string{LogDirectory, IndexDirectory}, func(subdirectory string) bool {
		names, err := v.Device.StoredFS.List(path.Join(directory, subdirectory))
		return device.IgnoreNotExist(err) != nil || slices.ContainsFunc(names, func(name string) bool {
			_, nonce := encryption.SplitNonce(name)
			return nonce == "" && !isPlaintextFile(name)
		})
	})
}

// enableEncryption updates the keys in content, which repairIdentity stores before any file uses them.
//
// Whoever has a previous master key, or the disk from which this one was copied, may know all existing
// data keys. After a rotation or a copy, new files therefore get a new one.
func (v *Volume) enableEncryption(content *identityContent) error {
	if content.wrappedKeys == "" {
		if v.options.RequireEncryption {
			return ErrNotEncrypted
		}
		return nil
	}
	dataKeys, masterKeyIndex, err := encryption.UnwrapKeys(v.options.MasterKeys, []byte(content.wrappedKeys))
	if err != nil {
		return err
	}
	isRotated := masterKeyIndex > 0
	if isRotated {
		content.keyDiskID = 0
	}
	addsKey := content.keyDiskID != content.getDiskID()
	if addsKey {
		dataKeys = append(dataKeys, encryption.GenerateDataKey())
		content.keyDiskID = content.getDiskID()
	}
	v.encryption.Enable(dataKeys, isPlaintextFile)
	if !addsKey {
		return nil
	}
	wrappedKeys, err := encryption.WrapKeys(v.options.MasterKeys[0], dataKeys)
	content.wrappedKeys = string(wrappedKeys)
	return err
}

// DecryptFiles returns a filesystem that shows the plaintext of the encrypted disk in directory.
func DecryptFiles(fs vfs.FS, directory string, masterKeys [][]byte) (vfs.FS, error) {
	content, err := readIdentityContent(fs, directory)
	if err != nil {
		return nil, err
	}
	dataKeys, _, err := encryption.UnwrapKeys(masterKeys, []byte(content.wrappedKeys))
	if err != nil {
		return nil, err
	}
	decrypted := encryption.NewFS(fs)
	decrypted.Enable(dataKeys, isPlaintextFile)
	return decrypted, nil
}
