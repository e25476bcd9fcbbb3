package object

import (
	"context"
	"io"
)

// applyQuota admits body into bucket. A body of unknown size is checked again at its end.
func (s *Store) applyQuota(ctx context.Context, bucket string, body *Body) error {
	if body.Size < 0 {
		body.Reader = &measuredReader{source: body.Reader, checkSize: func(size int64) error { return s.admitWrite(ctx, bucket, size) }}
	}
	return s.admitWrite(ctx, bucket, max(body.Size, 0))
}

// measuredReader replaces io.EOF with the error of checkSize, if any.
type measuredReader struct {
	source    io.Reader
	checkSize func(size int64) error
	size      int64
}

func (r *measuredReader) Read(p []byte) (int, error) {
	count, err := r.source.Read(p)
	r.size += int64(count)
	if isEndOfStream(err) {
		if refusal := r.checkSize(r.size); refusal != nil {
			return 0, refusal
		}
	}
	return count, err
}
