package volume

import (
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/format"
	"skerry/internal/storage/encryption"
)

// Format creates a disk in directory, for a cluster that is known to have reached version. The directory must
// hold neither an identity nor foreign files. Format deletes the log, index and extents of a previous
// disk, and calls createFiles before it writes the identity.
//
// Unless masterKey is nil, the disk is encrypted under it.
func Format(fs vfs.FS, directory string, identity Identity, version format.Version, masterKey []byte, createFiles func() error) error {
	content := identityContent{
		label:    label{Identity: identity, salt: rand.Uint64()},
		versions: format.Versions{Disk: max(version, format.OldestWritable), Cluster: version},
	}
	if masterKey != nil {
		wrappedKeys, err := encryption.WrapKeys(masterKey, [][]byte{encryption.GenerateDataKey()})
		if err != nil {
			return err
		}
		content.wrappedKeys = string(wrappedKeys)
		content.keyDiskID = content.getDiskID()
	}
	if err := formatDirectory(fs, directory, content, createFiles); err != nil {
		return fmt.Errorf("format directory=%q: %w", directory, err)
	}
	return nil
}

func formatDirectory(fs vfs.FS, directory string, content identityContent, createFiles func() error) error {
	if err := content.versions.Validate(); err != nil {
		return err
	}
	if err := checkUnformatted(fs, directory); err != nil {
		return err
	}
	if err := removeSubdirectories(fs, directory); err != nil {
		return err
	}
	if err := CreateDirectories(fs, listSubdirectories(fs, directory)...); err != nil {
		return err
	}
	if err := createFiles(); err != nil {
		return err
	}
	path := fs.PathJoin(directory, identityFile)
	return replaceFile(fs, path, path+TemporarySuffix, content.encode())
}
