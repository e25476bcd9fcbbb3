package bodycache

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/buffer"
	"skerry/internal/storage/pagecache"
)

// A segment has batches of entries, each batch padded to whole blocks. An entry is a body under AES-GCM, with its offset
// as the nonce and its key as the additional data. The last batch of a sealed segment is the trailer: an entry with the
// references of all others, and in the last 8 bytes of the file its offset and size.
const (
	entryAlignment = 16
	tagSize        = 16
	referenceSize  = 12
	footerSize     = 8
	// segmentNameFormat has the creation time in Unix nanoseconds, and a random text. The AES key depends on both.
	segmentNameFormat = "%016x-%s"
)

type segment struct {
	path         string
	creationTime time.Time
	aead         cipher.AEAD
	size         int64 // only the writer uses it
}

type entryReference struct {
	hash   uint64
	offset uint32
}

func formatSegmentName(creationTime time.Time) string {
	return fmt.Sprintf(segmentNameFormat, creationTime.UnixNano(), rand.Text())
}

// newSegment does no I/O.
func newSegment(segmentPath string, secret []byte) (*segment, error) {
	var unixNanoseconds int64
	if _, err := fmt.Sscanf(path.Base(segmentPath), segmentNameFormat, &unixNanoseconds, new(string)); err != nil {
		return nil, fmt.Errorf("parse the name of path=%q: %w", segmentPath, err)
	}
	key, err := hkdf.Key(sha256.New, secret, nil, "skerry body cache segment "+path.Base(segmentPath), 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(block)
	return &segment{path: segmentPath, creationTime: time.Unix(0, unixNanoseconds), aead: aead}, err
}

func computeEntrySize(bodySize int) int {
	return (bodySize + tagSize + entryAlignment - 1) / entryAlignment * entryAlignment
}

func formatNonce(offset int64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), uint64(offset))
}

// appendEntry adds an entry to batch, which will be written at the end of s.
func (s *segment) appendEntry(batch, key, body []byte) []byte {
	end := len(batch) + computeEntrySize(len(body))
	batch = s.aead.Seal(batch, formatNonce(s.size+int64(len(batch))), body, key)
	return append(batch, make([]byte, end-len(batch))...)
}

// writeBatch appends batch with padding, and then footer. It advances s.size also after an error, so no nonce is used twice.
// The file is open only meanwhile, which lets the operator unmount a failed device.
func (s *segment) writeBatch(fs vfs.FS, batch, footer []byte) error {
	offset, size := s.size, pagecache.RoundUp(int64(len(batch)+len(footer)))
	s.size += size
	batch = append(append(batch, make([]byte, int(size)-len(batch)-len(footer))...), footer...)
	file, err := fs.OpenReadWrite(s.path, vfs.WriteCategoryUnspecified, pagecache.Direct)
	if err != nil {
		return err
	}
	return errors.Join(pagecache.WriteDirect(file, batch, offset), file.Close())
}

// readAt bypasses the page cache, which the indexes of the disks need.
func (s *segment) readAt(fs vfs.FS, destination []byte, offset int64) error {
	file, err := fs.Open(s.path, pagecache.Direct)
	if err != nil {
		return err
	}
	return errors.Join(pagecache.ReadDirect(file, destination, offset), file.Close())
}

func (s *segment) readEntry(fs vfs.FS, offset int64, key []byte, bodySize int) ([]byte, error) {
	ciphertext := buffer.Get(bodySize + tagSize)
	defer buffer.Put(ciphertext)
	if err := s.readAt(fs, ciphertext, offset); err != nil {
		return nil, err
	}
	return s.aead.Open(make([]byte, 0, bodySize), formatNonce(offset), ciphertext, key)
}

func (s *segment) writeTrailer(fs vfs.FS, entries []entryReference) error {
	body := make([]byte, 0, len(entries)*referenceSize)
	for _, entry := range entries {
		body = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(body, entry.hash), entry.offset)
	}
	footer := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(s.size)), uint32(len(body)))
	return s.writeBatch(fs, s.appendEntry(nil, nil, body), footer)
}

// readTrailer also sets s.size.
func (s *segment) readTrailer(fs vfs.FS) ([]entryReference, error) {
	info, err := fs.Stat(s.path)
	if err != nil {
		return nil, err
	}
	if s.size = info.Size(); s.size < footerSize {
		return nil, fmt.Errorf("path=%q has only size=%d", s.path, s.size)
	}
	footer := make([]byte, footerSize)
	if err := s.readAt(fs, footer, s.size-footerSize); err != nil {
		return nil, err
	}
	offset, size := int64(binary.LittleEndian.Uint32(footer)), int64(binary.LittleEndian.Uint32(footer[4:]))
	if size%referenceSize != 0 || pagecache.RoundUp(offset+int64(computeEntrySize(int(size)))+footerSize) != s.size {
		return nil, fmt.Errorf("path=%q has no trailer at offset=%d with size=%d", s.path, offset, size)
	}
	body, err := s.readEntry(fs, offset, nil, int(size))
	entries := make([]entryReference, 0, len(body)/referenceSize)
	for ; len(body) > 0; body = body[referenceSize:] {
		entries = append(entries, entryReference{hash: binary.LittleEndian.Uint64(body), offset: binary.LittleEndian.Uint32(body[8:])})
	}
	return entries, err
}
