package object

import (
	"bytes"
	"context"

	"skerry/internal/base/buffer"
	"skerry/internal/object/codec"
)

// rangePrefetch reads a small range from the extent map that this server has cached, while the
// object's record is being validated. That saves the range one of its two sequential requests.
type rangePrefetch struct {
	encodedExtentMap []byte
	offset, length   int64

	cancel context.CancelFunc
	done   chan struct{}
	data   []byte // from buffer.Get; nil after an error or takeData
}

// startPrefetch returns nil unless request selects a small range of a cached extent map.
func (s *Store) startPrefetch(ctx context.Context, request *GetRequest) *rangePrefetch {
	if request.Range == nil || request.VersionID != "" {
		return nil
	}
	key := s.LocateObject(request.Bucket, request.Key)
	cached, found := s.records.PeekCache(key)
	if !found || !cached.HasExtents {
		return nil
	}
	stored, err := codec.DecodeObject(cached)
	if err != nil {
		return nil
	}
	o, err := s.openObject(&stored, request)
	if err != nil || o.Length > MaxInlineBytes {
		return nil
	}
	p := &rangePrefetch{encodedExtentMap: stored.Content, offset: o.Offset, length: o.Length, done: make(chan struct{})}
	ctx, p.cancel = context.WithCancel(ctx)
	go func() {
		defer close(p.done)
		data := bytes.NewBuffer(buffer.Get(int(o.Length))[:0])
		if o.WriteBody(ctx, data) == nil {
			p.data = data.Bytes()
		}
	}()
	return p
}

// awaitData reports whether p has the bytes that o selects from the validated record stored. Extents
// are immutable, so the same extent map has the same bytes. Any other extent map's bytes and errors are discarded.
func (p *rangePrefetch) awaitData(stored *codec.ObjectRecord, o *Object) bool {
	isSameRange := stored.HasExtentMap && o.Offset == p.offset && o.Length == p.length
	if !isSameRange || !bytes.Equal(stored.Content, p.encodedExtentMap) {
		return false
	}
	<-p.done
	return p.data != nil
}

// takeData passes the ownership of the buffer to its first caller, and returns nil to later ones. p may be nil.
func (p *rangePrefetch) takeData() []byte {
	if p == nil {
		return nil
	}
	data := p.data
	p.data = nil
	return data
}
