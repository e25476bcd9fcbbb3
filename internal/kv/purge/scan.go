package purge

import (
	"context"
	"errors"
	"strings"

	"skerry/internal/format/revisioned"
)

// scanPage waits for the pacer, and visits one page of keys. It returns the start
// of the next page, or "" after the last. The arguments of visit are valid only during the call.
func (p *Purger) scanPage(ctx context.Context, startAt string, visit func(key string, records []revisioned.Record)) (nextKey string, err error) {
	remainingCount := p.pacer.AdmitScan(ctx)
	err = p.store.Scan(startAt, "", func(key string, records []revisioned.Record) (string, bool) {
		if remainingCount == 0 {
			nextKey = strings.Clone(key)
			return "", false
		}
		remainingCount--
		visit(key, records)
		return "", true
	})
	return nextKey, errors.Join(err, ctx.Err())
}
