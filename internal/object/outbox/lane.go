package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"skerry/internal/base/clock"
	"skerry/internal/base/fair"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/transport"
	"skerry/internal/kv/record"
	"skerry/internal/object/internal/recordio"
)

const (
	// minCommitInterval makes the groups large enough on disks whose commits are faster than that.
	minCommitInterval = 5 * time.Millisecond
	// maxIntentAge exceeds the retries of a write. Its gateway has then probably failed.
	maxIntentAge = 10 * time.Second
	// warningInterval limits the log during an outage.
	warningInterval = 10 * time.Minute

	// The sum of these and of a few submissions bounds a head, and is below record.MaxDataSize.
	maxEventBytes          = 1 << 20
	maxDurableIntentBytes  = 256 << 10
	maxOptionalIntentBytes = 32 << 10
	// maxWaitingBytes bounds the submissions that wait for a commit, and the intents in memory.
	maxWaitingBytes = 8 << 20
)

// lane is the state of a lane's owner. It ends when the server is no longer that.
type lane struct {
	outbox *Outbox
	index  int
	// commitWakeup and spillWakeup are sent when their goroutine may have work.
	commitWakeup, spillWakeup worker.Wakeup
	workers                   sync.WaitGroup

	// revision is the ETag of committed. It is valid unless needsLoad. Only the goroutine of run uses both.
	revision  string
	needsLoad bool

	mutex     sync.Mutex
	committed *head
	// progress may be ahead of committed.
	progress map[string]progress
	// intents includes those of committed that are still open.
	intents map[uint64]openIntent
	waiters []waiter
	// heldBytes is the size of intents and waiters.
	heldBytes int
	// isDirty means that progress or intents differ from committed.
	isDirty bool
	// failure refuses submissions, so that gateways use another lane, from a failed read or commit until the next successful read.
	failure   error
	consumers map[string]*consumer // by target
}

type openIntent struct {
	events   [][]byte
	openedAt time.Time
	// isDurable means that every later head must have the intent. Any other is stored while there is room.
	isDurable bool
}

type waiter struct {
	submission
	request *transport.Request
}

func newLane(o *Outbox, index int) *lane {
	return &lane{
		outbox: o, index: index, commitWakeup: worker.NewWakeup(), spillWakeup: worker.NewWakeup(), needsLoad: true,
		committed: newHead(), progress: map[string]progress{}, intents: map[uint64]openIntent{}, consumers: map[string]*consumer{},
	}
}

// accept takes over request if s.waitsForCommit and the result is nil.
func (l *lane) accept(s submission, request *transport.Request) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case !s.waitsForCommit && len(s.intent) == 0:
		l.removeIntent(s.intentID)
		return nil
	case l.failure != nil:
		return l.failure
	case l.heldBytes > maxWaitingBytes:
		return fair.ErrOverloaded
	case len(s.intent) > 0:
		l.addIntent(s.intentID, s.intent, s.waitsForCommit)
	}
	if s.waitsForCommit {
		l.waiters = append(l.waiters, waiter{submission: s, request: request})
		l.heldBytes += s.countBytes()
		l.commitWakeup.Send()
	}
	return nil
}

func (l *lane) addIntent(id uint64, events [][]byte, isDurable bool) {
	if _, isOpen := l.intents[id]; !isOpen {
		l.intents[id] = openIntent{events: events, openedAt: time.Now(), isDurable: isDurable}
		l.heldBytes += countBytes(events)
		l.isDirty = true
	}
}

func (l *lane) removeIntent(id uint64) {
	l.heldBytes -= countBytes(l.intents[id].events)
	delete(l.intents, id)
	_, isStored := l.committed.intents[id]
	l.isDirty = l.isDirty || isStored
}

