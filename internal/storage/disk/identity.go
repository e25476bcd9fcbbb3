package disk

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/wire"
	"skerry/internal/format"
	"skerry/internal/storage/device"
	"skerry/internal/storage/encryption"
	"skerry/internal/storage/flash"
	"skerry/internal/storage/log"
	"skerry/internal/storage/media"
)

// Paths relative to a disk's directory. An open Store creates files only in subdirectories and
// never creates a directory, so it cannot write into an emptied or unmounted mount point.
const (
	identityFile         = "identity"
	logDirectory         = flash.LogDirectory
	catalogFile          = "log/catalog"
	lockFile             = "log/lock"
	ballastFile          = "log/ballast"
	indexDirectory       = flash.IndexDirectory
	indexDamagedFile     = "index/damaged"
	extentDirectory      = "extents"
	extentDirectoryCount = 16
)

func formatExtentDirectory(index int) string { return fmt.Sprintf("%s/%x", extentDirectory, index) }

// label is the part of the identity file that never changes.
type label struct {
	Identity
	// salt seeds the log's checksums, so that neither another disk's segments nor log entries
	// embedded in a shard are valid.
	salt uint64
	// imageID is the disk ID of a disk that was copied from another, and otherwise 0.
	imageID uint64
}

// identityContent is the content of the identity file.
type identityContent struct {
	label
	versions format.Versions
	// wrappedKeys has the data keys under a master key, or is empty if the disk is not encrypted.
	wrappedKeys string
	// keyDiskID is the ID of the disk that generated the last data key, or 0 if that key must be superseded.
	keyDiskID uint64
	// media is "" until it has been measured.
	media media.Type
}

func (c identityContent) encode() []byte {
	body := wire.AppendString(nil, c.ClusterID)
	body = wire.AppendInt(body, c.Set)
	body = wire.AppendInt(body, c.Position)
	body = wire.AppendUint64(body, c.salt)
	if c.versions.Disk >= format.Version2 {
		body = wire.AppendInt(body, int(c.versions.Cluster))
		body = wire.AppendString(body, c.wrappedKeys)
	}
	body = wire.AppendUint64(body, c.imageID)
	body = wire.AppendUint64(body, c.keyDiskID)
	body = wire.AppendString(body, string(c.media))
	return encodeAlignedMetafile(c.versions.Disk, body)
}

func decodeIdentityContent(version format.Version, body []byte) (identityContent, error) {
	content := identityContent{versions: format.Versions{Disk: version, Cluster: format.Version1}}
	decoder := wire.NewDecoder(body)
	content.ClusterID = decoder.Text()
	content.Set = decoder.Int(math.MaxInt)
	content.Position = decoder.Int(math.MaxInt)
	content.salt = decoder.Uint64()
	if version >= format.Version2 {
		content.versions.Cluster = format.Version(decoder.Int(int(version)))
		content.wrappedKeys = decoder.Text()
	}
	// Earlier releases omit the remaining fields, and ignore those that they do not know.
	if decoder.Len() > 0 {
		content.imageID = decoder.Uint64()
	}
	if decoder.Len() > 0 {
		content.keyDiskID = decoder.Uint64()
		content.media = media.Type(decoder.Text())
	}
	if err := decoder.Err(); err != nil {
		return identityContent{}, err
	}
	return content, content.versions.Validate()
}

// storedIdentity is the result of reading an identity file.
type storedIdentity struct {
	identityContent
	// needsRewrite is set unless the file has two intact copies in separate sectors.
	needsRewrite bool
}

func readIdentityFile(fs vfs.FS, path string) (storedIdentity, error) {
	loaded, err := loadMetafile(fs, path)
	if errors.Is(err, ErrDamaged) {
		loaded, err = loadMetafile(fs, path) // replaceIdentityFile may have erased the file after it was opened.
	}
	if err != nil {
		return storedIdentity{}, err
	}
	content, err := decodeIdentityContent(loaded.version, loaded.body)
	return storedIdentity{identityContent: content, needsRewrite: loaded.hasDamagedCopy || !loaded.isAligned}, err
}

