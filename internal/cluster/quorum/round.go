package quorum

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/fair"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
)

const (
	// defaultReplyTimeout is far above a loaded hard disk's fsync. Hedging and the
	// transport's failure detector, not this timeout, hide a stalled server.
	defaultReplyTimeout = 5 * time.Second

	minHedgeDelay = 10 * time.Millisecond
	// overdueAge is the age at which a request counts as overdue for Set.AdmitHedge.
	overdueAge = 750 * time.Millisecond
	// maxCheckInterval bounds how long a round takes to notice an unresponsive server.
	maxCheckInterval = 100 * time.Millisecond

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
	IsComplete(accepted diskset.Mask) bool
}

// Plan describes a Round.
type Plan struct {
	Class    transport.Class
	Method   rpc.Method
	Owner    fair.Owner    // is charged for the reads of the disks
	Excluded diskset.Mask  // disks that are never asked
	First    diskset.Mask  // disks that are among the initial ones
	Initial  int           // number of disks asked at once; others replace failed and slow ones
	Minimum  int           // the round fails as soon as it cannot get this many replies
	Fatal    errcode.Code  // a refusal that fails the round at once; OK for none
	Timeout  time.Duration // of each request; 0 for the default

	// Latency, if set, makes the round replace overdue requests, and gives the hedge delay.
	Latency *LatencyEstimator
	// MinHedgeDelay, if set, raises the lower bound of the hedge delay.
	MinHedgeDelay time.Duration
	// HedgeCount further disks are asked after each hedge delay, within the set's hedge budget.
	// Such a round reads the disks: it cancels the reads that it no longer needs.
	HedgeCount int
	// ReadsShards means that each request costs a seek. Unless the hedge budget
	// pays for other disks, the round then fails if one refuses with errcode.Overloaded.
	ReadsShards bool
	// Rotation is the number of successors that the round skips after this server's own disk, and asks last.
	Rotation int

	// MemoryMethod, if set, replaces Method. A disk refuses it with errcode.IndexNotCached instead of seeking, and gets
	// Method only after all other readable disks have been asked. Both must be safe to repeat.
	MemoryMethod rpc.Method

	// FailsOnSilence ends the round before its Timeout once it depends on servers that are silent.
	// It is for a caller whose work another server, with other links, can take over.
	FailsOnSilence bool

	// AcceptsMissedPurge counts the replies of disks that precede a completed purge. The
	// caller must not use their records.
	AcceptsMissedPurge bool

	// OnReply, if set, runs after every reply, also after the round has finished.
	OnReply func(position int, err error)

	// isGather lets ReadReply keep the bytes of its reply, and makes the requests cancelable.
	isGather bool
}

func (p *Plan) computeCost(requestCount int) int {
	if p.ReadsShards {
		return requestCount * SeekCost
	}
	return requestCount * MessageCost
}

// Result is the outcome of a Round.
type Result struct {
	Accepted   diskset.Mask
	Asked      diskset.Mask
	PurgeEpoch uint64 // lowest among Accepted
	// Err is nil, Plan.Fatal, errcode.Overloaded, the argument of Abort, or an *Error.
	Err error
}

// Round is the one fan-out to the disks of a set. It sends a request to as few disks as possible,
// and never waits for a straggler. It uses no goroutine. The zero value is ready for one use.
//
// Each event computes a step under the mutex, and performs it afterwards, because the
// local disk replies synchronously and the finish callback may start another round.
type Round struct {
	// These fields are constant after Start.
	set       *Set
	plan      Plan
	exchange  Exchange
	finish    func(Result)
	startTime time.Time

	mutex        sync.Mutex
	isRunning    bool
	abortErr     error
	timer        *time.Timer
	hedgeDelay   time.Duration // age of the round at its next hedge
	lastHedgeAge time.Duration
	decoder      wire.Decoder
	tally        Tally
	initial      diskset.Mask // disks that Start asked
	asked        diskset.Mask
	replied      diskset.Mask
	uncached     diskset.Mask // disks that have refused Plan.MemoryMethod. They left asked, and can enter it again.
	requestCount int
	calls        []transport.CallHandle // only if the plan cancels them
	failure      *Error                 // nil until a disk fails
	payloads     [][]byte
}

// step is what a Round does after an event.
type step struct {
	targets   diskset.Mask // disks to ask
	uncached  diskset.Mask // as in Round
	firstRank int

	isFinal bool
	result  Result
}

