package object

import (
	"context"
	"io"
)

// maxPrefixedObjectBytes is the size from which a cached prefix saves too little. Because only a prefix
// is cached, the gain fades with the size, and no further byte halves the rate of an object.
const maxPrefixedObjectBytes = 8 * MaxHotBytes

// writeThroughCache is writeExtents, and takes the first bytes of a popular object from the gateway's memory.
// They are selected by the extent map of the record that this request has validated.
func (o *Object) writeThroughCache(ctx context.Context, w io.Writer) error {
	if o.Size > maxPrefixedObjectBytes || o.encodedExtentMap == nil {
		return o.writeExtents(ctx, w)
	}
	hot, name := o.store.hot, string(o.encodedExtentMap)
	prefix, isCached := hot.prefixes.Get(name)
	if end := o.Offset + o.Length; end <= int64(len(prefix)) {
		_, err := w.Write(prefix[o.Offset:end])
		return err
	}
	switch prefixSize := min(o.Size, MaxHotBytes); {
	case o.Length < o.Size || o.isOpenEnded:
	case isCached:
		// The client gets no byte before the rest is being read, and so is protected from garbage collection.
		rest := *o
		rest.Offset, rest.Length = prefixSize, o.Size-prefixSize
		return rest.writeExtents(ctx, &prefixWriter{destination: w, prefix: prefix})
	case hot.reads.countRequest(name) && hot.buffers.TryAcquire(prefixSize):
		defer hot.buffers.Release(prefixSize)
		recorder := &prefixRecorder{destination: w, prefix: make([]byte, 0, prefixSize)}
		err := o.writeExtents(ctx, recorder)
		if err == nil {
			hot.prefixes.Set(name, recorder.prefix, prefixSize+int64(len(name)))
		}
		return err
	}
	return o.writeExtents(ctx, w)
}

// prefixWriter sends prefix before the first bytes that are written to it.
type prefixWriter struct {
	destination io.Writer
	prefix      []byte
}

func (w *prefixWriter) Write(data []byte) (int, error) {
	if prefix := w.prefix; prefix != nil {
		w.prefix = nil
		if _, err := w.destination.Write(prefix); err != nil {
			return 0, err
		}
	}
	return w.destination.Write(data)
}

// prefixRecorder copies the bytes that pass through it, up to the capacity of prefix.
type prefixRecorder struct {
	destination io.Writer
	prefix      []byte
}

func (r *prefixRecorder) Write(data []byte) (int, error) {
	r.prefix = append(r.prefix, data[:min(len(data), cap(r.prefix)-len(r.prefix))]...)
	return r.destination.Write(data)
}
