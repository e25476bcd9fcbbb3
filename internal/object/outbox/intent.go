package outbox

import (
	"cmp"
	"context"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/object/event"
	"skerry/internal/object/internal/recordio"
)

// resolutionDelay is the time after which a write with an unknown outcome can no longer apply.
const resolutionDelay = 15 * time.Second

// resolveIntents submits the events of the first intents, and returns their number. An intent whose key is
// unavailable goes to the end of a queue, so that it does not block those of other sets.
func (o *Outbox) resolveIntents(ctx context.Context, intents []event.Event) (doneCount int, err error) {
	intents = intents[:min(len(intents), recordio.MaxConcurrency)]
	age := resolutionDelay
	for _, intent := range intents {
		age = min(age, o.getKeyTime(intent.Bucket, intent.Key).Sub(intent.Time))
	}
	if !clock.Sleep(ctx, resolutionDelay-max(age, 0)) {
		return 0, ctx.Err()
	}
	found := make([][]event.Event, len(intents))
	failures := recordio.RunConcurrently(len(intents), func(index int) (err error) {
		found[index], err = o.options.ResolveIntent(ctx, intents[index])
		return err
	})
	var entries []entry
	for index, failure := range failures {
		if failure != nil {
			entries = append(entries, entry{queue: intentQueue, encoded: intents[index].Append(nil)})
			continue
		}
		for _, e := range found[index] {
			entries = append(entries, entry{queue: e.Target, encoded: e.Append(nil)})
		}
	}
	if err := o.submitEntries(ctx, entries); err != nil {
		return 0, err
	}
	return len(intents), cmp.Or(failures...)
}

func (o *Outbox) submitEntries(ctx context.Context, entries []entry) error {
	for _, chunk := range splitBySize(entries, func(e entry) int { return len(e.encoded) }) {
		if _, err := o.submit(ctx, anyLane, &submission{entries: chunk, waitsForCommit: true}); err != nil {
			return err
		}
	}
	return nil
}

// splitBySize divides items into chunks for one submission each.
func splitBySize[T any](items []T, getSize func(T) int) (chunks [][]T) {
	start, size := 0, 0
	for index, item := range items {
		if size += getSize(item); size >= maxSubmissionBytes || index == len(items)-1 {
			chunks = append(chunks, items[start:index+1])
			start, size = index+1, 0
		}
	}
	return chunks
}
