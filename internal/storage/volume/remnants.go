package volume

import (
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/device"
	"skerry/internal/storage/encryption"
)

// ownFilePattern matches the relative path, without its nonce, of each file that any release writes besides the identity.
var ownFilePattern = regexp.MustCompile(`^(` + strings.Join([]string{
	`identity\.tmp`,
	`log/([0-9a-f]{16}\.log|probe\.log|identity(-[0-9a-f]{16})?|ballast|catalog|flash|layout|lock|media|moving|space|spare)(\.tmp)?`,
	`index/(\d{6,}\.(sst|log|blob)|(MANIFEST|OPTIONS)-\d{6,}|marker\.(format-version|manifest)\..+|temporary\.\d+\.dbtmp|LOCK|damaged(\.tmp)?)`,
	`extents/[0-9a-f]/([0-9a-f]{16}\.container|[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{16})`,
}, "|") + `)$`)

// checkUnformatted returns an error if directory holds an identity or foreign files, at any depth.
func checkUnformatted(fs vfs.FS, directory string) error {
	return checkFiles(fs, directory, "", func(relativePath string) bool {
		visiblePath, _ := encryption.SplitNonce(relativePath)
		return ownFilePattern.MatchString(visiblePath)
	})
}

// CheckEmpty returns an error if directory holds more than an interrupted Format leaves in an empty one.
func CheckEmpty(fs vfs.FS, directory string) error {
	return checkFiles(fs, directory, "", func(relativePath string) bool {
		return slices.Contains([]string{CatalogFile, CatalogFile + TemporarySuffix, identityFile + TemporarySuffix}, relativePath)
	})
}

// checkFiles returns os.ErrExist for the first entry below subdirectory that is neither a directory of a disk nor permitted.
func checkFiles(fs vfs.FS, directory, subdirectory string, isPermitted func(relativePath string) bool) error {
	names, err := fs.List(fs.PathJoin(directory, subdirectory))
	if err != nil {
		return device.IgnoreNotExist(err)
	}
	if subdirectory == "" && slices.Contains(names, identityFile) {
		names = []string{identityFile} // It is the most informative cause.
	}
	ownDirectories := append(listSubdirectories(fs, ""), ExtentDirectory)
	for _, name := range names {
		switch relativePath := path.Join(subdirectory, name); {
		case slices.Contains(ownDirectories, relativePath):
			if err := checkFiles(fs, directory, relativePath, isPermitted); err != nil {
				return err
			}
		case relativePath != "lost+found" && !isPermitted(relativePath):
			return fmt.Errorf("directory is not empty: name=%q: %w", relativePath, os.ErrExist)
		}
	}
	return nil
}
