package quorum

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
)

const (
	// replyTimeout is far above a loaded hard disk's fsync. Hedging and the
	// transport's failure detector, not this timeout, hide a stalled server.
	replyTimeout = 5 * time.Second

	minHedgeDelay = 10 * time.Millisecond
	maxHedgeDelay = 500 * time.Millisecond
	hedgeFanOut   = 2

	requestBufferSize = 2048
)

// Exchange is the request-specific part of a Round. The Round serializes the
// calls of ReadReply and IsComplete, and makes none after it has finished.
type Exchange interface {
	// AppendRequest appends the request for position to b; tail is sent after it.
	// rank is the number of disks asked before this one.
	AppendRequest(b []byte, position, rank int) (head, tail []byte)
	// ReadReply decodes an accepted reply. It must copy the bytes that it keeps.
	ReadReply(position int, d *wire.Decoder)
	// IsComplete reports whether the accepted replies suffice. At least Plan.Minimum are present.
	IsComplete(accepted Mask) bool
}

// Plan describes a Round.
type Plan struct {
	Class   transport.Class
	Method  transport.Method
	Initial int       // number of disks asked at once; others replace failed and slow ones
	Minimum int       // the round fails as soon as it cannot get this many replies
	Fatal   Refusal   // a refusal that fails the round at once; 0 for none
	Latency *Estimate // sets the hedge delay; nil for no hedging

	// OnReply, if set, runs after every reply, also after the round has finished.
	OnReply func(position int, err error)
}

// Estimate is the smoothed duration of one kind of round.
type Estimate struct{ nanoseconds atomic.Int64 }

func (e *Estimate) addSample(duration time.Duration) {
	e.nanoseconds.Add((int64(min(duration, maxHedgeDelay)) - e.nanoseconds.Load()) / 16)
}

func (e *Estimate) computeHedgeDelay() time.Duration {
	return min(minHedgeDelay+3*time.Duration(e.nanoseconds.Load()), maxHedgeDelay)
}

// Result is the outcome of a Round.
type Result struct {
	Accepted   Mask
	Asked      Mask
	PurgeEpoch uint64 // lowest among Accepted
	Err        error
}

// Round sends one request to as few disks as possible, and never waits for a
// straggler. It uses no goroutine. The zero value is ready for one use.
type Round struct {
	mutex     sync.Mutex
	set       *Set
	plan      Plan
	exchange  Exchange
	finish    func(Result) // nil before the start and after the end
	startTime time.Time
	timer     *time.Timer
	decoder   wire.Decoder
	tally     Tally
	asked     Mask
	replied   Mask
	isFenced  bool
	causes    []error
}

// Run is Start for a caller that waits for the result.
func (r *Round) Run(set *Set, plan Plan, exchange Exchange) Result {
	results := make(chan Result, 1)
	r.Start(set, plan, exchange, func(result Result) { results <- result })
	return <-results
}

// Start begins the round. It calls finish once, possibly before it returns or on
// a transport read loop.
func (r *Round) Start(set *Set, plan Plan, exchange Exchange, finish func(Result)) {
	r.mutex.Lock()
	r.set, r.plan, r.exchange, r.finish = set, plan, exchange, finish
	if plan.Latency != nil {
		r.startTime = time.Now()
		r.timer = time.AfterFunc(plan.Latency.computeHedgeDelay(), r.sendHedge)
	}
	r.unlockAndAsk(plan.Initial)
}

// Abort fails a running round with ErrCanceled.
func (r *Round) Abort() {
	r.mutex.Lock()
	if r.finish == nil {
		r.mutex.Unlock()
		return
	}
	r.unlockAndFinish(ErrCanceled)
}

// GetProgress returns the disks that have accepted the request and those that
// have not replied. It includes replies that arrived after the round finished.
func (r *Round) GetProgress() (accepted, outstanding Mask) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.tally.Accepted, r.asked &^ r.replied
}

func (r *Round) sendHedge() {
	r.mutex.Lock()
	if r.finish != nil {
		r.timer.Reset(min(time.Since(r.startTime), maxHedgeDelay))
	}
	r.unlockAndAdvance(hedgeFanOut, nil)
}

// unlockAndAsk sends without the mutex, because the local disk replies synchronously.
func (r *Round) unlockAndAsk(count int) {
	rank := r.asked.Count()
	targets := r.set.selectPositions(count, r.asked)
	r.asked |= targets
	r.mutex.Unlock()
	if targets == 0 {
		return
	}
	scratch := buffer.Get(requestBufferSize)
	prefix := r.set.AppendPrefix(scratch[:0])
	for _, position := range r.set.preference {
		if !targets.Has(position) {
			continue
		}
		head, tail := r.exchange.AppendRequest(prefix, position, rank)
		rank++
		r.set.Transport.Go(r.set.Servers[position], r.plan.Class, r.plan.Method, replyTimeout,
			func(payload transport.Payload, err error) { r.handleReply(position, payload.Bytes, err) }, head, tail)
	}
	buffer.Put(scratch)
}

func (r *Round) handleReply(position int, payload []byte, err error) {
	r.mutex.Lock()
	r.replied |= MaskOf(position)
	if err == nil {
		r.decoder = *wire.NewDecoder(payload)
		err = r.tally.readReplyPrefix(r.set.View, position, &r.decoder)
		r.isFenced = r.isFenced || errors.Is(err, ErrFenced)
		if err == nil && r.finish != nil {
			r.exchange.ReadReply(position, &r.decoder)
			err = r.decoder.Err()
		}
	}
	failureCount := 0
	if err == nil {
		r.tally.Accepted |= MaskOf(position)
	} else if failureCount++; r.finish != nil {
		r.causes = append(r.causes, diskError{position, err})
	}
	failureCount += r.tally.DropSuperseded(r.set.View).Count()
	r.unlockAndAdvance(failureCount, err)
	if r.plan.OnReply != nil {
		r.plan.OnReply(position, err)
	}
}

// unlockAndAdvance finishes the round if its outcome is known, and otherwise asks askCount more disks.
func (r *Round) unlockAndAdvance(askCount int, latestErr error) {
	accepted, outstanding := r.tally.Accepted, r.asked&^r.replied
	undecided := r.set.AllPositions() &^ r.replied
	switch {
	case r.finish == nil:
		r.mutex.Unlock()
	case accepted.Count() >= r.plan.Minimum && r.exchange.IsComplete(accepted):
		r.unlockAndFinish(nil)
	case latestErr != nil && errors.Is(latestErr, r.plan.Fatal):
		r.unlockAndFinish(latestErr)
	case undecided == 0, (accepted | undecided).Count() < r.plan.Minimum,
		// A retry with a new token is faster than the reply of a stalled server.
		r.isFenced && (accepted|undecided&r.set.ResponsivePositions()).Count() < r.plan.Minimum:
		r.unlockAndFinish(newQuorumError(r.set, accepted, r.causes))
	case outstanding == 0:
		r.unlockAndAsk(max(askCount, 1))
	default:
		r.unlockAndAsk(askCount)
	}
}

func (r *Round) unlockAndFinish(err error) {
	finish := r.finish
	r.finish = nil
	if r.timer != nil {
		r.timer.Stop()
		r.plan.Latency.addSample(time.Since(r.startTime))
	}
	result := Result{r.tally.Accepted, r.asked, r.tally.LowestPurgeEpoch(), err}
	r.mutex.Unlock()
	finish(result)
}
