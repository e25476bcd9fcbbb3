package encryption

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A stored name has a nonce before its extension: "1.log" is stored as "1.<32 hex digits>.log".
// Unless the file uses the disk's first data key, its nonce ends with "-" and the index of its key.
var storedNamePattern = regexp.MustCompile(`^(.*)\.([0-9a-f]{32}(?:-\d{1,9})?)(\.\w+)?$`)

// SplitNonce maps a stored name or path to the one that FS shows. The nonce is "" for a plaintext file.
func SplitNonce(stored string) (visible, nonce string) {
	directory, name := path.Split(stored)
	match := storedNamePattern.FindStringSubmatch(name)
	if match == nil {
		return stored, ""
	}
	return directory + match[1] + match[3], match[2]
}

func insertNonce(visible, nonce string) string {
	if nonce == "" {
		return visible
	}
	extension := path.Ext(visible)
	return strings.TrimSuffix(visible, extension) + "." + nonce + extension
}

func generateNonce(keyIndex int) string {
	var random [16]byte
	rand.Read(random[:])
	if keyIndex == 0 {
		return fmt.Sprintf("%x", random)
	}
	return fmt.Sprintf("%x-%d", random, keyIndex)
}

// parseKeyIndex returns the argument of generateNonce.
func parseKeyIndex(nonce string) int {
	_, digits, _ := strings.Cut(nonce, "-")
	keyIndex, _ := strconv.Atoi(digits) // 0 without digits
	return keyIndex
}

// nonceTable remembers the nonce of each encrypted file. It lists each directory once.
type nonceTable struct {
	fs vfs.FS
	// listingMutex serializes the first listings, and is acquired before mutex.
	listingMutex sync.Mutex
	// mutex is never held during I/O.
	mutex       sync.Mutex
	directories map[string]map[string]string // directory, then visible name
}

// findNonce returns "" if there is no encrypted file at filePath.
func (t *nonceTable) findNonce(filePath string) (string, error) {
	if nonce, isListed := t.getCachedNonce(filePath); isListed {
		return nonce, nil
	}
	t.listingMutex.Lock()
	defer t.listingMutex.Unlock()
	if nonce, isListed := t.getCachedNonce(filePath); isListed {
		return nonce, nil
	}
	nonces, err := t.listNonces(path.Dir(filePath))
	if err != nil {
		return "", err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.directories[path.Dir(filePath)] = nonces
	return nonces[path.Base(filePath)], nil
}

func (t *nonceTable) getCachedNonce(filePath string) (nonce string, isListed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	nonces, isListed := t.directories[path.Dir(filePath)]
	return nonces[path.Base(filePath)], isListed
}

func (t *nonceTable) listNonces(directory string) (map[string]string, error) {
	storedNames, err := t.fs.List(directory)
	if err != nil {
		return nil, err
	}
	nonces := map[string]string{}
	for _, stored := range storedNames {
		name, nonce := SplitNonce(stored)
		switch {
		case nonce == "":
		case nonces[name] == "":
			nonces[name] = nonce
		default:
			// A power loss has kept both a deleted file and its successor. The directory was not
			// synced after either change, so either file is a valid outcome of that power loss.
			if err := t.fs.Remove(path.Join(directory, stored)); err != nil && !errors.Is(err, os.ErrNotExist) {
				return nil, err
			}
		}
	}
	return nonces, nil
}

// setNonce records a creation, or with nonce "" a removal.
func (t *nonceTable) setNonce(filePath, nonce string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	nonces, isListed := t.directories[path.Dir(filePath)]
	if nonce == "" {
		delete(nonces, path.Base(filePath))
	} else if isListed {
		nonces[path.Base(filePath)] = nonce
	}
}

func (t *nonceTable) forgetDirectory(directory string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.directories, path.Clean(directory))
}
