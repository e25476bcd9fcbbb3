package disk

import (
	"cmp"
	"log/slog"
	"math"
	"path"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/media"
	"skerry/internal/storage/volume"
)

// DefaultMaxOpenFiles covers the segments and index tables of 50 million records.
const DefaultMaxOpenFiles = 3072

// DefaultIOTimeout exceeds the longest system call of a healthy disk.
const DefaultIOTimeout = 20 * time.Second

// Options configures a Store. Only Directory is required.
type Options struct {
	FS        vfs.FS
	Directory string
	// FlashDirectory is an existing directory, which several disks may share, for the index and the newest
	// log segments. Open moves them if they are elsewhere. It takes all commits off a hard disk, and is
	// empty by default because it needs another device. journal/disk-flash.md has the gain.
	FlashDirectory string
	// FlashSpace is shared by the disks that share FlashDirectory. Default: private.
	FlashSpace *volume.Space
	// AcceptsFlashLoss lets Open continue with the older segments instead of returning ErrFlashMissing.
	AcceptsFlashLoss bool
	// Media overrides the medium that the first Open has measured. Default: media.Auto.
	Media media.Type
	// MasterKeys has the encryption key, followed during a rotation by the previous one.
	MasterKeys [][]byte
	// RequireEncryption refuses a disk that was formatted without a master key.
	RequireEncryption bool
	// Cache is the index block cache, shared by a server's disks. Default: 8 MiB, private.
	Cache  *pebble.Cache
	Logger *slog.Logger
	// SegmentSize is the segment size of a small log, in bytes. Segments grow with the log, up
	// to 32 times this size. Default: 8 MiB.
	SegmentSize int64
	// A checkpoint moves the overlay into the index after CheckpointKeyCount changed keys (default
	// 32,768), CheckpointBytes of log (128 MiB) or CheckpointInterval (10 s), whichever is first.
	CheckpointKeyCount int
	CheckpointBytes    int64
	CheckpointInterval time.Duration
	// MinArchivedChanges is the number of changes of compacted segments that even a small disk
	// retains. Default: 32,768.
	MinArchivedChanges int64
	// MaxPendingBytes bounds the shard bytes that wait for fsync. Default: 64 MiB.
	MaxPendingBytes int64
	// MaxOpenFiles bounds the descriptors that are kept open for reads. Default: DefaultMaxOpenFiles.
	MaxOpenFiles int
	// IOTimeout is the duration of one system call that takes the disk offline. Default: 20 s.
	IOTimeout time.Duration
	// MeasureRecord enables ReadAccounts.
	MeasureRecord MeasureFunc
	// IndexMemoryBytes is the part of the page cache that the index may fill. Default: no limit.
	IndexMemoryBytes int64
	// OnIndexLoad, if not nil, receives the completed fraction while Open reads the index of a hard disk into memory.
	OnIndexLoad func(fraction float64)
	// OnIndexRebuild, if not nil, receives the replayed fraction of the log while Open rebuilds the index.
	OnIndexRebuild func(fraction float64)
	// GetRoundTrip returns the typical round trip to other servers, by which commits are paced. Default: no pacing.
	GetRoundTrip func() time.Duration
}

func (o Options) withDefaults() Options {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler)).With("directory", o.Directory)
	if o.FlashDirectory != "" {
		o.FlashDirectory = path.Clean(o.FlashDirectory)
	}
	if o.OnIndexLoad == nil {
		o.OnIndexLoad = func(float64) {}
	}
	o.IndexMemoryBytes = cmp.Or(o.IndexMemoryBytes, math.MaxInt64)
	o.Media = cmp.Or(o.Media, media.Auto)
	o.SegmentSize = cmp.Or(o.SegmentSize, 8<<20)
	o.CheckpointKeyCount = cmp.Or(o.CheckpointKeyCount, 32<<10)
	o.CheckpointBytes = cmp.Or(o.CheckpointBytes, 128<<20)
	o.CheckpointInterval = cmp.Or(o.CheckpointInterval, 10*time.Second)
	o.MinArchivedChanges = cmp.Or(o.MinArchivedChanges, 32<<10)
	o.MaxPendingBytes = cmp.Or(o.MaxPendingBytes, 64<<20)
	o.MaxOpenFiles = cmp.Or(o.MaxOpenFiles, DefaultMaxOpenFiles)
	o.IOTimeout = cmp.Or(o.IOTimeout, DefaultIOTimeout)
	return o
}

// getHandleCapacity returns the part of MaxOpenFiles that the index does not use.
func (o *Options) getHandleCapacity() int { return o.MaxOpenFiles / 3 }
