package audit

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// fileCount is the number of files among which an output divides its space.
	fileCount = 16
	// unauthenticatedSpaceDivisor gives the share of the space for Outputs.Unauthenticated, and that for Outputs.Unprivileged.
	unauthenticatedSpaceDivisor = 16
	// openTimeout bounds how long a hung filesystem delays the server's start.
	openTimeout = 5 * time.Second

	fileExtension = ".jsonl"
	// rotatedSuffixLayout is the time layout of the end of a rotated file's name. It sorts by time.
	rotatedSuffixLayout = "-2006-01-02T15-04-05.000" + fileExtension
)

// Outputs receive the lines of a Log. Anyone can send unauthenticated requests, so their
// lines have an output of their own, where they cannot displace the others.
type Outputs struct {
	Authenticated, Unauthenticated io.WriteCloser
	// Unprivileged receives the excess lines of denied requests and of monitor keys.
	Unprivileged io.WriteCloser
}

// OpenFiles returns Outputs that append to rotating files in directory, of maxBytes in total.
func OpenFiles(directory, serverName string, maxBytes int64, logger *slog.Logger) (*Outputs, error) {
	stem := filepath.Join(directory, serverName)
	unauthenticated := &rotatingFile{stem: stem + ".unauthenticated", maxTotalBytes: maxBytes / unauthenticatedSpaceDivisor}
	unprivileged := &rotatingFile{stem: stem + ".unprivileged", maxTotalBytes: unauthenticated.maxTotalBytes}
	authenticated := &rotatingFile{stem: stem, maxTotalBytes: maxBytes - unauthenticated.maxTotalBytes - unprivileged.maxTotalBytes}
	result := make(chan error, 1)
	go func() { result <- checkWritable(stem + fileExtension) }()
	select {
	case err := <-result:
		if err != nil {
			return nil, err // A wrong path or permission does not correct itself.
		}
	case <-time.After(openTimeout):
		logger.Error("the audit directory does not respond; the server starts, and drops lines once their buffer is full",
			"directory", directory, "timeout", openTimeout)
	}
	return &Outputs{Authenticated: authenticated, Unauthenticated: unauthenticated, Unprivileged: unprivileged}, nil
}

func checkWritable(path string) error {
	file, err := openForAppending(path)
	if err != nil {
		return err
	}
	return file.Close()
}

func openForAppending(path string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

// rotatingFile is a current file and its rotated predecessors. Another program may move, delete or
// truncate any of them at any time. It is not safe for concurrent use.
type rotatingFile struct {
	stem          string // the current file's path without fileExtension
	maxTotalBytes int64

	// file stays open between writes, so that a shortage of descriptors costs no lines. It may be nil.
	file         *os.File
	lastRotation time.Time
}

// Write appends lines to the file that now has the current file's path.
func (f *rotatingFile) Write(lines []byte) (int, error) {
	size, err := f.openCurrentFile()
	if err != nil {
		return 0, err
	}
	maxFileBytes := max(f.maxTotalBytes/fileCount, int64(len(lines)))
	if size+int64(len(lines)) > maxFileBytes {
		if err := f.rotateFiles(maxFileBytes); err != nil {
			return 0, err
		}
	}
	return f.file.Write(lines)
}

// Close implements io.Closer.
func (f *rotatingFile) Close() error {
	if f.file == nil {
		return nil
	}
	err := f.file.Close()
	f.file = nil
	return err
}

// openCurrentFile makes f.file the file at the current file's path.
func (f *rotatingFile) openCurrentFile() (size int64, err error) {
	path := f.stem + fileExtension
	if f.file != nil {
		opened, openedErr := f.file.Stat()
		named, namedErr := os.Stat(path)
		if openedErr == nil && namedErr == nil && os.SameFile(opened, named) {
			return opened.Size(), nil
		}
		_ = f.Close() // An error concerns only lines that can no longer be written again.
	}
	if f.file, err = openForAppending(path); err != nil {
		return 0, err
	}
	opened, err := f.file.Stat()
	if err != nil {
		return 0, err
	}
	return opened.Size(), nil
}

// rotateFiles starts an empty current file, with room for reservedBytes within maxTotalBytes.
func (f *rotatingFile) rotateFiles(reservedBytes int64) error {
	// A repeated name would replace a file, and an earlier one would be deleted first.
	rotation := time.Now().UTC().Truncate(time.Millisecond)
	if !rotation.After(f.lastRotation) {
		rotation = f.lastRotation.Add(time.Millisecond)
	}
	f.lastRotation = rotation
	err := os.Rename(f.stem+fileExtension, f.stem+rotation.Format(rotatedSuffixLayout))
	if ignoreAbsence(err) != nil {
		return err
	}
	if _, err := f.openCurrentFile(); err != nil {
		return err
	}
	return f.deleteOldestFiles(f.maxTotalBytes - reservedBytes)
}

// deleteOldestFiles keeps the newest rotated files that fit into maxBytes.
func (f *rotatingFile) deleteOldestFiles(maxBytes int64) error {
	directory := filepath.Dir(f.stem)
	entries, err := os.ReadDir(directory)
	var totalBytes int64
	for _, entry := range slices.Backward(entries) {
		if !f.isRotatedName(entry.Name()) {
			continue
		}
		if info, err := entry.Info(); err == nil {
			totalBytes += info.Size()
		}
		if totalBytes > maxBytes {
			removeErr := os.Remove(filepath.Join(directory, entry.Name()))
			err = errors.Join(err, ignoreAbsence(removeErr))
		}
	}
	return err
}

func (f *rotatingFile) isRotatedName(name string) bool {
	suffix, hasStem := strings.CutPrefix(name, filepath.Base(f.stem))
	_, err := time.Parse(rotatedSuffixLayout, suffix)
	return hasStem && err == nil
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
