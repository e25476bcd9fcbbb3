// Package outbox stores the events of writes durably, and delivers them to webhooks at least once.
//
// A gateway acknowledges a write only after a lane has committed its event. A lane is one record, its head, which has a
// queue for each target. The record's holder owns the lane: it commits the events of all gateways in groups, by compare-and-swap,
// so a second owner can cause only duplicates. A queue that falls behind spills into immutable segment records.
//
// A write can also apply without its gateway learning that. So an intent precedes it, and
// if no outcome follows, the owner derives the event from the state of the key.
// journal/event-feed.md compares the alternatives.
package outbox

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/format/rpc"
	"skerry/internal/kv"
	"skerry/internal/kv/record"
	"skerry/internal/object/event"
)

const (
	// laneCount is part of the stored format. Gateways use few lanes, and the others replace those that fail.
	laneCount = 16
	// pollInterval is how soon a lane has a new owner, and an idle lane stores its progress and intents.
	pollInterval = time.Second
)

var errNotOwner = errors.New("the server does not own the lane")

// Options are the dependencies of an Outbox.
type Options struct {
	Transport *transport.Transport
	Sets      *quorum.Sets
	Records   *kv.Store
	// GetRules returns the notification rules of a bucket.
	GetRules func(ctx context.Context, bucket string) (event.Rules, error)
	// FindWebhook returns the same pointer, or an equal value, until the target is replaced. It returns nil if the target is known not to exist.
	FindWebhook func(ctx context.Context, target string) (*event.Webhook, error)
	// ResolveIntent returns the events for what the write of intent has left in its key.
	ResolveIntent func(ctx context.Context, intent event.Event) ([]event.Event, error)
	// MayExist reports, without a message, false only if key has no record or will have one on this server's disk shortly.
	MayExist func(key record.Key) bool
	// Dial, if set, opens the connections to webhooks.
	Dial   func(ctx context.Context, address string) (net.Conn, error)
	Region string
	Logger *slog.Logger
}

// Outbox is one server's part of the feed of events. It is safe for concurrent use.
type Outbox struct {
	options Options
	// failureTimes has, for each lane, the time of this gateway's last failed submission, or nil.
	failureTimes [laneCount]atomic.Pointer[time.Time]

	deliveredCount, failedRequestCount, discardedCount, commitCount atomic.Uint64

	lifetime context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup

	mutex sync.Mutex
	lanes [laneCount]*lane // nil unless this server runs the lane
}

// New registers its method on the transport. Lanes with a backlog resume only after Start.
func New(options Options) *Outbox {
	o := &Outbox{options: options}
	o.lifetime, o.cancel = context.WithCancel(context.Background())
	options.Transport.Handle(rpc.SubmitEvents, o.handleSubmission)
	return o
}

// Start makes the server take over the lanes whose records it holds.
func (o *Outbox) Start() {
	o.runTask(func() {
		for clock.Sleep(o.lifetime, pollInterval) {
			for index := range laneCount {
				if o.copyLanes()[index] == nil && o.isOwner(index) && o.hasHead(index) {
					o.openLane(index)
				}
			}
		}
	})
}

// hasHead takes no lock, and usually sends no message in a cluster without events.
func (o *Outbox) hasHead(laneIndex int) bool {
	key := o.locateHead(laneIndex)
	if o.options.Transport.GetFormatVersion() < format.Version5 || !o.options.MayExist(key) {
		return false
	}
	entries, _, _ := o.options.Records.Scan(o.lifetime, record.ScanRequest{IsSingleSlot: true, Prefix: key.Name, Limit: 1}) // The next poll repeats it.
	return len(entries) > 0
}

// Close stops all goroutines of the Outbox. What they have not committed is repeated by a gateway or by the next owner.
func (o *Outbox) Close() {
	o.mutex.Lock()
	o.cancel()
	o.mutex.Unlock()
	o.running.Wait()
}

// runTask does nothing after Close.
func (o *Outbox) runTask(task func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.lifetime.Err() == nil {
		o.running.Go(task)
	}
}

var headNames = func() (names [laneCount]string) {
	for index := range names {
		names[index] = recordname.FormatLanePrefix(recordname.KindOutboxHead, index)
	}
	return names
}()

func (o *Outbox) locateHead(laneIndex int) record.Key { return o.locateRecord(headNames[laneIndex]) }

func (o *Outbox) locateRecord(name string) record.Key {
	return record.Key{Name: name}.Relocate(o.options.Sets.Layout.Current())
}

func (o *Outbox) isOwner(laneIndex int) bool {
	return o.options.Records.FindHolder(o.locateHead(laneIndex)) == o.options.Transport.Self()
}

// openLane returns the running lane, or nil after Close.
func (o *Outbox) openLane(index int) *lane {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.lanes[index] == nil && o.lifetime.Err() == nil {
		opened := newLane(o, index)
		o.lanes[index] = opened
		o.running.Go(func() {
			opened.run(o.lifetime)
			o.removeLane(index)
		})
	}
	return o.lanes[index]
}

func (o *Outbox) removeLane(index int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.lanes[index] = nil
}

func (o *Outbox) copyLanes() [laneCount]*lane {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.lanes
}

func (o *Outbox) handleSubmission(request *transport.Request) {
	d := wire.NewDecoder(bytes.Clone(request.Payload.Bytes))
	index, s := d.Int(laneCount-1), readSubmission(d)
	if d.Err() != nil {
		request.Fail(d.Err())
		return
	}
	// A gateway chooses its own lane only if all others fail. One crash would take the intent and the write's outcome.
	s.waitsForCommit = s.waitsForCommit || len(s.intent) > 0 && request.From == o.options.Transport.Self()
	// Two owners would fail each other's commits.
	var owned *lane
	if o.isOwner(index) {
		owned = o.openLane(index)
	}
	if owned == nil {
		request.Fail(errNotOwner)
	} else if err := owned.accept(s, request); err != nil {
		request.Fail(err)
	} else if !s.waitsForCommit {
		request.Reply()
	}
}
