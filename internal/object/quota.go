package object

import (
	"context"
	"io"
)

// applyQuota admits body into bucket until endWrite. A body of unknown size is admitted again at its end.
func (s *Store) applyQuota(ctx context.Context, bucket string, body *Body) (confirmWrite func(context.Context) error, endWrite func(), err error) {
	confirmWrite, endWrite, err = s.admitWrite(ctx, bucket, max(body.Size, 0))
	if err != nil || body.Size >= 0 {
		return confirmWrite, endWrite, err
	}
	endWrite()
	// Another goroutine may read the body, even after the write has failed.
	ctx, cancel := context.WithCancel(ctx)
	body.Reader = &measuredReader{source: body.Reader, checkSize: func(size int64) error {
		_, endWrite, err := s.admitWrite(ctx, bucket, size)
		if err == nil {
			context.AfterFunc(ctx, endWrite)
		}
		return err
	}}
	return confirmWrite, cancel, nil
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
