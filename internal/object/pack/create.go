package pack

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"skerry/internal/extent"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
)

// readConcurrency lets the reads of a batch use most disks of a set, with about one seek each.
const readConcurrency = 8

// ErrClosed reports a swap into a pack whose removal may have begun.
var ErrClosed = errors.New("the pack is closed")

// CreateRequest describes a new pack.
type CreateRequest struct {
	// Ref must have a new DataID.
	Ref recordname.PackRef
	// DataShards is the set's write quorum.
	DataShards int
	// Members must be distinct. One that has been deleted or has another size by now is left out.
	Members  []codec.PackMember
	Throttle Throttle
}

// CreateResult describes the members that reference the new pack.
type CreateResult struct {
	SwappedCount int
	SwappedBytes int64
	// MemberErr is the first error that has affected only one member, which then keeps its former extents or references the pack.
	MemberErr error
}

// source is a member, and the state of it whose bytes are in the pack.
type source struct {
	codec.PackMember
	stored codec.ObjectRecord
	offset int64
}

// creation is the state of one call of Create.
type creation struct {
	*Store
	CreateRequest
	CreateResult
	sources []*source
}

// Create copies the members to a new pack, commits its record, and then swaps each member's extents for its range
// of the pack. Garbage collection removes the former extents. It needs every disk of the set.
func (s *Store) Create(ctx context.Context, request CreateRequest) (CreateResult, error) {
	if err := s.CheckFormatVersion(); err != nil {
		return CreateResult{}, err
	}
	c := &creation{Store: s, CreateRequest: request}
	for _, member := range request.Members {
		c.sources = append(c.sources, &source{PackMember: member})
	}
	defer s.options.Extents.Protect(request.Ref.Set, request.Ref.DataID)()
	e, err := c.writeExtent(ctx)
	if err != nil || len(c.sources) == 0 {
		return c.CreateResult, err
	}
	if err := c.commitRecord(ctx, e); err != nil {
		return c.CreateResult, err
	}
	c.filterSources(ctx, recordio.MaxConcurrency, func(ctx context.Context, member *source) (bool, error) {
		packed := codec.PackRange{Pack: e, Offset: member.offset, Length: member.Size}
		return s.options.References.SwapMember(ctx, member.PackMember, member.stored, packed, c.confirmOpen)
	})
	for _, member := range c.sources {
		c.SwappedCount++
		c.SwappedBytes += member.Size
	}
	return c.CreateResult, ctx.Err()
}

func (c *creation) listMembers() []codec.PackMember {
	members := make([]codec.PackMember, len(c.sources))
	for index, member := range c.sources {
		members[index] = member.PackMember
	}
	return members
}

// filterSources keeps the sources for which task returns true and no error.
func (c *creation) filterSources(ctx context.Context, batchSize int, task func(context.Context, *source) (bool, error)) {
	kept := make([]*source, len(c.sources))
	taskErrors := runInBatches(ctx, c.listMembers(), batchSize, c.Throttle, func(ctx context.Context, index int) error {
		isKept, err := task(ctx, c.sources[index])
		if err != nil {
			return fmt.Errorf("pack record %q: %w", c.sources[index].ObjectName, err)
		}
		if isKept {
			kept[index] = c.sources[index]
		}
		return nil
	})
	c.MemberErr = cmp.Or(c.MemberErr, cmp.Or(taskErrors...))
	c.sources = slices.DeleteFunc(kept, func(member *source) bool { return member == nil })
}

// writeExtent stores and verifies the bytes of the sources. It writes nothing if none remains.
func (c *creation) writeExtent(ctx context.Context) (e extent.Extent, err error) {
	if err := c.buffers.Acquire(ctx, 1); err != nil {
		return e, err
	}
	defer c.buffers.Release(1)
	data := c.readSources(ctx)
	if len(c.sources) == 0 {
		return e, ctx.Err()
	}
	request := extentclient.WriteRequest{Set: c.Ref.Set, DataID: c.Ref.DataID, Parent: []byte(c.Ref.FormatName())}
	c.Throttle(func() { e, err = c.options.Extents.WriteSingleStripe(ctx, request, data) })
	if err != nil {
		return e, err
	}
	if err := c.verifyExtent(ctx, e, data); err != nil {
		c.options.Extents.Discard(c.Ref.Set, []extent.Extent{e})
		return e, err
	}
	return e, nil
}

// readSources returns the content of the pack. A member whose bytes cannot be read leaves zeros.
func (c *creation) readSources(ctx context.Context) []byte {
	c.filterSources(ctx, recordio.MaxConcurrency, func(ctx context.Context, member *source) (_ bool, err error) {
		member.stored, err = c.options.References.ReadMember(ctx, member.PackMember)
		return member.stored.HasExtentMap && member.stored.Size == member.Size, err
	})
	sizes := make([]int64, len(c.sources))
	for index, member := range c.sources {
		sizes[index] = member.Size
	}
	layout := PlanLayout(sizes, c.DataShards)
	for index, member := range c.sources {
		member.offset = layout.Offsets[index]
	}
	data := make([]byte, layout.Size)
	c.filterSources(ctx, readConcurrency, func(ctx context.Context, member *source) (bool, error) {
		content := data[member.offset:][:member.Size:member.Size]
		output := bytes.NewBuffer(content[:0])
		err := c.options.Writer.ReadContent(ctx, member.ObjectName, &member.stored, output)
		if err != nil {
			clear(content) // The manifest omits the member, so its deletion would not erase these bytes.
		} else if output.Len() != len(content) {
			panic(fmt.Sprintf("read of record %q returned size=%d, expected %d", member.ObjectName, output.Len(), len(content)))
		}
		return true, err
	})
	return data
}

// verifyExtent reads e as clients will, because the swaps discard the only other copy of its bytes.
func (c *creation) verifyExtent(ctx context.Context, e extent.Extent, data []byte) error {
	pieceSize := max(e.ShardSize(), extent.DefaultUnitSize)
	output := bytes.NewBuffer(make([]byte, 0, pieceSize))
	var offset int64
	for expected := range slices.Chunk(data, pieceSize) {
		var err error
		output.Reset()
		c.Throttle(func() {
			err = c.options.Extents.Read(ctx, e.Set, []extent.Extent{e}, offset, int64(len(expected)), output)
		})
		if err != nil {
			return err
		}
		if !bytes.Equal(output.Bytes(), expected) {
			return fmt.Errorf("%v differs from the written bytes in the piece at offset=%d", e, offset)
		}
		offset += int64(len(expected))
	}
	return nil
}

// commitRecord makes healing and garbage collection keep e. After an error the record may exist, with only dead members.
func (c *creation) commitRecord(ctx context.Context, e extent.Extent) error {
	stored := codec.PackRecord{Extent: e, Manifest: c.listMembers()}
	write := stored.Encode()
	write.Condition.IfNoneMatch = "*"
	write.Confirm = func(ctx context.Context) error { return c.options.Extents.Confirm(ctx, e.Set, []extent.Extent{e}) }
	_, err := c.options.Records.Write(ctx, codec.LocatePack(c.Ref), write)
	return err
}

// confirmOpen is the Confirm step of a swap.
func (c *creation) confirmOpen(ctx context.Context) error {
	value, err := c.options.Records.Get(ctx, codec.LocatePack(c.Ref), false)
	if errors.Is(err, record.ErrNotFound) || err == nil && value.ETag != codec.PackOpen {
		return ErrClosed
	}
	return err
}