// Run is Start for a caller that waits for the result.
func (r *Round) Run(set *Set, plan Plan, exchange Exchange) Result {
	results := make(chan Result, 1)
	r.Start(set, plan, exchange, func(result Result) { results <- result })
	return <-results
}

// Start begins the round, and has sent the initial requests when it returns. It calls
// finish once, possibly before it returns or on a transport read loop.
func (r *Round) Start(set *Set, plan Plan, exchange Exchange, finish func(Result)) {
	r.initialize(set, plan, exchange, finish)
	r.performStep(r.begin(plan.First))
}

func (r *Round) initialize(set *Set, plan Plan, exchange Exchange, finish func(Result)) {
	r.set = set
	r.plan = plan
	r.exchange = exchange
	r.finish = finish
	if plan.HedgeCount > 0 {
		set.Hedges.Credit(plan.computeCost(plan.Initial))
	}
}

// begin selects the initial disks, which include preferred.
func (r *Round) begin(preferred diskset.Mask) step {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRunning = true
	if r.abortErr != nil {
		return r.finishLocked(r.abortErr)
	}
	if r.plan.Latency != nil {
		r.startTime = time.Now()
		r.hedgeDelay = min(r.plan.Latency.ComputeHedgeDelay(max(minHedgeDelay, r.plan.MinHedgeDelay)), overdueAge)
		if r.plan.HedgeCount == 0 {
			r.hedgeDelay = overdueAge
		}
		r.timer = time.AfterFunc(min(r.hedgeDelay, maxCheckInterval), func() { r.performStep(r.checkDelay()) })
	} else if r.plan.FailsOnSilence {
		r.timer = time.AfterFunc(maxCheckInterval, func() { r.performStep(r.checkDelay()) })
	}
	r.asked = preferred
	r.requestCount = preferred.Count()
	r.selectTargetsLocked(r.plan.Initial - preferred.Count())
	r.initial = r.asked
	return step{targets: r.initial}
}

// Abort fails the round with err, unless it has finished. It may precede Start.
func (r *Round) Abort(err error) { r.performStep(r.abort(err)) }

func (r *Round) abort(err error) step {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.abortErr = err
	if !r.isRunning {
		return step{}
	}
	return r.finishLocked(err)
}

// GetProgress returns the disks that have accepted the request and those that
// have not replied. It includes replies that arrived after the round finished.
func (r *Round) GetProgress() (accepted, outstanding diskset.Mask) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.tally.Accepted, r.asked &^ r.replied
}

// checkDelay replaces the disks that are unresponsive or slow, and hedges those that are only late.
func (r *Round) checkDelay() step {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isRunning {
		return step{}
	}
	if r.plan.FailsOnSilence && r.dependsOnSilentServersLocked() {
		return r.finishLocked(r.newErrorLocked())
	}
	if r.plan.Latency == nil {
		r.timer.Reset(maxCheckInterval)
		return r.advanceLocked(0)
	}
	expected := r.tally.Accepted | r.asked&^r.replied&r.set.ResponsivePositions()
	askCount := max(r.plan.Initial-expected.Count(), 0)
	age := time.Since(r.startTime)
	if age >= r.hedgeDelay {
		r.hedgeDelay = age + min(age, overdueAge/3)
		hedgeCount := max(r.plan.HedgeCount, 1)
		awaitsFaultyDisk := r.asked&^r.replied&^r.set.ReadablePositions() != 0
		if askCount == 0 && (awaitsFaultyDisk || r.set.AdmitHedge(r.plan.computeCost(hedgeCount), age >= overdueAge)) {
			askCount = hedgeCount
		}
	}
	if askCount > 0 {
		r.lastHedgeAge = age
	}
	r.timer.Reset(min(r.hedgeDelay-age, maxCheckInterval))
	return r.advanceLocked(askCount)
}

func (r *Round) dependsOnSilentServersLocked() bool {
	possibleCount := r.tally.Accepted.Count()
	for position := range (r.set.AllPositions() &^ r.plan.Excluded &^ r.replied).Positions() {
		if position == r.set.Position || !r.set.Transport.Health().IsSilent(r.set.Servers[position]) {
			possibleCount++
		}
	}
	return possibleCount < r.plan.Minimum
}

func (r *Round) handleReply(position int, payload transport.Payload, err error) {
	next, err := r.recordReply(position, payload, err)
	r.performStep(next)
	if r.plan.OnReply != nil {
		r.plan.OnReply(position, err)
	}
}