func readIdentityContent(fs vfs.FS, directory string) (storedIdentity, error) {
	stored, err := readIdentityFile(fs, fs.PathJoin(directory, identityFile))
	if errors.Is(err, os.ErrNotExist) {
		err = ErrUnformatted
	}
	if err != nil {
		return storedIdentity{}, fmt.Errorf("read identity in directory=%q: %w", directory, err)
	}
	return stored, nil
}

// ReadIdentity returns the identity that Format stored in directory, or ErrUnformatted.
func ReadIdentity(fs vfs.FS, directory string) (Identity, error) {
	stored, err := readIdentityContent(fs, directory)
	return stored.Identity, err
}

// Format creates an empty store in directory, for a cluster whose active format is version. The
// directory must hold neither an identity nor foreign files. Format deletes the log, index and
// extents of a previous store.
func Format(fs vfs.FS, directory string, identity Identity, version format.Version) error {
	return FormatEncrypted(fs, directory, identity, version, nil)
}

// FormatEncrypted is Format for a disk that is encrypted under masterKey, unless that is nil. Such a
// disk has at least format.Version2, even if its server has not learned the cluster's version yet.
func FormatEncrypted(fs vfs.FS, directory string, identity Identity, version format.Version, masterKey []byte) error {
	content := identityContent{
		label:    label{Identity: identity, salt: rand.Uint64()},
		versions: format.Versions{Disk: version, Cluster: version},
	}
	if masterKey != nil {
		wrappedKeys, err := encryption.WrapKeys(masterKey, [][]byte{encryption.GenerateDataKey()})
		if err != nil {
			return err
		}
		content.wrappedKeys = string(wrappedKeys)
		content.keyDiskID = content.getDiskID()
		content.versions.Disk = max(version, format.Version2)
	}
	if err := formatDirectory(fs, directory, content); err != nil {
		return fmt.Errorf("format directory=%q: %w", directory, err)
	}
	return nil
}

func formatDirectory(fs vfs.FS, directory string, content identityContent) error {
	if err := content.versions.Validate(); err != nil {
		return err
	}
	if err := checkUnformatted(fs, directory); err != nil {
		return err
	}
	subdirectories := listSubdirectories(fs, directory)
	for _, path := range subdirectories {
		if err := fs.RemoveAll(path); err != nil {
			return err
		}
	}
	if err := createDirectories(fs, subdirectories...); err != nil {
		return err
	}
	empty := catalog{spans: []log.Span{{}}}
	if err := writeMetafile(fs, fs.PathJoin(directory, catalogFile), empty.encode()); err != nil {
		return err
	}
	path := fs.PathJoin(directory, identityFile)
	return replaceFile(fs, path, path+temporarySuffix, content.encode())
}

// checkUnformatted returns an error if directory holds an identity or foreign files.
func checkUnformatted(fs vfs.FS, directory string) error {
	names, err := fs.List(directory)
	if device.IgnoreNotExist(err) != nil {
		return err
	}
	for _, name := range names {
		switch name {
		case logDirectory, indexDirectory, extentDirectory, identityFile + temporarySuffix, "lost+found":
		default:
			return fmt.Errorf("directory is not empty: name=%q: %w", name, os.ErrExist)
		}
	}
	return nil
}

func listSubdirectories(fs vfs.FS, directory string) []string {
	paths := []string{fs.PathJoin(directory, logDirectory), fs.PathJoin(directory, indexDirectory)}
	for index := range extentDirectoryCount {
		paths = append(paths, fs.PathJoin(directory, formatExtentDirectory(index)))
	}
	return paths
}

// createDirectories durably creates the missing paths and their missing ancestors.
func createDirectories(fs vfs.FS, paths ...string) error {
	modified := map[string]bool{}
	for _, path := range paths {
		for ancestor := path; ancestor != fs.PathDir(ancestor); ancestor = fs.PathDir(ancestor) {
			if _, err := fs.Stat(ancestor); err == nil {
				break
			}
			modified[fs.PathDir(ancestor)] = true
		}
		if err := fs.MkdirAll(path, 0o700); err != nil {
			return err
		}
	}
	for parent := range modified {
		if err := device.SyncDirectory(fs, parent); err != nil {
			return err
		}
	}
	return nil
}
