// Package media tells hard disks from solid-state disks.
//
// The kernel's rotational flag cannot: virtual disks and RAID controllers report either value for
// either medium. Neither can the duration of a sync, which is several milliseconds on many SSDs.
package media

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/buffer"
	"skerry/internal/storage/pagecache"
)

// Type is the medium of a disk. The values are stored, and appear in the configuration.
type Type string

// The types. Auto stands for the result of Measure.
const (
	Auto Type = "auto"
	HDD  Type = "hdd"
	SSD  Type = "ssd"
)

const (
	// A drive serves recently written blocks from its cache, which holds at most about 1/16,000 of its
	// capacity. The probe is twice as large, and only its older half is read.
	capacityPerProbeByte = 8192
	maxProbeSize         = 2 << 30
	// minProbeSize spans several tracks. A tiny filesystem spends 1/maxProbeDivisor of its capacity instead.
	minProbeSize    = 16 << 20
	maxProbeDivisor = 64

	writeSize = 1 << 20
	// syncInterval keeps each sync far below the timeout of a system call.
	syncInterval = 32 * writeSize

	// A random read of a hard disk waits up to 8 ms for its sector, so at most one in eight is faster than
	// maxFastReadTime. A busy processor can only prolong reads, so a third of fast ones already denotes an SSD.
	maxFastReadTime  = 1500 * time.Microsecond
	maxReadCount     = 64
	minFastReadCount = maxReadCount / 3
)

// ComputeProbeSize returns the probeSize of Measure for a filesystem of capacityBytes, which may be 0 if unknown.
func ComputeProbeSize(capacityBytes int64) int64 {
	size := min(max(capacityBytes/capacityPerProbeByte, minProbeSize), maxProbeSize, capacityBytes/maxProbeDivisor)
	return max(size/writeSize, 1) * writeSize
}

// Measure writes probeSize bytes to a temporary file at path, and times direct reads of its blocks.
func Measure(fs vfs.FS, path string, probeSize int64) (measured Type, err error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified, pagecache.Direct)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, file.Close(), fs.Remove(path)) }()
	random := rand.NewChaCha8([32]byte{})
	if err := writeProbe(file, probeSize, random); err != nil {
		return "", err
	}
	return timeReads(file, probeSize/2/pagecache.BlockSize, rand.New(random))
}

// writeProbe writes noise, because a virtual disk may serve zeros without its medium.
func writeProbe(file vfs.File, size int64, random *rand.ChaCha8) error {
	noise, pooled := pagecache.GetAlignedBuffer(writeSize)
	defer buffer.Put(pooled)
	_, _ = random.Read(noise) // never fails
	for end := int64(writeSize); end <= size; end += writeSize {
		_, err := file.WriteAt(noise, end-writeSize)
		if err == nil && (end%syncInterval == 0 || end == size) {
			err = file.SyncData()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func timeReads(file vfs.File, blockCount int64, random *rand.Rand) (Type, error) {
	block := make([]byte, pagecache.BlockSize)
	fastReadCount := 0
	for range maxReadCount {
		startTime := time.Now()
		if err := pagecache.ReadDirect(file, block, random.Int64N(blockCount)*pagecache.BlockSize); err != nil {
			return "", err
		}
		if time.Since(startTime) < maxFastReadTime {
			fastReadCount++
		}
		if fastReadCount == minFastReadCount {
			return SSD, nil
		}
	}
	return HDD, nil
}