// recordReply also returns the reason for which the disk did not accept the request.
func (r *Round) recordReply(position int, payload transport.Payload, err error) (step, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		err = r.decodeReplyLocked(position, payload)
	}
	if err != nil && r.isRunning && !r.uncached.Has(position) && errors.Is(err, errcode.IndexNotCached) {
		return r.replaceUncachedDiskLocked(position), err
	}
	r.replied |= diskset.MaskOf(position)
	var failed diskset.Mask
	if err == nil {
		r.tally.Accepted |= diskset.MaskOf(position)
	} else {
		failed = diskset.MaskOf(position)
		r.recordCauseLocked(failed, err)
	}
	// Any reply may show that an earlier one came from a disk that has since lost its state.
	superseded := r.tally.dropSuperseded(r.set.View.State(), r.plan.AcceptsMissedPurge)
	r.recordCauseLocked(superseded, errSuperseded)
	switch {
	case !r.isRunning:
		return step{}, err
	case err != nil && errors.Is(err, r.plan.Fatal):
		return r.finishLocked(err), err
	case r.plan.ReadsShards && errors.Is(err, errcode.Overloaded):
		return r.replaceBusyDiskLocked(position), err
	}
	return r.advanceLocked((failed | superseded).Count()), err
}

// replaceUncachedDiskLocked spends no seek on a request beyond Plan.Minimum.
func (r *Round) replaceUncachedDiskLocked(position int) step {
	r.uncached |= diskset.MaskOf(position)
	r.asked &^= diskset.MaskOf(position)
	r.initial &^= diskset.MaskOf(position)
	hasUntriedDisk := r.set.ReadablePositions()&^(r.asked|r.uncached|r.plan.Excluded) != 0
	if expected := r.tally.Accepted | r.asked&^r.replied; !hasUntriedDisk && expected.Count() >= r.plan.Minimum {
		return r.advanceLocked(0)
	}
	return r.advanceLocked(1)
}

// replaceBusyDiskLocked keeps a read that one disk has refused from becoming several reads of the others.
func (r *Round) replaceBusyDiskLocked(position int) step {
	hedgeCount := max(r.plan.HedgeCount, 1)
	switch {
	case r.asked != r.initial && r.initial.Has(position): // It has been hedged.
		return r.advanceLocked(0)
	case !r.set.ReadablePositions().Has(position), r.set.AdmitHedge(r.plan.computeCost(hedgeCount), false):
		return r.advanceLocked(hedgeCount)
	}
	return r.finishLocked(errcode.Overloaded)
}

func (r *Round) decodeReplyLocked(position int, payload transport.Payload) (err error) {
	body := payload.Bytes
	if r.plan.isGather && r.isRunning {
		body = payload.Keep()
		r.payloads = append(r.payloads, body)
	}
	r.decoder = *wire.NewDecoder(body)
	r.tally.Epochs[position], err = r.set.readReplyPrefix(&r.decoder)
	if err != nil || !r.isRunning {
		return err
	}
	r.exchange.ReadReply(position, &r.decoder)
	return r.decoder.Err()
}

func (r *Round) recordCauseLocked(disks diskset.Mask, cause error) {
	if disks == 0 || !r.isRunning {
		return
	}
	if r.failure == nil {
		r.failure = &Error{}
	}
	for position := range disks.Positions() {
		r.failure.Causes[position] = cause
	}
}

// advanceLocked finishes the round if its outcome is known, and otherwise asks askCount more disks.
func (r *Round) advanceLocked(askCount int) step {
	accepted := r.tally.Accepted
	hasOutstanding := r.asked != r.replied
	switch {
	case accepted.Count() >= r.plan.Minimum && r.exchange.IsComplete(accepted):
		return r.finishLocked(nil)
	case r.hasFailedLocked():
		return r.finishLocked(r.newErrorLocked())
	case hasOutstanding:
		r.watchForStallLocked()
		return r.selectTargetsLocked(askCount)
	case r.asked == r.plan.First:
		return r.selectTargetsLocked(max(r.plan.HedgeCount-accepted.Count(), 1))
	}
	return r.selectTargetsLocked(max(askCount, 1))
}

// watchForStallLocked starts the timer of a fenced round that has none. Such a round
// fails once an awaited server is unresponsive, which no further reply may reveal.
func (r *Round) watchForStallLocked() {
	if r.timer == nil && r.failure.countCauses(errcode.Fenced) > 0 {
		r.timer = time.AfterFunc(maxCheckInterval, func() { r.performStep(r.checkDelay()) })
	}
}

