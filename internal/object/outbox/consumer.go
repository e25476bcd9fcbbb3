package outbox

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"skerry/internal/base/worker"
	"skerry/internal/object/event"
)

const (
	// maxRetryDelay bounds how long a backlog waits after its target has returned.
	maxRetryDelay = 5 * time.Second
	// maxSegmentCount is read at once, so that a backlog drains several times faster than writes can add to it.
	maxSegmentCount = 16
)

// consumer takes the events of one queue in order.
type consumer struct {
	lane    *lane
	target  string
	wakeup  worker.Wakeup
	webhook webhookClient
	// attempt describes the oldest event that is not yet delivered, and is nil if there is none.
	attempt atomic.Pointer[attempt]
}

type attempt struct {
	eventTime time.Time
	// failure is the error of the previous attempt, or nil.
	failure error
}

func startConsumer(ctx context.Context, l *lane, target string) *consumer {
	c := &consumer{lane: l, target: target, wakeup: worker.NewWakeup()}
	l.startTask(ctx, "deliver events to "+cmp.Or(target, "their lanes"), c.wakeup, c.runStep)
	l.workers.Go(func() {
		<-ctx.Done()
		c.webhook.close()
	})
	return c
}

func (c *consumer) runStep(ctx context.Context) (delay time.Duration, err error) {
	switch q := c.lane.getQueue(c.target); {
	case q.swept < q.spilled:
		err = c.consumeSegments(ctx, q)
	case len(q.events) > 0:
		_, err = c.consumeEvents(ctx, []segment{{start: q.getStart(), end: q.end, events: q.events}}, q.delivered)
	default:
		c.attempt.Store(nil)
		return idleDelay, nil
	}
	c.attempt.Store(&attempt{eventTime: c.getAttempt().eventTime, failure: err})
	return 0, err
}

func (c *consumer) getAttempt() attempt { return *cmp.Or(c.attempt.Load(), &attempt{}) }

func (c *consumer) consumeSegments(ctx context.Context, q queue) error {
	limit := maxSegmentCount
	if c.getAttempt().failure != nil {
		limit = 1
	}
	segments, err := c.lane.readSegments(ctx, c.target, q.spilled, limit)
	if err != nil {
		return err
	}
	if len(segments) == 0 {
		c.lane.recordProgress(c.target, progress{delivered: q.spilled, swept: q.spilled})
		return nil
	}
	delivered, err := c.consumeEvents(ctx, segments, q.delivered)
	return cmp.Or(err, c.lane.deleteSegments(ctx, segments, delivered))
}

// consumeEvents takes the events of segments from the number start on. It records and returns the new progress.delivered.
func (c *consumer) consumeEvents(ctx context.Context, segments []segment, start uint64) (delivered uint64, err error) {
	var events []event.Event
	var numbers []uint64
	end := start
	for _, s := range segments {
		for index, encoded := range s.events {
			if number := s.start + uint64(index); number >= end {
				decoded, err := event.Decode(encoded)
				if err != nil {
					return start, fmt.Errorf("event number=%d: %w", number, err)
				}
				events, numbers = append(events, decoded), append(numbers, number)
			}
		}
		end = max(end, s.end)
	}
	for doneCount := 0; doneCount < len(events) && err == nil; {
		c.attempt.Store(&attempt{eventTime: events[doneCount].Time, failure: c.getAttempt().failure})
		var count int
		if c.target == intentQueue {
			count, err = c.lane.outbox.resolveIntents(ctx, events[doneCount:])
		} else {
			count, err = c.sendEvents(ctx, events[doneCount:])
		}
		if doneCount += count; count > 0 {
			start = numbers[doneCount-1] + 1
			c.lane.recordProgress(c.target, progress{delivered: start})
		}
	}
	if err != nil {
		return start, err
	}
	return end, nil
}

// sendEvents returns how many of the first events need no further attempt.
func (c *consumer) sendEvents(ctx context.Context, events []event.Event) (doneCount int, err error) {
	o := c.lane.outbox
	webhook, err := o.options.FindWebhook(ctx, c.target)
	if err != nil {
		return 0, err
	}
	if webhook == nil {
		o.discardedCount.Add(uint64(len(events)))
		return len(events), nil
	}
	doneCount, err = c.webhook.postEvents(ctx, &o.options, webhook, events)
	o.deliveredCount.Add(uint64(doneCount))
	if err != nil {
		o.failedRequestCount.Add(1)
	}
	return doneCount, err
}