// run commits until ctx ends or another server owns the lane.
func (l *lane) run(ctx context.Context) {
	workerContext, stopWorkers := context.WithCancel(ctx)
	l.startTask(workerContext, "spill events", l.spillWakeup, l.spillQueue)
	warnings := rate.Sometimes{Interval: warningInterval}
	for isOwner := true; isOwner && ctx.Err() == nil; {
		startTime := time.Now()
		// A last step stores the intents for the next owner.
		isOwner = l.outbox.isOwner(l.index)
		if err := l.runStep(ctx); err != nil {
			if isOwner && ctx.Err() == nil {
				warnings.Do(func() {
					l.outbox.options.Logger.Warn("events cannot be stored in a lane, so gateways use others", "cause", err)
				})
			}
			l.refuseSubmissions(err)
			clock.Sleep(ctx, pollInterval/4)
			continue
		}
		l.wakeWorkers(workerContext)
		if isOwner {
			l.waitForWork(ctx)
			clock.Sleep(ctx, minCommitInterval-time.Since(startTime))
		}
	}
	l.refuseSubmissions(errNotOwner)
	stopWorkers()
	l.workers.Wait()
	if entries := l.listUnstoredIntents(); len(entries) > 0 {
		l.outbox.runTask(func() { _ = l.outbox.submitEntries(ctx, entries) }) // Their gateways are probably running, too.
	}
}

// listUnstoredIntents returns what the last step has failed to commit, usually because the next owner was faster.
func (l *lane) listUnstoredIntents() (entries []entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for id, intent := range l.intents {
		if _, isStored := l.committed.intents[id]; !isStored {
			for _, encoded := range intent.events {
				entries = append(entries, entry{queue: intentQueue, encoded: encoded})
			}
		}
	}
	return entries
}

func (l *lane) waitForWork(ctx context.Context) {
	select {
	case <-l.commitWakeup:
	case <-time.After(pollInterval):
		l.needsLoad = true // A former owner may have committed since.
	case <-ctx.Done():
	}
}

func (l *lane) runStep(ctx context.Context) error {
	if l.needsLoad {
		if err := l.loadHead(ctx); err != nil {
			return err
		}
	}
	next := l.prepareCommit()
	if next == nil {
		return nil
	}
	revision, err := recordio.Swap(ctx, l.outbox.options.Records, l.outbox.locateHead(l.index), l.revision, nil, next.head.encode())
	if l.needsLoad = err != nil; err != nil {
		return fmt.Errorf("commit lane=%d: %w", l.index, err)
	}
	l.revision = revision
	l.outbox.commitCount.Add(1)
	for _, answered := range l.finishCommit(next) {
		answered.request.Reply()
	}
	return nil
}

