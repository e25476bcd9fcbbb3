package reference

import (
	"cmp"
	"context"
	"io"
	"sync"

	"skerry/internal/extent"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/storage/container"
)

const (
	// copyPieceBytes is the unit of pacing. A whole extent would occupy a core for up to a second.
	copyPieceBytes = 1 << 20
	// MaxStreamBytes is half of a group of 8 MiB parts. A stream writes its parts in sequence, so longer ones would leave
	// fewer writes to share a flush. A larger extent needs no more memory.
	MaxStreamBytes = container.GroupLength / 2 * 8 << 20
)

// AdmitCopy returns once the next size bytes of an extent may be copied, or ctx has ended.
type AdmitCopy func(ctx context.Context, size int64)

// pacedReader calls admitBytes before each piece of copyPieceBytes.
type pacedReader struct {
	source                         io.Reader
	admitBytes                     func(size int64)
	admittedBytes, unadmittedBytes int64
}

func (r *pacedReader) admitPiece() {
	r.admittedBytes = min(copyPieceBytes, r.unadmittedBytes)
	r.unadmittedBytes -= r.admittedBytes
	r.admitBytes(r.admittedBytes)
}

func (r *pacedReader) Read(p []byte) (int, error) {
	if r.admittedBytes == 0 && r.unadmittedBytes > 0 {
		r.admitPiece()
	}
	if r.admittedBytes > 0 {
		p = p[:min(int64(len(p)), r.admittedBytes)]
	}
	count, err := r.source.Read(p)
	r.admittedBytes -= int64(count)
	return count, err
}

// numberedExtent is an extent with the number of its part, or 0.
type numberedExtent struct {
	extent.Extent
	partNumber int
}

// stream is a run of extents that are read together.
type stream struct {
	extents     []extent.Extent
	partNumbers []int
}

// planStreams omits the extents that may stay or have a copy.
func (r *relocation) planStreams(batch []numberedExtent) (streams []*stream) {
	var last *stream
	for _, e := range batch {
		if !r.isObsolete(e.Extent) || r.copies[e.ID] != nil {
			continue
		}
		if last == nil || e.StartsGroup || extent.SumSizes(last.extents)+e.Size > MaxStreamBytes {
			last = &stream{}
			streams = append(streams, last)
		}
		last.extents = append(last.extents, e.Extent)
		last.partNumbers = append(last.partNumbers, e.partNumber)
	}
	return streams
}

// copyExtents adds to r.copies. Each stream ends at its first failure, which it adds to r.failures.
func (r *relocation) copyExtents(ctx context.Context, batch []numberedExtent) {
	var running sync.WaitGroup
	defer running.Wait()
	for _, s := range r.planStreams(batch) {
		for _, e := range s.extents {
			r.pins.protect(r.writer.extents, r.target.Key.Set, r.selectDataID(e))
		}
		size := min(extent.SumSizes(s.extents), MaxStreamBytes)
		// The semaphore fails only once ctx has ended, and then so does the copy.
		if r.streamBytes == nil || r.streamBytes.Acquire(ctx, size) != nil {
			r.copyStream(ctx, s)
			continue
		}
		running.Go(func() {
			defer r.streamBytes.Release(size)
			r.copyStream(ctx, s)
		})
	}
}

func (r *relocation) copyStream(ctx context.Context, s *stream) {
	client := r.writer.extents
	totalSize := extent.SumSizes(s.extents)
	ctx, cancel := context.WithCancel(ctx)
	reader, writer := io.Pipe()
	body := &pacedReader{source: reader, unadmittedBytes: totalSize, admitBytes: func(size int64) { r.admitCopy(ctx, size) }}
	body.admitPiece() // before the source is read
	var reading sync.WaitGroup
	reading.Go(func() { writer.CloseWithError(client.Read(ctx, r.initialSet, s.extents, 0, totalSize, writer)) })
	for index, e := range s.extents {
		copies, err := client.Write(ctx, extentclient.WriteRequest{
			Set: r.target.Key.Set, DataID: r.selectDataID(e), Parent: []byte(r.target.Key.Name), PartNumber: s.partNumbers[index],
			Body: io.LimitReader(body, e.Size), Size: e.Size, OmitsSpare: r.transcoding != nil,
		})
		r.recordCopy(e, copies, err)
		if err != nil {
			break
		}
	}
	cancel()
	reader.Close()
	reading.Wait()
}

func (r *relocation) recordCopy(original extent.Extent, copies []extent.Extent, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.failures[original.ID] = err
	} else {
		r.copies[original.ID] = copies
	}
}

// findFailure returns the error of the first of extents whose copy has failed, or nil.
func (r *relocation) findFailure(extents []extent.Extent) (err error) {
	for _, e := range extents {
		err = cmp.Or(err, r.failures[e.ID])
	}
	return err
}
