package purge

import (
	"context"
	"errors"

	"skerry/internal/format/revisioned"
)

// scanPageSize keys take about 2 ms of a processor.
const scanPageSize = 1024

// scanPage visits one page of keys, and waits for the pacer. It returns the start
// of the next page, or "" after the last. The arguments of visit are valid only during the call.
func (p *Purger) scanPage(ctx context.Context, startAt string, visit func(key string, records []revisioned.Record)) (nextKey string, err error) {
	p.pacer.RunStep(ctx, func() {
		nextKey, err = p.store.ScanPage(startAt, scanPageSize, func(key string, records []revisioned.Record) bool {
			visit(key, records)
			return true
		})
	})
	return nextKey, errors.Join(err, ctx.Err())
}
