package disk

import (
	"errors"
	"path"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/encryption"
)

var errNotEncrypted = errors.New("the disk is not encrypted, and the configuration has require_encryption")

// isPlaintextFile selects the files that hold neither names nor content of objects, and are replaced
// by a rename or opened by their exact name.
func isPlaintextFile(filePath string) bool {
	name := strings.TrimSuffix(path.Base(filePath), temporarySuffix)
	switch name {
	case identityFile, path.Base(catalogFile), path.Base(lockFile), path.Base(ballastFile), path.Base(spareFile), path.Base(indexDamagedFile):
		return true
	}
	// These belong to Pebble, which uses a temporary file only for its options.
	return name == "LOCK" || strings.HasPrefix(name, "marker.") || strings.HasPrefix(name, "OPTIONS-") || strings.HasSuffix(name, ".dbtmp")
}

// IsEncrypted reports whether the disk was formatted with a master key.
func (s *Store) IsEncrypted() bool { return s.wrappedKey != "" }

// enableEncryption also wraps the data key under the current master key, if a previous one has
// wrapped it. repairIdentity then stores that before Open returns.
func (s *Store) enableEncryption(wrappedKey string) error {
	if wrappedKey == "" {
		if s.options.RequireEncryption {
			return errNotEncrypted
		}
		return nil
	}
	dataKey, keyIndex, err := encryption.UnwrapKey(s.options.MasterKeys, []byte(wrappedKey))
	if err != nil {
		return err
	}
	s.encryption.Enable(dataKey, isPlaintextFile)
	s.wrappedKey = wrappedKey
	if keyIndex == 0 {
		return nil
	}
	rewrapped, err := encryption.WrapKey(s.options.MasterKeys[0], dataKey)
	s.wrappedKey = string(rewrapped)
	return err
}

// DecryptFiles returns a filesystem that shows the plaintext of the encrypted disk in directory.
func DecryptFiles(fs vfs.FS, directory string, masterKeys [][]byte) (vfs.FS, error) {
	content, err := readIdentityContent(fs, directory)
	if err != nil {
		return nil, err
	}
	dataKey, _, err := encryption.UnwrapKey(masterKeys, []byte(content.wrappedKey))
	if err != nil {
		return nil, err
	}
	decrypted := encryption.NewFS(fs)
	decrypted.Enable(dataKey, isPlaintextFile)
	return decrypted, nil
}