func (r *Round) hasFailedLocked() bool {
	accepted := r.tally.Accepted
	undecided := r.set.AllPositions() &^ r.plan.Excluded &^ r.replied
	if undecided == 0 || r.failure == nil {
		return undecided == 0
	}
	responsive := undecided & r.set.ResponsivePositions()
	if r.failure.countCauses(errcode.Fenced) > 0 {
		// A retry with a new token is faster than the reply of a stalled server.
		return (accepted | responsive).Count() < r.plan.Minimum
	}
	return (accepted | undecided).Count() < r.plan.Minimum
}

func (r *Round) newErrorLocked() *Error {
	err := &Error{SetIndex: r.set.Index, Accepted: r.tally.Accepted}
	if r.failure != nil {
		err.Causes = r.failure.Causes
	}
	return err
}

func (r *Round) selectTargetsLocked(count int) step {
	next := step{uncached: r.uncached, firstRank: r.requestCount}
	unavailable := r.asked | r.plan.Excluded
	if r.uncached != 0 {
		next.targets = r.set.selectPositions(count, unavailable|r.uncached|^r.set.ReadablePositions(), r.plan.Rotation)
	}
	next.targets |= r.set.selectPositions(count-next.targets.Count(), unavailable|next.targets, r.plan.Rotation)
	r.asked |= next.targets
	r.requestCount += next.targets.Count()
	return next
}

func (r *Round) finishLocked(err error) step {
	r.isRunning = false
	if r.timer != nil {
		r.timer.Stop()
	}
	if !r.startTime.IsZero() {
		r.plan.Latency.AddSample(min(r.measureLatencyLocked(), overdueAge))
	}
	// Without a hedge, a disk that has not replied was merely the last of more than Minimum.
	hasHedgedIndexRead := r.plan.HedgeCount > 0 && !r.plan.ReadsShards && r.lastHedgeAge > 0
	if err == nil && hasHedgedIndexRead {
		r.set.RecordLateReads(r.initial&^r.replied, IndexRead, min(time.Since(r.startTime), overdueAge))
	}
	return step{isFinal: true, result: Result{
		Accepted: r.tally.Accepted, Asked: r.asked | r.uncached, PurgeEpoch: r.tally.LowestPurgeEpoch(), Err: err,
	}}
}

// measureLatencyLocked omits the hedge delay if a hedge has won. Otherwise one slow
// disk would raise the delay with every round, until hedges no longer hide it.
func (r *Round) measureLatencyLocked() time.Duration {
	age := time.Since(r.startTime)
	if r.initial&^r.replied != 0 {
		return age - r.lastHedgeAge
	}
	return age
}

func (r *Round) performStep(next step) {
	if next.targets != 0 {
		r.sendRequests(next)
	}
	if !next.isFinal {
		return
	}
	if r.plan.HedgeCount > 0 {
		r.cancelOutstanding()
	}
	r.finish(next.result)
}

func (r *Round) sendRequests(next step) {
	rank := next.firstRank
	scratch := buffer.Get(requestBufferSize)
	defer buffer.Put(scratch)
	prefix := r.set.AppendPrefix(scratch[:0])
	options := transport.CallOptions{
		Class: r.plan.Class, Owner: r.plan.Owner, Timeout: cmp.Or(r.plan.Timeout, defaultReplyTimeout),
	}
	for _, position := range r.set.preference {
		if !next.targets.Has(position) {
			continue
		}
		options.Method = r.plan.Method
		if r.plan.MemoryMethod != 0 && !next.uncached.Has(position) && r.set.hasMemoryMethods(position) {
			options.Method = r.plan.MemoryMethod
		}
		head, tail := r.exchange.AppendRequest(prefix, position, rank)
		rank++
		done := func(payload transport.Payload, err error) { r.handleReply(position, payload, err) }
		call := r.set.Transport.StartCall(r.set.Servers[position], options, done, head, tail)
		if r.plan.HedgeCount > 0 || r.plan.isGather {
			r.addCall(call)
		}
	}
}

func (r *Round) addCall(call transport.CallHandle) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.calls == nil {
		r.calls = make([]transport.CallHandle, 0, r.plan.Initial)
	}
	r.calls = append(r.calls, call)
}

func (r *Round) cancelOutstanding() {
	r.mutex.Lock()
	hasOutstanding := r.asked != r.replied
	calls := r.calls
	r.mutex.Unlock()
	if !hasOutstanding {
		return
	}
	for _, call := range calls {
		call.Cancel()
	}
}