func (l *lane) loadHead(ctx context.Context) error {
	value, err := l.outbox.options.Records.Get(ctx, l.outbox.locateHead(l.index), true)
	loaded := newHead()
	if err == nil {
		loaded, err = decodeHead(value.Data)
	}
	if err != nil && !errors.Is(err, record.ErrNotFound) {
		return fmt.Errorf("read lane=%d: %w", l.index, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if value.ETag != l.revision {
		l.revision, l.committed = value.ETag, loaded
		for id, events := range loaded.intents {
			l.addIntent(id, events, true)
		}
	}
	l.needsLoad, l.failure = false, nil
	return nil
}

// commit is a head, and what it takes out of the lane's memory once it is durable.
type commit struct {
	head         *head
	waiterCount  int
	endedIntents map[uint64]bool
}

// prepareCommit returns nil if there is nothing to commit.
func (l *lane) prepareCommit() *commit {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c := &commit{head: l.committed.clone(l.progress), endedIntents: map[uint64]bool{}}
	freeBytes := maxEventBytes - c.head.countEventBytes()
	// The intents go first, because a waiter may need its own to be in this commit.
	for freeBytes = l.queueIntents(c, freeBytes); c.waiterCount < len(l.waiters) && freeBytes > 0; c.waiterCount++ {
		next := &l.waiters[c.waiterCount]
		for _, e := range next.entries {
			c.head.appendEvents(e.queue, e.encoded)
			freeBytes -= len(e.encoded)
		}
		if len(next.intent) == 0 {
			c.endedIntents[next.intentID] = true
			delete(c.head.intents, next.intentID)
		}
	}
	if c.waiterCount == 0 && len(c.endedIntents) == 0 && !l.isDirty {
		return nil
	}
	l.isDirty = false
	return c
}

// queueIntents puts the open intents into c: in intentQueue if they are old, or durable and too many. It returns what remains
// of freeBytes, which is not positive if some durable intent had no room. Those of the committed head always have.
func (l *lane) queueIntents(c *commit, freeBytes int) int {
	ids := slices.SortedFunc(maps.Keys(l.intents), func(a, b uint64) int {
		return cmp.Or(l.intents[b].openedAt.Compare(l.intents[a].openedAt), cmp.Compare(a, b))
	})
	durableBytes, optionalBytes := 0, 0
	for _, id := range ids {
		intent := l.intents[id]
		size, isRecent := countBytes(intent.events), time.Since(intent.openedAt) < maxIntentAge
		_, isStored := l.committed.intents[id]
		switch {
		case freeBytes <= 0:
			if isStored {
				c.head.intents[id] = intent.events
			}
		case isRecent && !intent.isDurable:
			if optionalBytes+size <= maxOptionalIntentBytes {
				c.head.intents[id], optionalBytes = intent.events, optionalBytes+size
			}
		case isRecent && durableBytes+size <= maxDurableIntentBytes:
			c.head.intents[id], durableBytes = intent.events, durableBytes+size
		default:
			c.head.appendEvents(intentQueue, intent.events...)
			c.endedIntents[id] = true
			freeBytes -= size
		}
	}
	return freeBytes
}

// finishCommit returns the waiters that c has served.
func (l *lane) finishCommit(c *commit) []waiter {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.committed = c.head
	for id := range c.endedIntents {
		l.removeIntent(id)
	}
	for id := range c.head.intents {
		_, isOpen := l.intents[id]
		l.isDirty = l.isDirty || !isOpen
	}
	served := l.takeWaiters(c.waiterCount)
	if len(l.waiters) > 0 && c.waiterCount > 0 {
		l.commitWakeup.Send()
	}
	return served
}

func (l *lane) takeWaiters(count int) []waiter {
	taken := l.waiters[:count]
	l.waiters = slices.Clone(l.waiters[count:])
	for _, w := range taken {
		l.heldBytes -= w.countBytes()
	}
	return taken
}

func (l *lane) refuseSubmissions(cause error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failure, l.isDirty = cause, l.isDirty || len(l.intents) > 0 || len(l.progress) > 0
	for _, refused := range l.takeWaiters(len(l.waiters)) {
		refused.request.Fail(cause)
	}
}

func (l *lane) startTask(ctx context.Context, name string, wakeup worker.Wakeup, step worker.Step) {
	task := worker.Task{
		Name: name, Step: step, Wakeup: wakeup, Logger: l.outbox.options.Logger.With("lane", l.index),
		Backoff: clock.Backoff{Min: 100 * time.Millisecond, Max: maxRetryDelay},
	}
	l.workers.Go(func() { task.Run(ctx) })
}

func (l *lane) wakeWorkers(ctx context.Context) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for target, q := range l.committed.queues {
		if q.countBacklog() == 0 && q.swept >= q.spilled {
			continue
		}
		if l.consumers[target] == nil {
			l.consumers[target] = startConsumer(ctx, l, target)
		}
		l.consumers[target].wakeup.Send()
	}
	if l.committed.countEventBytes() >= minSpillBytes {
		l.spillWakeup.Send()
	}
}

// getQueue returns the committed events of target, with the latest progress.
func (l *lane) getQueue(target string) queue {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.committed.queues[target].advance(l.progress[target])
}

// recordProgress leaves the commit to the next group or poll, unless submissions wait for room in the head.
func (l *lane) recordProgress(target string, next progress) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.progress[target] = l.progress[target].merge(next)
	l.isDirty = true
	if len(l.waiters) > 0 {
		l.commitWakeup.Send()
	}
}
