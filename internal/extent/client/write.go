package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"skerry/internal/extent"
	"skerry/internal/format/diskset"
)

// WriteRequest describes an upload.
type WriteRequest struct {
	Set    int
	DataID extent.DataID
	// Parent is stored with every shard, so that garbage collection can find the record.
	Parent []byte
	// PartNumber is 0 for a whole object. A part uses the widest code, and the disks store
	// consecutive parts adjacently.
	PartNumber int
	// OmitsSpare selects the code that takes the least space. The write then fails unless every disk stores its shard.
	OmitsSpare bool
	// Body is read up to io.EOF by one goroutine at a time, and not after Write has returned. Write wraps its errors.
	Body io.Reader
	// Size is the exact size of Body, or -1 if it is unknown.
	Size int64
	// ConfirmEarly, if set, saves a small body the round of Client.Confirm. Write calls it at most once.
	ConfirmEarly EarlyConfirmer
}

// EarlyConfirmer takes the token of the commit, and then calls confirm and returns its result. If that
// is nil, the extents that Write returns are confirmed under that token.
type EarlyConfirmer func(ctx context.Context, confirm func(context.Context) error) error

// Write stores the body as extents, each durable on DataShards+ParityCount disks
// and on a write quorum. An empty body yields no extents. On failure Write
// discards what it wrote.
func (c *Client) Write(ctx context.Context, request WriteRequest) ([]extent.Extent, error) {
	source, err := newBodySource(request.Body, request.Size)
	if err != nil {
		return nil, err
	}
	target := destination{
		set: request.Set, dataID: request.DataID, parent: request.Parent,
		omitsSpare: request.OmitsSpare, isWide: request.PartNumber > 0 || request.OmitsSpare,
		partNumber: request.PartNumber, confirmEarly: request.ConfirmEarly,
	}
	repair := c.newUploadRepair(request.Set)
	defer repair.stop()
	var extents []extent.Extent
	for !source.atEnd {
		e, err := c.writeExtent(ctx, target, source)
		written := []extent.Extent{e}
		if errors.Is(err, extent.ErrNotDurable) {
			// The body is gone, so the data must come from the shards of the other disks.
			written, err = c.reencodeExtent(ctx, target, e)
			c.Discard(request.Set, []extent.Extent{e})
		}
		if err == nil {
			extents = append(extents, written...)
			if source.pendingRead != nil || !source.atEnd {
				repair.setExtents(ctx, extents)
			}
		}
		if err = cmp.Or(source.finishRead(), err); err != nil {
			c.Discard(request.Set, extents)
			return nil, err
		}
		c.writtenBytes.Add(uint64(e.Size))
	}
	return extents, nil
}

// destination is what the extents of one upload have in common.
type destination struct {
	set          int
	dataID       extent.DataID
	parent       []byte
	isWide       bool // space counts more than seeks
	omitsSpare   bool
	partNumber   int // 0 if it is unknown
	confirmEarly EarlyConfirmer
	// excluded has the disks whose shards a confirmation would not count.
	excluded diskset.Mask
	// failed has the disks that earlier attempts of the extent have lost. Their health may no longer show that.
	failed diskset.Mask
}

// reencodeExtent copies original to new extents whose data shard count suits
// the disks now available. Each failed attempt excludes at least one more disk.
func (c *Client) reencodeExtent(ctx context.Context, target destination, original extent.Extent) ([]extent.Extent, error) {
	c.reencoded.Add(1)
	target.confirmEarly = nil // The copy need not be the only extent of its body.
	for attemptCount := 1; ; attemptCount++ {
		copies, err := c.copyExtent(ctx, target, original)
		if !errors.Is(err, extent.ErrNotDurable) {
			return copies, err
		}
		if attemptCount > c.geometry.ParityCount {
			return nil, fmt.Errorf("re-encode %v: disks failed in attemptCount=%d attempts: %w",
				original, attemptCount, extent.ErrUnavailable)
		}
	}
}

// copyExtent is one attempt of reencodeExtent. On failure it discards what it wrote.
func (c *Client) copyExtent(ctx context.Context, target destination, original extent.Extent) (copies []extent.Extent, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader, writer := io.Pipe()
	defer reader.CloseWithError(context.Canceled)
	c.workers.Go(func() {
		writer.CloseWithError(c.Read(ctx, target.set, []extent.Extent{original}, 0, original.Size, writer))
	})
	source, err := newBodySource(reader, original.Size)
	if err != nil {
		return nil, err
	}
	// An extent ends early, without an error, if its source is slow or no stripe buffer is free.
	for !source.atEnd {
		e, err := c.writeExtent(ctx, target, source)
		if err == nil || errors.Is(err, extent.ErrNotDurable) {
			copies = append(copies, e)
		}
		if err = cmp.Or(source.finishRead(), err); err != nil {
			c.Discard(target.set, copies)
			return nil, err
		}
	}
	return copies, nil
}
