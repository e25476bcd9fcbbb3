package message

import (
	"math"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/extent"
	"skerry/internal/storage/disk"
)

// WriteHeader precedes the stored blocks of an rpc.WriteShard request.
type WriteHeader struct {
	disk.NewShard
	// MaxStoredSize bounds the whole shard. The disk reserves that much contiguous space.
	MaxStoredSize int
	StoredOffset  int
	// Commit marks the last write. It is sent after all others are acknowledged.
	Commit bool
}

// IsWholeShard reports whether the write is the only one of its shard.
func (h WriteHeader) IsWholeShard() bool { return h.Commit && h.StoredOffset == 0 }

// AppendTo ends with the length prefix of the storedSize bytes that follow.
func (h WriteHeader) AppendTo(b []byte, storedSize int) []byte {
	b = wire.AppendBytes(append(b, h.ID[:]...), h.Parent)
	b = wire.AppendInt(b, h.PartNumber)
	b = wire.AppendInt(b, h.MaxStoredSize)
	b = wire.AppendInt(b, h.StoredOffset)
	b = wire.AppendBool(b, h.Commit)
	return wire.AppendInt(b, storedSize)
}

// ReadWriteHeader decodes what AppendTo wrote, up to the length prefix.
func ReadWriteHeader(d *wire.Decoder) WriteHeader {
	return WriteHeader{
		NewShard:      disk.NewShard{ID: ReadExtentID(d), Parent: d.Bytes(), PartNumber: d.Int(math.MaxInt32)},
		MaxStoredSize: d.Int(extent.ComputeStoredSize(extent.MaxSize)),
		StoredOffset:  d.Int(extent.ComputeStoredSize(extent.MaxSize)),
		Commit:        d.Bool(),
	}
}

// UploadIdleTimeout is when a disk aborts the uncommitted shard of a gateway that died. A client
// that sends less than one stripe in this time loses its upload too.
const UploadIdleTimeout = 10 * time.Minute
