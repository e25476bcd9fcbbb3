package volume

import "github.com/cockroachdb/pebble/v2/vfs"

// layoutFile is outside the log, because a server needs the layout to decide whether it may open the disk.
const layoutFile = "log/layout"

// ReadLayout returns what WriteLayout last stored in the disk at directory.
func ReadLayout(fs vfs.FS, directory string) ([]byte, error) {
	return ReadMetafile(fs, fs.PathJoin(directory, layoutFile))
}

// WriteLayout durably stores an encoded cluster layout in the formatted disk at directory, which may be open.
func WriteLayout(fs vfs.FS, directory string, encoded []byte) error {
	return WriteMetafile(fs, fs.PathJoin(directory, layoutFile), encoded)
}
