package object

import (
	"context"

	"skerry/internal/base/buffer"
	"skerry/internal/kv/protocol"
	"skerry/internal/object/codec"
	"skerry/internal/object/reference"
)

// Unconditional overwrites are not serial, so their bytes limit them. Above maxHotOverwriteBytes, extents write fewer.
const maxHotOverwriteBytes = 512 << 10

// beginHotWrite decides whether the body of request is stored inline although it exceeds MaxInlineBytes, because
// the key name is overwritten so often that its space does not matter. The caller must call end after the write.
func (s *Store) beginHotWrite(request *PutRequest, name string) (end func()) {
	size, maxSize := request.Body.Size, int64(MaxHotBytes)
	if request.Condition == (Condition{}) {
		maxSize = maxHotOverwriteBytes
	}
	isEligible := request.AdmitInline != nil && size > MaxInlineBytes && size <= maxSize
	// A bucket with versions would keep every body.
	if !isEligible || s.buckets.PeekVersioning(request.Bucket).Mode != protocol.VersioningOff ||
		!s.hot.writes.countRequest(name) || !s.hot.buffers.TryAcquire(size) {
		return func() {}
	}
	request.Body.admitInline = request.AdmitInline
	return func() { s.hot.buffers.Release(size) }
}

// storeHotBody is storeExtents for a body that beginHotWrite has selected.
func (s *Store) storeHotBody(ctx context.Context, target reference.Target, body Body, metadata codec.Metadata,
	confirmQuota func(context.Context) error,
) (codec.Info, error) {
	// The losers of a condition are neither hashed nor sent to the holder.
	endIntent, err := s.waitForCondition(ctx, target, body.Size)
	if err != nil {
		return codec.Info{}, err
	}
	defer endIntent()
	content := buffer.Get(int(body.Size) + 1) // The extra byte detects a longer body.
	defer buffer.Put(content)
	reader := bodyReader{Body: body}
	if _, err := reader.readHead(content); err != nil {
		return codec.Info{}, err
	}
	stored := codec.ObjectRecord{Content: content[:reader.readBytes]}
	if stored.Info, err = reader.verifyInline(stored.Content); err != nil {
		return codec.Info{}, err
	}
	if err := body.admitInline(ctx, target.Key.Set, body.Size); err != nil {
		return codec.Info{}, err
	}
	if err := confirmQuota(ctx); err != nil {
		return codec.Info{}, err
	}
	stored.Metadata = metadata
	stored.ModTime, err = s.writer.WriteObject(ctx, target, &stored, nil)
	return stored.Info, err
}
