package disk

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/wire"
)

// Paths relative to a disk's directory. An open Store creates files only in subdirectories and
// never creates a directory, so it cannot write into an emptied or unmounted mount point.
const (
	identityFile         = "identity"
	logDirectory         = "log"
	catalogFile          = "log/catalog"
	lockFile             = "log/lock"
	ballastFile          = "log/ballast"
	indexDirectory       = "index"
	indexDamagedFile     = "index/damaged"
	extentDirectory      = "extents"
	extentDirectoryCount = 16
)

func formatExtentDirectory(index int) string { return fmt.Sprintf("%s/%x", extentDirectory, index) }

// label is the content of the identity file.
type label struct {
	Identity
	// salt seeds the log's checksums, so that neither another disk's segments nor log entries
	// embedded in a shard are valid.
	salt uint64
}

func (l label) encode() []byte {
	b := wire.AppendString(nil, l.ClusterID)
	return wire.AppendUint64(wire.AppendInt(wire.AppendInt(b, l.Set), l.Position), l.salt)
}

func decodeLabel(body []byte) (label, error) {
	decoder := wire.NewDecoder(body)
	identity := Identity{ClusterID: decoder.Text(), Set: decoder.Int(math.MaxInt), Position: decoder.Int(math.MaxInt)}
	return label{Identity: identity, salt: decoder.Uint64()}, decoder.Err()
}

func readLabel(fs vfs.FS, directory string) (label, error) {
	body, err := readMetafile(fs, fs.PathJoin(directory, identityFile))
	if errors.Is(err, os.ErrNotExist) {
		err = ErrUnformatted
	}
	if err != nil {
		return label{}, fmt.Errorf("read identity in directory=%q: %w", directory, err)
	}
	return decodeLabel(body)
}

// ReadIdentity returns the identity that Format stored in directory, or ErrUnformatted.
func ReadIdentity(fs vfs.FS, directory string) (Identity, error) {
	stored, err := readLabel(fs, directory)
	return stored.Identity, err
}

// Format creates an empty store in directory, which must hold neither an identity nor foreign
// files. It deletes the log, index and extents of a previous store.
func Format(fs vfs.FS, directory string, identity Identity) error {
	if err := formatDirectory(fs, directory, identity); err != nil {
		return fmt.Errorf("format directory=%q: %w", directory, err)
	}
	return nil
}

func formatDirectory(fs vfs.FS, directory string, identity Identity) error {
	names, err := fs.List(directory)
	if ignoreNotExist(err) != nil {
		return err
	}
	for _, name := range names {
		switch name {
		case logDirectory, indexDirectory, extentDirectory, identityFile + temporarySuffix, "lost+found":
		default:
			return fmt.Errorf("directory is not empty: name=%q: %w", name, os.ErrExist)
		}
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
	empty := catalog{spans: []span{{}}}
	if err := writeMetafile(fs, fs.PathJoin(directory, catalogFile), empty.encode()); err != nil {
		return err
	}
	return writeMetafile(fs, fs.PathJoin(directory, identityFile), label{Identity: identity, salt: rand.Uint64()}.encode())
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
		if err := syncDirectory(fs, parent); err != nil {
			return err
		}
	}
	return nil
}
