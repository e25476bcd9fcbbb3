package volume

import (
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/wire"
	"skerry/internal/format"
	"skerry/internal/storage/device"
	"skerry/internal/storage/media"
)

// ErrUnformatted reports a directory without an identity file.
var ErrUnformatted = errors.New("disk is not formatted")

// Identity names the position of a disk in a cluster.
type Identity struct {
	ClusterID     string
	Set, Position int
}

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
	body = wire.AppendInt(body, int(c.versions.Cluster))
	body = wire.AppendString(body, c.wrappedKeys)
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
	if errors.Is(err, device.ErrDamaged) {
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
