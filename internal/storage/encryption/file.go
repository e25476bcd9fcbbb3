package encryption

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/buffer"
	"skerry/internal/storage/pagecache"
)

// sectorSize is the smallest unit that a filesystem leaves unwritten.
const sectorSize = 512

var zeroSector [sectorSize]byte

// file encrypts the byte at each offset with the byte of its key stream at that offset.
type file struct {
	vfs.File
	block  cipher.Block
	offset int64 // of the next Read or Write
}

// UnwrapFile lets hookfs allocate and free the stored file's blocks.
func (f *file) UnwrapFile() vfs.File { return f.File }

func (f *file) Read(data []byte) (int, error) {
	size, err := f.File.Read(data)
	f.decrypt(data[:size], f.offset)
	f.offset += int64(size)
	return size, err
}

func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(data, offset)
	f.decrypt(data[:size], offset)
	return size, err
}

func (f *file) Write(data []byte) (int, error) {
	ciphertext := buffer.Get(len(data))
	defer buffer.Put(ciphertext)
	f.applyKeyStream(ciphertext, data, f.offset)
	size, err := f.File.Write(ciphertext)
	f.offset += int64(size)
	return size, err
}

// WriteAt aligns the ciphertext in memory, which a direct write requires.
func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	ciphertext, pooled := pagecache.GetAlignedBuffer(len(data))
	defer buffer.Put(pooled)
	f.applyKeyStream(ciphertext, data, offset)
	return f.File.WriteAt(ciphertext, offset)
}

// decrypt works in place, which keeps the alignment of a direct read.
//
// Holes and pre-written sectors stay zeros, so that recovery does not search noise for log entries.
// Only the first and last AES block of such a run become noise: the edge of a write may encrypt to a
// few zeros by chance, but to a whole block of them only with probability 2^-128.
func (f *file) decrypt(data []byte, offset int64) {
	decryptedSize := 0
	for position := 0; position < len(data); {
		zerosStart := skipSectors(data, offset, position, false)
		position = skipSectors(data, offset, zerosStart, true)
		if position-zerosStart > 2*aes.BlockSize {
			written := data[decryptedSize : zerosStart+aes.BlockSize]
			f.applyKeyStream(written, written, offset+int64(decryptedSize))
			decryptedSize = position - aes.BlockSize
		}
	}
	f.applyKeyStream(data[decryptedSize:], data[decryptedSize:], offset+int64(decryptedSize))
}

// skipSectors advances index past the sectors of data that are, or are not, all zeros. data starts at fileOffset.
func skipSectors(data []byte, fileOffset int64, index int, areZeros bool) int {
	for index < len(data) {
		end := min(len(data), index+sectorSize-int((fileOffset+int64(index))%sectorSize))
		isZeros := data[index] == 0 && bytes.Equal(data[index:end], zeroSector[:end-index])
		if isZeros != areZeros {
			break
		}
		index = end
	}
	return index
}

func (f *file) applyKeyStream(destination, source []byte, offset int64) {
	if len(source) == 0 {
		return
	}
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(f.block, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	stream.XORKeyStream(destination, source)
}
